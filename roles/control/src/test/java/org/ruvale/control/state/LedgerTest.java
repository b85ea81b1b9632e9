package org.ruvale.control.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ruvale.control.state.StateTestDriver.assertRefused;
import static org.ruvale.control.state.StateTestDriver.createRequest;
import static org.ruvale.wire.ControlQueryState.CONTROL_QUERY_DEBITED;
import static org.ruvale.wire.ControlQueryState.CONTROL_QUERY_RELEASED;
import static org.ruvale.wire.ControlQueryState.CONTROL_QUERY_RESERVED;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ruvale.controlclient.Budget;
import org.ruvale.controlclient.ControlDigests;
import org.ruvale.controlclient.ControlException;
import org.ruvale.controlclient.Credentials;
import org.ruvale.controlclient.EpochNumber;
import org.ruvale.controlclient.QueryStates;
import org.ruvale.controlclient.SitePolicies;
import org.ruvale.error.ErrorCode;
import org.ruvale.wire.ControlAddToken;
import org.ruvale.wire.ControlAdmitQuery;
import org.ruvale.wire.ControlAdoptQuery;
import org.ruvale.wire.ControlAttempt;
import org.ruvale.wire.ControlBudget;
import org.ruvale.wire.ControlCancelQuery;
import org.ruvale.wire.ControlCredential;
import org.ruvale.wire.ControlEmpty;
import org.ruvale.wire.ControlListQueries;
import org.ruvale.wire.ControlPinEpoch;
import org.ruvale.wire.ControlProject;
import org.ruvale.wire.ControlPublishEpoch;
import org.ruvale.wire.ControlQuery;
import org.ruvale.wire.ControlRefundQuery;
import org.ruvale.wire.ControlResponse;
import org.ruvale.wire.ControlRevokeTokens;
import org.ruvale.wire.ControlSetBudget;
import org.ruvale.wire.ControlStoreResult;
import org.ruvale.wire.SitePolicy;

class LedgerTest {
  private static final ControlCredential CREDENTIAL =
      Credentials.hashSecret(Credentials.fromToken("p", "secret"));

  private StateTestDriver driver;

  @BeforeEach
  void createProject(@TempDir Path directory) throws IOException {
    driver = new StateTestDriver(directory);
    driver.executeRequest(createRequest().setCreateProject(setBudget("p", "1")));
    driver.executeRequest(
        createRequest()
            .setAddToken(ControlAddToken.newBuilder().setCredential(CREDENTIAL).setMember("ada")));
    driver.commitBatch("a", 0, "first");
    driver.publishNextEpoch();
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
    assertRefused(ErrorCode.BUDGET_EXCEEDED, () -> admitQuery("extra", 0, "1e-30"));
  }

  @Test
  void exhaustingWaitsForReservationsWhoseRefundWouldReturnBudget() {
    ControlQuery running = admitQuery("running", 0, "0.25");
    assertRefused(
        ErrorCode.CONFLICT, () -> driver.executeRequest(createRequest().setExhaustBudget("p")));
    refundQuery(running);
    driver.executeRequest(createRequest().setExhaustBudget("p"));
    assertRefused(ErrorCode.BUDGET_EXCEEDED, () -> admitQuery("running", 0, "0.25"));
  }

  @Test
  void epochWithPartOfABatchIsRefusedExceptInAStoredLogEntry() {
    long firstCommitMillis = driver.timeMillis++;
    driver.commitBatch("a", 1, "second");
    publishWithoutRowsFrom(2, 10);
    assertThat(driver.getNetwork().latestEpoch().getWatermarks(0).getLastContainedAtMillis())
        .isEqualTo(firstCommitMillis);
    admitQuery(createAdmission("whole", 2, "0.25").setRequiresWholeBatches(true));
    publishWithoutRowsFrom(3, 14);
    var partial = createAdmission("partial", 3, "0.5");
    assertRefused(
        ErrorCode.SITE_WITHOUT_DATA,
        () -> admitQuery(partial.clone().setRequiresWholeBatches(true)));
    // The refusal has reserved nothing.
    admitQuery(createAdmission("other", 2, "0.25").setRequiresWholeBatches(true));
    admitQuery(partial);
  }

