package org.ruvale.mpc.party;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ruvale.mpc.Shares;
import org.ruvale.mpc.party.Replicator.PairShare;

class SyndromeTest {
  private static final int WORD_COUNT = 2_500;

  @ParameterizedTest
  @ValueSource(ints = {0, 1_024, WORD_COUNT - 1})
  void allPartiesDetectOneDifferentBitOfAShare(int word) {
    long[][] planes = Shares.generatePlanes(new Random(1), 2, WORD_COUNT);
    for (int faultyParty : new int[] {-1, 0, 1, 2}) {
      List<Boolean> detections =
          listDetections(party -> {
            List<SharedPlane> shares = Shares.sharePlanes(planes, party.getIndex(), 1);
            shares.getLast().previous()[word] ^=
                party.getIndex() == faultyParty ? Long.MIN_VALUE : 0;
            shares.forEach(party.getSyndrome()::addPlane);
          });

      assertThat(detections).containsOnly(faultyParty >= 0);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, Long.MIN_VALUE})
  void allPartiesDetectEqualErrorsAtTwoIndexesOrParties(long error) {
    long[] zeroShares = {5, 6, 3 ^ error};

    assertThat(
            listDetections(party -> {
              party.getSyndrome().addZeroShare(zeroShares[party.getIndex()]);
              party.getSyndrome().addZeroShare(zeroShares[party.getIndex()]);
            }))
        .containsOnly(error != 0);
    assertThat(
            listDetections(
                party -> party.getSyndrome().addLocalError(party.getIndex() > 0 ? error : 0)))
        .containsOnly(error != 0);
  }

  @Test
  void noSumIsOpenedAfterAFailedCheck() {
    InMemoryNetwork network = new InMemoryNetwork();
    network.runParties(party -> {
      party.getSyndrome().addLocalError(party.getIndex() == 1 ? 1 : 0);
      return assertThatThrownBy(() -> party.openSums(new long[1_000]))
          .isInstanceOf(CorruptShareException.class);
    });

    assertThat(IntStream.range(0, Party.COUNT).mapToLong(network::getSentBytes))
        .allMatch(byteCount -> byteCount < 200);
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
          Replicator.replicateAndCheck(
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
            party.verify();
            return false;
          } catch (CorruptShareException _) {
            return true;
          }
        });
  }
}
