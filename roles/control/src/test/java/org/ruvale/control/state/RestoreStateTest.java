package org.ruvale.control.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ruvale.control.state.StateTestDriver.assertRefused;
import static org.ruvale.control.state.StateTestDriver.createRequest;
import static org.ruvale.wire.ControlQueryState.CONTROL_QUERY_DEBITED;
import static org.ruvale.wire.ControlQueryState.CONTROL_QUERY_RELEASED;
import static org.ruvale.wire.ControlQueryState.CONTROL_QUERY_RESERVED;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ruvale.controlclient.Credentials;
import org.ruvale.controlclient.EpochNumber;
import org.ruvale.controlclient.QueryStates;
import org.ruvale.controlclient.Restores;
import org.ruvale.error.ErrorCode;
import org.ruvale.wire.ControlAddToken;
import org.ruvale.wire.ControlAdmitQuery;
import org.ruvale.wire.ControlAdoptQuery;
import org.ruvale.wire.ControlAdvanceRestore;
import org.ruvale.wire.ControlAttempt;
import org.ruvale.wire.ControlBudget;
import org.ruvale.wire.ControlCancelQuery;
import org.ruvale.wire.ControlCredential;
import org.ruvale.wire.ControlEmpty;
import org.ruvale.wire.ControlEpoch;
import org.ruvale.wire.ControlEpochPin;
import org.ruvale.wire.ControlListQueries;
import org.ruvale.wire.ControlPinEpoch;
import org.ruvale.wire.ControlPosition;
import org.ruvale.wire.ControlProject;
import org.ruvale.wire.ControlProjectCopy;
import org.ruvale.wire.ControlQuery;
import org.ruvale.wire.ControlRefundQuery;
import org.ruvale.wire.ControlRequest;
import org.ruvale.wire.ControlResetReport;
import org.ruvale.wire.ControlResponse;
import org.ruvale.wire.ControlRestore;
import org.ruvale.wire.ControlRestore.Phase;
import org.ruvale.wire.ControlRestoreReport;
import org.ruvale.wire.ControlRevokeTokens;
import org.ruvale.wire.ControlSetBudget;
import org.ruvale.wire.ControlToken;
import org.ruvale.wire.ControlWitness;
import org.ruvale.wire.LedgerJournalEntry;

class RestoreStateTest {
  private static final ControlCredential CREDENTIAL =
      Credentials.hashSecret(Credentials.fromToken("study", "token"));
  private static final long LOST_EPOCH = 7;

  @TempDir Path lostDirectory;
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

  @Test
  void journalOfAWorkerThatStartedEmptyOnTheRestoredControlIsNotComplete() {
    ControlPosition early = driver.state.getView().position().toBuilder().setIndex(1).build();
    ControlPosition lastOfBackup = driver.state.getView().position();
    ControlPosition lost = lastOfBackup.toBuilder().setIndex(lastOfBackup.getIndex() + 1).build();
    driver.proposer = 2;
    driver.acquireLease("shuffler-1");
    ControlPosition restored = driver.state.getView().position();
    Map<String, ControlPosition> origins =
        Map.of("idle", early, "empty", lastOfBackup, "later-empty", restored);
    advancePhase(Phase.COLLECTING, false);
    origins.forEach((node, origin) -> reportReset(node, origin, origin));
    reportOrigins(origins);
    assertThat(origins.keySet()).noneMatch(this::isJournalComplete);

    reportReset("shuffler-1", lost, early);
    // A repeated `restore begin` neither loses nor weakens the proof.
    advancePhase(Phase.COLLECTING, false);
    reportOrigins(origins);

    assertThat(origins.keySet()).filteredOn(this::isJournalComplete).containsExactly("idle");
  }

  @Test
  void confirmedWorkerIsCompleteIfTheBackupLacksNothing() {
    ControlPosition origin = driver.state.getView().position();
    advancePhase(Phase.COLLECTING, false);
    reportReset("worker", origin, origin);
    reportOrigins(Map.of("worker", origin));
    ControlRestore restore = Restores.getRestore(driver.getNetwork());

    assertThat(Restores.isOutdated(restore, "worker")).isTrue();
    assertThat(Restores.isJournalComplete(restore, "worker")).isFalse();
    assertThat(
            Restores.isJournalComplete(
                restore.toBuilder().addConfirmedWorkers("worker").build(), "worker"))
        .isTrue();
  }

