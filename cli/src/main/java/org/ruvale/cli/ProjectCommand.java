package org.ruvale.cli;

import java.io.IOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.ruvale.client.Profile;
import org.ruvale.cluster.AdminClient;
import org.ruvale.protocol.control.AuditEntries;
import org.ruvale.protocol.control.Budget;
import org.ruvale.protocol.wire.ControlProject;
import org.ruvale.protocol.wire.ControlQuery;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(description = "Manage projects, their privacy budgets and their tokens.")
final class ProjectCommand {
  private static final int AUDIT_PAGE_SIZE = 100;

  /** The arguments of every subcommand that acts on one project. */
  static final class Target {
    @Mixin ProfileOption profile;

    @Parameters(index = "0", paramLabel = "NAME", description = "The project.")
    String name;
  }

  @Command(name = "create", description = "Create a project with a privacy budget.")
  void createProject(
      @Mixin Target target,
      @Mixin OutputOption output,
      @Option(
              names = "--epsilon",
              required = true,
              paramLabel = "X",
              description = "The total epsilon.")
          BigDecimal epsilon,
      @Option(
              names = "--delta",
              defaultValue = "1e-6",
              paramLabel = "X",
              description = "The total delta (default: 1e-6).")
          BigDecimal delta)
      throws IOException {
    try (AdminClient admin = target.profile.connectAdmin()) {
      admin.createProject(target.name, epsilon, delta);
      output.printDocument(describeProject(admin.getProjects().getProject(target.name)));
    }
  }

  @Command(name = "raise", description = "Raise a project's total budget.")
  void raiseBudget(
      @Mixin Target target,
      @Mixin OutputOption output,
      @Option(
              names = "--epsilon",
              required = true,
              paramLabel = "X",
              description = "The new total epsilon.")
          BigDecimal epsilon,
      @Option(
              names = "--delta",
              paramLabel = "X",
              description = "The new total delta (default: unchanged).")
          @Nullable BigDecimal delta)
      throws IOException {
    try (AdminClient admin = target.profile.connectAdmin()) {
      Budget current = Budget.fromMessage(admin.getProjects().getProject(target.name).getTotal());
      Budget total = new Budget(epsilon, delta == null ? current.delta() : delta);
      output.printDocument(describeProject(admin.getProjects().raiseBudget(target.name, total)));
    }
  }

  @Command(
      name = "exhaust",
      description = "Mark a project's whole budget as spent, as after a restore of control.")
  void exhaustBudget(@Mixin Target target, @Mixin OutputOption output) throws IOException {
    try (AdminClient admin = target.profile.connectAdmin()) {
      output.printDocument(describeProject(admin.getProjects().exhaustBudget(target.name)));
    }
  }

  @Command(name = "token", description = "Print a new bearer token for a researcher.")
  void createToken(
      @Mixin Target target,
      @Option(
              names = "--member",
              defaultValue = "researcher",
              paramLabel = "NAME",
              description = "The researcher's name in the project's history.")
          String member)
      throws IOException {
    try (AdminClient admin = target.profile.connectAdmin()) {
      System.out.println(admin.getProjects().createToken(target.name, member));
    }
  }

  @Command(name = "revoke", description = "Revoke all tokens of a researcher.")
  void revokeTokens(
      @Mixin Target target,
      @Option(
              names = "--member",
              required = true,
              paramLabel = "NAME",
              description = "The researcher, or one token's id.")
          String member)
      throws IOException {
    try (AdminClient admin = target.profile.connectAdmin()) {
      admin.getProjects().revokeTokens(target.name, member);
    }
  }

  @Command(name = "show", description = "Show a project's budget.")
  void showProject(@Mixin Target target, @Mixin OutputOption output)
      throws IOException, InterruptedException {
    Profile profile = target.profile.readProfile();
    if (profile.hasProjectToken(target.name)) {
      output.printDocument(target.profile.connectGateway(target.name).fetchProject());
      return;
    }
    try (AdminClient admin = new AdminClient(profile)) {
      output.printDocument(describeProject(admin.getProjects().getProject(target.name)));
    }
  }

  @Command(name = "history", description = "Show a project's most recent queries.")
  void showHistory(@Mixin Target target, @Mixin OutputOption output)
      throws IOException, InterruptedException {
    var history = target.profile.connectGateway(target.name).fetchHistory();
    if (!output.json) {
      history.path("queries").forEach(query -> query.asObject().remove(List.of("query", "sites")));
    }
    output.printDocument(history);
  }

  @Command(name = "members", description = "List a project's members and their tokens.")
  void listMembers(@Mixin Target target, @Mixin OutputOption output) throws IOException {
    record Token(String member, String tokenId, String createdAt, boolean revoked) {}
    try (AdminClient admin = target.profile.connectAdmin()) {
      output.printDocument(
          Map.of(
              "tokens",
              admin.getProjects().getProject(target.name).getTokensList().stream()
                  .map(token ->
                      new Token(
                          token.getMember(),
                          token.getId(),
                          Instant.ofEpochMilli(token.getCreatedAtMillis()).toString(),
                          token.getRevoked()))
                  .toList()));
    }
  }

  @Command(
      name = "audit",
      description = "Print who asked what, at which epoch and cost: JSON lines, newest first.")
  void printAuditLog(@Mixin Target target) throws IOException {
    try (AdminClient admin = target.profile.connectAdmin()) {
      List<ControlQuery> page = admin.getProjects().listQueries(target.name, 0, AUDIT_PAGE_SIZE);
      while (!page.isEmpty()) {
        page.forEach(query -> System.out.println(AuditEntries.describeQuery(query)));
        long beforeIndex = page.getLast().getAdmissionIndex();
        page = admin.getProjects().listQueries(target.name, beforeIndex, AUDIT_PAGE_SIZE);
      }
    }
  }

  @Command(name = "list", description = "List all projects.")
  void listProjects(@Mixin ProfileOption profile, @Mixin OutputOption output) throws IOException {
    try (AdminClient admin = profile.connectAdmin()) {
      output.printDocument(
          Map.of(
              "projects",
              admin.getProjects().listProjects().stream()
                  .map(ProjectCommand::describeProject)
                  .toList()));
    }
  }

  private static Map<String, Object> describeProject(ControlProject project) {
    Budget total = Budget.fromMessage(project.getTotal());
    Budget spent = Budget.fromMessage(project.getSpent());
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("name", project.getName());
    fields.put("epsilon_total", total.epsilon());
    fields.put("epsilon_spent", spent.epsilon());
    fields.put("delta_total", total.delta());
    fields.put("delta_spent", spent.delta());
    return fields;
  }
}
