package org.ruvale.control.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ruvale.control.state.StateTestDriver.assertRefused;
import static org.ruvale.control.state.StateTestDriver.createRequest;
import static org.ruvale.protocol.wire.ControlQueryState.CONTROL_QUERY_DEBITED;
import static org.ruvale.protocol.wire.ControlQueryState.CONTROL_QUERY_RELEASED;
import static org.ruvale.protocol.wire.ControlQueryState.CONTROL_QUERY_RESERVED;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ruvale.protocol.control.Budget;
import org.ruvale.protocol.control.ControlException;
import org.ruvale.protocol.control.ProjectClient;
import org.ruvale.protocol.control.QueryStates;
import org.ruvale.protocol.site.SitePolicies;
import org.ruvale.protocol.wire.ControlAddToken;
import org.ruvale.protocol.wire.ControlAdmitQuery;
import org.ruvale.protocol.wire.ControlAttempt;
import org.ruvale.protocol.wire.ControlBudget;
import org.ruvale.protocol.wire.ControlCredential;
import org.ruvale.protocol.wire.ControlListQueries;
import org.ruvale.protocol.wire.ControlProject;
import org.ruvale.protocol.wire.ControlQuery;
import org.ruvale.protocol.wire.ControlRefundQuery;
import org.ruvale.protocol.wire.ControlResponse;
import org.ruvale.protocol.wire.ControlRevokeTokens;
import org.ruvale.protocol.wire.ControlSetBudget;
import org.ruvale.protocol.wire.ControlStoreResult;
import org.ruvale.protocol.wire.SitePolicy;

class LedgerTest {
  private static final ControlCredential CREDENTIAL = ProjectClient.createCredential("p", "secret");

  private StateTestDriver driver;

  @BeforeEach
  void createProject(@TempDir Path directory) throws IOException {
    driver = new StateTestDriver(directory);
    driver.executeRequest(createRequest().setCreateProject(setBudget("p", "1")));
    driver.executeRequest(
        createRequest()
            .setAddToken(ControlAddToken.newBuilder().setCredential(CREDENTIAL).setMember("ada")));
    driver.publishEmptyEpoch();
  }

  @AfterEach
  void closeState() {
    driver.close();
  }

  @Test
  void tenTenthsSpendExactlyTheBudget() {
    for (int plan = 0; plan < 10; plan++) {
      debitQuery(admitQuery("plan-" + plan, 0, "0.1"));
    }
    assertThat(getProject().getSpent().getEpsilon()).isEqualTo("1");
    assertRefused(ControlException.BUDGET_EXCEEDED, () -> admitQuery("extra", 0, "1e-30"));
  }

  @Test
  void exhaustingWaitsForReservationsWhoseRefundWouldReturnBudget() {
    ControlQuery running = admitQuery("running", 0, "0.25");
    assertRefused(
        ControlException.CONFLICT,
        () -> driver.executeRequest(createRequest().setExhaustBudget("p")));
    refundQuery(running);
    driver.executeRequest(createRequest().setExhaustBudget("p"));
    assertRefused(ControlException.BUDGET_EXCEEDED, () -> admitQuery("running", 0, "0.25"));
  }

  @Test
  void deltaIsLimitedIndependently() {
    for (int plan = 0; plan < 1000; plan++) {
      admitQuery("plan-" + plan, 0, "1e-6");
    }
    assertRefused(ControlException.BUDGET_EXCEEDED, () -> admitQuery("extra", 0, "1e-6"));
  }

  @Test
  void retryReturnsFirstResultOfNewestReleasedEpoch() {
    ControlQuery first = admitQuery("plan", 0, "0.25");
    assertRefused(ControlException.NOT_DEBITED, () -> storeResult(first, "early"));
    debitQuery(first);
    storeResult(first, "first");
    assertThat(storeResult(first, "other").getResult().toStringUtf8()).isEqualTo("first");

    driver.publishEmptyEpoch();
    ControlQuery refreshed = admitQuery("plan", 2, "0.25");
    assertThat(admitQuery("plan", 0, "0.25").getId()).isEqualTo(first.getId());
    debitQuery(refreshed);
    storeResult(refreshed, "second");
    assertThat(admitQuery("plan", 0, "0.25").getId()).isEqualTo(refreshed.getId());
    assertThat(getProject().getSpent().getEpsilon()).isEqualTo("0.5");
  }