  @Test
  void restoreAwaitsOnlyTheBatchesOfItsCollection() {
    advancePhase(Phase.COLLECTING, false);
    driver.commitBatch("south", 0, "recovered");
    advancePhase(Phase.PUBLISHING, false);
    driver.commitBatch("south", 1, "new");

    assertThat(Restores.getRestore(driver.getNetwork()).getRecoveredBatchCountsMap())
        .containsEntry("south", 1L);
  }

  @Test
  void workerThatHasSeenALostLeaderProvesItsOwnJournal() {
    ControlPosition origin = driver.state.getView().position();
    driver.proposer = 3;
    advancePhase(Phase.COLLECTING, false);
    reportReset(
        "intact", ControlPosition.newBuilder().setProposer(2).setIndex(100).build(), origin);
    reportOrigins(Map.of("intact", origin, "empty", origin));

    assertThat(List.of("intact", "empty"))
        .filteredOn(this::isJournalComplete)
        .containsExactly("intact");
  }

  @Test
  void workerWithAnOlderCopyOfItsDiskIsCompleteOnlyOnItsOperatorsWord() {
    ControlPosition origin = driver.state.getView().position();
    driver.proposer = 2;
    advancePhase(Phase.COLLECTING, false);
    Map.of("shuffler-1", 200, "running", 197, "old-disk", 100, "stopped", 100)
        .forEach(
            (node, index) -> reportReset(node, origin.toBuilder().setIndex(index).build(), origin));
    reportOrigins(Map.of("running", origin, "old-disk", origin, "stopped", origin));

    driver.executeRequest(
        createRequest()
            .setAdvanceRestore(
                ControlAdvanceRestore.newBuilder()
                    .setPhase(Phase.PUBLISHING)
                    .addConfirmedWorkers("stopped")));

    assertThat(List.of("running", "old-disk", "stopped"))
        .filteredOn(this::isJournalComplete)
        .containsExactly("running", "stopped");
  }

  @Test
  void recoversRevocationsExhaustionsGrantsAndEndedPinsInAnyOrder() throws IOException {
    driver.executeRequest(createPin(1));
    List<LedgerJournalEntry> journal = new ArrayList<>();
    StateTestDriver backup = driver;
    createBackupState(lostDirectory);
    try (StateTestDriver lost = driver) {
      lost.periodEpsilonCap = "";
      // No worker confirms this debit, so no journal has it.
      ControlQuery unconfirmed = admitQuery("unconfirmed");
      lost.executeRequest(
          createRequest()
              .setDebitQuery(
                  ControlAttempt.newBuilder()
                      .setQueryId(unconfirmed.getId())
                      .setAttempt(unconfirmed.getAttempt())));
      for (ControlRequest.Builder request :
          List.of(
              createPin(1),
              createRaise("5"),
              createRequest().setExhaustBudget("study"),
              createRaise("8"),
              createRevocation(),
              createPin(0))) {
        lost.executeRequest(request);
        journal.add(
            LedgerJournalEntry.newBuilder()
                .setProject(
                    Restores.parseProjectCopy(
                        lost.getNetwork().findRegister("project/study").orElseThrow()))
                .build());
      }
    }
    driver = backup;
    journal.addAll(List.copyOf(journal));
    Collections.shuffle(journal, new Random(1));

    advancePhase(Phase.COLLECTING, false);
    journal.forEach(entry -> driver.executeRequest(createRequest().setRecoverQuery(entry)));
    finishRestore(false);

    assertThat(List.of(getProject().getTotal(), getProject().getSpent()))
        .map(ControlBudget::getEpsilon)
        .containsExactly("8", "5");
    assertThat(getProject().hasPin()).isFalse();
    assertRefused(ErrorCode.UNAUTHENTICATED, () -> admitQuery("new"));
  }

  @Test
  void restoreWithoutACompleteJournalRevokesEveryTokenUnlessAnEarlierReleaseLoggedIt() {
    driver.formatVersion = 2;
    advancePhase(Phase.COLLECTING, false);
    finishRestore(true);
    assertThat(getProject().getTokensList()).noneMatch(ControlToken::getRevoked);

    driver.formatVersion = ControlState.FORMAT_VERSION;
    advancePhase(Phase.COLLECTING, false);
    finishRestore(true);

    assertRefused(ErrorCode.UNAUTHENTICATED, () -> admitQuery("new"));
  }

