package org.ruvale.mpc.noise;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.ruvale.mpc.party.InMemoryNetwork;
import org.ruvale.mpc.party.PairKeys;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.Peer;
import org.ruvale.mpc.party.SharedPlane;

/** A committee is given as the share indexes of its parties. */
class SubstitutionTest {
  private static final List<Integer> WITHOUT_SUBSTITUTE = List.of(0, 1, 2);
  static final List<List<Integer>> WITH_SUBSTITUTE =
      List.of(
          List.of(1, 1, 2),
          List.of(2, 1, 2),
          List.of(0, 0, 2),
          List.of(0, 2, 2),
          List.of(0, 1, 0),
          List.of(0, 1, 1));

  @ParameterizedTest
  @FieldSource("WITH_SUBSTITUTE")
  void givesTheSameSamplesAsACommitteeWithoutSubstitute(List<Integer> committee) {
    double[] scales = {3, 1000};
    List<BiFunction<Party, NoiseKeys, long[]>> samplers =
        List.of(
            (party, keys) -> DiscreteLaplace.sample(party, keys, scales, 70)[1],
            (party, keys) -> DiscreteGaussian.sample(party, keys, scales, 70)[1],
            (party, keys) -> CubeNoise.sample(party, keys, List.of(new CubeNoise.Cube(9, 1000))),
            (party, keys) ->
                Padding.sample(party, keys, 40, 857, 11, 70).stream()
                    .mapToLong(Padding::additiveShare)
                    .toArray());
    for (var sampler : samplers) {
      BiFunction<Party, NoiseKeys, long[]> open =
          (party, keys) -> party.openSums(sampler.apply(party, keys));
      long[] expected = runCommittee(WITHOUT_SUBSTITUTE, open).getFirst();
      assertThat(Arrays.stream(expected).distinct()).hasSizeGreaterThan(5);
      assertThat(runCommittee(committee, open).getFirst()).isEqualTo(expected);
    }
  }

  /** The words are random, so a linear relation among them is no coincidence. */
  @ParameterizedTest
  @FieldSource("WITH_SUBSTITUTE")
  void noCombinationOfAnOperatorsSharesInAllAttemptsGivesTheRandomBits(List<Integer> committee) {
    List<SharedPlane> plain = drawPlanes(WITHOUT_SUBSTITUTE);
    long secret = plain.stream().mapToLong(x -> x.own()[0]).reduce(0, (x, y) -> x ^ y);
    List<List<SharedPlane>> attempts =
        List.of(drawPlanes(committee), drawPlanes(committee), drawPlanes(committee));
    for (int party = 0; party < Party.COUNT; party++) {
      List<SharedPlane> view = new ArrayList<>(List.of(plain.get(committee.get(party))));
      for (List<SharedPlane> attempt : attempts) {
        view.add(attempt.get(party));
      }
      assertThat(listCombinations(view)).doesNotContain(secret);
    }
    assertThat(listCombinations(attempts.getFirst().subList(0, 2)))
        .as("two operators")
        .contains(secret);
  }

  private static List<Long> listCombinations(List<SharedPlane> planes) {
    List<Long> sums = new ArrayList<>(List.of(0L));
    for (SharedPlane plane : planes) {
      for (Peer peer : Peer.values()) {
        sums.addAll(sums.stream().map(sum -> sum ^ plane.getCommonShare(peer)[0]).toList());
      }
    }
    return sums;
  }

  private static List<SharedPlane> drawPlanes(List<Integer> committee) {
    return runCommittee(
        committee, (party, keys) -> keys.openStream().drawPlanes(party, List.of(1)).getFirst());
  }

  private static <T> List<T> runCommittee(
      List<Integer> committee, BiFunction<Party, NoiseKeys, T> protocol) {
    return new InMemoryNetwork()
        .runParties(party -> {
          int shareIndex = committee.get(party.getIndex());
          var keys =
              new PairKeys(createKey(shareIndex), createKey(Peer.PREVIOUS.getIndex(shareIndex)));
          return protocol.apply(party, new NoiseKeys(keys, Substitution.create(committee)));
        });
  }

  private static byte[] createKey(int keyIndex) {
    return Arrays.copyOf(new byte[] {(byte) keyIndex}, PairKeys.KEY_BYTES);
  }
}
