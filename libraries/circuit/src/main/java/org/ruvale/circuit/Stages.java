package org.ruvale.circuit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import java.util.Set;
import org.ruvale.mpc.noise.NoiseKeys;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.Peer;
import org.ruvale.mpc.selftest.SelfTest;
import org.ruvale.query.plan.Plan;

/** The steps that all stages of a query have in common. */
final class Stages {
  private Stages() {}

  /** Returns {@code result} once {@code tests} and all earlier checks have passed. */
  static <R> R finishStage(Party party, R result, Set<SelfTest> tests) {
    tests.forEach(test -> test.replayTranscripts(party));
    party.verify();
    return result;
  }

  /** Spreads the batches over both directions of each link, and returns this batch's dealer. */
  static int assignRoles(Party party, int batchIndex) {
    party.setReshareTarget(batchIndex % 2 == 0 ? Peer.NEXT : Peer.PREVIOUS);
    return Math.floorMod(batchIndex, Party.COUNT);
  }

  /** Returns keys that are a function of the operators' keys and the other arguments alone. */
  static NoiseKeys deriveNoiseKeys(
      Plan plan, String label, NoiseKeys operatorKeys, byte[] dataDigest) {
    return operatorKeys.deriveKeys(
        Bytes.concat(label.getBytes(UTF_8), plan.digest().asBytes(), dataDigest));
  }
}