  @Test
  void recoversALaterPinOfAnEpochThatTheBackupHas() {
    var pin = ControlEpochPin.newBuilder().setEpoch(1).setExpiresAtMillis(Long.MAX_VALUE).build();
    ControlProjectCopy pinned =
        Restores.parseProjectCopy(driver.getNetwork().findRegister("project/study").orElseThrow())
            .toBuilder()
            .setPin(pin)
            .setPinChangedAtMillis(1)
            .build();
    advancePhase(Phase.COLLECTING, false);
    driver.executeRequest(
        createRequest().setRecoverQuery(LedgerJournalEntry.newBuilder().setProject(pinned)));
    driver.executeRequest(
        createRequest()
            .setRecoverQuery(LedgerJournalEntry.newBuilder().setPublishedEpoch(LOST_EPOCH)));
    finishRestore(false);
    driver.publishEmptyEpoch();
    driver.expireEntries();

    assertThat(admitQuery("pinned"))
        .returns(1L, ControlQuery::getEpoch)
        .returns(false, ControlQuery::hasRefusal);
  }

  @Test
  void refusesToEndTheCollectionForAnotherNetworkDescription() {
    advancePhase(Phase.COLLECTING, false);
    var advance =
        ControlAdvanceRestore.newBuilder().setPhase(Phase.PUBLISHING).addDescribedNodes("removed");

    assertRefused(
        ErrorCode.INVALID_REQUEST,
        () -> driver.executeRequest(createRequest().setAdvanceRestore(advance)));
  }

  @Test
  void skippedGatewayReturnsTheResultsOfRecoveredDebitsLater() {
    advancePhase(Phase.COLLECTING, false);
    var entry = LedgerJournalEntry.newBuilder().setQuery(createLostQuery("a"));
    driver.executeRequest(createRequest().setRecoverQuery(entry));
    var advance =
        ControlAdvanceRestore.newBuilder().setPhase(Phase.PUBLISHING).addSkippedNodes("gateway-1");
    driver.executeRequest(createRequest().setAdvanceRestore(advance));
    advancePhase(Phase.FINISHED, false);

    driver.executeRequest(
        "gateway-1",
        createRequest().setRecoverQuery(entry.setResult(ByteString.copyFromUtf8("result"))));

    assertThat(admitQuery("a").getState()).isEqualTo(CONTROL_QUERY_RELEASED);
    assertThat(getProject().getSpent().getEpsilon()).isEqualTo("1");
  }

  @Test
  void skippedSiteIsRefusedUntilAnEpochHasItsLostBatches() {
    driver.commitBatch("south", 0, "in-backup");
    driver.publishNextEpoch();
    advancePhase(Phase.COLLECTING, false);
    var advance =
        ControlAdvanceRestore.newBuilder()
            .setPhase(Phase.PUBLISHING)
            .addSkippedNodes("south-1")
            .putSitesByMissingReplica("south-1", "south");
    driver.executeRequest(createRequest().setAdvanceRestore(advance));
    advancePhase(Phase.FINISHED, false);
    String unavailable = ErrorCode.SITE_UNAVAILABLE.getText();

    assertThat(admitQuery(createQuery("a").addSites("south")).getRefusal().getCode())
        .isEqualTo(unavailable);
    assertThat(admitQuery("other-sites").hasRefusal()).isFalse();
    driver.commitBatch("south", 1, "lost");
    driver.executeRequest(
        "south-1", createRequest().setReportRestore(ControlRestoreReport.getDefaultInstance()));
    assertThat(admitQuery(createQuery("a").addSites("south")).getRefusal().getCode())
        .isEqualTo(unavailable);
    driver.publishNextEpoch();

    assertThat(admitQuery(createQuery("a").addSites("south")).hasRefusal()).isFalse();
  }

  @Test
  void siteIsRefusedAtEveryEpochUntilItsLastSkippedReplicaHasReported() {
    driver.commitBatch("south", 0, "in-backup");
    driver.publishNextEpoch();
    long oldEpoch = driver.getNetwork().latestEpoch().getNumber();
    driver.publishNextEpoch();
    advancePhase(Phase.COLLECTING, false);
    var advance = ControlAdvanceRestore.newBuilder().setPhase(Phase.PUBLISHING);
    List.of("south-1", "south-2")
        .forEach(
            replica -> advance.addSkippedNodes(replica).putSitesByMissingReplica(replica, "south"));
    driver.executeRequest(createRequest().setAdvanceRestore(advance));
    advancePhase(Phase.FINISHED, false);
    var report = createRequest().setReportRestore(ControlRestoreReport.getDefaultInstance());

    driver.executeRequest("south-1", report.clone());

    for (long epoch : List.of(0L, oldEpoch)) {
      assertThat(
              admitQuery(createQuery("a").addSites("south").setEpoch(epoch)).getRefusal().getCode())
          .isEqualTo(ErrorCode.SITE_UNAVAILABLE.getText());
    }
    driver.executeRequest("south-2", report.clone());
    assertThat(admitQuery(createQuery("a").addSites("south")).hasRefusal()).isFalse();
  }

