package org.ruvale.mpc.party;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ruvale.mpc.Shares;
import org.ruvale.mpc.party.Replicator.PairShare;

class ReplicatorTest {
  private static final int WORD_COUNT = 10_000;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void replicatesAPairSharingWithoutTheAbsentParty(int absentParty) {
    long[][] shares = Shares.generatePlanes(new Random(1), 2, WORD_COUNT);
    InMemoryNetwork network = new InMemoryNetwork();
    List<List<SharedPlane>> results =
        network.runParties(party -> {
          int holder = Math.floorMod(party.getIndex() - absentParty, Party.COUNT);
          long[] share = holder == 0 ? null : shares[holder - 1].clone();
          return Replicator.replicate(
              party, List.of(new PairShare(absentParty, WORD_COUNT, share)));
        });
    long[] expected = new long[WORD_COUNT];
    Arrays.setAll(expected, word -> shares[0][word] ^ shares[1][word]);
    assertThat(Shares.reconstructPlane(results, 0)).isEqualTo(expected);
    assertThat(network.getSentBytes(absentParty)).isEqualTo(PairKeys.KEY_BYTES);
  }
}
