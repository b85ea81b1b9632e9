package org.ruvale.engine;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import org.ruvale.transport.PeerStream;

/**
 * A release's streams between the workers of one operator.
 *
 * @param streams lead to the workers of {@link Assignment#listSumPeers}
 * @param digest covers the query, the chunks and the winners, and precedes all sums
 */
record SumLinks(boolean isFirstTriple, List<PeerStream> streams, ByteString digest) {
  /** Adds all triples' {@code sums} to those of the first. */
  void collectSums(PartialSums sums) {
    for (PeerStream stream : streams) {
      if (isFirstTriple) {
        sums.receiveSums(stream, digest);
      } else {
        sums.sendSums(stream, digest);
      }
    }
  }

  /** Returns the {@code length} words that the first triple has {@code opened}, on every triple. */
  long[] distributeWords(Optional<long[]> opened, int length) {
    PartialSums words = new PartialSums(length);
    opened.ifPresent(words::addSums);
    for (PeerStream stream : streams) {
      if (isFirstTriple) {
        words.sendSums(stream, digest);
      } else {
        words.receiveSums(stream, digest);
      }
    }
    return words.getSums();
  }
}