  @Test
  void paidQueryIsNotReopenedWhileASkippedReplicaMayHaveADenial() {
    driver.commitBatch("south", 0, "in-backup");
    driver.publishNextEpoch();
    ControlQuery.Builder query = createQuery("paid").addSites("south");
    ControlQuery admitted = admitQuery(query);
    var attempt =
        ControlAttempt.newBuilder().setQueryId(admitted.getId()).setAttempt(admitted.getAttempt());
    driver.executeRequest(createRequest().setDebitQuery(attempt));
    driver.executeRequest(
        createRequest()
            .setRefundQuery(
                ControlRefundQuery.newBuilder().setAttempt(attempt).setPermanent(true)));
    advancePhase(Phase.COLLECTING, false);
    var advance =
        ControlAdvanceRestore.newBuilder()
            .setPhase(Phase.PUBLISHING)
            .addSkippedNodes("south-1")
            .putSitesByMissingReplica("south-1", "south");
    driver.executeRequest(createRequest().setAdvanceRestore(advance));
    advancePhase(Phase.FINISHED, false);
    var spent = getProject().getSpent();

    assertThat(admitQuery(query).getRefusal().getCode())
        .isEqualTo(ErrorCode.SITE_UNAVAILABLE.getText());

    driver.executeRequest(
        "south-1", createRequest().setReportRestore(ControlRestoreReport.getDefaultInstance()));
    assertThat(admitQuery(query).getState()).isEqualTo(CONTROL_QUERY_DEBITED);
    assertThat(getProject().getSpent()).isEqualTo(spent);
  }

  @Test
  void openPaidQueryIsNotAdoptedWhileASkippedReplicaMayHaveADenial() {
    driver.commitBatch("south", 0, "in-backup");
    driver.publishNextEpoch();
    ControlQuery admitted = admitQuery(createQuery("paid").addSites("south"));
    var attempt =
        ControlAttempt.newBuilder().setQueryId(admitted.getId()).setAttempt(admitted.getAttempt());
    driver.executeRequest(createRequest().setDebitQuery(attempt));
    advancePhase(Phase.COLLECTING, false);
    var advance =
        ControlAdvanceRestore.newBuilder()
            .setPhase(Phase.PUBLISHING)
            .addSkippedNodes("south-1")
            .putSitesByMissingReplica("south-1", "south");
    driver.executeRequest(createRequest().setAdvanceRestore(advance));
    advancePhase(Phase.FINISHED, false);
    var adopt = createRequest().setAdoptQuery(ControlAdoptQuery.newBuilder().setAttempt(attempt));

    assertRefused(ErrorCode.SITE_UNAVAILABLE, () -> driver.executeRequest("gateway-2", adopt));

    driver.executeRequest(
        "south-1", createRequest().setReportRestore(ControlRestoreReport.getDefaultInstance()));
    adopt.setRequestId(createRequest().getRequestId());
    assertThat(driver.executeRequest("gateway-2", adopt).getQueries(0).getGateway())
        .isEqualTo("gateway-2");
  }

  @Test
  void epochOfTheBackupIsRetainedAfterARestoreThatLostALaterOne() {
    advancePhase(Phase.COLLECTING, false);
    driver.executeRequest(
        createRequest()
            .setRecoverQuery(LedgerJournalEntry.newBuilder().setPublishedEpoch(LOST_EPOCH)));
    finishRestore(false);
    driver.publishEmptyEpoch();

    assertThat(admitQuery(createQuery("earlier").setEpoch(1)).hasRefusal()).isFalse();
  }

  @Test
  void siteIsAdmittedOnceItsSkippedReplicaIsRemoved() {
    driver.commitBatch("south", 0, "in-backup");
    driver.publishNextEpoch();
    advancePhase(Phase.COLLECTING, false);
    var advance =
        ControlAdvanceRestore.newBuilder()
            .setPhase(Phase.PUBLISHING)
            .addSkippedNodes("south-2")
            .putSitesByMissingReplica("south-2", "south");
    driver.executeRequest(createRequest().setAdvanceRestore(advance));
    advancePhase(Phase.FINISHED, false);
    driver.describedNodes = List.of("south-1", "south-2", "south-3");
    driver.expireEntries();
    assertThat(admitQuery(createQuery("a").addSites("south")).hasRefusal()).isTrue();

    driver.describedNodes = List.of("south-1", "south-3");
    driver.expireEntries();

    assertThat(admitQuery(createQuery("a").addSites("south")).hasRefusal()).isFalse();
  }

