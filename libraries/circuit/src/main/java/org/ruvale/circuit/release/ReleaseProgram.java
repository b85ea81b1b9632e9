package org.ruvale.circuit.release;

import com.google.common.primitives.Longs;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.ruvale.mpc.circuit.Bit;
import org.ruvale.mpc.circuit.BitVector;
import org.ruvale.mpc.circuit.Rows;
import org.ruvale.mpc.circuit.SharedCircuit;
import org.ruvale.mpc.noise.CubeNoise;
import org.ruvale.mpc.noise.DiscreteGaussian;
import org.ruvale.mpc.noise.DiscreteLaplace;
import org.ruvale.mpc.noise.NoiseKeys;
import org.ruvale.mpc.party.BitMatrix;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.Peer;
import org.ruvale.mpc.party.SharedPlane;
import org.ruvale.mpc.sum.RingConversion;
import org.ruvale.query.plan.Noise;
import org.ruvale.query.plan.Plan;
import org.ruvale.query.plan.Release;

/**
 * Adds noise to the totals and applies the thresholds, on shares.
 *
 * <p>Each word of the output is a lane: a release's constant 1, or one of its noisy statistics.
 * Each threshold gives two more lanes, whose signs say whether the true count and the noisy count
 * fall short. A release's words are masked by the conjunction of its thresholds, so a suppressed
 * release is all zeros and does not show which test failed.
 */
public final class ReleaseProgram {
  private final Plan plan;
  private final List<Release> releases;
  private final List<Noise> statisticNoises;
  private final int groupCount;

  public ReleaseProgram(Plan plan) {
    this.plan = plan;
    this.releases = plan.releases();
    this.statisticNoises =
        releases.stream()
            .flatMap(release -> release.statistics().stream())
            .map(Release.Statistic::noise)
            .toList();
    this.groupCount = plan.tabulation().getGroupCount();
  }

  /**
   * Returns this party's shares of the plan's output. The XOR of the three own shares is the
   * output, and they are otherwise uniformly random.
   *
   * @param totals additive shares modulo 2^64, in (group, total) order
   * @param noise from {@link #sampleNoise}
   */
  public SharedPlane evaluate(Party party, long[] totals, long[] noise) {
    Lanes lanes = new Lanes(party.getIndex() == 0 ? 1 : 0, totals, noise);
    List<SharedPlane> planes = RingConversion.convertToPlanes(party, lanes.values);
    SharedPlane passes = evaluateThresholds(party, planes.getLast(), lanes.firstMargins);
    return maskOutput(party, planes, passes, lanes.releaseByWord);
  }

  /**
   * Returns additive shares of all noise: that of the statistics in (statistic, group) order, and
   * then that of the flags. It depends on no data, so it may be sampled before the totals.
   */
  public long[] sampleNoise(Party party, NoiseKeys noiseKeys) {
    long[][] samples = new long[statisticNoises.size()][];
    for (Noise.Distribution distribution : Noise.Distribution.values()) {
      int[] indexes =
          IntStream.range(0, samples.length)
              .filter(index -> statisticNoises.get(index).distribution() == distribution)
              .toArray();
      double[] scales =
          IntStream.of(indexes).mapToDouble(index -> statisticNoises.get(index).scale()).toArray();
      long[][] sampled =
          switch (distribution) {
            case LAPLACE -> DiscreteLaplace.sample(party, noiseKeys, scales, groupCount);
            case GAUSSIAN ->
                DiscreteGaussian.sample(
                    party, noiseKeys.deriveKeys("gaussian"), scales, groupCount);
          };
      for (int position = 0; position < indexes.length; position++) {
        samples[indexes[position]] = sampled[position];
      }
    }
    return Longs.concat(Longs.concat(samples), sampleSecretNoise(party, noiseKeys));
  }

  /** Returns additive shares of a sample for each group and each flag with secret noise. */
  private long[] sampleSecretNoise(Party party, NoiseKeys noiseKeys) {
    List<Double> scales = Release.listSecretNoiseScales(releases);
    if (scales.isEmpty()) {
      return new long[0];
    }
    var cube = new CubeNoise.Cube(scales.size(), scales.getFirst());
    return CubeNoise.sample(
        party, noiseKeys.deriveKeys("flags"), Collections.nCopies(groupCount, cube));
  }

  /** Additive shares of the output words before masking, and then of the thresholds' margins. */
  private final class Lanes {
    final long[] values;

    /** The lanes of (group, release) r's margins are firstMargins[r] to firstMargins[r + 1]. */
    final int[] firstMargins = new int[groupCount * releases.size() + 1];

    final int[] releaseByWord = new int[plan.getReleasesLength()];

