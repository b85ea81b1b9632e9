package org.ruvale.cli;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.ruvale.client.GatewayClient;
import org.ruvale.client.Profile;
import org.ruvale.cluster.AdminClient;
import org.ruvale.controlclient.AuditEntries;
import org.ruvale.controlclient.Budget;
import org.ruvale.controlclient.EpochNumber;
import org.ruvale.controlclient.QueryId;
import org.ruvale.wire.ControlResponse;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(description = "Manage projects, their privacy budgets and their tokens.")
final class ProjectCommand {
  private static final int AUDIT_PAGE_SIZE = 100;

  /** How the costs of a project's queries add up. */
  enum Accounting {
    LINEAR,
    ZCDP
  }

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
          BigDecimal delta,
      @Option(
              names = "--accounting",
              defaultValue = "linear",
              paramLabel = "linear|zcdp",
              description =
                  "How the queries' costs add up (default: linear). zcdp gives less noise from about 20 queries on.")
          Accounting accounting)
      throws IOException {
    try (AdminClient admin = target.profile.connectAdmin()) {
      admin.createProject(target.name, new Budget(epsilon, delta), accounting == Accounting.ZCDP);
      output.printDocument(
          AuditEntries.describeProject(admin.getProjects().getProject(target.name)));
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
              description = "The new total delta (default: raised in proportion, up to 1e-3).")
          @Nullable BigDecimal delta)
      throws IOException {
    try (AdminClient admin = target.profile.connectAdmin()) {
      Budget current = Budget.fromMessage(admin.getProjects().getProject(target.name).getTotal());
      Budget total = delta == null ? current.scaleTo(epsilon) : new Budget(epsilon, delta);
      output.printDocument(
          AuditEntries.describeProject(admin.getProjects().raiseBudget(target.name, total)));
    }
  }

  @Command(name = "convert", description = "Convert a project's remaining budget to zCDP, once.")
  void convertProject(
      @Mixin Target target,
      @Mixin OutputOption output,
      @Option(
              names = "--accounting",
              required = true,
              paramLabel = "zcdp",
              description = "The new accounting.")
          Accounting accounting)
      throws IOException {
    checkArgument(
        accounting == Accounting.ZCDP,
        "--accounting must be zcdp: a project cannot return to linear accounting");
    try (AdminClient admin = target.profile.connectAdmin()) {
      output.printDocument(
          AuditEntries.describeProject(admin.getProjects().convertProject(target.name)));
    }
  }

  @Command(name = "exhaust", description = "Mark a project's whole budget as spent.")
  void exhaustBudget(@Mixin Target target, @Mixin OutputOption output) throws IOException {
    try (AdminClient admin = target.profile.connectAdmin()) {
      output.printDocument(
          AuditEntries.describeProject(admin.getRestrictions().exhaustBudget(target.name)));
    }
  }

  @Command(
      name = "pin",
      description = "Make an epoch the default of a project's queries, and keep it.")
  void pinEpoch(
      @Mixin Target target,
      @Mixin OutputOption output,
      @Option(names = "--epoch", required = true, paramLabel = "N", description = "The epoch.")
          long epoch,
      @Option(
              names = "--days",
              required = true,
              paramLabel = "D",
              description = "How long the epoch stays queryable, up to the network's max_pin_days.")
          int days)
      throws IOException {
    checkArgument(epoch > 0, "--epoch is %s; epochs start at 1", epoch);
    try (AdminClient admin = target.profile.connectAdmin()) {
      output.printDocument(
          AuditEntries.describeProject(
              admin.getProjects().pinEpoch(target.name, new EpochNumber(epoch), days)));
    }
  }

  @Command(name = "unpin", description = "Release a project's pinned epoch.")
  void unpinEpoch(@Mixin Target target, @Mixin OutputOption output) throws IOException {
    try (AdminClient admin = target.profile.connectAdmin()) {
      output.printDocument(
          AuditEntries.describeProject(
              admin.getProjects().pinEpoch(target.name, EpochNumber.NONE, 0)));
    }
  }

  @Command(name = "cancel", description = "End an open query. A debit is not refunded.")
  void cancelQuery(
      @Mixin Target target,
      @Parameters(index = "1", paramLabel = "QUERY_ID", description = "From the project's history.")
          String queryId,
      @Mixin OutputOption output)
      throws IOException, InterruptedException {
    JsonNode entry;
    // An administrator needs no running gateway.
    if (AdminClient.hasCertificate(target.profile.readProfile())) {
      try (AdminClient admin = target.profile.connectAdmin()) {
        entry =
            AuditEntries.describeQuery(
                admin.getProjects().cancelQuery(target.name, new QueryId(queryId), ""));
      }
    } else {
      entry = target.profile.connectGateway(target.name).cancelQuery(queryId);
    }
    output.printDocument(entry.asObject().retain("query_id", "name", "status", "debited", "epoch"));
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
      admin.getRestrictions().revokeTokens(target.name, member);
    }
  }

  @Command(name = "show", description = "Show a project's budget.")
  void showProject(@Mixin Target target, @Mixin OutputOption output)
      throws IOException, InterruptedException {
    Profile profile = target.profile.readProfile();
    // An administrator's own token may be revoked, as after `restore finish --exhaust-budgets`.
    if (profile.hasProjectToken(target.name) && !AdminClient.hasCertificate(profile)) {
      output.printDocument(target.profile.connectGateway(target.name).fetchProject());
      return;
    }
    try (AdminClient admin = new AdminClient(profile)) {
      output.printDocument(
          AuditEntries.describeProject(admin.getProjects().getProject(target.name)));
    }
  }

  @Command(name = "history", description = "Show a project's queries, newest first.")
  void showHistory(
      @Mixin Target target,
      @Mixin OutputOption output,
      @Option(
              names = "--before",
              paramLabel = "N",
              description = "The previous page's next_before.")
          @Nullable Long before)
      throws IOException, InterruptedException {
    GatewayClient gateway = target.profile.connectGateway(target.name);
    JsonNode history = before == null ? gateway.fetchHistory() : gateway.fetchHistory(before);
    if (!output.json) {
      history
          .path("queries")
          .forEach(query ->
              query
                  .asObject()
                  .remove(List.of("query", "sites", "title", "detail", "earlier_refusals")));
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
      long beforeIndex = 0;
      do {
        ControlResponse page =
            admin.getProjects().listQueries(target.name, beforeIndex, AUDIT_PAGE_SIZE);
        page.getQueriesList()
            .forEach(query -> System.out.println(AuditEntries.describeQuery(query)));
        beforeIndex = page.getNextBeforeIndex();
      } while (beforeIndex > 0);
    }
  }

  @Command(name = "list", description = "List all projects.")
  void listProjects(@Mixin ProfileOption profile, @Mixin OutputOption output) throws IOException {
    try (AdminClient admin = profile.connectAdmin()) {
      output.printDocument(
          Map.of(
              "projects",
              admin.getProjects().listProjects().stream()
                  .map(AuditEntries::describeProject)
                  .toList()));
    }
  }
}
