package org.ruvale.control.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ruvale.control.state.StateTestDriver.assertRefused;
import static org.ruvale.control.state.StateTestDriver.createRequest;

import com.google.common.collect.Collections2;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ruvale.controlclient.AuditEntries;
import org.ruvale.controlclient.Budget;
import org.ruvale.controlclient.ControlException;
import org.ruvale.controlclient.Credentials;
import org.ruvale.controlclient.Restores;
import org.ruvale.error.ErrorCode;
import org.ruvale.wire.ControlAddToken;
import org.ruvale.wire.ControlAdmitQuery;
import org.ruvale.wire.ControlAdvanceRestore;
import org.ruvale.wire.ControlAttempt;
import org.ruvale.wire.ControlBudget;
import org.ruvale.wire.ControlCredential;
import org.ruvale.wire.ControlProject;
import org.ruvale.wire.ControlQuery;
import org.ruvale.wire.ControlRestore.Phase;
import org.ruvale.wire.ControlSetBudget;
import org.ruvale.wire.LedgerJournalEntry;
import tools.jackson.databind.JsonNode;

/** Projects that account in zCDP. The expected rhos are from a search in 50 decimal digits. */
class ConcentratedLedgerTest {
  private static final String RHO_OF_10 = "1.47844";
  private static final String RHO_OF_6 = "0.61022";
  private static final ControlCredential CREDENTIAL =
      Credentials.hashSecret(Credentials.fromToken("p", "secret"));

  @TempDir Path directory;
  private StateTestDriver driver;

  @BeforeEach
  void openState() throws IOException {
    driver = new StateTestDriver(Files.createTempDirectory(directory, "state"));
    driver.publishEmptyEpoch();
  }

  @AfterEach
  void closeState() {
    driver.close();
  }

  @Test
  void rhosAddUpExactlyAndARetryIsFree() {
    createProject("p", "10", true);
    String tenth = new BigDecimal(RHO_OF_10).movePointLeft(1).toPlainString();

    for (int index = 0; index < 20; index++) {
      debitQuery("query-" + index % 10, "0", tenth);
    }

    assertThat(getProject().getTotal().getRho()).isEqualTo(RHO_OF_10);
    assertThat(getProject().getSpent().getRho()).isEqualTo(RHO_OF_10);
    assertRefused(ErrorCode.BUDGET_EXCEEDED, () -> admitQuery("extra", "0", "1e-30"));
    assertThat(describeProject().get("epsilon_spent").asDecimal()).isEqualByComparingTo("10");
  }

  @Test
  void neitherAccountingAdmitsACostOfTheOther() {
    createProject("p", "10", false);
    assertRefused(ErrorCode.BUDGET_EXCEEDED, () -> admitQuery("early", "0", "1e-9"));
    convertProject();
    assertRefused(ErrorCode.BUDGET_EXCEEDED, () -> admitQuery("late", "1e-9", ""));
  }

  @Test
  void conversionTakesTheRemainderOnceAndKeepsPaidQueries() {
    createProject("p", "10", false);
    ControlQuery paid = admitQuery("paid", "4", "");
    assertRefused(ErrorCode.CONFLICT, this::convertProject);
    debitQuery("paid", "4", "");

    convertProject();

    assertRefused(ErrorCode.CONFLICT, this::convertProject);
    assertThat(getProject().getTotal().getRho()).isEqualTo(RHO_OF_6);
    assertThat(admitQuery("paid", "0", "0.1").getCost()).isEqualTo(paid.getCost());
    JsonNode document = describeProject();
    assertThat(document.get("accounting").asString()).isEqualTo("zcdp");
    assertThat(document.get("rho_spent").asDecimal()).isZero();
    assertThat(document.get("epsilon_spent").asDecimal()).isEqualByComparingTo("4");
    assertThat(document.get("epsilon_remaining").asDecimal()).isEqualByComparingTo("6");
  }

  @Test
  void projectWithoutARemainderIsNotConverted() {
    createProject("p", "10", false);
    driver.executeRequest(createRequest().setExhaustBudget("p"));

    assertRefused(ErrorCode.INVALID_REQUEST, this::convertProject);
  }

