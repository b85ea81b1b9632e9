package org.ruvale.control.state;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.UInt64Value;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.ruvale.controlclient.ControlException;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.error.ErrorCode;
import org.ruvale.wire.ControlLogEntry;
import org.ruvale.wire.ControlPosition;
import org.ruvale.wire.ControlRequest;
import org.ruvale.wire.ControlResponse;
import org.ruvale.wire.ControlUpdate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The replicated state: applies each log entry once and deterministically, and answers reads. */
public final class ControlState implements AutoCloseable {
  public static final int FORMAT_VERSION = 4;

  private static final Logger LOG = LoggerFactory.getLogger(ControlState.class);
  private static final String POSITION_KEY = "position";
  private static final String FORMAT_KEY = "format-version";
  private static final String CHECKPOINT_KEY = "checkpoint-index";

  /** The unfiltered watched state after the command at {@code position}. */
  public record View(ControlPosition position, NetworkState network) {}

  private final Path directory;
  private final Runnable changeListener;
  private final Object verificationLock = new Object();
  private volatile @Nullable Throwable readFailure;
  private @Nullable StateStore store;
  private volatile View view = new View(ControlPosition.getDefaultInstance(), NetworkState.EMPTY);

  /**
   * Creates a closed state.
   *
   * @param directory holds the working copy, which {@link #loadCheckpoint} replaces
   * @param changeListener runs after each command that watchers must see; it must not block
   */
  public ControlState(Path directory, Runnable changeListener) {
    this.directory = directory;
    this.changeListener = changeListener;
  }

  /** Opens the state from the checkpoint that was taken at {@code logIndex}, or empty for null. */
  public synchronized void loadCheckpoint(@Nullable Path checkpoint, long logIndex)
      throws IOException {
    close();
    readFailure = null;
    store = new StateStore(directory, checkpoint, failure -> readFailure = failure);
    Transaction transaction = beginTransaction();
    if (checkpoint != null) {
      // RocksDB opens a truncated manifest as an earlier state.
      if (!transaction
          .findMessage(CHECKPOINT_KEY, UInt64Value.parser())
          .equals(Optional.of(UInt64Value.of(logIndex)))) {
        throw new IOException("The checkpoint " + checkpoint + " is not at index " + logIndex);
      }
      long version =
          transaction.findMessage(FORMAT_KEY, UInt64Value.parser()).orElseThrow().getValue();
      checkFormat(version);
      if (version <= 2) {
        QueryTable.indexStoredQueries(this::beginTransaction, version);
      }
    }
    ControlPosition position =
        transaction
            .findMessage(POSITION_KEY, ControlPosition.parser())
            .orElse(ControlPosition.getDefaultInstance());
    ControlUpdate all =
        new Operations(transaction).readWatchedState().setPosition(position).build();
    view = new View(position, NetworkState.EMPTY.applyUpdate(all));
  }

  public synchronized void createCheckpoint(Path checkpoint, long logIndex) throws IOException {
    Transaction transaction = beginTransaction();
    transaction.putMessage(FORMAT_KEY, UInt64Value.of(FORMAT_VERSION));
    transaction.putMessage(CHECKPOINT_KEY, UInt64Value.of(logIndex));
    transaction.commitWrites();
    requireNonNull(store).createCheckpoint(checkpoint);
  }

  /** Throws unless {@code checkpoint} passes all checks of {@link #loadCheckpoint}. */
  public void verifyCheckpoint(Path checkpoint, long logIndex) throws IOException {
    Path copyDirectory = directory.resolveSibling("verifying");
    synchronized (verificationLock) {
      try (var copy = new ControlState(copyDirectory, () -> {})) {
        copy.loadCheckpoint(checkpoint, logIndex);
      } catch (UncheckedIOException e) {
        throw e.getCause();
      } finally {
        Directories.deleteRecursively(copyDirectory);
      }
    }
  }

  /** Returns the failure of a read from the working copy, if one has failed since it was loaded. */
  public Optional<Throwable> findReadFailure() {
    return Optional.ofNullable(readFailure);
  }

  public View getView() {
    return view;
  }

