package org.ruvale.control.state;

import java.math.BigDecimal;
import org.ruvale.accounting.ConcentratedPrivacy;
import org.ruvale.accounting.QueryCost;
import org.ruvale.controlclient.Budget;
import org.ruvale.error.ErrorCode;
import org.ruvale.wire.ControlLogEntry;
import org.ruvale.wire.ControlProject;
import org.ruvale.wire.ControlSetBudget;

/**
 * An administrator's grants and conversions.
 *
 * <p>A conversion to zCDP spends the remaining epsilon and half of the remaining delta, as one
 * query would, and adds the rho that they allow to the total. So totals and spent amounts only ever
 * grow, which a restore relies on. The debits before it and the rho after it compose to the granted
 * epsilon and delta. A later raise is converted too, together with all that was converted before.
 */
record BudgetCommands(Transaction transaction, ControlLogEntry entry, long logIndex) {
  /** A larger delta converts to a larger rho, so the cap on epsilon needs a limit on delta too. */
  private static final BigDecimal MAX_CONVERTIBLE_DELTA = new BigDecimal("1e-3");

  ControlProject createProject(ControlSetBudget request) {
    Projects projects = new Projects(transaction);
    projects.createProject(request.getProject(), entry.getTimeMillis());
    return raiseBudget(request, request.getUsesRho());
  }

  /** Raises the total, or converts the project if {@code request} has no total. */
  ControlProject changeBudget(ControlSetBudget request) {
    ControlProject project = new Projects(transaction).getProject(request.getProject());
    if (request.hasTotal() || !request.getUsesRho()) {
      return raiseBudget(request, Budget.fromMessage(project.getTotal()).usesRho());
    }
    Checks.checkState(
        !project.hasConverted(),
        ErrorCode.CONFLICT,
        "Project %s already accounts in zCDP",
        project.getName());
    return convertBudget(project, BigDecimal.ZERO);
  }

  private ControlProject raiseBudget(ControlSetBudget request, boolean usesRho) {
    Projects projects = new Projects(transaction);
    Grants grants = new Grants(transaction, entry, logIndex);
    String name = request.getProject();
    Budget previous = Budget.fromMessage(projects.getProject(name).getTotal());
    Budget total = Checks.parseBudget(request.getTotal()).withRho(previous.rho());
    ControlProject project = projects.raiseTotal(name, total);
    Budget grant = total.subtract(previous);
    if (!usesRho) {
      grants.recordEpsilon(name, grant);
      return project;
    }
    project = convertBudget(project, grant.delta());
    grants.recordRho(
        name,
        Budget.fromMessage(project.getTotal()).subtract(previous).rho(),
        Budget.fromMessage(project.getConverted()).delta());
    return project;
  }

  /** After the first conversion, only {@code addedDelta} is halved: the rest is for thresholds. */
  private ControlProject convertBudget(ControlProject project, BigDecimal addedDelta) {
    Budget total = Budget.fromMessage(project.getTotal());
    Checks.checkRequest(
        total.delta().compareTo(MAX_CONVERTIBLE_DELTA) <= 0,
        "The total delta is %s; accounting in zCDP allows at most %s",
        total.delta(),
        MAX_CONVERTIBLE_DELTA);
    Budget remaining = total.subtract(Budget.fromMessage(project.getSpent()));
    if (!project.hasConverted()) {
      Projects.checkNoReservation(project);
      Checks.checkRequest(
          remaining.epsilon().signum() > 0 && remaining.delta().signum() > 0,
          "Project %s has %s left; accounting in zCDP needs some of both",
          project.getName(),
          remaining);
    }
    BigDecimal delta = project.hasConverted() ? addedDelta : remaining.delta();
    var amount =
        new Budget(remaining.epsilon(), delta.subtract(QueryCost.getThresholdDelta(delta)));
    Budget converted = Budget.fromOptionalMessage(project.getConverted()).add(amount);
    BigDecimal rho = ConcentratedPrivacy.convertToRho(converted.epsilon(), converted.delta());
    Checks.checkRequest(rho.signum() > 0, "A budget of %s allows no rho", converted);
    Projects projects = new Projects(transaction);
    projects.putProject(
        project.toBuilder()
            .setTotal(total.withRho(rho.max(total.rho())).toMessage())
            .setConverted(converted.toMessage()));
    projects.settleReservation(project.getName(), Budget.ZERO, amount);
    new ProjectCopies(transaction, entry, logIndex).recordForfeit(project.getName(), amount);
    return projects.getProject(project.getName());
  }
}
