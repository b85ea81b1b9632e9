package org.ruvale.mpc.check;

import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.RowDigests;
import org.ruvale.mpc.party.SharedPlane;
import org.ruvale.mpc.party.Syndrome;

/**
 * Runs a protocol, and then again without communication, on the same masks and received bytes. A
 * difference goes into the party's {@link Syndrome}. This detects a transient fault in any
 * protocol; one that repeats on equal inputs is left to {@code SelfTest}.
 *
 * <p>The protocol must be deterministic, and must not change its inputs. The caller checks those
 * afterwards, since both runs would read an input that is already corrupt. At each {@link
 * Party#verifyOpening}, the replay catches up and the parties verify the run so far.
 */
public final class LocalReplay {
  private LocalReplay() {}

  /** Returns the first run's result, all of which {@code digestResult} must cover. */
  public static <R> R runProtocol(
      Party party, Function<Party, R> protocol, ToLongFunction<R> digestResult) {
    var transcript = new Transcript<>(party, protocol, digestResult);
    R result;
    try (var replay = new PausableReplay(transcript)) {
      Syndrome syndrome = party.getSyndrome();
      result =
          transcript.recordRun(
              party, digest -> syndrome.addLocalError(digest ^ replay.advanceReplay()));
      syndrome.addLocalError(replay.finishReplay());
    }
    transcript.releaseBlocks();
    return result;
  }

  /** Returns the additive shares that {@code protocol} computes, with a {@link SumChecksum}. */
  public static long[] computeSums(Party party, Function<Party, long[]> protocol) {
    return runProtocol(
        party, protocol.andThen(SumChecksum::appendChecksum), LocalReplay::digestWords);
  }

  public static long digestWords(long[] words) {
    return RowDigests.digestRow(words, 0, words.length);
  }

  public static long digestPlanes(List<SharedPlane> planes) {
    long digest = 0;
    for (SharedPlane plane : planes) {
      digest = Syndrome.chainDigest(digest, digestWords(plane.own()));
      digest = Syndrome.chainDigest(digest, digestWords(plane.previous()));
    }
    return digest;
  }
}