  private void publishWithoutRowsFrom(long number, long firstRow) {
    var publish =
        ControlPublishEpoch.newBuilder()
            .setLeaseToken(driver.acquireLease("shuffler-1").getToken());
    publish
        .getEpochBuilder()
        .setNumber(number)
        .addWatermarksBuilder()
        .setSite("a")
        .setBatchCount(2)
        .addDeferredBuilder()
        .setSequence(1)
        .setFirstRow(firstRow)
        .setEndRow(20);
    driver.executeRequest("shuffler-1", createRequest().setPublishEpoch(publish));
  }

  @Test
  void listsAndExpiresOpenQueriesWithoutReadingTheirTexts() {
    String text = "x".repeat(1 << 20);
    List<ControlQuery> queries = new ArrayList<>();
    for (int plan = 0; plan < 50; plan++) {
      queries.add(admitQuery(text.substring(plan), 0, "0.01"));
    }
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    driver.expireEntries();
    ControlResponse open =
        driver.executeRequest(
            createRequest().setListOpenQueries(ControlEmpty.getDefaultInstance()));

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(25 << 20);
    assertThat(open.getQueriesList()).containsExactlyInAnyOrderElementsOf(queries);
    driver.timeMillis += Duration.ofMinutes(2).toMillis();
    driver.expireEntries();
    ControlQuery expired =
        driver.executeRequest(createRequest().setGetQuery(queries.getLast().getId())).getQueries(0);
    assertThat(expired.getRefusal().getCode()).isEqualTo("reservation_expired");
    assertThat(expired.getText()).hasSize(text.length() - 49);
  }

  @Test
  void copyOfARequestIsAdmittedAfterTheRefusalOfAGatewayThatLacksASite() {
    var admission =
        createAdmission("plan", 0, "0.25").setRequestDigest(ByteString.copyFromUtf8("key"));
    var outdated = admission.clone();
    outdated.getQueryBuilder().clearSites();
    assertRefused(ErrorCode.UNAVAILABLE, () -> admitQuery(outdated));

    assertThat(admitQuery(admission).getState()).isEqualTo(CONTROL_QUERY_RESERVED);
  }

  @Test
  void deltaIsLimitedIndependently() {
    for (int plan = 0; plan < 1000; plan++) {
      admitQuery("plan-" + plan, 0, "1e-6");
    }
    assertRefused(ErrorCode.BUDGET_EXCEEDED, () -> admitQuery("extra", 0, "1e-6"));
  }

  @Test
  void unreleasedRefreshOfAStoredTextDoesNotHideItsResult() {
    ControlAdmitQuery.Builder typed = createAdmission("I110", 0, "0.25");
    typed.getQueryBuilder().setIdentityDigest(ControlDigests.hashQueryText("I11.0"));
    ControlQuery released = admitQuery(typed);
    debitQuery(released);
    storeResult(released, "first");
    driver.publishNextEpoch();
    LongFunction<ControlQuery> admitStoredText =
        epoch ->
            admitQuery(
                createAdmission("I110", epoch, "0.25")
                    .addTextDigests(ControlDigests.hashQueryText("I110")));

    ControlQuery refresh = admitStoredText.apply(2);
    debitQuery(refresh);
    cancelQuery(refresh);

    assertThat(admitStoredText.apply(0).getId()).isEqualTo(released.getId());
  }

  @Test
  void retryReturnsFirstResultOfNewestReleasedEpoch() {
    ControlQuery first = admitQuery("plan", 0, "0.25");
    assertRefused(ErrorCode.NOT_DEBITED, () -> storeResult(first, "early"));
    debitQuery(first);
    storeResult(first, "first");
    assertThat(storeResult(first, "other").getResult().toStringUtf8()).isEqualTo("first");

    driver.publishNextEpoch();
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
    assertRefused(ErrorCode.CONFLICT, () -> debitQuery(first));

    ControlQuery second = admitQuery("plan", 0, "1");
    assertRefused(ErrorCode.CONFLICT, () -> debitQuery(first));
    assertThat(refundQuery(first).getState()).isEqualTo(CONTROL_QUERY_RESERVED);
    debitQuery(second);
    assertThat(refundQuery(second).getState()).isEqualTo(CONTROL_QUERY_DEBITED);
  }

