package org.ruvale.mpc.circuit;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Suppliers;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Says which rows of one or two operands are added into each row of a result: a list of terms
 * (target row, left row, right row), stored as runs of consecutive rows.
 */
public final class RowTerms {
  /** Integers for each run: target row, left row, right row, length. */
  static final int RUN_STRIDE = 4;

  private record HashedSeries(List<RunSeries> elements, int hash) {}

  private record Pairing(int rowCount, int leftRowCount, int rightRowCount) {
    RowTerms createTerms() {
      return new RowTerms(rowCount, new int[] {0, 0, 0, rowCount}).fit(leftRowCount, rightRowCount);
    }
  }

  /** Gates share their terms, which would else be most of a large circuit's memory. */
  private static final Interner<RowTerms> INTERNER = Interners.newWeakInterner();

  private static final LoadingCache<Pairing, RowTerms> PAIRINGS =
      CacheBuilder.newBuilder().weakValues().build(CacheLoader.from(Pairing::createTerms));

  final int[] runs;

  /** True if each target row has exactly one term, so that a kernel need not accumulate. */
  final boolean isAssignment;

  private final int rowCount;
  private final int leftRowLimit;
  private final int rightRowLimit;
  private final int hash;

  /** Only terms of packed planes need their series. */
  private final Supplier<HashedSeries> series = Suppliers.memoize(this::joinRuns);

  private RowTerms(int rowCount, int[] runs) {
    this.rowCount = rowCount;
    this.runs = runs;
    BitSet targets = new BitSet(rowCount);
    int termCount = 0;
    int leftLimit = 0;
    int rightLimit = 0;
    for (int run = 0; run < runs.length; run += RUN_STRIDE) {
      int length = runs[run + 3];
      targets.set(runs[run], runs[run] + length);
      termCount += length;
      leftLimit = Math.max(leftLimit, runs[run + 1] + length);
      rightLimit = Math.max(rightLimit, runs[run + 2] + length);
    }
    checkArgument(targets.length() <= rowCount, "a target row exceeds rowCount %s", rowCount);
    this.isAssignment = termCount == rowCount && targets.cardinality() == rowCount;
    this.leftRowLimit = leftLimit;
    this.rightRowLimit = rightLimit;
    this.hash = computeHash();
  }

  /** Differs from {@link #hashCode} after a memory fault. */
  int computeHash() {
    return 31 * Arrays.hashCode(runs) + rowCount;
  }

  /** Returns the terms that pair equal rows, repeating the row of a one-row operand. */
  static RowTerms pairRows(int rowCount, int leftRowCount, int rightRowCount) {
    return PAIRINGS.getUnchecked(new Pairing(rowCount, leftRowCount, rightRowCount));
  }

  public int getRowCount() {
    return rowCount;
  }

  List<RunSeries> listSeries() {
    return series.get().elements();
  }

  /** Returns zero unless {@link #listSeries} has changed in memory. */
  long computeSeriesError() {
    return series.get().hash() ^ listSeries().hashCode();
  }

  /** The hash is of a second result, so that it also detects a fault in the first. */
  private HashedSeries joinRuns() {
    return new HashedSeries(RunSeries.joinRuns(runs), RunSeries.joinRuns(runs).hashCode());
  }

  /** Redirects the terms of a one-row operand to its row, and checks the other row indices. */
  RowTerms fit(int leftRowCount, int rightRowCount) {
    if (leftRowLimit <= leftRowCount && rightRowLimit <= rightRowCount) {
      return this;
    }
    checkArgument(
        (leftRowCount == 1 || leftRowLimit <= leftRowCount)
            && (rightRowCount == 1 || rightRowLimit <= rightRowCount),
        "terms exceed the operands' row counts %s and %s",
        leftRowCount,
        rightRowCount);
    Builder builder = new Builder(rowCount);
    for (int run = 0; run < runs.length; run += RUN_STRIDE) {
      for (int step = 0; step < runs[run + 3]; step++) {
        builder.add(
            runs[run] + step,
            leftRowCount == 1 ? 0 : runs[run + 1] + step,
            rightRowCount == 1 ? 0 : runs[run + 2] + step);
      }
    }
    return builder.build();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RowTerms terms
        && rowCount == terms.rowCount
        && Arrays.equals(runs, terms.runs);
  }

  @Override
  public int hashCode() {
    return hash;
  }

  /** Collects terms. A term that continues the previous one in all its rows extends that run. */
  public static final class Builder {
    private final int rowCount;
    private int[] runs = new int[4 * RUN_STRIDE];
    private int size;

    /** Starts the terms of a result with {@code rowCount} rows. */
    public Builder(int rowCount) {
      this.rowCount = rowCount;
    }

    /** Adds a term for {@link Bit#sumRows}. */
    public Builder add(int target, int left) {
      return addRun(target, left, target, 1);
    }

    /** Adds a term for {@link Bit#sumProducts}. */
    public Builder add(int target, int left, int right) {
      return addRun(target, left, right, 1);
    }

    /** Adds the terms of {@code length} consecutive rows. */
    public Builder addRun(int target, int left, int right, int length) {
      if (size > 0) {
        int last = size - RUN_STRIDE;
        int lastLength = runs[last + 3];
        if (target == runs[last] + lastLength
            && left == runs[last + 1] + lastLength
            && right == runs[last + 2] + lastLength) {
          runs[last + 3] += length;
          return this;
        }
      }
      if (size == runs.length) {
        runs = Arrays.copyOf(runs, 2 * size);
      }
      runs[size++] = target;
      runs[size++] = left;
      runs[size++] = right;
      runs[size++] = length;
      return this;
    }

    public RowTerms build() {
      return INTERNER.intern(new RowTerms(rowCount, Arrays.copyOf(runs, size)));
    }
  }
}