  @Test
  void raiseGivesTheRhoOfTheNewTotalAlsoAfterAnExhaustion() {
    createProject("p", "1", true);
    driver.executeRequest(createRequest().setExhaustBudget("p"));
    assertRefused(ErrorCode.BUDGET_EXCEEDED, () -> admitQuery("query", "0", "1e-9"));

    driver.executeRequest(createRequest().setRaiseBudget(setBudget("p", "10")));

    assertThat(getProject().getTotal().getRho()).isEqualTo(RHO_OF_10);
    assertThat(getProject().getSpent().getRho()).isEqualTo("0.0229374");
  }

  /** Two grants of epsilon 6 have a rho of 1.2, where the cap of 10 allows 1.48. */
  @Test
  void capComposesGrantsOfRhoAndAddsGrantsOfEpsilon() {
    driver.periodEpsilonCap = "10";
    createProject("p", "6", true);
    createProject("second", "6", true);

    assertRefused(ErrorCode.GRANT_CAP_EXCEEDED, () -> createProject("third", "6", true));
    assertRefused(ErrorCode.GRANT_CAP_EXCEEDED, () -> createProject("third", "2", false));
    assertRefused(
        ErrorCode.GRANT_CAP_EXCEEDED,
        () -> driver.executeRequest(createRequest().setRaiseBudget(setBudget("p", "8"))));
    createProject("third", "1", false);
  }

  @Test
  void largeDeltaBuysNoRhoByCreationRaiseOrConversion() {
    ControlSetBudget.Builder large = setBudget("p", "10");
    large.getTotalBuilder().setDelta("0.0011");
    ControlSetBudget other = large.clone().setProject("other").build();
    assertRefused(
        ErrorCode.INVALID_REQUEST,
        () ->
            driver.executeRequest(
                createRequest().setCreateProject(other.toBuilder().setUsesRho(true))));

    createProject("other", "10", true);
    assertRefused(
        ErrorCode.INVALID_REQUEST,
        () -> driver.executeRequest(createRequest().setRaiseBudget(other)));

    createProject("p", "10", false);
    driver.executeRequest(createRequest().setRaiseBudget(large));
    assertRefused(ErrorCode.INVALID_REQUEST, this::convertProject);
  }

  @Test
  void oneGrantMayEqualTheCap() {
    driver.periodEpsilonCap = "10";

    createProject("p", "10", true);

    assertRefused(ErrorCode.GRANT_CAP_EXCEEDED, () -> createProject("second", "0.1", true));
  }

  @Test
  void restoreRecoversAConversionAndItsDebitsInAnyOrder() throws IOException {
    List<LedgerJournalEntry> journal = createLostHistory();
    ControlProject lost = getProject();

    for (List<LedgerJournalEntry> entries : Collections2.permutations(journal)) {
      openBackup();
      advancePhase(Phase.COLLECTING);
      entries.forEach(this::recoverEntry);
      entries.forEach(this::recoverEntry);
      finishRestore();

      assertThat(getProject()).isEqualTo(lost);
    }
  }

  @Test
  void recoveredDebitOfRhoProvesALostConversion() throws IOException {
    List<LedgerJournalEntry> journal = createLostHistory();
    openBackup();
    advancePhase(Phase.COLLECTING);
    journal.subList(0, 2).forEach(this::recoverEntry);
    finishRestore();

    assertRefused(ErrorCode.BUDGET_EXCEEDED, () -> admitQuery("linear", "1", ""));
    convertProject();

    assertThat(getProject().getTotal().getRho()).isEqualTo(RHO_OF_6);
    assertThat(getProject().getSpent().getRho()).isEqualTo("0.25");
  }

  @Test
  void conversionOfEpsilonThatALostDebitHadSpentLeavesNoRho() throws IOException {
    List<LedgerJournalEntry> journal = createLostHistory();
    openBackup();
    convertProject();
    advancePhase(Phase.COLLECTING);
    journal.forEach(this::recoverEntry);
    finishRestore();

    assertRefused(ErrorCode.BUDGET_EXCEEDED, () -> admitQuery("new", "0", "1e-9"));
  }

