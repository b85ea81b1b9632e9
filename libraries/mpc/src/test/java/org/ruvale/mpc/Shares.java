package org.ruvale.mpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.ruvale.mpc.party.SharedPlane;

/** Shares and reconstructs test values. */
public final class Shares {
  private Shares() {}

  /** Returns one party's shares. The same {@code seed} gives the parties matching ones. */
  public static List<SharedPlane> sharePlanes(long[][] planes, int partyIndex, long seed) {
    Random random = new Random(seed);
    return Arrays.stream(planes)
        .map(plane -> {
          long[][] shares = {
            random.longs(plane.length).toArray(),
            random.longs(plane.length).toArray(),
            plane.clone()
          };
          Arrays.setAll(shares[2], word -> plane[word] ^ shares[0][word] ^ shares[1][word]);
          return new SharedPlane(shares[partyIndex], shares[(partyIndex + 2) % 3]);
        })
        .toList();
  }

  /** Checks that the two copies of each share are equal, and returns the plane. */
  public static long[] reconstructPlane(List<List<SharedPlane>> planesByParty, int index) {
    long[] plane = new long[planesByParty.getFirst().get(index).own().length];
    for (int party = 0; party < 3; party++) {
      long[] own = planesByParty.get(party).get(index).own();
      assertThat(planesByParty.get((party + 1) % 3).get(index).previous()).isEqualTo(own);
      Arrays.setAll(plane, word -> plane[word] ^ own[word]);
    }
    return plane;
  }

  public static long[] addShares(List<long[]> shares) {
    long[] sums = new long[shares.getFirst().length];
    shares.forEach(share -> Arrays.setAll(sums, index -> sums[index] + share[index]));
    return sums;
  }

  public static long[][] generatePlanes(Random random, int planeCount, int wordCount) {
    long[][] planes = new long[planeCount][];
    Arrays.setAll(planes, _ -> random.longs(wordCount).toArray());
    return planes;
  }

  /** Returns one lane of {@code width} planes, from plane {@code from}, as an integer. */
  public static long readLane(long[][] planes, int from, int width, int lane) {
    long value = 0;
    for (int bit = 0; bit < width; bit++) {
      value |= ((planes[from + bit][lane / Long.SIZE] >>> lane) & 1) << bit;
    }
    return value;
  }
}