    Lanes(long shareOfOne, long[] totals, long[] noise) {
      LongBuffer secretNoise = LongBuffer.wrap(noise).position(statisticNoises.size() * groupCount);
      int thresholdCount = releases.stream().mapToInt(release -> release.thresholds().size()).sum();
      int totalCount = plan.tabulation().getTotalCount();
      values = new long[releaseByWord.length + 2 * thresholdCount * groupCount];
      int word = 0;
      int margin = releaseByWord.length;
      int position = 0;
      for (int group = 0; group < groupCount; group++) {
        int noiseIndex = 0;
        int firstStatistic = word;
        for (Release release : releases) {
          Arrays.fill(releaseByWord, word, word + 1 + release.statistics().size(), position);
          values[word++] = shareOfOne;
          if (!release.statistics().isEmpty()) {
            firstStatistic = word;
          }
          for (Release.Statistic statistic : release.statistics()) {
            values[word++] =
                release.sumTerms(statistic.terms(), totals, totalCount, group)
                    + noise[noiseIndex++ * groupCount + group];
          }
          firstMargins[position++] = margin;
          boolean hasSecretNoise = release.secretNoiseScale() != null;
          long secretSample = hasSecretNoise ? secretNoise.get() : 0;
          for (Release.Threshold threshold : release.thresholds()) {
            long exactSum = release.sumTerms(threshold.exactValue(), totals, totalCount, group);
            long noisySum =
                hasSecretNoise
                    ? exactSum + secretSample
                    : threshold.sumStatistics(values, firstStatistic);
            values[margin++] = exactSum - shareOfOne * threshold.exactThreshold();
            values[margin++] = noisySum - shareOfOne * threshold.noisyThreshold();
          }
        }
      }
      firstMargins[position] = margin;
    }
  }

  /** Returns one lane for each (group, release): whether none of its margins is negative. */
  private SharedPlane evaluateThresholds(Party party, SharedPlane signs, int[] firstMargins) {
    int releaseCount = firstMargins.length - 1;
    int wordCount = Math.ceilDiv(releaseCount, Long.SIZE);
    int rowCount =
        Math.max(1, 2 * releases.stream().mapToInt(r -> r.thresholds().size()).max().orElse(0));
    int lanesPerRow = wordCount * Long.SIZE;
    SharedPlane failures =
        gatherLanes(
            signs,
            rowCount * lanesPerRow,
            lane -> {
              int release = Math.min(lane % lanesPerRow, releaseCount - 1);
              int margin = firstMargins[release] + lane / lanesPerRow;
              return margin < firstMargins[release + 1] ? margin : -1;
            });
    Bit input = Bit.input(rowCount);
    return new SharedCircuit(
            party.getIndex(), List.of(input), List.of(Rows.reduceOr(input, rowCount).not()))
        .evaluate(party, List.of(failures), wordCount)
        .getFirst();
  }

  /** The last gate is an AND, whose resharing makes the returned shares uniformly random. */
  private static SharedPlane maskOutput(
      Party party, List<SharedPlane> planes, SharedPlane passes, int[] releaseByWord) {
    BitVector inputs = BitVector.input(Long.SIZE + 1);
    List<SharedPlane> inputPlanes = new ArrayList<>(planes);
    inputPlanes.add(gatherLanes(passes, releaseByWord.length, word -> releaseByWord[word]));
    BitVector masked = inputs.resize(Long.SIZE).and(inputs.getBit(Long.SIZE));
    List<SharedPlane> outputPlanes =
        new SharedCircuit(party.getIndex(), inputs.bits(), masked.bits())
            .evaluate(party, inputPlanes, Math.ceilDiv(releaseByWord.length, Long.SIZE));
    Function<Peer, long[]> getWords =
        peer ->
            BitMatrix.convertToValues(
                outputPlanes.stream().map(x -> x.getCommonShare(peer)).toArray(long[][]::new),
                releaseByWord.length);
    return new SharedPlane(getWords.apply(Peer.NEXT), getWords.apply(Peer.PREVIOUS));
  }

  /** Copies lane {@code sourceLane(i)}, or 0 if that is negative, into each lane i. */
  private static SharedPlane gatherLanes(
      SharedPlane source, int laneCount, IntUnaryOperator sourceLane) {
    SharedPlane result = SharedPlane.allocate(Math.ceilDiv(laneCount, Long.SIZE));
    for (int lane = 0; lane < laneCount; lane++) {
      int from = sourceLane.applyAsInt(lane);
      if (from >= 0) {
        result.own()[lane >>> 6] |= RingConversion.getBit(source.own(), from) << lane;
        result.previous()[lane >>> 6] |= RingConversion.getBit(source.previous(), from) << lane;
      }
    }
    return result;
  }
}
