package org.ruvale.circuit.tally;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.ruvale.circuit.tally.CellCode.Digit;
import org.ruvale.circuit.tally.CellCode.Split;
import org.ruvale.mpc.circuit.Bit;
import org.ruvale.mpc.circuit.BitVector;
import org.ruvale.mpc.sort.KeySums;
import org.ruvale.mpc.sum.LaneSums;
import org.ruvale.mpc.sum.ProductSums;
import org.ruvale.mpc.sum.ProductSums.Pair;
import org.ruvale.mpc.sum.SortedSums;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.plan.Tabulation;
import org.ruvale.query.plan.Tabulation.Factor;
import org.ruvale.query.plan.Tabulation.Histogram;
import org.ruvale.query.plan.Tabulation.ProductSum;

/**
 * Expresses sums as linear combinations of sums of column products.
 *
 * <p>Values are split into limbs. Without groups a pair is two limbs, and with groups it is a limb
 * and one element of the group's one-hot vector. Many groups are cheaper to sort by.
 */
final class SumBuilder {
  /** Wider limbs need fewer columns, but a wider ring for each group's column. */
  private static final int GROUPED_LIMB_WIDTH = 8;

  /** With more partial products, a sort multiplies its factors modulo 2^64 for fewer bits. */
  private static final int MAX_BOOLEAN_PRODUCT_BITS = 36;

  private static final BitVector ONE = BitVector.of(Bit.ONE);

  /** Adds {@code coefficient} times one of the protocol's sums to a total. */
  record Contribution(int totalIndex, int sumIndex, long coefficient) {}

  /** A protocol, its input {@code planes}, and the totals that its sums contribute to. */
  record Sums(List<Bit> planes, LaneSums protocol, List<Contribution> contributions) {
    /** Counts one gate for each plane. */
    private long estimateSentBits() {
      return planes.size() + protocol.estimateSentBitsPerLane();
    }
  }

  private record Addend(BitVector value, long weight) {}

  private record Product(BitVector left, BitVector right) {}

  private final Sums sums;
  private final Map<BitVector, Integer> columns = new LinkedHashMap<>();
  private final Map<Pair, Integer> pairs = new LinkedHashMap<>();
  private final List<Contribution> contributions = new ArrayList<>();

  private final Tabulation tabulation;
  private final UnitFields fields;
  private final List<Bit> planes;
  private final Bit isCounted;
  private final int totalCount;
  private final Map<Product, BitVector> products = new HashMap<>();
  private final Map<BitVector, Product> factorsByProduct = new HashMap<>();
  private final Map<Product, BitVector> maskedValues = new HashMap<>();

  private SumBuilder(Tabulation tabulation, UnitFields fields, List<Bit> planes) {
    this.tabulation = tabulation;
    this.fields = fields;
    this.planes = planes;
    this.isCounted = planes.getFirst();
    this.totalCount = tabulation.getTotalCount();

    Map<Integer, List<Addend>> addendsByTotal = new LinkedHashMap<>();
    int total = 0;
    for (Tabulation.Tally tally : tabulation.tallies()) {
      switch (tally) {
        case Histogram histogram when isSummed(tabulation, histogram) ->
            addSum(total, List.of(new Addend(ONE, 1)), List.of(new Addend(ONE, 1)), addendsByTotal);
        case Histogram _ -> {}
        case ProductSum sum ->
            addSum(total, listAddends(sum.left()), listAddends(sum.right()), addendsByTotal);
      }
      total += tally.getCellCount();
    }
    addGroupedSums(addendsByTotal);
    ProductSums productSums =
        new ProductSums(listWidths(columns.keySet()), List.copyOf(pairs.keySet()));
    Sums unsorted = new Sums(listPlanes(columns.keySet()), productSums, contributions);
    sums =
        buildSortedSums(addendsByTotal)
            .filter(sorted -> sorted.estimateSentBits() < unsorted.estimateSentBits())
            .orElse(unsorted);
  }

  /** Returns the cheapest way to compute the tabulation's sums from the unit {@code planes}. */
  static Sums buildSums(Tabulation tabulation, UnitFields fields, List<Bit> planes) {
    return new SumBuilder(tabulation, fields, planes).sums;
  }

  /** Sums convert the groups' one-hot vector anyway, which gives the groups' counts for free. */
  static boolean isSummed(Tabulation tabulation, Histogram histogram) {
    return histogram.factors().isEmpty()
        && !histogram.countsPersons()
        && tabulation.getGroupCount() > 1
        && tabulation.tallies().stream().anyMatch(ProductSum.class::isInstance);
  }