  @Test
  void expiredAttemptCannotDebitOrRefundItsSuccessor() {
    ControlQuery first = admitQuery("plan", 0, "1");
    driver.timeMillis += 80_000;
    driver.expireEntries();
    assertThat(getProject().getReserved().getEpsilon()).isEqualTo("0");
    assertRefused(ControlException.CONFLICT, () -> debitQuery(first));

    ControlQuery second = admitQuery("plan", 0, "1");
    assertRefused(ControlException.CONFLICT, () -> debitQuery(first));
    assertThat(refundQuery(first).getState()).isEqualTo(CONTROL_QUERY_RESERVED);
    debitQuery(second);
    assertThat(refundQuery(second).getState()).isEqualTo(CONTROL_QUERY_DEBITED);
  }

  @Test
  void openQueryPinsEpochThatAdmissionRefuses() {
    ControlQuery query = admitQuery("plan", 1, "0.1");
    debitQuery(query);
    driver.publishEmptyEpoch();
    driver.publishEmptyEpoch();
    driver.timeMillis += Duration.ofHours(2).toMillis();
    driver.expireEntries();
    assertThat(driver.getNetwork().retainedEpochs()).containsExactly(1L, 3L);
    assertRefused(ControlException.EPOCH_EXPIRED, () -> admitQuery("other", 1, "0.1"));
    assertRefused(ControlException.EPOCH_UNAVAILABLE, () -> admitQuery("other", 4, "0.1"));

    storeResult(query, "result");
    driver.expireEntries();
    assertThat(driver.getNetwork().retainedEpochs()).containsExactly(3L);
    assertThat(admitQuery("plan", 1, "0.1").getState()).isEqualTo(CONTROL_QUERY_RELEASED);
  }

  @Test
  void sitePolicyRefusesAdmissionAndDebit() {
    ControlQuery admitted = admitQuery("plan", 0, "0.1");
    SitePolicy policy = SitePolicy.newBuilder().addDeniedProjects("p").build();
    driver.writeRegister(SitePolicies.getRegisterKey("a"), 0, policy.toByteString());
    assertRefused(ControlException.SITE_DECLINED, () -> admitQuery("other", 0, "0.1"));
    assertRefused(ControlException.SITE_DECLINED, () -> debitQuery(admitted));
  }

  @Test
  void revokedAndForeignTokensAreRefused() {
    driver.executeRequest(createRequest().setCreateProject(setBudget("q", "1")));
    assertRefused(
        ControlException.UNAUTHENTICATED,
        () ->
            driver.executeRequest(
                createRequest().setAuthenticate(CREDENTIAL.toBuilder().setProject("q"))));
    driver.executeRequest(
        createRequest()
            .setRevokeTokens(
                ControlRevokeTokens.newBuilder().setProject("p").setIdOrMember("ada")));
    assertRefused(ControlException.UNAUTHENTICATED, () -> admitQuery("plan", 0, "0.1"));
  }

  @Test
  void grantsAreCappedWithinThePeriod() {
    driver.periodEpsilonCap = "3";
    driver.executeRequest(createRequest().setRaiseBudget(setBudget("p", "2.5")));
    assertRefused(
        ControlException.GRANT_CAP_EXCEEDED,
        () -> driver.executeRequest(createRequest().setCreateProject(setBudget("q", "0.6"))));
    assertRefused(
        ControlException.INVALID_REQUEST,
        () -> driver.executeRequest(createRequest().setRaiseBudget(setBudget("p", "2"))));
    driver.timeMillis += Duration.ofDays(1).toMillis();
    driver.executeRequest(createRequest().setCreateProject(setBudget("q", "3")));
  }

