package org.ruvale.mpc.compact;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ruvale.mpc.circuit.PlanePool;
import org.ruvale.mpc.noise.Padding;
import org.ruvale.mpc.party.CorruptShareException;
import org.ruvale.mpc.party.InMemoryNetwork;
import org.ruvale.mpc.party.Peer;
import org.ruvale.mpc.party.SharedPlane;

class ShuffleCompactionTest {
  private static final int WORD_COUNT = 1_000;
  private static final int LAST_PARTY = 1;
  private static final int NO_FAULT = -1;

  @Test
  void theLastPartySendsItsShareOfTheMarks() {
    var network = new InMemoryNetwork();

    runShuffle(network, NO_FAULT);

    assertThat(countBytesToFirstParty(network)).isGreaterThan(Long.BYTES * WORD_COUNT);
  }

  /** The fault moves a member, so the number of marks stays right. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void noMarkIsOpenedAfterAFaultInACopyOfAShare(int faultyCopy) {
    var network = new InMemoryNetwork();

    assertThatThrownBy(() -> runShuffle(network, faultyCopy))
        .isInstanceOf(CorruptShareException.class);

    assertThat(countBytesToFirstParty(network)).isLessThan(Long.BYTES * WORD_COUNT);
  }

  /** So many repetitions reach the optimizing compiler, which once changed the digest. */
  @Test
  void aTranspositionKeepsTheDigestAndMovesEachBit() {
    var random = new SplittableRandom(1);
    for (int trial = 0; trial < 5_000; trial++) {
      int wordCount = random.nextInt(1, 20);
      long[] rows = random.longs((long) Long.SIZE * wordCount).toArray();
      var matrix = new LaneMatrix(rows.clone(), wordCount);
      long digest = matrix.computeDigest();
      int row = random.nextInt(Long.SIZE);
      int bit = random.nextInt(Long.SIZE);
      int word = random.nextInt(wordCount);

      matrix.transpose();

      assertThat(matrix.words()[bit * wordCount + word] >>> row & 1)
          .isEqualTo(rows[row * wordCount + word] >>> bit & 1);
      assertThat(matrix.computeDigest()).isEqualTo(digest);
    }
  }

  private static void runShuffle(InMemoryNetwork network, int faultyCopy) {
    network.runParties(party -> {
      SharedPlane members = SharedPlane.allocate(WORD_COUNT);
      for (Peer peer : Peer.values()) {
        int copy = 2 * party.getIndex() + (peer == Peer.NEXT ? 0 : 1);
        members.getCommonShare(peer)[0] = copy == faultyCopy ? 2 : 1;
      }
      var table = new PlaneTable(WORD_COUNT, members, List.of());
      var input = new ShuffleCompaction.Input(table, new Padding(6, 0, 0, 0), 1, 0);
      try (PlanePool pool = PlanePool.acquire()) {
        return ShuffleCompaction.compactTables(party, List.of(input), pool);
      }
    });
  }

  private static int countBytesToFirstParty(InMemoryNetwork network) {
    return network.getMessageSizes(LAST_PARTY, Peer.NEXT).stream().mapToInt(x -> x).sum();
  }
}