  @Test
  void openQueryPinsEpochThatAdmissionRefuses() {
    ControlQuery query = admitQuery("plan", 1, "0.1");
    debitQuery(query);
    driver.publishNextEpoch();
    driver.publishNextEpoch();
    driver.timeMillis += Duration.ofHours(2).toMillis();
    driver.expireEntries();
    assertThat(driver.getNetwork().retainedEpochs())
        .map(EpochNumber::value)
        .containsExactly(1L, 3L);
    assertRefused(ErrorCode.EPOCH_EXPIRED, () -> admitQuery("other", 1, "0.1"));
    assertRefused(ErrorCode.EPOCH_UNAVAILABLE, () -> admitQuery("other", 4, "0.1"));

    storeResult(query, "result");
    driver.expireEntries();
    assertThat(driver.getNetwork().retainedEpochs()).map(EpochNumber::value).containsExactly(3L);
    assertThat(admitQuery("plan", 1, "0.1").getState()).isEqualTo(CONTROL_QUERY_RELEASED);
  }

  @Test
  void repeatedDebitSpendsOnceInEveryLaterState() {
    ControlQuery query = admitQuery("plan", 0, "0.25");
    admitQuery("other", 0, "0.5");
    debitQuery(query);
    debitQuery(query);
    cancelQuery(query);
    debitQuery(query);
    debitQuery(admitQuery("plan", 0, "0.25"));
    storeResult(query, "result");
    debitQuery(query);

    assertThat(getProject().getSpent().getEpsilon()).isEqualTo("0.25");
    assertThat(getProject().getReserved().getEpsilon()).isEqualTo("0.5");
  }

  @Test
  void debitStaysBoundToItsFirstPlan() {
    ControlQuery first = admitQuery("plan", 0, "0.25");
    debitQuery(first);
    cancelQuery(first);
    ControlAdmitQuery.Builder recompiled = createAdmission("plan", 0, "0.25");
    recompiled.getQueryBuilder().setPlanDigest(ByteString.copyFromUtf8("another plan"));

    ControlQuery reopened = admitQuery(recompiled);

    assertThat(reopened.getState()).isEqualTo(CONTROL_QUERY_DEBITED);
    assertThat(reopened.getPlanDigest()).isEqualTo(first.getPlanDigest());
    assertThat(getProject().getSpent().getEpsilon()).isEqualTo("0.25");
  }

  @Test
  void findsTheNewestResultOfAFormatVersion1Log() {
    driver.formatVersion = 1;
    ControlQuery last = ControlQuery.getDefaultInstance();
    for (String plan : List.of("two sites", "three sites")) {
      ControlAdmitQuery.Builder admission = createAdmission("text", 0, "0.25");
      admission.getQueryBuilder().setPlanDigest(ByteString.copyFromUtf8(plan));
      last = admitQuery(admission);
      debitQuery(last);
      storeResult(last, plan);
    }
    driver.formatVersion = ControlState.FORMAT_VERSION;
    driver.publishNextEpoch();

    assertThat(admitQuery("text", 0, "0.25").getId()).isEqualTo(last.getId());
    assertThat(getProject().getSpent().getEpsilon()).isEqualTo("0.5");
  }

  @Test
  void version2IdentityFindsItsOwnEntryFirst() {
    ControlQuery flat = admitQuery("a AND b AND c", 0, "0.1");
    ControlQuery nested = admitQuery("(a AND b) AND c", 0, "0.1");
    Function<String, String> findQueryId =
        version2Text ->
            admitQuery(
                    createAdmission("a AND b AND c", 0, "0.1")
                        .setVersion2IdentityDigest(ControlDigests.hashQueryText(version2Text)))
                .getId();

    assertThat(findQueryId.apply("(a AND b) AND c")).isEqualTo(nested.getId());
    assertThat(findQueryId.apply("a AND (b AND c)")).isEqualTo(flat.getId());
  }

