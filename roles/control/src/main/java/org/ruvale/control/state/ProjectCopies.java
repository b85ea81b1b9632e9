package org.ruvale.control.state;

import com.google.protobuf.BoolValue;
import java.util.Optional;
import org.ruvale.accounting.QueryCost;
import org.ruvale.controlclient.Budget;
import org.ruvale.controlclient.Restores;
import org.ruvale.wire.ControlLogEntry;
import org.ruvale.wire.ControlProject;
import org.ruvale.wire.ControlProjectCopy;
import org.ruvale.wire.ControlRequest;
import org.ruvale.wire.ControlToken;

/**
 * The registers from which workers and gateways journal each project's grant, exhaustion, revoked
 * tokens and pin, and their recovery in a restore. Entries before format version 3 write none.
 */
record ProjectCopies(Transaction transaction, ControlLogEntry entry, long logIndex) {
  static final int FIRST_FORMAT_VERSION = 3;

  /** Returns the project of an administrator's command. */
  static Optional<String> findChangedProject(ControlRequest request) {
    return switch (request.getOperationCase()) {
      case CREATE_PROJECT -> Optional.of(request.getCreateProject().getProject());
      case RAISE_BUDGET -> Optional.of(request.getRaiseBudget().getProject());
      case EXHAUST_BUDGET -> Optional.of(request.getExhaustBudget());
      case ADD_TOKEN -> Optional.of(request.getAddToken().getCredential().getProject());
      case REVOKE_TOKENS -> Optional.of(request.getRevokeTokens().getProject());
      case PIN_EPOCH -> Optional.of(request.getPinEpoch().getProject());
      default -> Optional.empty();
    };
  }

  /** Gives each project of an earlier release its copy, at the first entry that may write one. */
  void createMissingCopies() {
    String key = "project-copies-created";
    if (entry.getFormatVersion() >= FIRST_FORMAT_VERSION
        && transaction.findMessage(key, BoolValue.parser()).isEmpty()) {
      transaction.putMessage(key, BoolValue.of(true));
      for (ControlProject project : new Projects(transaction).listProjects()) {
        ControlProjectCopy.Builder copy = getCopy(project.getName()).toBuilder();
        if (project.getSpent().equals(project.getTotal())) {
          copy.setExhaustedTotal(project.getTotal());
        }
        putCopy(copy);
      }
    }
  }

  void updateCopy(String name) {
    ControlProjectCopy.Builder copy = getCopy(name).toBuilder();
    if (entry.getRequest().hasRaiseBudget()) {
      copy.setRaisedAtMillis(entry.getTimeMillis());
    }
    if (entry.getRequest().hasExhaustBudget()) {
      copy.setExhaustedAtMillis(entry.getTimeMillis());
    }
    if (entry.getRequest().hasPinEpoch()) {
      copy.setPinChangedAtMillis(Math.max(entry.getTimeMillis(), copy.getPinChangedAtMillis() + 1));
    }
    putCopy(copy);
  }

  ControlProject exhaustBudget(String name) {
    Projects projects = new Projects(transaction);
    Budget spent = Budget.fromMessage(projects.getProject(name).getSpent());
    ControlProject project = projects.exhaustBudget(name);
    addForfeit(
        getCopy(name).toBuilder().setExhaustedTotal(project.getTotal()),
        Budget.fromMessage(project.getTotal()).subtract(spent));
    return project;
  }

  /** Exhausts the budget, and revokes all tokens, since their revocations may be lost. */
  void closeProject(String name) {
    ControlProject.Builder project = exhaustBudget(name).toBuilder();
    if (entry.getFormatVersion() >= FIRST_FORMAT_VERSION) {
      project.getTokensBuilderList().forEach(token -> token.setRevoked(true));
      new Projects(transaction).putProject(project);
      // A skipped node can send an earlier grant in the next restore.
      putCopy(getCopy(name).toBuilder().setExhaustedAtMillis(entry.getTimeMillis()));
    }
  }