  /** Multiplies limbs if there is one group, and else leaves the product in {@code grouped}. */
  private void addSum(
      int total, List<Addend> lefts, List<Addend> rights, Map<Integer, List<Addend>> grouped) {
    for (Addend left : lefts) {
      for (Addend right : rights) {
        if (tabulation.getGroupCount() > 1) {
          Addend product =
              new Addend(multiply(left.value(), right.value()), left.weight() * right.weight());
          grouped.computeIfAbsent(total, _ -> new ArrayList<>()).add(product);
        } else {
          addLimbProducts(total, left, right);
        }
      }
    }
  }

  private void addLimbProducts(int total, Addend left, Addend right) {
    for (Addend leftLimb : splitLimbs(left, ProductSums.MAX_COLUMN_WIDTH)) {
      for (Addend rightLimb : splitLimbs(right, ProductSums.MAX_COLUMN_WIDTH)) {
        BitVector first = leftLimb.value().equals(ONE) ? rightLimb.value() : leftLimb.value();
        BitVector second = leftLimb.value().equals(ONE) ? ONE : rightLimb.value();
        first = first.equals(ONE) ? BitVector.of(isCounted) : first;
        if (second.equals(ONE)) {
          // A bit is its own square, and a column without planes is the constant 1.
          second = first.getWidth() == 1 ? first : BitVector.of();
        }
        addPair(total, first, second, leftLimb.weight() * rightLimb.weight());
      }
    }
  }

  /** Many groups are split in two codes, and each limb gets a masked copy for the second one. */
  private void addGroupedSums(Map<Integer, List<Addend>> addendsByTotal) {
    if (addendsByTotal.isEmpty()) {
      return;
    }
    Map<Integer, List<Addend>> limbsByTotal = new LinkedHashMap<>(addendsByTotal);
    limbsByTotal.replaceAll((_, addends) ->
        addends.stream().flatMap(x -> splitLimbs(x, GROUPED_LIMB_WIDTH).stream()).toList());
    double limbCost =
        limbsByTotal.values().stream()
            .flatMap(List::stream)
            .map(Addend::value)
            .distinct()
            .mapToDouble(limb -> limb.getWidth() + ProductSums.estimateSentBits(limb.getWidth(), 1))
            .sum();
    double rowCost = 1 + ProductSums.estimateSentBits(1, GROUPED_LIMB_WIDTH);
    Split split = encodeCell(tabulation.groups().stream()).findCheapestSplit(rowCost, limbCost);
    List<Bit> rows = split.rows().decode(isCounted);
    List<Bit> columnBits = split.columns().decode(Bit.ONE);
    for (int group = 0, groupCount = tabulation.getGroupCount(); group < groupCount; group++) {
      BitVector row = BitVector.of(rows.get(split.getRow().applyAsInt(group)));
      Bit columnBit = columnBits.get(split.getColumn().applyAsInt(group));
      for (Map.Entry<Integer, List<Addend>> entry : limbsByTotal.entrySet()) {
        for (Addend limb : entry.getValue()) {
          BitVector column = applyMask(limb.value(), columnBit);
          int total = group * totalCount + entry.getKey();
          addPair(total, row, column.equals(ONE) ? row : column, limb.weight());
        }
      }
    }
  }