  @Test
  void storedTextFindsItsEntryUnlessTheIdentityHasItsOwn() {
    driver.formatVersion = 2;
    Function<String, ControlAdmitQuery.Builder> createSpelling =
        typed -> {
          ControlAdmitQuery.Builder admission = createAdmission("I110", 0, "0.1");
          admission.getQueryBuilder().setIdentityDigest(ControlDigests.hashQueryText(typed));
          return admission;
        };
    ControlQuery dotted = admitQuery(createSpelling.apply("I11.0"));
    ControlQuery lowerCase = admitQuery(createSpelling.apply("i110"));
    driver.formatVersion = ControlState.FORMAT_VERSION;
    Function<String, String> findQueryId =
        typed ->
            admitQuery(
                    createSpelling
                        .apply(typed)
                        .addTextDigests(ControlDigests.hashQueryText("I110")))
                .getId();

    assertThat(lowerCase.getId()).as("a replayed entry of 0.2.0").isNotEqualTo(dotted.getId());
    assertThat(findQueryId.apply("I11.0")).isEqualTo(dotted.getId());
    assertThat(findQueryId.apply("I110")).isEqualTo(lowerCase.getId());
    assertThat(getProject().getReserved().getEpsilon()).isEqualTo("0.2");
  }

  @Test
  void version1IdentityFindsOnlyEntriesOfVersion1() {
    driver.formatVersion = 1;
    ControlQuery stored = admitQuery("I60X", 0, "0.1");
    driver.formatVersion = ControlState.FORMAT_VERSION;
    ControlQuery literal = admitQuery("L01X", 0, "0.1");

    assertThat(
            admitQuery(
                    createAdmission("I60.x", 0, "0.1")
                        .setVersion1IdentityDigest(ControlDigests.hashQueryText("I60X")))
                .getId())
        .isEqualTo(stored.getId());
    assertThat(
            admitQuery(
                    createAdmission("L01.x", 0, "0.1")
                        .setVersion1IdentityDigest(ControlDigests.hashQueryText("L01X")))
                .getId())
        .isNotEqualTo(literal.getId());
  }

  @Test
  void cancellationRefundsOnlyAReservationAndRejectsALateResult() {
    ControlQuery reserved = admitQuery("reserved", 0, "0.5");
    ControlQuery debited = admitQuery("debited", 0, "0.25");
    debitQuery(debited);

    cancelQuery(reserved);
    cancelQuery(debited);

    assertRefused(ErrorCode.CONFLICT, () -> debitQuery(reserved));
    assertThat(storeResult(debited, "late").getResult()).isEmpty();
    assertThat(getProject().getSpent().getEpsilon()).isEqualTo("0.25");
    assertThat(getProject().getReserved().getEpsilon()).isEqualTo("0");
    var foreign = ControlCancelQuery.newBuilder().setProject("q").setQueryId(debited.getId());
    assertRefused(
        ErrorCode.NOT_FOUND, () -> driver.executeRequest(createRequest().setCancelQuery(foreign)));
  }

  @Test
  void debitedQueryPinsItsEpochForAtMostThreeDays() {
    debitQuery(admitQuery("plan", 0, "0.25"));
    driver.publishNextEpoch();
    driver.timeMillis += Duration.ofHours(71).toMillis();
    driver.expireEntries();
    assertThat(driver.getNetwork().retainedEpochs())
        .map(EpochNumber::value)
        .containsExactly(1L, 2L);

    driver.timeMillis += Duration.ofHours(1).toMillis();
    driver.expireEntries();

    assertThat(driver.getNetwork().retainedEpochs()).map(EpochNumber::value).containsExactly(2L);
    assertRefused(ErrorCode.EPOCH_EXPIRED, () -> admitQuery("plan", 0, "0.25"));
    assertThat(getProject().getSpent().getEpsilon()).isEqualTo("0.25");
  }

  @Test
  void onlyOneOfTwoGatewaysAdoptsAQuery() {
    var adopt = ControlAdoptQuery.newBuilder().setAttempt(toAttempt(admitQuery("plan", 0, "1")));
    for (String gateway : List.of("first", "second")) {
      assertThat(
              driver
                  .executeRequest(gateway, createRequest().setAdoptQuery(adopt))
                  .getQueries(0)
                  .getGateway())
          .isEqualTo("first");
    }
  }

