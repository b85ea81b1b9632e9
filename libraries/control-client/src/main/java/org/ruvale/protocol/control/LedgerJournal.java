package org.ruvale.protocol.control;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.ruvale.protocol.file.AtomicFiles;
import org.ruvale.protocol.file.MessageLog;
import org.ruvale.protocol.node.NodeContext;
import org.ruvale.protocol.wire.ControlPosition;
import org.ruvale.protocol.wire.ControlQuery;
import org.ruvale.protocol.wire.ControlRequest;
import org.ruvale.protocol.wire.ControlRestoreReport;
import org.ruvale.protocol.wire.LedgerJournalEntry;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's durable copy of the debits that it has confirmed, or of the results that it has stored,
 * from which a restored control recovers them. Thread-safe.
 *
 * <p>The file {@code origin} has the control position since which no entry is missing. A failed
 * write deletes it instead of failing the query, because two other operators keep the same debit.
 */
public final class LedgerJournal implements AutoCloseable {
  /** The name in the node's data directory. */
  public static final String DIRECTORY_NAME = "ledger";

  private static final Logger LOG = LoggerFactory.getLogger(LedgerJournal.class);
  private static final int FORMAT_VERSION = 1;
  private static final int RECOVERY_CONCURRENCY = 8;

  private final Supplier<ControlPosition> position;
  private final Path originFile;
  private final MessageLog<LedgerJournalEntry> entries;
  private final ExecutorService syncer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("ledger-sync").factory());
  private CompletableFuture<Void> lastSync = CompletableFuture.completedFuture(null);
  private boolean syncQueued;

  /** {@code position} returns the highest position of control's log that the node has seen. */
  private LedgerJournal(
      Path dataDirectory, Supplier<ControlPosition> position, InstantSource clock) {
    Path directory = dataDirectory.resolve(DIRECTORY_NAME);
    this.position = position;
    originFile = directory.resolve("origin");
    entries = new MessageLog<>(directory, LedgerJournalEntry.parser(), clock);
  }

  /**
   * Opens the journal of a node, records its origin at the first contact with control, and serves
   * any restore.
   */
  public static LedgerJournal create(NodeContext context, ControlClient control) {
    var journal = new LedgerJournal(context.dataDirectory(), control::getPosition, context.clock());
    control.addListener(_ -> journal.recordOrigin());
    Restores.addRecovery(
        context.self().name(), control, () -> Optional.of(journal.sendLostEntries(control)));
    return journal;
  }

  /** Appends a debited query and starts a sync. {@code result} is empty on workers. */
  public synchronized void appendQuery(ControlQuery query, ByteString result) {
    try {
      entries.appendMessage(
          LedgerJournalEntry.newBuilder()
              .setFormatVersion(FORMAT_VERSION)
              .setPosition(position.get())
              .setQuery(query)
              .setResult(result)
              .build());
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
    try (Stream<LedgerJournalEntry> stored = entries.readMessages()) {
      stored
          .filter(entry -> isLost.test(entry.getPosition()))
          .gather(
              Gatherers.mapConcurrent(
                  RECOVERY_CONCURRENCY,
                  entry ->
                      control.executeRequest(ControlRequest.newBuilder().setRecoverQuery(entry))))
          .forEach(_ -> {});
    }
    Optional<ControlPosition> origin = findOrigin();
    if (origin.filter(isLost).isPresent()) {
      // The next change of the state records an origin in the new history.
      Files.delete(originFile);
    }
    ControlRestoreReport.Builder report = ControlRestoreReport.newBuilder();
    origin.ifPresent(report::setJournalOrigin);
    return report.build();
  }

  private synchronized Optional<ControlPosition> findOrigin() throws IOException {
    return Files.exists(originFile)
        ? Optional.of(ControlPosition.parseFrom(Files.readAllBytes(originFile)))
        : Optional.empty();
  }

  @Override
  public void close() {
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
