package org.ruvale.mpc.party;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ruvale.mpc.Shares;
import org.ruvale.mpc.party.Replicator.PairShare;

class ReplicatorTest {
  private static final int WORD_COUNT = 10_000;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void replicatesAPairSharingWithoutAMessageOfTheAbsentParty(int absentParty) {
    long[][] shares = Shares.generatePlanes(new Random(1), 2, WORD_COUNT);
    InMemoryNetwork network = new InMemoryNetwork();
    List<List<SharedPlane>> results =
        network.runParties(party -> {
          int holder = Math.floorMod(party.getIndex() - absentParty, Party.COUNT);
          return Replicator.replicate(
              party,
              Stream.generate(() ->
                      new PairShare(
                          absentParty, WORD_COUNT, holder == 0 ? null : shares[holder - 1].clone()))
                  .limit(4)
                  .toList());
        });
    long[] expected = new long[WORD_COUNT];
    Arrays.setAll(expected, word -> shares[0][word] ^ shares[1][word]);
    for (int index = 0; index < 4; index++) {
      assertThat(Shares.reconstructPlane(results, index)).isEqualTo(expected);
      SharedPlane view = results.get(absentParty).get(index);
      long[] viewSum = new long[WORD_COUNT];
      Arrays.setAll(viewSum, word -> view.own()[word] ^ view.previous()[word]);
      assertThat(List.of(view.own(), view.previous(), viewSum))
          .doesNotContain(expected, shares[0], shares[1]);
    }
    assertThat(network.getSentBytes(absentParty)).isEqualTo(PairKeys.KEY_BYTES);
  }
}