  @Test
  void replacementsOfARemovedReplicaAreAwaitedWithTheirBatches() {
    driver.commitBatch("south", 0, "in-backup");
    driver.publishNextEpoch();
    advancePhase(Phase.COLLECTING, false);
    var report = createRequest().setReportRestore(ControlRestoreReport.getDefaultInstance());
    driver.executeRequest("south-1", report.clone());
    var advance =
        ControlAdvanceRestore.newBuilder()
            .setPhase(Phase.PUBLISHING)
            .addSkippedNodes("south-2")
            .putSitesByMissingReplica("south-2", "south");
    driver.executeRequest(createRequest().setAdvanceRestore(advance));
    advancePhase(Phase.FINISHED, false);
    driver.sitesByDescribedReplica =
        Map.of("south-1", "south", "south-3", "south", "west-1", "west");
    driver.describedNodes = List.of("south-1", "south-3", "west-1");

    driver.expireEntries();

    assertThat(admitQuery(createQuery("a").addSites("south")).hasRefusal()).isTrue();
    driver.commitBatch("south", 1, "withdrawal");
    driver.executeRequest("south-3", report.clone());
    assertThat(admitQuery(createQuery("a").addSites("south")).hasRefusal()).isTrue();
    driver.publishNextEpoch();
    assertThat(admitQuery(createQuery("a").addSites("south")).hasRefusal()).isFalse();
  }

  @Test
  void recoversALaterPinOfAnEpochThatExpiredOnTheBackup() {
    driver.publishEmptyEpoch();
    driver.publishEmptyEpoch();
    driver.timeMillis += Duration.ofHours(2).toMillis();
    driver.expireEntries();
    ControlProjectCopy.Builder pinned =
        Restores.parseProjectCopy(driver.getNetwork().findRegister("project/study").orElseThrow())
            .toBuilder()
            .setPin(ControlEpochPin.newBuilder().setEpoch(1).setExpiresAtMillis(Long.MAX_VALUE))
            .setPinChangedAtMillis(1);

    advancePhase(Phase.COLLECTING, false);
    driver.expireEntries();
    // A shuffler that is reset before the pin is reported must keep the epoch's files.
    assertThat(driver.getNetwork().retainedEpochs())
        .map(epoch -> epoch.value())
        .containsExactly(1L, 2L, 3L);
    driver.executeRequest(
        createRequest().setRecoverQuery(LedgerJournalEntry.newBuilder().setProject(pinned)));
    finishRestore(false);

    assertThat(driver.getNetwork().retainedEpochs())
        .map(epoch -> epoch.value())
        .containsExactly(1L, 3L);
    assertThat(admitQuery("pinned"))
        .returns(1L, ControlQuery::getEpoch)
        .returns(false, ControlQuery::hasRefusal);
  }

  @Test
  void beginFencesARunningLeaseHolder() {
    var lease = driver.acquireLease("shuffler-1");
    long number = driver.getNetwork().latestEpoch().getNumber() + 1;

    advancePhase(Phase.COLLECTING, false);

    assertRefused(ErrorCode.FENCED, () -> driver.publishEpoch(lease, number, Map.of()));
    finishRestore(false);
    assertRefused(ErrorCode.FENCED, () -> driver.publishEpoch(lease, number, Map.of()));
    driver.publishEpoch(driver.acquireLease("shuffler-1"), number, Map.of());
  }

  @Test
  void endOfTheCollectionExpiresEpochsByTheMajorityTime() {
    driver.publishEmptyEpoch();
    advancePhase(Phase.COLLECTING, false);
    driver.majorityLagMillis = Duration.ofDays(2).toMillis();
    driver.timeMillis += driver.majorityLagMillis;

    finishRestore(false);

    assertThat(driver.getNetwork().retainedEpochs())
        .map(epoch -> epoch.value())
        .containsExactly(1L, 2L);
  }

