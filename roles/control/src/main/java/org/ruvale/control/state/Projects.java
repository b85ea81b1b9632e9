package org.ruvale.control.state;

import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import org.ruvale.controlclient.Budget;
import org.ruvale.controlclient.ControlException;
import org.ruvale.error.ErrorCode;
import org.ruvale.wire.ControlAddToken;
import org.ruvale.wire.ControlCredential;
import org.ruvale.wire.ControlProject;
import org.ruvale.wire.ControlRevokeTokens;
import org.ruvale.wire.ControlToken;

/** Projects with their budgets and members' tokens. */
record Projects(Transaction transaction) {
  private static final int TOKEN_HASH_BYTES = 32;

  /** Adds a project without a budget. */
  void createProject(String name, long timeMillis) {
    Checks.checkName("project name", name);
    Checks.checkState(
        findProject(name).isEmpty(), ErrorCode.CONFLICT, "Project %s exists already", name);
    putProject(
        ControlProject.newBuilder()
            .setName(name)
            .setTotal(Budget.ZERO.toMessage())
            .setSpent(Budget.ZERO.toMessage())
            .setReserved(Budget.ZERO.toMessage())
            .setCreatedAtMillis(timeMillis));
  }

  /** The caller records the difference in {@link Grants}. */
  ControlProject raiseTotal(String name, Budget total) {
    ControlProject project = getProject(name);
    Budget current = Budget.fromMessage(project.getTotal());
    Checks.checkRequest(
        total.delta().compareTo(BigDecimal.ONE) < 0,
        "delta is %s; it must be below 1",
        total.delta());
    Checks.checkRequest(
        !current.exceeds(total), "The new total of %s is below the current %s", total, current);
    return putProject(project.toBuilder().setTotal(total.toMessage()));
  }

  ControlProject exhaustBudget(String name) {
    ControlProject project = getProject(name);
    checkNoReservation(project);
    return putProject(project.toBuilder().setSpent(project.getTotal()));
  }

  /** A reservation's refund would return budget that an exhaustion or a conversion has spent. */
  static void checkNoReservation(ControlProject project) {
    Checks.checkState(
        Budget.fromMessage(project.getReserved()).equals(Budget.ZERO),
        ErrorCode.CONFLICT,
        "Running queries of project %s reserve budget; retry after their deadlines",
        project.getName());
  }

  ControlProject addToken(ControlAddToken request, long timeMillis) {
    ControlCredential credential = request.getCredential();
    ControlProject project = getProject(credential.getProject());
    Checks.checkName("member name", request.getMember());
    Checks.checkRequest(
        credential.getTokenHash().size() == TOKEN_HASH_BYTES,
        "token_hash must have %d bytes",
        TOKEN_HASH_BYTES);
    Checks.checkState(
        transaction.findMessage(formatTokenKey(credential), ControlProject.parser()).isEmpty(),
        ErrorCode.CONFLICT,
        "The token exists already");
    ControlToken token =
        ControlToken.newBuilder()
            .setId("token-" + (project.getTokensCount() + 1))
            .setMember(request.getMember())
            .setCreatedAtMillis(timeMillis)
            .build();
    transaction.putMessage(
        formatTokenKey(credential),
        ControlProject.newBuilder().setName(project.getName()).addTokens(token).build());
    return putProject(project.toBuilder().addTokens(token));
  }

  ControlProject revokeTokens(ControlRevokeTokens request) {
    ControlProject.Builder project = getProject(request.getProject()).toBuilder();
    String name = request.getIdOrMember();
    List<ControlToken.Builder> matching =
        project.getTokensBuilderList().stream()
            .filter(token -> token.getId().equals(name) || token.getMember().equals(name))
            .toList();
    Checks.checkState(
        !matching.isEmpty(),
        ErrorCode.NOT_FOUND,
        "Project %s has no token or member '%s'",
        project.getName(),
        name);
    matching.forEach(token -> token.setRevoked(true));
    return putProject(project);
  }

  /**
   * Returns the project of a valid token, with that token alone. An empty project name in {@code
   * credential} accepts the token of any project.
   */
  ControlProject authenticateCredential(ControlCredential credential) {
    Optional<ControlProject> owner =
        transaction.findMessage(formatTokenKey(credential), ControlProject.parser());
    if (owner.isPresent()
        && (credential.getProject().isEmpty()
            || credential.getProject().equals(owner.get().getName()))) {
      ControlProject project = getProject(owner.get().getName());
      ControlToken token = owner.get().getTokens(0);
      // A revoked token no longer equals the one that was issued.
      if (project.getTokensList().contains(token)) {
        return project.toBuilder().clearTokens().addTokens(token).build();
      }
    }
    throw new ControlException(
        ErrorCode.UNAUTHENTICATED,
        "The bearer token is unknown, revoked, or belongs to another project");
  }

  ControlProject getProject(String name) {
    return findProject(name)
        .orElseThrow(
            () -> new ControlException(ErrorCode.NOT_FOUND, "No project is named " + name));
  }

  List<ControlProject> listProjects() {
    return transaction.scanMessages("project/", ControlProject.parser());
  }

  /** Reserves {@code cost} if what is spent and reserved then stays within the total. */
  void reserveBudget(String name, Budget cost) {
    ControlProject project = getProject(name);
    Budget reserved = Budget.fromMessage(project.getReserved());
    Budget total = Budget.fromMessage(project.getTotal());
    Budget remaining = total.subtract(Budget.fromMessage(project.getSpent())).subtract(reserved);
    if (total.usesRho()) {
      // A restore can recover a debit of rho without the conversion that spent the epsilon.
      remaining = new Budget(BigDecimal.ZERO, remaining.delta(), remaining.rho());
    }
    Checks.checkState(
        !cost.exceeds(remaining),
        ErrorCode.BUDGET_EXCEEDED,
        "The query costs %s, but project %s has %s left (running queries reserve %s)",
        cost,
        name,
        remaining,
        total.usesRho() ? "rho " + reserved.rho() : "epsilon " + reserved.epsilon());
    putProject(project.toBuilder().setReserved(reserved.add(cost).toMessage()));
  }

  /** Ends a reservation of {@code reservation}, of which {@code debit} is spent. */
  void settleReservation(String name, Budget reservation, Budget debit) {
    ControlProject project = getProject(name);
    putProject(
        project.toBuilder()
            .setReserved(
                Budget.fromMessage(project.getReserved()).subtract(reservation).toMessage())
            .setSpent(Budget.fromMessage(project.getSpent()).add(debit).toMessage()));
  }

  Optional<ControlProject> findProject(String name) {
    return transaction.findMessage("project/" + name, ControlProject.parser());
  }

  ControlProject putProject(ControlProject.Builder builder) {
    ControlProject project = builder.build();
    transaction.putMessage("project/" + project.getName(), project);
    return project;
  }

  private static String formatTokenKey(ControlCredential credential) {
    return "token/" + Transaction.formatDigest(credential.getTokenHash());
  }
}