  /**
   * Returns nothing if there is nothing to sum, or if the groups are too many for a sort. A unit
   * that is not counted has only zeros, so its key does not matter.
   */
  private Optional<Sums> buildSortedSums(Map<Integer, List<Addend>> addendsByTotal) {
    int groupCount = tabulation.getGroupCount();
    if (groupCount > KeySums.MAX_KEY_COUNT) {
      return Optional.empty();
    }
    Map<BitVector, Integer> values = new LinkedHashMap<>();
    Map<BitVector, Pair> ringProducts = new LinkedHashMap<>();
    ToIntFunction<BitVector> addValue =
        value ->
            values.computeIfAbsent(
                value.equals(ONE) ? BitVector.of(isCounted) : value, _ -> values.size());
    for (Addend addend : Iterables.concat(addendsByTotal.values())) {
      Product factors = factorsByProduct.get(addend.value());
      if (factors != null
          && factors.left().getWidth() * factors.right().getWidth() > MAX_BOOLEAN_PRODUCT_BITS) {
        ringProducts.put(
            addend.value(),
            new Pair(addValue.applyAsInt(factors.left()), addValue.applyAsInt(factors.right())));
      } else {
        var _ = addValue.applyAsInt(addend.value());
      }
    }
    List<BitVector> productValues = List.copyOf(ringProducts.keySet());
    List<Contribution> terms = new ArrayList<>();
    addendsByTotal.forEach((total, addends) -> {
      for (Addend addend : addends) {
        int productIndex = productValues.indexOf(addend.value());
        int column =
            productIndex < 0 ? addValue.applyAsInt(addend.value()) : values.size() + productIndex;
        for (int group = 0; group < groupCount; group++) {
          terms.add(
              new Contribution(
                  group * totalCount + total, groupCount * column + group, addend.weight()));
        }
      }
    });
    if (values.isEmpty()) {
      return Optional.empty();
    }
    BitVector key = encodeCell(tabulation.groups().stream()).computeIndex();
    List<Bit> inputs = new ArrayList<>(key.bits());
    inputs.addAll(listPlanes(values.keySet()));
    return Optional.of(
        new Sums(
            inputs,
            new SortedSums(
                key.getWidth(),
                groupCount,
                listWidths(values.keySet()),
                List.copyOf(ringProducts.values())),
            terms));
  }

  private static List<Integer> listWidths(Set<BitVector> values) {
    return values.stream().map(BitVector::getWidth).toList();
  }

  private static List<Bit> listPlanes(Set<BitVector> values) {
    return values.stream().flatMap(value -> value.bits().stream()).toList();
  }

  private void addPair(int total, BitVector left, BitVector right, long coefficient) {
    if (isZero(left) || isZero(right)) {
      return;
    }
    int leftIndex = columns.computeIfAbsent(left, _ -> columns.size());
    int rightIndex = columns.computeIfAbsent(right, _ -> columns.size());
    Pair pair = new Pair(Math.min(leftIndex, rightIndex), Math.max(leftIndex, rightIndex));
    contributions.add(
        new Contribution(total, pairs.computeIfAbsent(pair, _ -> pairs.size()), coefficient));
  }

  private static boolean isZero(BitVector column) {
    return column.getWidth() > 0 && column.trim().getWidth() == 0;
  }

  private CellCode encodeCell(Stream<Factor> factors) {
    return new CellCode(factors.map(this::encodeLevel).toList());
  }

  private Digit encodeLevel(Factor factor) {
    int width = BitVector.constant(factor.levelCount() - 1).getWidth();
    BitVector minimum = BitVector.constant(factor.level().getRange().min());
    return new Digit(
        fields.getValue(planes, factor.level()).add(minimum, width), factor.levelCount());
  }

  /** An expression is its planes plus the minimum of its range. */
  private List<Addend> listAddends(Expression expression) {
    return Stream.of(
            new Addend(fields.getValue(planes, expression).trim(), 1),
            new Addend(ONE, expression.getRange().min()))
        .filter(addend -> addend.weight() != 0 && addend.value().getWidth() > 0)
        .toList();
  }

  private BitVector multiply(BitVector left, BitVector right) {
    if (left.equals(ONE) || right.equals(ONE)) {
      return left.equals(ONE) ? right : left;
    }
    int carryBit = Math.min(left.getWidth(), right.getWidth()) > 1 ? 1 : 0;
    int width = Math.min(Long.SIZE, left.getWidth() + right.getWidth() - 1 + carryBit);
    var factors = new Product(left, right);
    BitVector product = products.computeIfAbsent(factors, _ -> left.multiply(right, width));
    factorsByProduct.put(product, factors);
    return product;
  }

  /** Returns the same wires for the same arguments, so that equal columns are converted once. */
  private BitVector applyMask(BitVector value, Bit mask) {
    return maskedValues.computeIfAbsent(
        new Product(value, BitVector.of(mask)), _ -> value.and(mask));
  }

  private static List<Addend> splitLimbs(Addend addend, int maxWidth) {
    int width = addend.value().getWidth();
    int limbWidth = Math.ceilDiv(width, Math.ceilDiv(width, maxWidth));
    List<Addend> limbs = new ArrayList<>();
    for (int from = 0; from < width; from += limbWidth) {
      BitVector limb = addend.value().shiftRight(from).resize(Math.min(limbWidth, width - from));
      limbs.add(new Addend(limb, addend.weight() << from));
    }
    return limbs;
  }
}
