package org.ruvale.controlclient;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import org.ruvale.file.AtomicFiles;
import org.ruvale.file.MessageLog;
import org.ruvale.node.NodeContext;
import org.ruvale.wire.ControlPosition;
import org.ruvale.wire.ControlQuery;
import org.ruvale.wire.ControlRegister;
import org.ruvale.wire.ControlRequest;
import org.ruvale.wire.ControlRestoreReport;
import org.ruvale.wire.LedgerJournalEntry;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's durable copy of the debits that it has confirmed, or of the results that it has stored,
 * and of the projects, epoch numbers and workers that it has seen, from which a restored control
 * recovers them. Thread-safe.
 *
 * <p>The file {@code origin} has the control position since which no entry is missing. A failed
 * write deletes it instead of failing the query, because two other operators keep the same debit.
 */
public final class LedgerJournal implements AutoCloseable {
  /** The name in the node's data directory. */
  public static final String DIRECTORY_NAME = "ledger";

  private static final Logger LOG = LoggerFactory.getLogger(LedgerJournal.class);
  private static final int FORMAT_VERSION = 3;
  private static final String ORIGIN_FILE = "origin";
  private static final int RECOVERY_CONCURRENCY = 8;

  private final Supplier<ControlPosition> position;
  private final Path originFile;
  private final MessageLog<LedgerJournalEntry> entries;
  private final InstantSource clock;
  private final Map<String, Long> journaledVersions = new HashMap<>();
  private final Supplier<Map<String, String>> workers;
  private Map<String, String> journaledWorkers = Map.of();
  private long journaledEpoch;
  private final JournalMarker marker;
  private volatile long lastDebitIndex;
  private boolean hasState;
  private final ScheduledExecutorService syncer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("ledger-sync").factory());
  private CompletableFuture<Void> lastSync = CompletableFuture.completedFuture(null);
  private boolean syncQueued;

  /**
   * {@code position} returns the highest position of control's log that the node has seen, and
   * {@code workers} the operator of each worker.
   */
  LedgerJournal(
      Path dataDirectory,
      Supplier<ControlPosition> position,
      Supplier<Map<String, String>> workers,
      JournalMarker marker,
      InstantSource clock) {
    this.marker = marker;
    this.workers = workers;
    Path directory = dataDirectory.resolve(DIRECTORY_NAME);
    this.position = position;
    this.clock = clock;
    originFile = directory.resolve(ORIGIN_FILE);
    entries = new MessageLog<>(directory, LedgerJournalEntry.parser(), clock);
  }

  /**
   * Opens the journal of a node, records its origin at the first contact with control, and serves
   * any restore.
   */
  public static LedgerJournal create(NodeContext context, ControlClient control) {
    var journal =
        new LedgerJournal(
            context.dataDirectory(),
            control::getPosition,
            () ->
                context.network().getNodes(Role.AGGREGATOR).stream()
                    .collect(Collectors.toMap(NodeDescriptor::name, NodeDescriptor::organization)),
            new JournalMarker(
                context.self().organization(), context.self().name(), control.getStartIndex()),
            context.clock());
    AtomicBoolean needsWriter = new AtomicBoolean(context.self().role() == Role.AGGREGATOR);
    control.addListener(state -> {
      journal.appendChanges(state);
      if (needsWriter.getAndSet(false)) {
        journal.marker.startWriting(control, () -> journal.lastDebitIndex);
      }
    });
    var _ = journal.syncer.scheduleWithFixedDelay(journal::touchOrigin, 1, 1, TimeUnit.MINUTES);
    Restores.addRecovery(
        context.self().name(), control, () -> Optional.of(journal.sendLostEntries(control)));
    return journal;
  }

  /** Appends a debited query and starts a sync. {@code result} is empty on workers. */
  public void appendQuery(ControlQuery query, ByteString result) {
    appendWorkers();
    appendEntry(LedgerJournalEntry.newBuilder().setQuery(query).setResult(result));
    lastDebitIndex = position.get().getIndex();
  }

  /** Appends the projects and the epoch number that have changed, and at first all of them. */
  synchronized void appendChanges(NetworkState state) {
    if (!hasState && marker.isRolledBack(state)) {
      deleteOrigin(new IOException("The data directory is an older copy"));
    }
    hasState = true;
    recordOrigin();
    appendWorkers();
    for (ControlRegister register : state.listRegisters(Restores.PROJECT_PREFIX)) {
      Long previous = journaledVersions.put(register.getKey(), register.getVersion());
      if (previous == null || previous != register.getVersion()) {
        appendEntry(
            LedgerJournalEntry.newBuilder().setProject(Restores.parseProjectCopy(register)));
      }
    }
    if (state.latestEpoch().getNumber() > journaledEpoch) {
      journaledEpoch = state.latestEpoch().getNumber();
      appendEntry(
          LedgerJournalEntry.newBuilder()
              .setPublishedEpoch(journaledEpoch)
              .setPublishedAtMillis(state.latestEpoch().getPublishedAtMillis()));
    }
  }

  /** Repeats the previous workers before a change, since a clean-up may delete their entry. */
  private synchronized void appendWorkers() {
    Map<String, String> current = workers.get();
    if (!current.equals(journaledWorkers)) {
      Stream.of(journaledWorkers, current)
          .filter(described -> !described.isEmpty())
          .forEach(described ->
              appendEntry(LedgerJournalEntry.newBuilder().putAllOperatorsByWorker(described)));
      journaledWorkers = current;
    }
  }

  private synchronized void appendEntry(LedgerJournalEntry.Builder entry) {
    try {
      entries.appendMessage(
          entry.setFormatVersion(FORMAT_VERSION).setPosition(position.get()).build());
    } catch (IOException e) {
      deleteOrigin(e);
    }
    if (!syncQueued && !syncer.isShutdown()) {
      syncQueued = true;
      lastSync = CompletableFuture.runAsync(this::syncEntries, syncer);
    }
  }

  /** Returns once all earlier entries are durable, or known to be missing. */
  public void awaitDurable() {
    CompletableFuture<Void> sync;
    synchronized (this) {
      sync = lastSync;
    }
    sync.join();
  }

  /** Sends each entry that control's history lacks, and returns the report. */
  private ControlRestoreReport sendLostEntries(ControlClient control) throws IOException {
    Map<Long, Long> lastIndexes = new HashMap<>();
    Predicate<ControlPosition> isLost =
        seen ->
            seen.getIndex()
                > lastIndexes.computeIfAbsent(
                    seen.getProposer(),
                    proposer ->
                        control
                            .executeRequest(ControlRequest.newBuilder().setGetLastIndex(proposer))
                            .getLastIndex());
    return sendLostEntries(
        isLost,
        Restores.getRestore(control.getState()).getBeginIndex(),
        entry -> control.executeRequest(ControlRequest.newBuilder().setRecoverQuery(entry)));
  }

  /** The report has no origin if a corrupt line may have held a lost entry. */
  ControlRestoreReport sendLostEntries(
      Predicate<ControlPosition> isLost, long beginIndex, Function<LedgerJournalEntry, ?> sender)
      throws IOException {
    AtomicBoolean hasGap = new AtomicBoolean();
    ControlRestoreReport.Builder report = ControlRestoreReport.newBuilder();
    try (Stream<Optional<LedgerJournalEntry>> stored = entries.readMessagesAndGaps()) {
      stored
          .<LedgerJournalEntry>mapMulti((line, lostEntries) -> {
            if (line.isEmpty()) {
              hasGap.set(true);
              return;
            }
            LedgerJournalEntry entry = line.get();
            boolean lost = isLost.test(entry.getPosition());
            // The backup then has this entry, and so all earlier ones.
            boolean inBackup = !lost && entry.getPosition().getIndex() < beginIndex;
            if (inBackup) {
              hasGap.set(false);
            }
            if (entry.getOperatorsByWorkerCount() > 0) {
              if (inBackup) {
                report.clearOperatorsByWorker();
              }
              report.putAllOperatorsByWorker(entry.getOperatorsByWorkerMap());
            } else if (lost) {
              lostEntries.accept(entry);
            }
          })
          .gather(Gatherers.mapConcurrent(RECOVERY_CONCURRENCY, sender::apply))
          .forEach(_ -> {});
    }
    Optional<ControlPosition> origin = parseOrigin(originFile);
    if (origin.isEmpty() || isLost.test(origin.get())) {
      // The next change of the state records an origin in the new history.
      Files.deleteIfExists(originFile);
    }
    origin.filter(_ -> !hasGap.get()).ifPresent(report::setJournalOrigin);
    return report.build();
  }

  static Optional<ControlPosition> readOrigin(Path dataDirectory) throws IOException {
    return parseOrigin(dataDirectory.resolve(DIRECTORY_NAME).resolve(ORIGIN_FILE));
  }

  private static Optional<ControlPosition> parseOrigin(Path file) throws IOException {
    try {
      return Optional.of(ControlPosition.parseFrom(Files.readAllBytes(file)));
    } catch (NoSuchFileException | InvalidProtocolBufferException e) {
      return Optional.empty();
    }
  }

  /** Keeps the file out of a clean-up that deletes files by their age. */
  private void touchOrigin() {
    try {
      Files.setLastModifiedTime(originFile, FileTime.from(clock.instant()));
    } catch (IOException e) {
      LOG.debug("Cannot touch {}: {}", originFile, e.toString());
    }
  }

  @Override
  public void close() {
    marker.close();
    syncer.close();
    try {
      entries.close();
    } catch (IOException e) {
      deleteOrigin(e);
    }
  }

  private synchronized void recordOrigin() {
    try {
      if (Files.notExists(originFile)) {
        Files.createDirectories(requireNonNull(originFile.getParent()));
        AtomicFiles.write(originFile, position.get().toByteArray());
        // The failed write may have been of a project or an epoch.
        journaledVersions.clear();
        journaledEpoch = 0;
        journaledWorkers = Map.of();
      }
    } catch (IOException e) {
      LOG.warn("Cannot write {}: {}", originFile, e.toString());
    }
  }

  private void syncEntries() {
    synchronized (this) {
      syncQueued = false;
    }
    try {
      entries.syncMessages();
      touchOrigin();
    } catch (IOException e) {
      deleteOrigin(e);
    }
  }

  private synchronized void deleteOrigin(IOException cause) {
    LOG.error(
        "The ledger journal lacks an entry, which a restore will report: {}", cause.toString());
    try {
      if (Files.deleteIfExists(originFile)) {
        AtomicFiles.syncParent(originFile);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