  /** Applies a committed command. A refusal is part of the response. */
  public synchronized ControlResponse applyEntry(ControlLogEntry entry, long logIndex) {
    checkFormat(entry.getFormatVersion());
    ControlRequest request = entry.getRequest();
    String responseKey =
        "response/"
            + entry.getCallerName()
            + "/"
            + Transaction.formatDigest(request.getRequestId());
    Transaction transaction = beginTransaction();
    Optional<ControlResponse> earlier =
        transaction.findMessage(responseKey, ControlResponse.parser());
    ControlResponse.Builder response;
    try {
      checkHistory(transaction, request.getKnownPosition());
      response =
          earlier.isPresent()
              ? earlier.get().toBuilder()
              : new Operations(transaction).executeCommand(entry, logIndex);
    } catch (ControlException refusal) {
      transaction = beginTransaction();
      response = ControlResponse.newBuilder().setError(refusal.getError());
    } catch (UncheckedIOException | UnsupportedOperationException e) {
      // Other members can apply the entry, so this one must stop.
      throw e;
    } catch (RuntimeException e) {
      // The entry and the state decide the exception, so it would stop every member at every start.
      String message =
          "Control cannot apply the %s command at log index %d, and has discarded all its changes"
              .formatted(request.getOperationCase(), logIndex);
      LOG.error(message, e);
      transaction = beginTransaction();
      response =
          ControlResponse.newBuilder().setError(ErrorCode.INTERNAL_ERROR.createError(message));
    }
    if (earlier.isEmpty()) {
      transaction.putRecentMessage("response-slot/", logIndex, responseKey, response.build());
    }
    ControlPosition position =
        ControlPosition.newBuilder().setIndex(logIndex).setProposer(entry.getProposer()).build();
    transaction.putMessage(POSITION_KEY, position);
    transaction.putMessage(formatProposerKey(position.getProposer()), position);
    transaction.commitWrites();
    ControlUpdate update = transaction.getUpdate().build();
    if (update.getSerializedSize() == 0) {
      view = new View(position, view.network());
    } else {
      update = update.toBuilder().setPosition(position).build();
      view = new View(position, view.network().applyUpdate(update));
      changeListener.run();
    }
    return finishResponse(transaction, request, response);
  }

  /** Answers a read from the applied state. A refusal is part of the response. */
  public synchronized ControlResponse executeRead(ControlRequest request) {
    Transaction transaction = beginTransaction();
    ControlResponse.Builder response;
    try {
      checkHistory(transaction, request.getKnownPosition());
      response = new Operations(transaction).executeRead(request);
    } catch (ControlException refusal) {
      response = ControlResponse.newBuilder().setError(refusal.getError());
    }
    return finishResponse(transaction, request, response);
  }

  /** Returns whether the applied history has the command at {@code position}. */
  public synchronized boolean containsPosition(ControlPosition position) {
    return position.getIndex() <= getLastIndex(beginTransaction(), position.getProposer());
  }

  /** Returns whether the {@code expire} command in {@code entry} would change the state. */
  public synchronized boolean hasExpiredEntries(ControlLogEntry entry) {
    return new Ledger(beginTransaction()).expireEntries(entry)
        || new SkippedReplicas(beginTransaction())
            .dropRemovedReplicas(entry, view.position().getIndex() + 1);
  }

  @Override
  public synchronized void close() {
    if (store != null) {
      store.close();
      store = null;
    }
  }

  private Transaction beginTransaction() {
    if (store == null) {
      throw new IllegalStateException("The control state is closed");
    }
    return new Transaction(store);
  }

  private ControlResponse finishResponse(
      Transaction transaction, ControlRequest request, ControlResponse.Builder response) {
    new Operations(transaction).attachResult(request, response);
    // A position of this history must not replace the one that the caller knows of another.
    if (!ErrorCode.CONTROL_HISTORY_LOST.matchesError(response.getError())) {
      response.setPosition(view.position());
    }
    return response.setLatestEpoch(view.network().latestEpoch().getNumber()).build();
  }

  /** Returns the index of the last command of {@code proposer} in this history, or 0. */
  static long getLastIndex(Transaction transaction, long proposer) {
    return transaction
        .findMessage(formatProposerKey(proposer), ControlPosition.parser())
        .map(ControlPosition::getIndex)
        .orElse(0L);
  }

  /** Refuses a caller that has seen a command which this history lacks. */
  private static void checkHistory(Transaction transaction, ControlPosition known) {
    long lastIndex = getLastIndex(transaction, known.getProposer());
    Checks.checkState(
        known.getIndex() <= lastIndex,
        ErrorCode.CONTROL_HISTORY_LOST,
        "Control's log lacks entry %d, which this node has seen: control was reset or restored"
            + " from a backup. See docs/guides/restore.md.",
        known.getIndex());
  }

  private static void checkFormat(long version) {
    if (version < 1 || version > FORMAT_VERSION) {
      throw new UnsupportedOperationException(
          "The control state has format version " + version + ", expected 1 to " + FORMAT_VERSION);
    }
  }

  private static String formatProposerKey(long proposer) {
    return "proposer/" + Transaction.formatAscending(proposer);
  }
}