  @Test
  void lateCopyDoesNotReopenABudgetThatTheRestoreExhausted() {
    advancePhase(Phase.COLLECTING, false);
    var advance =
        ControlAdvanceRestore.newBuilder()
            .setPhase(Phase.PUBLISHING)
            .addSkippedNodes("worker")
            .setExhaustBudgets(true);
    driver.executeRequest(createRequest().setAdvanceRestore(advance));

    driver.executeRequest("worker", createLostRaise());

    assertThat(getProject().getSpent()).isEqualTo(getProject().getTotal());
  }

  @Test
  void lateGrantDoesNotReopenABudgetThatWasExhaustedAfterTheRestore() {
    ControlRequest.Builder lostRaise = createLostRaise();
    driver.timeMillis++;
    advancePhase(Phase.COLLECTING, false);
    var advance =
        ControlAdvanceRestore.newBuilder().setPhase(Phase.PUBLISHING).addSkippedNodes("worker");
    driver.executeRequest(createRequest().setAdvanceRestore(advance));
    advancePhase(Phase.FINISHED, false);
    driver.executeRequest(createRequest().setExhaustBudget("study"));

    driver.executeRequest("worker", lostRaise);

    assertThat(getProject().getSpent()).isEqualTo(getProject().getTotal());
  }

  @Test
  void lateGrantBesideAReservationKeepsTheBudgetWithinItsTotal() {
    driver.periodEpsilonCap = "";
    ControlRequest.Builder lostRaise = createLostRaise();
    driver.timeMillis++;
    advancePhase(Phase.COLLECTING, false);
    var advance =
        ControlAdvanceRestore.newBuilder().setPhase(Phase.PUBLISHING).addSkippedNodes("worker");
    driver.executeRequest(createRequest().setAdvanceRestore(advance));
    advancePhase(Phase.FINISHED, false);
    driver.executeRequest(createRequest().setExhaustBudget("study"));
    var raise =
        ControlSetBudget.newBuilder().setProject("study").setTotal(createBudget("5", "0.9"));
    driver.executeRequest(createRequest().setRaiseBudget(raise));
    assertThat(admitQuery("running").getState()).isEqualTo(CONTROL_QUERY_RESERVED);

    driver.executeRequest("worker", lostRaise);

    assertThat(getProject().getReserved().getEpsilon()).isEqualTo("0");
    assertThat(admitQuery("next").getRefusal().getCode())
        .isEqualTo(ErrorCode.BUDGET_EXCEEDED.getText());
  }

  @Test
  void secondRestoreDoesNotReopenABudgetThatTheFirstExhausted() {
    ControlRequest.Builder lostRaise = createLostRaise();
    driver.timeMillis++;
    advancePhase(Phase.COLLECTING, false);
    finishRestore(true);

    advancePhase(Phase.COLLECTING, false);
    driver.executeRequest(lostRaise);
    finishRestore(false);

    assertThat(getProject().getSpent()).isEqualTo(getProject().getTotal());
  }

  @Test
  void bothGrantsOfOneRecoveredCopyCountTowardsTheCap() {
    driver.periodEpsilonCap = "8";
    driver.executeRequest(createRequest().setExhaustBudget("study"));
    ControlRequest.Builder lostCopy = createLostRaise();
    // The total rises from 3 to 5, and then to 7 for the forfeited budget.
    lostCopy
        .getRecoverQueryBuilder()
        .getProjectBuilder()
        .setTotal(createBudget("5", "0.5"))
        .setForfeited(createBudget("7", "0.5"));
    advancePhase(Phase.COLLECTING, false);
    driver.executeRequest(lostCopy);
    finishRestore(false);

    assertThat(getProject().getTotal().getEpsilon()).isEqualTo("7");
    var raise =
        ControlSetBudget.newBuilder().setProject("study").setTotal(createBudget("9", "0.5"));
    assertRefused(
        ErrorCode.GRANT_CAP_EXCEEDED,
        () -> driver.executeRequest(createRequest().setRaiseBudget(raise)));
  }

  @Test
  void historyTimesNeverRiseTowardsOlderEntriesAfterARestore() {
    driver.timeMillis += 10;
    advancePhase(Phase.COLLECTING, false);
    for (int ageMillis : new int[] {1, 5}) {
      ControlQuery lost =
          createLostQuery("query-" + ageMillis).toBuilder()
              .setSubmittedAtMillis(driver.timeMillis - ageMillis)
              .build();
      driver.executeRequest(
          createRequest().setRecoverQuery(LedgerJournalEntry.newBuilder().setQuery(lost)));
    }

    ControlResponse history =
        driver.executeRequest(
            createRequest()
                .setListQueries(ControlListQueries.newBuilder().setProject("study").setLimit(10)));

    assertThat(history.getQueriesList())
        .hasSize(2)
        .isSortedAccordingTo(
            Comparator.comparingLong(QueryStates::getHistoryTimeMillis).reversed());
  }

