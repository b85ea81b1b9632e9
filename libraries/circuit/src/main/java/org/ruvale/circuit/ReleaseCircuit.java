package org.ruvale.circuit;

import static com.google.common.base.Preconditions.checkArgument;
import static org.ruvale.circuit.Stages.deriveNoiseKeys;
import static org.ruvale.circuit.Stages.finishStage;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.ruvale.circuit.release.ReleaseProgram;
import org.ruvale.circuit.tally.TallyProgram;
import org.ruvale.mpc.check.LocalReplay;
import org.ruvale.mpc.check.SumChecksum;
import org.ruvale.mpc.noise.NoiseKeys;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.SharedPlane;
import org.ruvale.mpc.selftest.SelfTest;
import org.ruvale.query.plan.Plan;

/** The last stage of a {@link QueryCircuit}: adds the noise, and applies the thresholds. */
public final class ReleaseCircuit {
  /** Names the mapping from keys to noise. A change gives a repeated query new noise. */
  private static final String NOISE_LABEL = "ruvale noise v1";

  private final Plan plan;
  private final TallyProgram tally;

  ReleaseCircuit(Plan plan, TallyProgram tally) {
    this.plan = plan;
    this.tally = tally;
  }

  /**
   * Returns additive shares of the noise of {@link #release}. It is a function of the three noise
   * keys, the plan's digest and {@code epochContentDigest}, so it can be sampled beside the
   * batches.
   *
   * @param operatorKeys the two long-lived keys of this party's operator
   */
  public long[] sampleReleaseNoise(Party party, NoiseKeys operatorKeys, byte[] epochContentDigest) {
    long[] noise =
        LocalReplay.computeSums(
            party,
            nested ->
                new ReleaseProgram(plan)
                    .sampleNoise(
                        nested,
                        deriveNoiseKeys(plan, NOISE_LABEL, operatorKeys, epochContentDigest)));
    return finishStage(party, noise, EnumSet.of(SelfTest.NOISE, SelfTest.GAUSSIAN_NOISE));
  }

  /** Runs {@link #sampleReleaseNoise}, and then the release. */
  public SharedPlane release(
      Party party, long[] partial, NoiseKeys operatorKeys, byte[] epochContentDigest) {
    return release(party, partial, sampleReleaseNoise(party, operatorKeys, epochContentDigest));
  }

  /**
   * Returns this party's replicated shares of the plan's output.
   *
   * @param partial the sum of the totals of {@link QueryCircuit#evaluateJobs}
   */
  public SharedPlane release(Party party, long[] partial, long[] noise) {
    checkArgument(
        partial.length == tally.getResultLength(),
        "partial has %s totals, expected %s",
        partial.length,
        tally.getResultLength());
    SharedPlane output =
        LocalReplay.runProtocol(
            party,
            nested ->
                new ReleaseProgram(plan)
                    .evaluate(
                        nested,
                        tally.finishTotals(nested, partial),
                        SumChecksum.removeChecksum(noise)),
            plane -> LocalReplay.digestPlanes(List.of(plane)));
    party.getSyndrome().addPlane(output);
    return finishStage(party, output, Set.of(SelfTest.NOISE));
  }
}
