package org.ruvale.shuffler.files;

import com.google.protobuf.ByteString;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.ruvale.shuffler.runtime.ShufflerPool;
import org.ruvale.wire.ShufflerEmpty;
import org.ruvale.wire.ShufflerTaskServiceGrpc;
import org.ruvale.wire.ShufflerUnpublishedFiles;

/**
 * The lease holder's bound on the files that no epoch references yet. A large epoch or a relink
 * outlasts any grace period, so shufflers ask for it before they delete a file. Thread-safe.
 */
public final class UnpublishedFiles {
  private final ShufflerPool pool;
  private long releasedAtNanos = System.nanoTime();
  private List<ByteString> retainedDigests = List.of();

  public UnpublishedFiles(ShufflerPool pool) {
    this.pool = pool;
    pool.registerHandler(
        ShufflerTaskServiceGrpc.getGetUnpublishedFilesMethod(), _ -> describeFiles());
  }

  /** Declares that no later epoch needs an unreferenced file that exists now, but these. */
  public synchronized void releaseFilesExcept(List<ByteString> digests) {
    releasedAtNanos = System.nanoTime();
    retainedDigests = digests;
  }

  /** Returns the answer of {@code leaseHolder}, or nothing if it is not reachable. */
  public Optional<ShufflerUnpublishedFiles> fetchFrom(String leaseHolder)
      throws IOException, InterruptedException {
    if (!pool.listLiveShufflers().contains(leaseHolder)) {
      return Optional.empty();
    }
    try {
      return Optional.of(
          pool.callShuffler(
              leaseHolder,
              ShufflerTaskServiceGrpc.getGetUnpublishedFilesMethod(),
              ShufflerEmpty.getDefaultInstance()));
    } catch (StatusRuntimeException e) {
      return Optional.empty();
    }
  }

  private synchronized ShufflerUnpublishedFiles describeFiles() {
    return ShufflerUnpublishedFiles.newBuilder()
        .setMaxAgeMillis(Duration.ofNanos(System.nanoTime() - releasedAtNanos).toMillis())
        .addAllDigests(retainedDigests)
        .build();
  }
}