  @Test
  void malformedAmountsAreRefused() {
    for (String epsilon :
        List.of("", "-1", "0", "NaN", "1e999999999", "1e-999999999", "100e2147483647")) {
      assertRefused(ControlException.INVALID_REQUEST, () -> admitQuery("plan", 0, epsilon));
    }
  }

  @Test
  void randomOperationsKeepTheLedgerEqualToItsQueries() {
    Random random = new Random(1);
    List<ControlQuery> attempts = new ArrayList<>(List.of(admitQuery("plan-0", 0, "0.03")));
    for (int step = 0; step < 1500; step++) {
      ControlQuery attempt =
          attempts.get(attempts.size() - 1 - random.nextInt(Math.min(20, attempts.size())));
      try {
        switch (random.nextInt(12)) {
          case 0 -> debitQuery(attempt);
          case 1 -> storeResult(attempt, "result");
          case 2, 3, 4 -> refundQuery(attempt);
          case 5 -> {
            driver.timeMillis += random.nextInt(60_000);
            driver.expireEntries();
          }
          default -> attempts.add(admitQuery("plan-" + random.nextInt(60), 0, "0.03"));
        }
      } catch (ControlException refusal) {
        assertThat(refusal.getCode()).isIn("conflict", "not_debited", "budget_exceeded");
      }
      Budget spent = sumCosts(QueryStates::isDebited);
      Budget reserved = sumCosts(query -> query.getState() == CONTROL_QUERY_RESERVED);
      assertThat(getProject().getSpent()).isEqualTo(spent.toMessage());
      assertThat(getProject().getReserved()).isEqualTo(reserved.toMessage());
      assertThat(spent.add(reserved).epsilon()).isLessThanOrEqualTo(BigDecimal.ONE);
    }
    assertThat(sumCosts(QueryStates::isDebited).epsilon()).isGreaterThan(new BigDecimal("0.3"));
  }

  private Budget sumCosts(Predicate<ControlQuery> filter) {
    var list = ControlListQueries.newBuilder().setProject("p").setLimit(100);
    return driver.executeRequest(createRequest().setListQueries(list)).getQueriesList().stream()
        .filter(filter)
        .map(query -> Budget.fromMessage(query.getCost()))
        .reduce(Budget.ZERO, Budget::add);
  }

  private ControlProject getProject() {
    return driver.executeRequest(createRequest().setGetProject("p")).getProjects(0);
  }

  private ControlQuery admitQuery(String plan, long epoch, String epsilon) {
    var admit = ControlAdmitQuery.newBuilder().setCredential(CREDENTIAL).setTimeoutMillis(60_000);
    admit
        .getQueryBuilder()
        .setPlanDigest(ByteString.copyFromUtf8(plan))
        .setEpoch(epoch)
        .addSites("a")
        .setCost(ControlBudget.newBuilder().setEpsilon(epsilon).setDelta("1e-9"));
    return driver.executeRequest(createRequest().setAdmitQuery(admit)).getQueries(0);
  }

  private void debitQuery(ControlQuery query) {
    driver.executeRequest(createRequest().setDebitQuery(toAttempt(query)));
  }

  private ControlQuery refundQuery(ControlQuery query) {
    var refund = ControlRefundQuery.newBuilder().setAttempt(toAttempt(query));
    return driver.executeRequest(createRequest().setRefundQuery(refund)).getQueries(0);
  }

  private ControlResponse storeResult(ControlQuery query, String result) {
    var store =
        ControlStoreResult.newBuilder()
            .setQueryId(query.getId())
            .setResult(ByteString.copyFromUtf8(result));
    return driver.executeRequest(createRequest().setStoreResult(store));
  }

  private static ControlAttempt.Builder toAttempt(ControlQuery query) {
    return ControlAttempt.newBuilder().setQueryId(query.getId()).setAttempt(query.getAttempt());
  }

  private static ControlSetBudget.Builder setBudget(String project, String epsilon) {
    return ControlSetBudget.newBuilder()
        .setProject(project)
        .setTotal(ControlBudget.newBuilder().setEpsilon(epsilon).setDelta("1e-6"));
  }
}
