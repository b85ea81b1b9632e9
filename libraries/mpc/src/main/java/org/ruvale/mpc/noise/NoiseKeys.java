package org.ruvale.mpc.noise;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import org.ruvale.mpc.party.PairKeys;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.Peer;
import org.ruvale.mpc.party.Prg;
import org.ruvale.mpc.party.SharedPlane;

/**
 * One operator's two of the three keys whose streams XOR to the random bits of all noise.
 *
 * @param keys for share index i, key i as the next key and key i - 1 as the previous one
 * @param substitution makes those bits the same in every committee
 */
public record NoiseKeys(PairKeys keys, Substitution substitution) {
  /** Creates the keys of a party in a committee without a substitute. */
  public NoiseKeys(PairKeys keys) {
    this(keys, Substitution.NONE);
  }

  /** Returns independent keys for {@code context}, without communication. */
  public NoiseKeys deriveKeys(byte[] context) {
    return new NoiseKeys(keys.deriveKeys(context), substitution);
  }

  public NoiseKeys deriveKeys(String label) {
    return deriveKeys(label.getBytes(UTF_8));
  }

  /** Starts the stream of these keys. No two samples may use the same. */
  RandomBits openStream() {
    return new RandomBits(keys.createPrg(Peer.NEXT), keys.createPrg(Peer.PREVIOUS), substitution);
  }

  /** Uniform bits that no party knows. */
  record RandomBits(Prg ownBits, Prg previousBits, Substitution substitution) {
    /** Returns replicated shares of the next planes. With a substitute that takes a round. */
    List<SharedPlane> drawPlanes(Party party, List<Integer> wordCounts) {
      List<SharedPlane> planes = new ArrayList<>();
      for (int wordCount : wordCounts) {
        SharedPlane random = SharedPlane.allocate(wordCount);
        ownBits.fill(random.own(), 0, wordCount);
        previousBits.fill(random.previous(), 0, wordCount);
        planes.add(random);
      }
      substitution.convertPlanes(party, planes);
      return planes;
    }
  }
}
