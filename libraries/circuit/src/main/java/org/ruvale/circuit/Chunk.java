package org.ruvale.circuit;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.ruvale.mpc.circuit.LanePacking;
import org.ruvale.mpc.compact.PlaneTable;
import org.ruvale.mpc.party.SharedPlane;

/**
 * One party's input for up to {@code 64 * wordCount} persons of one bucket. A record plane is
 * slot-major: {@code slotCount} rows of {@code wordCount} words, with a person's records in (site,
 * row) order. The circuit changes none of the arrays.
 *
 * @param present record plane: 0 for padding and for sites that the query leaves out. Those slots
 *     must hold zeros, or other values inside the columns' ranges. It is public until a compaction.
 * @param hasEmptySlots false if all slots of all live persons are present
 * @param live one row: the persons that belong to the epoch, which is public; after a selection,
 *     the selected ones of them
 * @param columns record planes by index in {@code Plan.columns()}, least significant first
 * @param derived results of {@code Derivation.derive} by key. The three parties must have the same
 *     keys, and shares from the same run.
 * @param usedLanes one public row that is set wherever {@code live} can be
 */
public record Chunk(
    int slotCount,
    int wordCount,
    SharedPlane present,
    boolean hasEmptySlots,
    SharedPlane live,
    Map<Integer, List<SharedPlane>> columns,
    Map<String, List<SharedPlane>> derived,
    long[] usedLanes) {
  /** Creates a chunk of the layout, whose {@code live} persons are public. */
  public Chunk(
      int slotCount,
      int wordCount,
      SharedPlane present,
      boolean hasEmptySlots,
      SharedPlane live,
      Map<Integer, List<SharedPlane>> columns,
      Map<String, List<SharedPlane>> derived) {
    this(slotCount, wordCount, present, hasEmptySlots, live, columns, derived, live.own());
    checkArgument(Arrays.equals(live.own(), live.previous()), "live is not a public plane");
  }

  /** What determines a chunk's circuit, apart from the plan. */
  public record Shape(int slotCount, boolean hasEmptySlots, Set<String> derivedKeys) {}

  public Shape getShape() {
    return new Shape(slotCount, hasEmptySlots, Set.copyOf(derived.keySet()));
  }

  public LanePacking getLanePacking() {
    return LanePacking.keepLanes(usedLanes);
  }

  /** Returns the planes that a compaction moves, and the live persons as their members. */
  public PlaneTable toTable() {
    List<SharedPlane> planes = new ArrayList<>();
    new TreeMap<>(columns).values().forEach(planes::addAll);
    new TreeMap<>(derived).values().forEach(planes::addAll);
    if (hasEmptySlots) {
      planes.add(present);
    }
    return new PlaneTable(
        wordCount,
        live,
        planes.stream().map(x -> new PlaneTable.Field(x, x.own().length / wordCount)).toList());
  }

  /** Returns the chunk whose {@link #toTable} is {@code table}, and whose shape is this one's. */
  Chunk withTable(PlaneTable table) {
    Iterator<PlaneTable.Field> fields = table.fields().iterator();
    Map<Integer, List<SharedPlane>> newColumns = takePlanes(columns, fields);
    Map<String, List<SharedPlane>> newDerived = takePlanes(derived, fields);
    return new Chunk(
        slotCount,
        table.wordCount(),
        hasEmptySlots ? fields.next().plane() : createOnes(slotCount * table.wordCount()),
        hasEmptySlots,
        table.members(),
        newColumns,
        newDerived,
        createOnes(table.wordCount()).own());
  }

  /** Returns the same records with other live persons, and only the columns {@code indexes}. */
  Chunk restrict(SharedPlane newLive, Collection<Integer> indexes) {
    return new Chunk(
        slotCount,
        wordCount,
        present,
        hasEmptySlots,
        newLive,
        Map.copyOf(Maps.filterKeys(columns, indexes::contains)),
        derived,
        usedLanes);
  }

  /**
   * Returns a chunk of the same shape with fewer planes.
   *
   * @param planeCounts by column index, the number of least significant planes that remain
   * @param matrixKeys the keys of {@code derived} that keep their planes
   */
  public Chunk keepPlanes(Map<Integer, Integer> planeCounts, Set<String> matrixKeys) {
    Map<Integer, List<SharedPlane>> keptColumns = new TreeMap<>(columns);
    keptColumns.replaceAll(
        (index, planes) -> planes.subList(0, planeCounts.getOrDefault(index, 0)));
    Map<String, List<SharedPlane>> keptMatrices = new TreeMap<>(derived);
    keptMatrices.replaceAll((key, planes) -> matrixKeys.contains(key) ? planes : List.of());
    return new Chunk(
        slotCount, wordCount, present, hasEmptySlots, live, keptColumns, keptMatrices, usedLanes);
  }

  Chunk removeDerived(Collection<String> keys) {
    return new Chunk(
        slotCount,
        wordCount,
        present,
        hasEmptySlots,
        live,
        columns,
        Map.copyOf(Maps.filterKeys(derived, key -> !keys.contains(key))),
        usedLanes);
  }

  /** Returns a copy of the persons of the words from {@code from} to {@code to}, exclusive. */
  Chunk sliceWords(int from, int to) {
    UnaryOperator<SharedPlane> slicePlane =
        plane ->
            new SharedPlane(
                sliceRows(plane.own(), from, to), sliceRows(plane.previous(), from, to));
    return new Chunk(
        slotCount,
        to - from,
        slicePlane.apply(present),
        hasEmptySlots,
        slicePlane.apply(live),
        Map.copyOf(Maps.transformValues(columns, x -> x.stream().map(slicePlane).toList())),
        Map.copyOf(Maps.transformValues(derived, x -> x.stream().map(slicePlane).toList())),
        sliceRows(usedLanes, from, to));
  }

  /** Returns this chunk of one word with only the persons in {@code lanes}. */
  Chunk keepLanes(long lanes) {
    var keptLive =
        new SharedPlane(
            new long[] {live.own()[0] & lanes}, new long[] {live.previous()[0] & lanes});
    return new Chunk(
        slotCount, 1, present, hasEmptySlots, keptLive, columns, derived, new long[] {lanes});
  }

  private long[] sliceRows(long[] plane, int from, int to) {
    int rowCount = plane.length / wordCount;
    long[] slice = new long[rowCount * (to - from)];
    for (int row = 0; row < rowCount; row++) {
      System.arraycopy(plane, row * wordCount + from, slice, row * (to - from), to - from);
    }
    return slice;
  }

  private static <K extends Comparable<K>> Map<K, List<SharedPlane>> takePlanes(
      Map<K, List<SharedPlane>> template, Iterator<PlaneTable.Field> fields) {
    Map<K, List<SharedPlane>> planes = new TreeMap<>(template);
    planes.replaceAll((_, old) -> old.stream().map(_ -> fields.next().plane()).toList());
    return planes;
  }

  private static SharedPlane createOnes(int length) {
    long[] ones = new long[length];
    Arrays.fill(ones, -1);
    return SharedPlane.wrapPublic(ones);
  }
}
