package org.ruvale.verification.bench;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.ruvale.circuit.Chunk;
import org.ruvale.circuit.QueryCircuit;
import org.ruvale.circuit.record.Derivation;
import org.ruvale.layout.Bucket;
import org.ruvale.mpc.party.SharedPlane;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Input;
import org.ruvale.query.plan.Plan;

/**
 * Chunks with the bucket shapes of the standard or the EHR population. The columns of a selection
 * give a cohort of the requested size, and all other planes are random.
 */
final class BenchmarkChunks {
  static final boolean IS_EHR = Boolean.getBoolean("ehr");

  private static final int PERSON_COUNT =
      Integer.getInteger("persons", IS_EHR ? 213_000 : 18_000_000);
  private static final int MAX_CHUNK_PERSONS = 1 << 20;
  private static final double[] MIDDLE_WEIGHTS = {
    1, .548, .3003, .1646, .0902, .0494, .0271, .0148
  };

  /** The sample has too few persons with more slots. */
  private static final int MAX_SAMPLED_SLOT_COUNT = IS_EHR ? 512 : 64;

  private final SplittableRandom random = new SplittableRandom(1);

  /** By chunk index, plane index and length. Later queries reuse them. */
  private final Map<List<Integer>, SharedPlane> planes = new HashMap<>();

  List<Chunk> createChunks(
      Plan plan, NavigableMap<Integer, Double> sharesBySlotCount, boolean hasMatrices) {
    List<Chunk> chunks = new ArrayList<>();
    (IS_EHR ? countEhrPersonsBySlotCount() : countPersonsBySlotCount())
        .forEach((slotCount, personCount) -> {
          int maxSlotCount = MAX_CHUNK_PERSONS * Math.clamp(slotCount / 32, 2, 8);
          int chunkCount = (int) Math.ceil(personCount * Math.max(2, slotCount) / maxSlotCount);
          int wordCount = (int) Math.ceil(personCount / chunkCount / Long.SIZE);
          double share =
              sharesBySlotCount.floorEntry(Math.min(slotCount, MAX_SAMPLED_SLOT_COUNT)).getValue();
          for (int index = 0; index < chunkCount; index++) {
            chunks.add(createChunk(plan, chunks.size(), slotCount, wordCount, share, hasMatrices));
          }
        });
    return chunks;
  }

  private Chunk createChunk(
      Plan plan, int chunkIndex, int slotCount, int wordCount, double share, boolean hasMatrices) {
    QueryCircuit circuit = new QueryCircuit(plan, 0);
    int length = slotCount * wordCount;
    Map<String, List<SharedPlane>> derived = new HashMap<>();
    for (Derivation derivation : circuit.listDerivations()) {
      if (hasMatrices && Derivation.supportsSlotCount(slotCount)) {
        derived.put(
            derivation.getKey(),
            List.of(getPlane(chunkIndex, ~derived.size(), slotCount * length)));
      }
    }
    Chunk.Shape shape = new Chunk.Shape(slotCount, slotCount > 8, derived.keySet());
    List<Input> selectionInputs =
        Expression.listInputs(plan.selection() == null ? List.of() : plan.selection().conditions())
            .stream()
            .map(Expression::getInput)
            .toList();
    SharedPlane members = createMembers(length, wordCount, share);
    Map<Integer, List<SharedPlane>> columns = new HashMap<>();
    for (int column : circuit.listRequiredColumns(shape)) {
      boolean isSelecting = selectionInputs.contains(new Input.SharedColumn(column));
      int firstPlane = columns.values().stream().mapToInt(List::size).sum();
      columns.put(
          column,
          IntStream.range(0, plan.columns().get(column).getWidth())
              .mapToObj(
                  bit -> isSelecting ? members : getPlane(chunkIndex, firstPlane + bit, length))
              .toList());
    }
    long[] ones = new long[length];
    Arrays.fill(ones, -1);
    return new Chunk(
        slotCount,
        wordCount,
        SharedPlane.wrapPublic(ones),
        shape.hasEmptySlots(),
        SharedPlane.wrapPublic(Arrays.copyOf(ones, wordCount)),
        columns,
        derived);
  }

  /** Sets the first slot of about {@code share} of the persons. */
  private SharedPlane createMembers(int length, int wordCount, double share) {
    long[] plane = new long[length];
    int laneCount = wordCount * Long.SIZE;
    random
        .ints((long) (-laneCount * Math.log1p(-Math.min(0.99, share))), 0, laneCount)
        .forEach(lane -> plane[lane / Long.SIZE] |= 1L << lane);
    return sharePlane(plane);
  }

  private SharedPlane getPlane(int chunkIndex, int planeIndex, int length) {
    return planes.computeIfAbsent(
        List.of(chunkIndex, planeIndex, length), _ -> sharePlane(random.longs(length).toArray()));
  }

  /** Three equal shares are a valid sharing. The copy makes the memory traffic realistic. */
  private static SharedPlane sharePlane(long[] plane) {
    return new SharedPlane(plane, plane.clone());
  }

  /** Leaves out the few persons with 10,000 records or more. */
  private static Map<Integer, Double> countEhrPersonsBySlotCount() {
    Map<Integer, Double> counts = new TreeMap<>();
    for (int records = 50; records < 500; records++) {
      counts.merge(
          Bucket.computeSlotCount(records),
          PERSON_COUNT * Math.log10(1 + 1.0 / records),
          Double::sum);
    }
    return counts;
  }

  /** Follows the generator's record counts and the layout's padding. */
  private static Map<Integer, Double> countPersonsBySlotCount() {
    Map<Integer, Double> counts = new TreeMap<>(Map.of(1, 0.5 * PERSON_COUNT));
    for (int index = 0; index < MIDDLE_WEIGHTS.length; index++) {
      counts.merge(
          Bucket.computeSlotCount(2 + index),
          0.48 * PERSON_COUNT * MIDDLE_WEIGHTS[index] / Arrays.stream(MIDDLE_WEIGHTS).sum(),
          Double::sum);
    }
    for (int records = 10; records <= 1_000; records++) {
      double tail = records == 1_000 ? 0 : Math.pow((records + 1) / 10.0, -2.5);
      counts.merge(
          Bucket.computeSlotCount(records),
          0.02 * PERSON_COUNT * (Math.pow(records / 10.0, -2.5) - tail),
          Double::sum);
    }
    return counts;
  }
}
