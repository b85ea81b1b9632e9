package org.ruvale.mpc.compact;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import java.util.List;
import org.ruvale.mpc.circuit.Bit;
import org.ruvale.mpc.circuit.RowTerms;
import org.ruvale.mpc.circuit.Rows;
import org.ruvale.mpc.circuit.SharedCircuit;

/**
 * The circuit that keeps one of the set rows of its input.
 *
 * <p>Halving the rows takes the fewest gates, but two rounds. So only the levels with most of the
 * rows halve them, and the rest is a parallel prefix (Sklansky's) with one round for each level.
 */
final class MemberSelection {
  private static final int HALVING_LEVEL_COUNT = 3;

  private record Key(int partyIndex, int rowCount) {}

  private static final LoadingCache<Key, SharedCircuit> CIRCUITS =
      CacheBuilder.newBuilder()
          .maximumSize(4096)
          .softValues()
          .build(CacheLoader.from(MemberSelection::compileCircuit));

  private MemberSelection() {}

  static SharedCircuit getCircuit(int partyIndex, int rowCount) {
    return CIRCUITS.getUnchecked(new Key(partyIndex, rowCount));
  }

  private static SharedCircuit compileCircuit(Key key) {
    Bit candidates = Bit.input(key.rowCount());
    return new SharedCircuit(
        key.partyIndex(),
        List.of(candidates),
        List.of(selectByHalving(candidates, HALVING_LEVEL_COUNT)));
  }

  private static Bit selectByHalving(Bit candidates, int levelCount) {
    int rowCount = candidates.getRowCount();
    if (levelCount == 0 || rowCount <= 8) {
      return selectByPrefix(candidates);
    }
    int half = (rowCount + 1) / 2;
    Bit lower = candidates.sliceRows(0, half);
    Bit pairs =
        selectByHalving(
            lower.or(Rows.sliceWithZeros(candidates, half, rowCount - half, half)), levelCount - 1);
    Bit selectsLower = pairs.and(lower);
    RowTerms toUpperRows =
        new RowTerms.Builder(rowCount).addRun(half, 0, 0, rowCount - half).build();
    return Rows.sliceWithZeros(selectsLower, 0, half, rowCount)
        .xor(pairs.xor(selectsLower).sumRows(toUpperRows));
  }

  /**
   * Before the step for a {@code stride}, at most one row is set in each residue class modulo twice
   * the stride, so a class's OR is its XOR. The step clears the upper class of each pair whose
   * lower class has a set row.
   */
  private static Bit selectByPrefix(Bit candidates) {
    int rowCount = candidates.getRowCount();
    Bit selected = candidates;
    for (int stride = Integer.highestOneBit(rowCount - 1); stride > 0; stride /= 2) {
      RowTerms.Builder lowerClasses = new RowTerms.Builder(stride);
      RowTerms.Builder scatter = new RowTerms.Builder(rowCount);
      int upperRowCount =
          rowCount / (2 * stride) * stride + Math.max(0, rowCount % (2 * stride) - stride);
      RowTerms.Builder products = new RowTerms.Builder(upperRowCount);
      for (int first = 0; first < rowCount; first += 2 * stride) {
        lowerClasses.addRun(0, first, 0, Math.min(stride, rowCount - first));
        int length = Math.min(stride, rowCount - first - stride);
        if (length > 0) {
          products.addRun(first / 2, first + stride, 0, length);
          scatter.addRun(first + stride, first / 2, 0, length);
        }
      }
      Bit cleared = selected.sumProducts(selected.sumRows(lowerClasses.build()), products.build());
      selected = selected.xor(cleared.sumRows(scatter.build()));
    }
    return selected;
  }
}
