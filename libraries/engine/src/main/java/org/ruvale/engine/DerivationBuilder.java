package org.ruvale.engine;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.ruvale.circuit.Chunk;
import org.ruvale.circuit.QueryCircuit;
import org.ruvale.circuit.record.Derivation;
import org.ruvale.engine.column.SliceShareCache.Entry;
import org.ruvale.engine.layout.Slice;
import org.ruvale.mpc.party.Party;

/**
 * Adds derived shares, such as the order of each person's records, to the caches of a triple. Build
 * number {@code c * derivations.size() + d} is derivation d of chunk c.
 */
record DerivationBuilder(
    LeasedChunks leased,
    List<Derivation> derivations,
    List<PlannedChunk> chunks,
    ShareInventory inventory) {
  /** Bounds the cores that queries lose. */
  private static final int LANE_COUNT = 3;

  /** Compacting one bit of each record costs this part of comparing its dates. */
  private static final double COMPACTION_SHARE_PER_BIT = 0.02;

  /** On the leader: records what the query lacked, and returns the builds that are due. */
  BitSet claimBuilds(CachePolicy policy) {
    BitSet builds = new BitSet();
    for (int build = 0; build < chunks.size() * derivations.size(); build++) {
      PlannedChunk chunk = chunks.get(build / derivations.size());
      Derivation derivation = derivations.get(build % derivations.size());
      builds.set(
          build,
          canBuild(chunk, derivation)
              && policy.claimBuild(
                  derivation.getKey(), getSlice(chunk), estimateSavedShare(chunk, derivation)));
    }
    return builds;
  }

  static List<List<Integer>> partitionBuilds(BitSet builds) {
    List<Integer> numbers = new ArrayList<>(builds.stream().boxed().toList());
    return Lists.partition(numbers, Math.max(1, Math.ceilDiv(numbers.size(), LANE_COUNT)));
  }

  void runBuilds(Party party, List<Integer> builds, long generation) {
    for (int build : builds) {
      PlannedChunk chunk = chunks.get(build / derivations.size());
      int derivationIndex = build % derivations.size();
      party.setReshareTarget(BatchRoles.getReshareTarget(build / derivations.size()));
      inventory.publishEntry(
          inventory.getDerivationItem(derivationIndex),
          getSlice(chunk),
          new Entry(
              generation,
              QueryCircuit.derivePlanes(
                  party, derivations.get(derivationIndex), chunk.job().chunk())));
    }
  }

  /** Joined chunks are too small, and a circuit that reads none of the columns gains nothing. */
  private boolean canBuild(PlannedChunk chunk, Derivation derivation) {
    Chunk input = chunk.job().chunk();
    return leased.excludedSites().isEmpty()
        && chunk.source().slices().size() == 1
        && Derivation.supportsSlotCount(input.slotCount())
        && !inventory.hasPlanes(
            inventory.getDerivationItem(derivations.indexOf(derivation)), getSlice(chunk))
        && input.columns().keySet().containsAll(derivation.listColumns());
  }

  /** A matrix has one bit for each record and slot, which a compaction would have to move too. */
  private double estimateSavedShare(PlannedChunk chunk, Derivation derivation) {
    int movedBitCount = chunk.job().route().compactsRecords() ? chunk.source().getSlotCount() : 0;
    List<Derivation> missing = derivations.stream().filter(x -> canBuild(chunk, x)).toList();
    return Math.max(
        0,
        derivation.estimateGateShare(missing) * chunk.estimate().evaluatedShare()
            - COMPACTION_SHARE_PER_BIT * movedBitCount);
  }

  private static Slice getSlice(PlannedChunk chunk) {
    return chunk.source().slices().getFirst();
  }
}