  @Test
  void exhaustionOnTheRestoredControlCoversAnEarlierLostRaise() {
    ControlRequest.Builder lostRaise = createLostRaise();
    driver.timeMillis++;
    driver.executeRequest(createRequest().setExhaustBudget("study"));
    advancePhase(Phase.COLLECTING, false);
    driver.executeRequest(lostRaise);
    finishRestore(false);

    assertThat(getProject().getSpent()).isEqualTo(createBudget("10", "0.5"));
  }

  @Test
  void projectOfAnEarlierReleaseGetsItsCopyAtTheFirstNewEntry() throws IOException {
    try (var old = new StateTestDriver(lostDirectory)) {
      old.formatVersion = 2;
      old.executeRequest(createRequest().setCreateProject(createRaise("3").getRaiseBudget()));
      old.executeRequest(
          createRequest()
              .setAddToken(
                  ControlAddToken.newBuilder().setCredential(CREDENTIAL).setMember("ada")));
      old.executeRequest(createRevocation());
      old.executeRequest(createRequest().setExhaustBudget("study"));
      old.formatVersion = ControlState.FORMAT_VERSION;

      old.acquireLease("shuffler-1");

      assertThat(
              Restores.parseProjectCopy(
                  old.getNetwork().findRegister("project/study").orElseThrow()))
          .returns(1, ControlProjectCopy::getRevokedTokensCount)
          .returns(createBudget("3", "0.5"), ControlProjectCopy::getExhaustedTotal);
    }
  }

  private ControlRequest.Builder createLostRaise() {
    var copy =
        ControlProjectCopy.newBuilder()
            .setName("study")
            .setTotal(createBudget("10", "0.5"))
            .setForfeited(createBudget("0", "0"))
            .setExhaustedTotal(createBudget("0", "0"))
            .setRaisedAtMillis(driver.timeMillis);
    return createRequest().setRecoverQuery(LedgerJournalEntry.newBuilder().setProject(copy));
  }

  @Test
  void skipsTheNumbersOfLostEpochsThatNoQueryUsed() {
    advancePhase(Phase.COLLECTING, false);
    driver.executeRequest(
        createRequest()
            .setRecoverQuery(LedgerJournalEntry.newBuilder().setPublishedEpoch(LOST_EPOCH)));
    finishRestore(false);

    driver.publishEmptyEpoch();

    assertThat(driver.getNetwork().latestEpoch().getNumber()).isEqualTo(LOST_EPOCH + 1);
  }

  @Test
  void dropsAbandonedCommandsThatArriveAfterALaterChange() {
    driver.periodEpsilonCap = "";
    ControlQuery query = admitQuery("cancelled");
    var cancel = ControlCancelQuery.newBuilder().setProject("study").setQueryId(query.getId());
    var begin = ControlAdvanceRestore.newBuilder().setPhase(Phase.COLLECTING);
    long sentIndex = driver.logIndex;
    for (ControlRequest.Builder request :
        List.of(
            createRequest().setCancelQuery(cancel), createRequest().setExhaustBudget("study"))) {
      driver.executeRequest(request.setObservedIndex(driver.logIndex));
    }
    admitQuery("cancelled");
    driver.executeRequest(
        createRequest().setAdvanceRestore(begin).setObservedIndex(driver.logIndex));
    finishRestore(false);

    for (ControlRequest.Builder late :
        List.of(
            createRaise("5"),
            createPin(1),
            createRevocation(),
            createRequest().setCancelQuery(cancel),
            createRequest().setAdvanceRestore(begin))) {
      assertRefused(
          ErrorCode.FENCED, () -> driver.executeRequest(late.setObservedIndex(sentIndex)));
    }

    assertThat(getProject().getTotal()).isEqualTo(getProject().getSpent());
    driver.executeRequest(createRaise("5").setObservedIndex(driver.logIndex));
    assertThat(getProject().getTotal().getEpsilon()).isEqualTo("5");
  }

