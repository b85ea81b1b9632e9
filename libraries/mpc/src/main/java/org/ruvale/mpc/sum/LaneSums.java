package org.ruvale.mpc.sum;

import java.util.List;
import org.ruvale.mpc.circuit.PlanePool;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.SharedPlane;

/** A protocol from bit planes to additive shares modulo 2^64 of sums over their lanes. */
public sealed interface LaneSums permits ProductSums, SortedCounts, SortedSums {
  /** Returns the mean number of bits that a party sends for one lane. */
  long estimateSentBitsPerLane();

  /** Returns about how many bits of memory one lane needs, with the messages in flight. */
  long estimateMemoryBitsPerLane();

  /** Returns a hash of the public parameters, which is equal on the three parties. */
  int computeParameterHash();

  /**
   * Returns an additive share of each sum.
   *
   * @param dealer selects the parties' roles; rotate it to balance their work
   * @param planes the columns' planes in order, least significant first
   */
  long[] evaluate(Party party, int dealer, List<SharedPlane> planes, int wordCount, PlanePool pool);
}
