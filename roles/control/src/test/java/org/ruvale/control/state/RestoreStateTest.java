package org.ruvale.control.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ruvale.control.state.StateTestDriver.assertRefused;
import static org.ruvale.control.state.StateTestDriver.createRequest;
import static org.ruvale.protocol.wire.ControlQueryState.CONTROL_QUERY_DEBITED;
import static org.ruvale.protocol.wire.ControlQueryState.CONTROL_QUERY_RELEASED;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ruvale.protocol.control.Credentials;
import org.ruvale.protocol.control.EpochNumber;
import org.ruvale.protocol.control.Restores;
import org.ruvale.protocol.error.ErrorCode;
import org.ruvale.protocol.wire.ControlAddToken;
import org.ruvale.protocol.wire.ControlAdmitQuery;
import org.ruvale.protocol.wire.ControlAdvanceRestore;
import org.ruvale.protocol.wire.ControlBudget;
import org.ruvale.protocol.wire.ControlCredential;
import org.ruvale.protocol.wire.ControlPosition;
import org.ruvale.protocol.wire.ControlProject;
import org.ruvale.protocol.wire.ControlQuery;
import org.ruvale.protocol.wire.ControlRestore.Phase;
import org.ruvale.protocol.wire.ControlRestoreReport;
import org.ruvale.protocol.wire.ControlSetBudget;
import org.ruvale.protocol.wire.LedgerJournalEntry;

class RestoreStateTest {
  private static final ControlCredential CREDENTIAL =
      Credentials.hashSecret(Credentials.fromToken("study", "token"));
  private static final long LOST_EPOCH = 7;

  private StateTestDriver driver;

  @BeforeEach
  void createBackupState(@TempDir Path directory) throws IOException {
    driver = new StateTestDriver(directory);
    driver.periodEpsilonCap = "3";
    driver.publishEmptyEpoch();
    driver.executeRequest(
        createRequest()
            .setCreateProject(
                ControlSetBudget.newBuilder()
                    .setProject("study")
                    .setTotal(createBudget("3", "0.5"))));
    driver.executeRequest(
        createRequest()
            .setAddToken(ControlAddToken.newBuilder().setCredential(CREDENTIAL).setMember("ada")));
  }

  @AfterEach
  void closeState() {
    driver.close();
  }

  @Test
  void chargesEachLostDebitOnceWhateverTheOrderOfReports() {
    ControlQuery reserved = admitQuery("reserved");
    advancePhase(Phase.COLLECTING, false);
    assertRefused(ErrorCode.UNAVAILABLE, () -> admitQuery("new"));
    assertRefused(ErrorCode.UNAVAILABLE, () -> driver.acquireLease("shuffler-1"));
    List<LedgerJournalEntry> entries = new ArrayList<>();
    for (ControlQuery query :
        List.of(reserved, createLostQuery("a"), createLostQuery("b"), createLostQuery("c"))) {
      entries.addAll(
          Collections.nCopies(3, LedgerJournalEntry.newBuilder().setQuery(query).build()));
    }
    entries.add(
        LedgerJournalEntry.newBuilder()
            .setQuery(createLostQuery("a"))
            .setResult(ByteString.copyFromUtf8("result"))
            .build());
    Collections.shuffle(entries, new Random(1));
    entries.forEach(entry -> driver.executeRequest(createRequest().setRecoverQuery(entry)));
    finishRestore(false);

    // The fourth debit proves a lost grant, which the period's cap cannot refuse.
    assertThat(
            List.of(getProject().getTotal(), getProject().getSpent(), getProject().getReserved()))
        .map(ControlBudget::getEpsilon)
        .containsExactly("4", "4", "0");
    assertThat(admitQuery("a").getState()).isEqualTo(CONTROL_QUERY_RELEASED);
    assertThat(admitQuery("reserved").getState()).isEqualTo(CONTROL_QUERY_DEBITED);
    assertThat(admitQuery("new").getRefusal().getCode())
        .isEqualTo(ErrorCode.BUDGET_EXCEEDED.getText());
    assertRefused(
        ErrorCode.CONFLICT,
        () -> driver.executeRequest(createRequest().setRecoverQuery(entries.getFirst())));
  }

  @Test
  void neverRunsALostQueryOnAnotherEpochWithTheSameNumber() {
    advancePhase(Phase.COLLECTING, false);
    driver.executeRequest(
        createRequest()
            .setRecoverQuery(LedgerJournalEntry.newBuilder().setQuery(createLostQuery("a"))));
    finishRestore(false);
    driver.publishEmptyEpoch();
    driver.expireEntries();

    assertThat(driver.getNetwork().retainedEpochs())
        .map(EpochNumber::value)
        .containsExactly(LOST_EPOCH + 1);
    assertThat(admitQuery("a").getRefusal().getCode()).isEqualTo(ErrorCode.EPOCH_EXPIRED.getText());
    assertThat(getProject().getSpent().getEpsilon()).isEqualTo("1");
  }

  @Test
  void countsOnlyJournalsThatStartBeforeTheBackupAsComplete() {
    ControlPosition beforeBackup = driver.state.getView().position();
    advancePhase(Phase.COLLECTING, false);
    Map.of(
            "old", beforeBackup,
            "lost-history", beforeBackup.toBuilder().setProposer(2).build(),
            "new-disk", driver.state.getView().position())
        .forEach((node, origin) ->
            driver.executeRequest(
                node,
                createRequest()
                    .setReportRestore(ControlRestoreReport.newBuilder().setJournalOrigin(origin))));
    driver.executeRequest(
        "failed-write",
        createRequest().setReportRestore(ControlRestoreReport.getDefaultInstance()));
    finishRestore(true);

    assertThat(Restores.getRestore(driver.getNetwork()).getCompleteNodesList())
        .containsExactly("old");
    assertThat(getProject().getSpent()).isEqualTo(getProject().getTotal());
  }

  private void finishRestore(boolean exhaustBudgets) {
    advancePhase(Phase.PUBLISHING, exhaustBudgets);
    advancePhase(Phase.FINISHED, false);
  }

  private void advancePhase(Phase phase, boolean exhaustBudgets) {
    driver.executeRequest(
        createRequest()
            .setAdvanceRestore(
                ControlAdvanceRestore.newBuilder()
                    .setPhase(phase)
                    .setExhaustBudgets(exhaustBudgets)));
  }

  private ControlQuery admitQuery(String identity) {
    var admit =
        ControlAdmitQuery.newBuilder()
            .setCredential(CREDENTIAL)
            .setQuery(createQuery(identity))
            .setTimeoutMillis(1000);
    return driver.executeRequest(createRequest().setAdmitQuery(admit)).getQueries(0);
  }

  private ControlProject getProject() {
    return driver.executeRequest(createRequest().setGetProject("study")).getProjects(0);
  }

  private static ControlQuery createLostQuery(String identity) {
    return createQuery(identity)
        .setId(identity)
        .setProject("study")
        .setEpoch(LOST_EPOCH)
        .setState(CONTROL_QUERY_DEBITED)
        .build();
  }

  private static ControlQuery.Builder createQuery(String identity) {
    return ControlQuery.newBuilder()
        .setIdentityDigest(ByteString.copyFromUtf8(identity))
        .setCost(createBudget("1", "1e-9"));
  }

  private static ControlBudget createBudget(String epsilon, String delta) {
    return ControlBudget.newBuilder().setEpsilon(epsilon).setDelta(delta).build();
  }
}
