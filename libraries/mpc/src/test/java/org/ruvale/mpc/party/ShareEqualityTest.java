package org.ruvale.mpc.party;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ruvale.mpc.Shares;
import org.ruvale.mpc.party.Replicator.PairShare;

class ShareEqualityTest {
  private static final int WORD_COUNT = 2_500;

  @ParameterizedTest
  @ValueSource(ints = {0, 1_024, WORD_COUNT - 1})
  void allPartiesDetectOneDifferentBitOfAPlane(int word) {
    long[][] first = Shares.generatePlanes(new Random(1), 2, WORD_COUNT);
    long[][] second = Shares.generatePlanes(new Random(1), 2, WORD_COUNT);
    Consumer<Party> check =
        party ->
            ShareEquality.verifyEqualPlanes(
                party,
                Shares.sharePlanes(first, party.getIndex(), 1),
                Shares.sharePlanes(second, party.getIndex(), 2),
                "planes");

    assertThat(listDetections(check)).containsOnly(false);
    second[1][word] ^= Long.MIN_VALUE;
    assertThat(listDetections(check)).containsOnly(true);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, Long.MIN_VALUE})
  void allPartiesDetectADifferentSum(long difference) {
    long[][] first = {{1, 20}, {2, -30}, {3, 40}};
    long[][] second = {{6, Long.MAX_VALUE}, {-9, Long.MAX_VALUE + difference}, {9, 32}};

    assertThat(
            listDetections(party ->
                ShareEquality.verifyEqualSums(
                    party, first[party.getIndex()], second[party.getIndex()], "sums")))
        .containsOnly(difference != 0);
  }

  /** A wrong mask at one party changes a replicated plane although no message is corrupt. */
  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 1, 2})
  void aWrongMaskInAReplicationIsDetected(int faultyParty) {
    List<Boolean> detections =
        listDetections(party -> {
          if (party.getIndex() == faultyParty) {
            party.getPrg(Peer.NEXT).fill(new long[1], 0, 1);
          }
          Random random = new Random(party.getIndex());
          Replicator.replicateAndVerify(
              party,
              IntStream.range(0, 6)
                  .mapToObj(plane -> new PairShare(plane % 3, 9, random.longs(9).toArray()))
                  .toList());
        });

    assertThat(detections.contains(true)).isEqualTo(faultyParty >= 0);
  }

  private static List<Boolean> listDetections(Consumer<Party> check) {
    return new InMemoryNetwork()
        .runParties(party -> {
          try {
            check.accept(party);
            return false;
          } catch (CorruptShareException _) {
            return true;
          }
        });
  }
}