  @Test
  void lateConversionOfEpsilonThatWasSpentAfterTheRestoreLeavesNoRho() throws IOException {
    List<LedgerJournalEntry> journal = createLostHistory();
    openBackup();
    advancePhase(Phase.COLLECTING);
    var advance =
        ControlAdvanceRestore.newBuilder().setPhase(Phase.PUBLISHING).addSkippedNodes("worker");
    driver.executeRequest(createRequest().setAdvanceRestore(advance));
    advancePhase(Phase.FINISHED);
    debitQuery("after the restore", "9", "");

    for (int copy = 0; copy < 2; copy++) {
      driver.executeRequest("worker", createRequest().setRecoverQuery(journal.getLast()));
      assertRefused(ErrorCode.BUDGET_EXCEEDED, () -> admitQuery("new", "0", "1e-9"));
    }
  }

  /** Returns a debit of epsilon, a debit of rho, and the project's copy after its conversion. */
  private List<LedgerJournalEntry> createLostHistory() {
    createProject("p", "10", false);
    ControlQuery before = debitQuery("before", "4", "");
    convertProject();
    ControlQuery after = debitQuery("after", "0", "0.25");
    var copy =
        Restores.parseProjectCopy(driver.getNetwork().findRegister("project/p").orElseThrow());
    return List.of(
        LedgerJournalEntry.newBuilder().setQuery(before).build(),
        LedgerJournalEntry.newBuilder().setQuery(after).build(),
        LedgerJournalEntry.newBuilder().setProject(copy).build());
  }

  private void openBackup() throws IOException {
    closeState();
    openState();
    createProject("p", "10", false);
  }

  private void recoverEntry(LedgerJournalEntry entry) {
    driver.executeRequest(createRequest().setRecoverQuery(entry));
  }

  private void finishRestore() {
    advancePhase(Phase.PUBLISHING);
    advancePhase(Phase.FINISHED);
  }

  private void advancePhase(Phase phase) {
    driver.executeRequest(
        createRequest().setAdvanceRestore(ControlAdvanceRestore.newBuilder().setPhase(phase)));
  }

  private void createProject(String name, String epsilon, boolean usesRho) {
    driver.executeRequest(
        createRequest().setCreateProject(setBudget(name, epsilon).setUsesRho(usesRho)));
    if (name.equals("p")) {
      var token = ControlAddToken.newBuilder().setCredential(CREDENTIAL).setMember("ada");
      driver.executeRequest(createRequest().setAddToken(token));
    }
  }

  private void convertProject() {
    var conversion = ControlSetBudget.newBuilder().setProject("p").setUsesRho(true);
    driver.executeRequest(createRequest().setRaiseBudget(conversion));
  }

  private static ControlSetBudget.Builder setBudget(String name, String epsilon) {
    var total = new Budget(new BigDecimal(epsilon), new BigDecimal("1e-6"));
    return ControlSetBudget.newBuilder().setProject(name).setTotal(total.toMessage());
  }

  private ControlProject getProject() {
    return driver.executeRequest(createRequest().setGetProject("p")).getProjects(0);
  }

  private JsonNode describeProject() {
    return AuditEntries.describeProject(getProject());
  }

  /** Throws the refusal of an entry that is not admitted. */
  private ControlQuery admitQuery(String identity, String epsilon, String rho) {
    var admit = ControlAdmitQuery.newBuilder().setCredential(CREDENTIAL).setTimeoutMillis(60_000);
    admit
        .getQueryBuilder()
        .setIdentityDigest(ByteString.copyFromUtf8(identity))
        .setCost(ControlBudget.newBuilder().setEpsilon(epsilon).setDelta("0").setRho(rho));
    ControlQuery query = driver.executeRequest(createRequest().setAdmitQuery(admit)).getQueries(0);
    if (query.hasRefusal()) {
      throw new ControlException(query.getRefusal());
    }
    return query;
  }

  private ControlQuery debitQuery(String identity, String epsilon, String rho) {
    ControlQuery query = admitQuery(identity, epsilon, rho);
    var attempt =
        ControlAttempt.newBuilder().setQueryId(query.getId()).setAttempt(query.getAttempt());
    return driver.executeRequest(createRequest().setDebitQuery(attempt)).getQueries(0);
  }
}