  @Test
  void renewalsCannotKeepAPinnedEpochBeyondTheLimit() {
    pinEpoch(1, 6);
    driver.publishNextEpoch();
    driver.timeMillis += Duration.ofDays(5).toMillis();
    driver.expireEntries();
    assertThat(admitQuery("plan", 0, "0.1").getEpoch()).isEqualTo(1);
    assertRefused(ErrorCode.INVALID_REQUEST, () -> pinEpoch(1, 6));
    pinEpoch(1, 5);

    driver.timeMillis += Duration.ofDays(5).toMillis();
    driver.expireEntries();

    assertThat(driver.getNetwork().retainedEpochs()).map(EpochNumber::value).containsExactly(2L);
    assertThat(admitQuery("plan", 0, "0.1").getEpoch()).isEqualTo(2);
    assertRefused(ErrorCode.EPOCH_EXPIRED, () -> pinEpoch(1, 1));
  }

  @Test
  void historyKeepsRecentRefusalsAndEveryDebit() {
    ControlQuery debited = admitQuery("debited", 0, "1");
    debitQuery(debited);
    for (int plan = 0; plan < 3000; plan++) {
      String text = plan + " ".repeat(plan % 100 == 0 ? 200_000 : 0);
      assertRefused(ErrorCode.BUDGET_EXCEEDED, () -> admitQuery(text, 0, "1"));
    }

    List<ControlQuery> history = listHistory();

    assertThat(history.getFirst().getText()).isEqualTo("2999");
    assertThat(history.getLast().getId()).isEqualTo(debited.getId());
    assertThat(history).hasSizeBetween(500, 1026);
    assertThat(history.size() + getProject().getDiscardedRefusalCount()).isEqualTo(3001);
  }

  @Test
  void gatewayThatLacksASiteOfTheEpochIsRefused() {
    driver.commitBatch("b", 0, "first");
    driver.publishNextEpoch();

    assertRefused(ErrorCode.UNAVAILABLE, () -> admitQuery("plan", 0, "0.1"));
  }

  @Test
  void sitePolicyRefusesAdmissionAndDebit() {
    ControlQuery admitted = admitQuery("plan", 0, "0.1");
    SitePolicy policy = SitePolicy.newBuilder().addDeniedProjects("p").build();
    driver.writeRegister(SitePolicies.getRegisterKey("a"), 0, policy.toByteString());
    assertRefused(ErrorCode.SITE_DECLINED, () -> admitQuery("other", 0, "0.1"));
    assertRefused(ErrorCode.SITE_DECLINED, () -> debitQuery(admitted));
  }

  @Test
  void revokedAndForeignTokensAreRefused() {
    driver.executeRequest(createRequest().setCreateProject(setBudget("q", "1")));
    assertRefused(
        ErrorCode.UNAUTHENTICATED,
        () ->
            driver.executeRequest(
                createRequest().setAuthenticate(CREDENTIAL.toBuilder().setProject("q"))));
    driver.executeRequest(
        createRequest()
            .setRevokeTokens(
                ControlRevokeTokens.newBuilder().setProject("p").setIdOrMember("ada")));
    assertRefused(ErrorCode.UNAUTHENTICATED, () -> admitQuery("plan", 0, "0.1"));
  }

  @Test
  void grantsAreCappedWithinThePeriod() {
    driver.periodEpsilonCap = "3";
    driver.executeRequest(createRequest().setRaiseBudget(setBudget("p", "2.5")));
    assertRefused(
        ErrorCode.GRANT_CAP_EXCEEDED,
        () -> driver.executeRequest(createRequest().setCreateProject(setBudget("q", "0.6"))));
    assertRefused(
        ErrorCode.INVALID_REQUEST,
        () -> driver.executeRequest(createRequest().setRaiseBudget(setBudget("p", "2"))));
    driver.timeMillis += Duration.ofDays(1).toMillis();
    driver.executeRequest(createRequest().setCreateProject(setBudget("q", "3")));
  }

  @Test
  void periodOfAGrantEndsByTheMajorityTime() {
    driver.periodEpsilonCap = "1";
    var create = createRequest().setCreateProject(setBudget("q", "1"));
    driver.timeMillis += Duration.ofDays(1).toMillis();
    driver.majorityLagMillis = 1;
    assertRefused(ErrorCode.GRANT_CAP_EXCEEDED, () -> driver.executeRequest(create));
    driver.timeMillis++;
    driver.executeRequest(createRequest().setCreateProject(setBudget("q", "1")));
  }

