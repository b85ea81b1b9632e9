package org.ruvale.mpc.check;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * The replay of a run that is still being recorded. It advances from one opening to the next as a
 * coroutine: on a thread of its own, but only while its caller waits. So the two runs can share
 * objects that are not thread-safe.
 */
final class PausableReplay implements AutoCloseable {
  private final Transcript<?> transcript;
  private final Semaphore resumptions = new Semaphore(0);
  private volatile CompletableFuture<Long> nextResult = new CompletableFuture<>();
  private @Nullable Thread thread;

  PausableReplay(Transcript<?> transcript) {
    this.transcript = transcript;
  }

  /** Replays up to the next opening, and returns the digest of the run up to there. */
  long advanceReplay() {
    nextResult = new CompletableFuture<>();
    if (thread == null) {
      thread = Thread.ofPlatform().name("replay").daemon().start(this::runReplay);
    } else {
      resumptions.release();
    }
    try {
      return nextResult.join();
    } catch (CompletionException e) {
      Throwables.throwIfUnchecked(e.getCause() == null ? e : e.getCause());
      throw e;
    }
  }

  /** Replays the rest, and returns the result of {@link Transcript#replayRun}. */
  long finishReplay() {
    return thread == null ? transcript.replayRun() : advanceReplay();
  }

  @Override
  public void close() {
    if (thread != null) {
      thread.interrupt();
      Uninterruptibles.joinUninterruptibly(thread);
    }
  }

  private void runReplay() {
    try {
      long error = transcript.replayRun(this::pauseReplay);
      nextResult.complete(error);
    } catch (RuntimeException | Error e) {
      nextResult.completeExceptionally(e);
    }
  }

  private void pauseReplay(long digest) {
    nextResult.complete(digest);
    try {
      resumptions.acquire();
    } catch (InterruptedException _) {
      throw new CancellationException("the recorded run has failed");
    }
  }
}
