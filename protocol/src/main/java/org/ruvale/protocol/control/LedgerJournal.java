package org.ruvale.protocol.control;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.MustBeClosed;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.ruvale.protocol.file.AtomicFiles;
import org.ruvale.protocol.file.MessageLog;
import org.ruvale.protocol.node.NodeContext;
import org.ruvale.protocol.wire.ControlPosition;
import org.ruvale.protocol.wire.ControlQuery;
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

  private final Supplier<ControlPosition> position;
  private final Path originFile;
  private final MessageLog<LedgerJournalEntry> entries;
  private final ExecutorService syncer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("ledger-sync").factory());
  private CompletableFuture<Void> lastSync = CompletableFuture.completedFuture(null);
  private boolean syncQueued;

  /** {@code position} returns the highest position of control's log that the node has seen. */
  public LedgerJournal(
      Path dataDirectory, Supplier<ControlPosition> position, InstantSource clock) {
    Path directory = dataDirectory.resolve(DIRECTORY_NAME);
    this.position = position;
    originFile = directory.resolve("origin");
    entries = new MessageLog<>(directory, LedgerJournalEntry.parser(), clock);
  }

  /** Opens the journal of a node, and records its origin at the first contact with control. */
  public static LedgerJournal create(NodeContext context, ControlClient control) {
    var journal = new LedgerJournal(context.dataDirectory(), control::getPosition, context.clock());
    control.addListener(_ -> journal.recordOrigin());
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
    if (!syncQueued) {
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

  /** Returns the position since which no entry is missing, if there is one. */
  public synchronized Optional<ControlPosition> findOrigin() throws IOException {
    return Files.exists(originFile)
        ? Optional.of(ControlPosition.parseFrom(Files.readAllBytes(originFile)))
        : Optional.empty();
  }

  /** Returns the entries after log index {@code index}, oldest first. Close the stream. */
  @MustBeClosed
  public Stream<LedgerJournalEntry> readEntriesAfter(long index) throws IOException {
    return entries.readMessages().filter(entry -> entry.getPosition().getIndex() > index);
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

  synchronized void recordOrigin() {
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
