package org.ruvale.circuit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.ruvale.mpc.party.SharedPlane;
import org.ruvale.query.plan.Plan;

/**
 * Plaintext persons of one slot count.
 *
 * @param records the column values at [person][slot]; null for an absent slot
 */
record TestBucket(int slotCount, long[][][] records, boolean[] isLive) {
  /** Leaves a tenth of the slots and persons out, as padding and changed persons do. */
  static TestBucket generate(
      Random random, int slotCount, int personCount, Function<Random, long[]> createRecord) {
    long[][][] records = new long[personCount][slotCount][];
    boolean[] isLive = new boolean[personCount];
    for (int person = 0; person < personCount; person++) {
      isLive[person] = random.nextInt(10) > 0;
      for (int slot = 0; slot < slotCount; slot++) {
        records[person][slot] = random.nextInt(10) > 0 ? createRecord.apply(random) : null;
      }
    }
    return new TestBucket(slotCount, records, isLive);
  }

  /** Puts a record of {@link TestPlans} into each absent slot. */
  TestBucket fillSlots(Random random) {
    for (long[][] slots : records) {
      Arrays.setAll(slots, i -> slots[i] == null ? TestPlans.generateRecord(random) : slots[i]);
    }
    return this;
  }

  /** Returns other records of {@link TestPlans} in the same public layout. */
  TestBucket replaceRecords(Random random) {
    long[][][] others = new long[records.length][slotCount][];
    for (int person = 0; person < records.length; person++) {
      for (int slot = 0; slot < slotCount; slot++) {
        others[person][slot] =
            records[person][slot] == null ? null : TestPlans.generateRecord(random);
      }
    }
    return new TestBucket(slotCount, others, isLive);
  }

  List<List<long[]>> listLivePersons() {
    List<List<long[]>> persons = new ArrayList<>();
    for (int person = 0; person < records.length; person++) {
      if (isLive[person]) {
        long[][] slots = records[person];
        persons.add(
            IntStream.range(0, slotCount)
                .filter(s -> slots[s] != null)
                .mapToObj(s -> slots[s])
                .toList());
      }
    }
    return persons;
  }

  /** Returns one party's chunk. The same {@code shareSeed} gives the parties matching shares. */
  Chunk createChunk(Plan plan, int partyIndex, long shareSeed) {
    int wordCount = Math.ceilDiv(records.length, Long.SIZE);
    Random random = new Random(shareSeed);
    Map<Integer, List<SharedPlane>> columns = new HashMap<>();
    for (int index = 0; index < plan.columns().size(); index++) {
      int column = index;
      long minimum = plan.columns().get(column).expression().getRange().min();
      List<SharedPlane> planes = new ArrayList<>();
      for (int bit = 0; bit < plan.columns().get(column).getWidth(); bit++) {
        int shift = bit;
        long[] plane = createPlane(wordCount, record -> ((record[column] - minimum) >> shift) & 1);
        planes.add(sharePlane(plane, partyIndex, random));
      }
      columns.put(column, planes);
    }
    long[] live = new long[wordCount];
    for (int person = 0; person < records.length; person++) {
      live[person / Long.SIZE] |= (isLive[person] ? 1L : 0L) << person;
    }
    return new Chunk(
        slotCount,
        wordCount,
        SharedPlane.wrapPublic(createPlane(wordCount, _ -> 1L)),
        Arrays.stream(records).flatMap(Arrays::stream).anyMatch(Objects::isNull),
        SharedPlane.wrapPublic(live),
        columns,
        Map.of());
  }

  private long[] createPlane(int wordCount, Function<long[], Long> getBit) {
    long[] plane = new long[slotCount * wordCount];
    for (int person = 0; person < records.length; person++) {
      for (int slot = 0; slot < slotCount; slot++) {
        if (records[person][slot] != null) {
          plane[slot * wordCount + person / Long.SIZE] |=
              getBit.apply(records[person][slot]) << person;
        }
      }
    }
    return plane;
  }

  private static SharedPlane sharePlane(long[] plane, int partyIndex, Random random) {
    long[][] shares = {
      random.longs(plane.length).toArray(), random.longs(plane.length).toArray(), plane
    };
    for (int word = 0; word < plane.length; word++) {
      plane[word] ^= shares[0][word] ^ shares[1][word];
    }
    return new SharedPlane(shares[partyIndex], shares[(partyIndex + 2) % 3]);
  }
}
