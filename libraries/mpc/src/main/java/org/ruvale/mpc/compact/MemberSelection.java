package org.ruvale.mpc.compact;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.math.IntMath;
import java.math.RoundingMode;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.ruvale.mpc.circuit.Bit;
import org.ruvale.mpc.circuit.RowTerms;
import org.ruvale.mpc.circuit.Rows;
import org.ruvale.mpc.circuit.SharedCircuit;

/**
 * The circuit that keeps at most one of the set rows of its input, by parity descent.
 *
 * <p>It takes the first of {@link #CLASS_COUNT} residue classes of rows that has odd parity, and
 * then at each level the one half of that class that has odd parity. It keeps no row if all classes
 * are even. The parities are linear, so the selection is a product of independent factors, one for
 * each level. Level l has the residue classes modulo 2^l.
 */
final class MemberSelection {
  private static final int CLASS_LEVEL = 3;
  static final int CLASS_COUNT = 1 << CLASS_LEVEL;

  /** Enough for 2^27 rows; a chunk has at most 2^14 words. */
  static final int ROUND_COUNT = 5;

  private static final long INFEASIBLE = Integer.MAX_VALUE;

  /**
   * A product tree that sends {@code sentRowCount} rows, and whose root splits at {@code level}.
   */
  private record Split(long sentRowCount, int level) {}

  private record Key(int partyIndex, int rowCount) {}

  private static final LoadingCache<Key, SharedCircuit> CIRCUITS =
      CacheBuilder.newBuilder()
          .maximumSize(4096)
          .softValues()
          .build(CacheLoader.from(MemberSelection::compileCircuit));

  private static final Map<Integer, Long> SENT_ROW_COUNTS = new ConcurrentHashMap<>();

  private MemberSelection() {}

  static SharedCircuit getCircuit(int partyIndex, int rowCount) {
    return CIRCUITS.getUnchecked(new Key(partyIndex, rowCount));
  }

  /** Returns about how many bits a party sends for a group, without compiling its circuit. */
  static long countSentRows(int rowCount) {
    return SENT_ROW_COUNTS.computeIfAbsent(rowCount, MemberSelection::computeSentRows);
  }

  private static long computeSentRows(int rowCount) {
    int lastLevel = IntMath.log2(rowCount, RoundingMode.CEILING);
    return lastLevel <= CLASS_LEVEL
        ? (long) lastLevel * rowCount / 2
        : findSplit(rowCount, 0, lastLevel, ROUND_COUNT).sentRowCount();
  }

  private static SharedCircuit compileCircuit(Key key) {
    Bit candidates = Bit.input(key.rowCount());
    int lastLevel = IntMath.log2(key.rowCount(), RoundingMode.CEILING);
    Bit selected =
        lastLevel <= CLASS_LEVEL
            ? selectByPrefix(candidates)
            : multiplyLevels(candidates, 0, lastLevel, ROUND_COUNT);
    return new SharedCircuit(key.partyIndex(), List.of(candidates), List.of(selected));
  }

  /**
   * Returns a row for each class of level {@code to}. In each odd class of level {@code from}, the
   * descent's row is set, and no other. In an even class, the rows are arbitrary, except at level
   * 0.
   */
  private static Bit multiplyLevels(Bit candidates, int from, int to, int roundCount) {
    int rowCount = Math.min(candidates.getRowCount(), 1 << to);
    if (to == CLASS_LEVEL) {
      return selectByPrefix(sumLevel(candidates, to));
    }
    if (to - from == 1) {
      return sumLevel(candidates, to);
    }
    int level = findSplit(candidates.getRowCount(), from, to, roundCount).level();
    checkArgument(level > 0, "rowCount %s needs more than %s rounds", rowCount, ROUND_COUNT);
    int classCount = 1 << level;
    Bit classes = multiplyLevels(candidates, from, level, roundCount - 1);
    RowTerms.Builder products = new RowTerms.Builder(rowCount - classCount);
    for (int first = classCount; first < rowCount; first += classCount) {
      products.addRun(first - classCount, 0, first, Math.min(classCount, rowCount - first));
    }
    Bit laterRows =
        classes.sumProducts(
            multiplyLevels(candidates, level, to, roundCount - 1), products.build());
    // A selected class has exactly one selected row, so its first row needs no gate.
    Bit firstRows = classes.xor(sumClasses(laterRows, classCount));
    RowTerms shift =
        new RowTerms.Builder(rowCount).addRun(classCount, 0, 0, rowCount - classCount).build();
    return Rows.sliceWithZeros(firstRows, 0, classCount, rowCount).xor(laterRows.sumRows(shift));
  }

  /** Returns the cheapest tree for {@link #multiplyLevels}; its level is 0 if there is none. */
  private static Split findSplit(int rowCount, int from, int to, int roundCount) {
    if (to == CLASS_LEVEL) {
      return new Split(roundCount >= CLASS_LEVEL ? CLASS_LEVEL * CLASS_COUNT / 2 : INFEASIBLE, 0);
    }
    Split best = new Split(to - from == 1 ? 0 : INFEASIBLE, 0);
    for (int level = Math.max(from + 1, CLASS_LEVEL); level < to && roundCount > 0; level++) {
      long sentRowCount =
          Math.min(rowCount, 1 << to)
              - (1 << level)
              + findSplit(rowCount, from, level, roundCount - 1).sentRowCount()
              + findSplit(rowCount, level, to, roundCount - 1).sentRowCount();
      best = sentRowCount < best.sentRowCount() ? new Split(sentRowCount, level) : best;
    }
    return best;
  }

  /** Each level halves the next one, and equal gates merge, so all levels read the input once. */
  private static Bit sumLevel(Bit candidates, int level) {
    return candidates.getRowCount() <= 1 << level
        ? candidates
        : sumClasses(sumLevel(candidates, level + 1), 1 << level);
  }

  private static Bit sumClasses(Bit rows, int classCount) {
    if (rows.getRowCount() == classCount) {
      return rows;
    }
    RowTerms.Builder terms = new RowTerms.Builder(classCount);
    for (int first = 0; first < rows.getRowCount(); first += classCount) {
      terms.addRun(0, first, 0, Math.min(classCount, rows.getRowCount() - first));
    }
    return rows.sumRows(terms.build());
  }

  /**
   * Keeps the first set row by a parallel prefix (Sklansky's). Before the step for a {@code
   * stride}, at most one row is set in each residue class modulo twice the stride, so a class's OR
   * is its XOR. The step clears the upper class of each pair whose lower class has a set row.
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
