package org.ruvale.control.state;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.ruvale.controlclient.Budget;
import org.ruvale.controlclient.ControlException;
import org.ruvale.error.ErrorCode;
import org.ruvale.wire.ControlAddToken;
import org.ruvale.wire.ControlCredential;
import org.ruvale.wire.ControlLogEntry;
import org.ruvale.wire.ControlProject;
import org.ruvale.wire.ControlRevokeTokens;
import org.ruvale.wire.ControlSetBudget;
import org.ruvale.wire.ControlToken;

/** Projects with their budgets and members' tokens, and the network's cap on grants. */
record Projects(Transaction transaction) {
  private static final int TOKEN_HASH_BYTES = 32;

  ControlProject createProject(ControlSetBudget request, ControlLogEntry entry, long logIndex) {
    Checks.checkName("project name", request.getProject());
    Checks.checkState(
        findProject(request.getProject()).isEmpty(),
        ErrorCode.CONFLICT,
        "Project %s exists already",
        request.getProject());
    putProject(
        ControlProject.newBuilder()
            .setName(request.getProject())
            .setTotal(Budget.ZERO.toMessage())
            .setSpent(Budget.ZERO.toMessage())
            .setReserved(Budget.ZERO.toMessage())
            .setCreatedAtMillis(entry.getTimeMillis()));
    return raiseBudget(request, entry, logIndex);
  }

  ControlProject raiseBudget(ControlSetBudget request, ControlLogEntry entry, long logIndex) {
    ControlProject project = getProject(request.getProject());
    Budget current = Budget.fromMessage(project.getTotal());
    Budget total = Checks.parseBudget(request.getTotal());
    Checks.checkRequest(
        total.delta().compareTo(BigDecimal.ONE) < 0,
        "delta is %s; it must be below 1",
        total.delta());
    Checks.checkRequest(
        !current.exceeds(total), "The new total of %s is below the current %s", total, current);
    recordGrant(project.getName(), total.subtract(current), entry, logIndex);
    return putProject(project.toBuilder().setTotal(total.toMessage()));
  }

  /** Refused during a reservation, whose refund would leave a part of the budget unspent. */
  ControlProject exhaustBudget(String name) {
    ControlProject project = getProject(name);
    Checks.checkState(
        Budget.fromMessage(project.getReserved()).equals(Budget.ZERO),
        ErrorCode.CONFLICT,
        "Running queries of project %s reserve budget; retry after their deadlines",
        name);
    return putProject(project.toBuilder().setSpent(project.getTotal()));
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
    Budget remaining =
        Budget.fromMessage(project.getTotal())
            .subtract(Budget.fromMessage(project.getSpent()))
            .subtract(reserved);
    Checks.checkState(
        !cost.exceeds(remaining),
        ErrorCode.BUDGET_EXCEEDED,
        "The query costs %s, but project %s has %s left (running queries reserve epsilon %s)",
        cost,
        name,
        remaining,
        reserved.epsilon());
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

  private void recordGrant(String project, Budget grant, ControlLogEntry entry, long logIndex) {
    if (!entry.getPeriodEpsilonCap().isEmpty() && grant.epsilon().signum() > 0) {
      BigDecimal cap = new BigDecimal(entry.getPeriodEpsilonCap());
      BigDecimal granted =
          transaction.scanMessages("grant/", ControlProject.parser()).stream()
              .filter(earlier ->
                  EntryTimes.getMajorityTimeMillis(entry) - earlier.getCreatedAtMillis()
                      < entry.getPeriodMillis())
              .map(earlier -> Budget.fromMessage(earlier.getTotal()).epsilon())
              .reduce(BigDecimal.ZERO, BigDecimal::add);
      Checks.checkState(
          granted.add(grant.epsilon()).compareTo(cap) <= 0,
          ErrorCode.GRANT_CAP_EXCEEDED,
          "Cannot grant epsilon %s: %s was granted in the last %d days, and the cap is %s",
          grant.epsilon(),
          granted,
          Duration.ofMillis(entry.getPeriodMillis()).toDays(),
          cap);
      EntryTimes.checkClocksAgree(entry);
    }
    // One recovered entry can raise a budget twice.
    String key = "grant/" + Transaction.formatAscending(logIndex);
    Budget sum =
        transaction
            .findMessage(key, ControlProject.parser())
            .map(earlier -> Budget.fromMessage(earlier.getTotal()).add(grant))
            .orElse(grant);
    transaction.putMessage(
        key,
        ControlProject.newBuilder()
            .setName(project)
            .setTotal(sum.toMessage())
            .setCreatedAtMillis(entry.getTimeMillis())
            .build());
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
