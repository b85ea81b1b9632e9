package org.ruvale.mpc.compact;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ruvale.mpc.circuit.PlanePool;
import org.ruvale.mpc.noise.Padding;
import org.ruvale.mpc.party.CorruptShareException;
import org.ruvale.mpc.party.InMemoryNetwork;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.Peer;
import org.ruvale.mpc.party.SharedPlane;

class ShuffleCompactionTest {
  private static final int WORD_COUNT = 1_000;
  private static final int MIDDLE_PARTY = 0;
  private static final int NO_FAULT = -1;

  @ParameterizedTest
  @EnumSource(Peer.class)
  void theLastPartySendsItsShareOfTheMarks(Peer target) {
    var network = new InMemoryNetwork();

    runShuffle(network, target, NO_FAULT);

    assertThat(countBytesToFirstParty(network, target)).isGreaterThan(Long.BYTES * WORD_COUNT);
  }

  /** The fault moves a member, so the number of marks stays right. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void noMarkIsOpenedAfterAFaultInACopyOfAShare(int faultyCopy) {
    for (Peer target : Peer.values()) {
      var network = new InMemoryNetwork();

      assertThatThrownBy(() -> runShuffle(network, target, faultyCopy))
          .isInstanceOf(CorruptShareException.class);
      assertThat(countBytesToFirstParty(network, target)).isLessThan(Long.BYTES * WORD_COUNT);
    }
  }

  @ParameterizedTest
  @EnumSource(Peer.class)
  void theRowsTravelInTheDirectionOfResharing(Peer target) {
    var network = new InMemoryNetwork();
    int rowCount = 40;

    network.runParties(party -> {
      var field = new PlaneTable.Field(SharedPlane.allocate(rowCount * WORD_COUNT), rowCount);
      var table = new PlaneTable(WORD_COUNT, SharedPlane.allocate(WORD_COUNT), List.of(field));
      return compactTable(party, target, table, 0);
    });

    assertThat(countSentBytes(network, MIDDLE_PARTY, target))
        .isGreaterThan(Long.BYTES * WORD_COUNT * rowCount);
    for (int party = 0; party < Party.COUNT; party++) {
      assertThat(countSentBytes(network, party, target.getOpposite()))
          .isLessThan(2 * Long.BYTES * WORD_COUNT);
    }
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

  private static void runShuffle(InMemoryNetwork network, Peer target, int faultyCopy) {
    network.runParties(party -> {
      SharedPlane members = SharedPlane.allocate(WORD_COUNT);
      for (Peer peer : Peer.values()) {
        int copy = 2 * party.getIndex() + (peer == Peer.NEXT ? 0 : 1);
        members.getCommonShare(peer)[0] = copy == faultyCopy ? 2 : 1;
      }
      return compactTable(party, target, new PlaneTable(WORD_COUNT, members, List.of()), 1);
    });
  }

  private static List<PlaneTable> compactTable(
      Party party, Peer target, PlaneTable table, int capacity) {
    party.setReshareTarget(target);
    var input = new ShuffleCompaction.Input(table, new Padding(6, 0, 0, 0), capacity, MIDDLE_PARTY);
    try (PlanePool pool = PlanePool.acquire()) {
      return ShuffleCompaction.compactTables(party, List.of(input), pool);
    }
  }

  private static int countBytesToFirstParty(InMemoryNetwork network, Peer target) {
    return countSentBytes(
        network, target.getOpposite().getIndex(MIDDLE_PARTY), target.getOpposite());
  }

  private static int countSentBytes(InMemoryNetwork network, int party, Peer peer) {
    return network.getMessageSizes(party, peer).stream().mapToInt(x -> x).sum();
  }
}