  @Test
  void startsNoPinAndNoGrantPeriodWhileTheClocksDisagree() {
    driver.periodEpsilonCap = "3";
    var pin = ControlPinEpoch.newBuilder().setProject("p").setEpoch(1).setDays(10);
    driver.majorityLagMillis = Duration.ofDays(400).toMillis();
    driver.timeMillis += driver.majorityLagMillis;
    assertRefused(
        ErrorCode.CONFLICT, () -> driver.executeRequest(createRequest().setPinEpoch(pin)));
    assertRefused(
        ErrorCode.CONFLICT,
        () -> driver.executeRequest(createRequest().setRaiseBudget(setBudget("p", "2"))));

    driver.majorityLagMillis = Duration.ofHours(1).toMillis();
    driver.executeRequest(createRequest().setPinEpoch(pin));
    driver.executeRequest(createRequest().setRaiseBudget(setBudget("p", "2")));
  }

  @Test
  void malformedAmountsAreRefused() {
    for (String epsilon :
        List.of("", "-1", "0", "NaN", "1e999999999", "1e-999999999", "100e2147483647")) {
      assertRefused(ErrorCode.INVALID_REQUEST, () -> admitQuery("plan", 0, epsilon));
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
          case 2 -> cancelQuery(attempt);
          case 3, 4 -> refundQuery(attempt);
          case 5 -> {
            driver.timeMillis += random.nextInt(60_000);
            driver.expireEntries();
          }
          default -> attempts.add(admitQuery("plan-" + random.nextInt(60), 0, "0.03"));
        }
      } catch (ControlException refusal) {
        assertThat(refusal.getCode().getText()).isIn("conflict", "not_debited", "budget_exceeded");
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
    return listHistory().stream()
        .filter(filter)
        .map(query -> Budget.fromMessage(query.getCost()))
        .reduce(Budget.ZERO, Budget::add);
  }

  private ControlProject getProject() {
    return driver.executeRequest(createRequest().setGetProject("p")).getProjects(0);
  }

  private List<ControlQuery> listHistory() {
    List<ControlQuery> history = new ArrayList<>();
    var list = ControlListQueries.newBuilder().setProject("p").setLimit(100);
    do {
      ControlResponse page = driver.executeRequest(createRequest().setListQueries(list));
      history.addAll(page.getQueriesList());
      list.setBeforeIndex(page.getNextBeforeIndex());
    } while (list.getBeforeIndex() > 0);
    return history;
  }

  private void pinEpoch(long epoch, int days) {
    var pin = ControlPinEpoch.newBuilder().setProject("p").setEpoch(epoch).setDays(days);
    driver.executeRequest(createRequest().setPinEpoch(pin));
  }

  private void cancelQuery(ControlQuery query) {
    var cancel = ControlCancelQuery.newBuilder().setProject("p").setQueryId(query.getId());
    driver.executeRequest(createRequest().setCancelQuery(cancel));
  }

  private ControlQuery admitQuery(String plan, long epoch, String epsilon) {
    return admitQuery(createAdmission(plan, epoch, epsilon));
  }

  private static ControlAdmitQuery.Builder createAdmission(
      String plan, long epoch, String epsilon) {
    var admit = ControlAdmitQuery.newBuilder().setCredential(CREDENTIAL).setTimeoutMillis(60_000);
    admit
        .getQueryBuilder()
        .setPlanDigest(ControlDigests.hashQueryText(plan))
        .setText(plan)
        .setEpoch(epoch)
        .addSites("a")
        .setCost(ControlBudget.newBuilder().setEpsilon(epsilon).setDelta("1e-9"));
    return admit;
  }

  /** Throws the refusal of an entry that is not admitted. */
  private ControlQuery admitQuery(ControlAdmitQuery.Builder admit) {
    ControlQuery query = driver.executeRequest(createRequest().setAdmitQuery(admit)).getQueries(0);
    if (query.hasRefusal()) {
      throw new ControlException(query.getRefusal());
    }
    return query;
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