  @Test
  void epochOfTheBackupExpiresOneRetentionAfterItsLostSuccessor() {
    long successorMillis = driver.timeMillis + Duration.ofMinutes(30).toMillis();
    driver.timeMillis += Duration.ofMinutes(70).toMillis();
    advancePhase(Phase.COLLECTING, false);
    var lost =
        LedgerJournalEntry.newBuilder().setPublishedEpoch(2).setPublishedAtMillis(successorMillis);
    driver.executeRequest(createRequest().setRecoverQuery(lost));
    finishRestore(false);
    driver.publishEmptyEpoch();

    driver.expireEntries();
    assertThat(listAdmissibleEpochs()).containsExactly(1L, 3L);
    assertThat(admitQuery(createQuery("lost").setEpoch(2)).getRefusal().getCode())
        .isEqualTo(ErrorCode.EPOCH_EXPIRED.getText());
    driver.timeMillis = successorMillis + Duration.ofHours(1).toMillis();
    driver.expireEntries();
    assertThat(listAdmissibleEpochs()).containsExactly(3L);
  }

  @Test
  void witnessOfALostEntryHaltsQueriesBatchesAndEpochsUntilARestoreBegins() {
    reportWitness(driver.state.getView().position(), driver.timeMillis);
    assertThat(admitQuery("before").hasRefusal()).isFalse();

    var lost = ControlPosition.newBuilder().setIndex(500).setProposer(driver.proposer).build();
    long witnessMillis = driver.timeMillis++;
    reportWitness(lost, witnessMillis);
    assertRefused(ErrorCode.UNAVAILABLE, () -> admitQuery("halted"));
    assertRefused(ErrorCode.UNAVAILABLE, () -> driver.commitBatch("south", 0, "halted"));
    assertRefused(ErrorCode.UNAVAILABLE, () -> driver.acquireLease("shuffler-1"));

    advancePhase(Phase.COLLECTING, false);
    // This worker has seen later entries than any other node, but far fewer than the witness.
    reportReset(
        "worker", lost.toBuilder().setIndex(400).build(), ControlPosition.getDefaultInstance());
    assertThat(Restores.isOutdated(Restores.getRestore(driver.getNetwork()), "worker")).isTrue();
    finishRestore(false);
    // A witness that was absent during the restore reports the same loss.
    reportWitness(lost, witnessMillis);
    assertThat(admitQuery("after").hasRefusal()).isFalse();

    reportWitness(lost, ++driver.timeMillis);
    assertRefused(ErrorCode.UNAVAILABLE, () -> admitQuery("halted-again"));
  }

  private void reportWitness(ControlPosition position, long timeMillis) {
    var witness = ControlWitness.newBuilder().setPosition(position).setTimeMillis(timeMillis);
    driver.executeRequest("control-1", createRequest().setReportWitness(witness));
  }

  private List<Long> listAdmissibleEpochs() {
    return driver
        .executeRequest(createRequest().setListEpochs(ControlEmpty.getDefaultInstance()))
        .getEpochsList()
        .stream()
        .map(ControlEpoch::getNumber)
        .toList();
  }

  private static ControlRequest.Builder createRaise(String epsilon) {
    return createRequest()
        .setRaiseBudget(
            ControlSetBudget.newBuilder()
                .setProject("study")
                .setTotal(createBudget(epsilon, "0.5")));
  }

  private static ControlRequest.Builder createPin(long epoch) {
    return createRequest()
        .setPinEpoch(ControlPinEpoch.newBuilder().setProject("study").setEpoch(epoch).setDays(1));
  }

  private static ControlRequest.Builder createRevocation() {
    return createRequest()
        .setRevokeTokens(ControlRevokeTokens.newBuilder().setProject("study").setIdOrMember("ada"));
  }

  private void reportReset(String node, ControlPosition lastPosition, ControlPosition origin) {
    var report =
        ControlResetReport.newBuilder().setLastPosition(lastPosition).setJournalOrigin(origin);
    driver.executeRequest(node, createRequest().setReportReset(report));
  }

  private void reportOrigins(Map<String, ControlPosition> origins) {
    origins.forEach((node, origin) ->
        driver.executeRequest(
            node,
            createRequest()
                .setReportRestore(ControlRestoreReport.newBuilder().setJournalOrigin(origin))));
  }

  private boolean isJournalComplete(String node) {
    return Restores.isJournalComplete(Restores.getRestore(driver.getNetwork()), node);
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
    return admitQuery(createQuery(identity));
  }

  private ControlQuery admitQuery(ControlQuery.Builder query) {
    var admit =
        ControlAdmitQuery.newBuilder()
            .setCredential(CREDENTIAL)
            .setQuery(query)
            .setSitesNamed(true)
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