  /** Merges a journaled copy. Neither the order nor the repetition of copies matters. */
  void recoverCopy(ControlProjectCopy lost) {
    String name = lost.getName();
    Projects projects = new Projects(transaction);
    raiseTotal(name, Checks.parseBudget(lost.getTotal()));
    ControlProject.Builder builder = projects.getProject(name).toBuilder();
    builder.getTokensBuilderList().stream()
        .filter(token -> lost.getRevokedTokensList().contains(describeRevocation(token.build())))
        .forEach(token -> token.setRevoked(true));
    if (lost.hasConverted()) {
      builder.setConverted(
          Budget.fromOptionalMessage(builder.getConverted())
              .selectMaximum(Checks.parseBudget(lost.getConverted()))
              .toMessage());
    }
    ControlProject project = projects.putProject(builder);
    ControlProjectCopy copy = getCopy(name);
    if (lost.getPinChangedAtMillis() > copy.getPinChangedAtMillis()) {
      new EpochPins(transaction).recoverPin(project, lost.getPin());
      copy = copy.toBuilder().setPinChangedAtMillis(lost.getPinChangedAtMillis()).build();
    }

    copy =
        copy.toBuilder()
            .setRaisedAtMillis(Math.max(copy.getRaisedAtMillis(), lost.getRaisedAtMillis()))
            .build();
    if (copy.getExhaustedAtMillis() > lost.getRaisedAtMillis()) {
      // An exhaustion on the restored control also covers the grants that it had not recovered yet.
      Budget covered =
          Budget.fromMessage(copy.getExhaustedTotal())
              .selectMaximum(Checks.parseBudget(lost.getTotal()));
      copy = copy.toBuilder().setExhaustedTotal(covered.toMessage()).build();
    }

    Budget forfeited = Budget.fromMessage(copy.getForfeited());
    Budget missing =
        forfeited.selectMaximum(Checks.parseBudget(lost.getForfeited())).subtract(forfeited);
    chargeProject(name, missing);
    addForfeit(
        copy.toBuilder()
            .setForfeited(getCopy(name).getForfeited())
            .setExhaustedTotal(
                Budget.fromMessage(copy.getExhaustedTotal())
                    .selectMaximum(Checks.parseBudget(lost.getExhaustedTotal()))
                    .toMessage()),
        missing);
  }

  /** An exhausted budget also had debits that no worker confirmed, and that no journal has. */
  void completeExhaustion(String name) {
    ControlProjectCopy copy = getCopy(name);
    Budget spent = Budget.fromMessage(new Projects(transaction).getProject(name).getSpent());
    Budget missing =
        spent.selectMaximum(Budget.fromMessage(copy.getExhaustedTotal())).subtract(spent);
    if (!missing.equals(Budget.ZERO)) {
      chargeProject(name, missing);
      addForfeit(copy.toBuilder(), missing);
    }
  }

  /** A lost debit proves a lost grant: the total rises as far as needed. */
  void chargeProject(String name, Budget cost) {
    Projects projects = new Projects(transaction);
    Budget spent =
        projects
            .findProject(name)
            .map(project -> Budget.fromMessage(project.getSpent()))
            .orElse(Budget.ZERO);
    if (!cost.equals(Budget.ZERO) && hasReservations(name)) {
      // A late charge can take the budget that running queries have reserved.
      new Restore(transaction)
          .refundReservations(
              new QueryTable(transaction)
                  .listOpenQueries().stream()
                      .filter(query -> query.getProject().equals(name))
                      .toList(),
              entry.getTimeMillis());
    }
    boolean exceedsConversion =
        projects
            .findProject(name)
            .filter(ControlProject::hasConverted)
            .filter(x ->
                spent.add(cost).epsilon().compareTo(Budget.fromMessage(x.getTotal()).epsilon()) > 0)
            .isPresent();
    raiseTotal(name, spent.add(cost));
    projects.settleReservation(name, Budget.ZERO, cost);
    if (exceedsConversion) {
      forfeitRho(name);
    }
  }

  /** Some epsilon was both debited and converted, so the remaining rho would exceed the grant. */
  private void forfeitRho(String name) {
    Projects projects = new Projects(transaction);
    ControlProject project = projects.getProject(name);
    Budget remaining =
        Budget.fromMessage(project.getTotal()).subtract(Budget.fromMessage(project.getSpent()));
    Budget amount = Budget.ZERO.withRho(remaining.rho());
    projects.settleReservation(name, Budget.ZERO, amount);
    recordForfeit(name, amount);
  }

  private boolean hasReservations(String name) {
    return new Projects(transaction)
        .findProject(name)
        .filter(project -> !Budget.fromMessage(project.getReserved()).equals(Budget.ZERO))
        .isPresent();
  }

  /** Repeats a lost grant, whatever the period's cap. */
  private void raiseTotal(String name, Budget minimum) {
    Projects projects = new Projects(transaction);
    boolean isNew = projects.findProject(name).isEmpty();
    if (isNew) {
      projects.createProject(name, entry.getTimeMillis());
    }
    Budget previous = Budget.fromMessage(projects.getProject(name).getTotal());
    if (isNew || minimum.exceeds(previous)) {
      Budget total = minimum.selectMaximum(previous);
      projects.raiseTotal(name, total);
      Budget grant = total.subtract(previous);
      var grants =
          new Grants(transaction, entry.toBuilder().clearPeriodEpsilonCap().build(), logIndex);
      if (grant.usesRho() && grant.epsilon().signum() == 0) {
        grants.recordRho(name, grant.rho(), QueryCost.getThresholdDelta(total.delta()));
      } else {
        grants.recordEpsilon(name, grant);
      }
    }
  }

  /** Records that a command, and no debit, has spent {@code amount}. */
  void recordForfeit(String name, Budget amount) {
    addForfeit(getCopy(name).toBuilder(), amount);
  }

  private void addForfeit(ControlProjectCopy.Builder copy, Budget amount) {
    putCopy(copy.setForfeited(Budget.fromMessage(copy.getForfeited()).add(amount).toMessage()));
  }

  private ControlProjectCopy getCopy(String name) {
    ControlProjectCopy stored =
        Restores.parseProjectCopy(
            new Registers(transaction).getRegister(Restores.PROJECT_PREFIX + name));
    return stored.hasTotal()
        ? stored
        : ControlProjectCopy.newBuilder()
            .setName(name)
            .setForfeited(Budget.ZERO.toMessage())
            .setExhaustedTotal(Budget.ZERO.toMessage())
            .build();
  }

  /** Stores {@code copy} with the project's current values, unless nothing has changed. */
  private void putCopy(ControlProjectCopy.Builder copy) {
    ControlProject project = new Projects(transaction).getProject(copy.getName());
    copy.setTotal(project.getTotal()).setPin(project.getPin()).clearRevokedTokens();
    if (project.hasConverted()) {
      copy.setConverted(project.getConverted());
    }
    project.getTokensList().stream()
        .filter(ControlToken::getRevoked)
        .forEach(token -> copy.addRevokedTokens(describeRevocation(token)));
    if (entry.getFormatVersion() >= FIRST_FORMAT_VERSION
        && !copy.build().equals(getCopy(copy.getName()))) {
      new Registers(transaction)
          .putRegister(
              Restores.PROJECT_PREFIX + copy.getName(), copy.build().toByteString(), logIndex);
    }
  }

  /**
   * A restore can give the id of a lost token to a new one, so the time of creation is included.
   */
  private static ControlToken describeRevocation(ControlToken token) {
    return token.toBuilder().clearMember().setRevoked(true).build();
  }
}
