package org.ruvale.mpc.compact;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.ruvale.mpc.circuit.Bit;
import org.ruvale.mpc.circuit.Execution;
import org.ruvale.mpc.circuit.PlanePool;
import org.ruvale.mpc.circuit.Rows;
import org.ruvale.mpc.circuit.SharedCircuit;
import org.ruvale.mpc.compact.Extraction.Selector;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.ShareChecksum;
import org.ruvale.mpc.party.SharedPlane;
import org.ruvale.mpc.party.Syndrome;
import org.ruvale.mpc.party.ZeroTest;

/**
 * Compacts a sparse table in rounds. Each round splits the lanes into groups and selects at most
 * one remaining member of each, for about 1.4 bits a lane. A field of the selected lane is then an
 * XOR of ANDs, whose additive shares need no communication.
 *
 * <p>A very sparse table is first cut into equal parts. The lanes at one position of all parts form
 * a bundle, which is selected like one lane if it has any member.
 *
 * <p>The members must be at uniformly random lanes, or else the schedule's overflow probability
 * does not hold. The result is exact in any case, since an overflow is detected.
 */
public final class FirstMemberCompaction {
  /** A table and its schedule. The three parties must have the same {@code groupSeed}. */
  public record Input(PlaneTable table, GroupSchedule schedule, long groupSeed) {}

  private final PlaneTable table;
  private final PlanePool pool;
  private final GroupSchedule schedule;
  private final int partWordCount;

  private final List<Grouping> groupings = new ArrayList<>();
  private final List<Selector> selectors = new ArrayList<>();
  private final SharedPlane remaining;

  private FirstMemberCompaction(Input input, PlanePool pool) {
    this.table = input.table();
    this.pool = pool;
    schedule = input.schedule();
    partWordCount = Math.ceilDiv(table.wordCount(), schedule.bundleSize());
    SplittableRandom random = new SplittableRandom(input.groupSeed());
    for (int groupWordCount : schedule.wordCounts()) {
      groupings.add(new Grouping(partWordCount, groupWordCount, random));
    }

    remaining = pool.allocatePlane(partWordCount);
  }

  /** Returns about how many bits a party sends. */
  public static long estimateSentBits(long laneCount, GroupSchedule schedule) {
    long bundleCount = laneCount / schedule.bundleSize();
    long sentBits = laneCount - bundleCount;
    for (int groupWordCount : schedule.wordCounts()) {
      long groupCount = (long) Long.SIZE * groupWordCount;
      sentBits +=
          groupCount
              * MemberSelection.countSentRows(
                  Math.clamp(Math.ceilDiv(bundleCount, groupCount), 1, Integer.MAX_VALUE));
    }
    return sentBits;
  }

  /**
   * Returns the rounds of {@link #compactTables}: the bundles, the passes and the overflow test.
   */
  public static int countRounds(GroupSchedule schedule) {
    return Integer.numberOfTrailingZeros(schedule.bundleSize())
        + MemberSelection.ROUND_COUNT * schedule.wordCounts().size()
        + 4;
  }

  /**
   * Compacts the tables in common rounds. A lane of a result that is no member is all zeros, or
   * another lane of its table.
   *
   * @return nothing for a table of which a member remains after the last round
   */
  public static List<Optional<AdditiveTable>> compactTables(
      Party party, List<Input> inputs, PlanePool pool) {
    if (inputs.isEmpty()) {
      return List.of();
    }
    List<FirstMemberCompaction> runs =
        inputs.stream().map(input -> new FirstMemberCompaction(input, pool)).toList();
    bundleMembers(party, runs);
    List<FirstMemberCompaction> selecting = new ArrayList<>(runs);
    while (!selecting.isEmpty()) {
      selectMembers(party, selecting);
      selecting.removeIf(run -> run.selectors.size() == run.groupings.size());
    }
    List<AdditiveTable> tables =
        runs.stream().map(run -> run.extractTable(party.getSyndrome())).toList();
    party.verify();
    for (FirstMemberCompaction run : runs) {
      ZeroTest.sendTags(party, run.remaining, run.partWordCount);
      pool.release(run.remaining);
    }
    party.flush();
    long[] overflows =
        runs.stream().mapToLong(_ -> ZeroTest.receiveResult(party) ? 0 : 1).toArray();
    ShareChecksum.verifyPublicWords(party, overflows);
    return IntStream.range(0, runs.size())
        .mapToObj(i -> Optional.of(tables.get(i)).filter(_ -> overflows[i] == 0))
        .toList();
  }

  private static void bundleMembers(Party party, List<FirstMemberCompaction> runs) {
    List<Execution> executions = runs.stream().map(run -> run.prepareBundling(party)).toList();
    Execution.runAll(party, executions);
    for (int index = 0; index < runs.size(); index++) {
      executions.get(index).copyOutput(0, runs.get(index).remaining, 0);
      executions.get(index).releaseOutputs();
    }
  }

  private Execution prepareBundling(Party party) {
    SharedPlane parts = SharedPlane.allocate(schedule.bundleSize() * partWordCount);
    table.members().copyTo(0, parts, 0, table.wordCount());
    Bit members = Bit.input(schedule.bundleSize());
    return new SharedCircuit(
            party.getIndex(),
            List.of(members),
            List.of(Rows.reduceOr(members, schedule.bundleSize())))
        .prepareExecution(List.of(parts), partWordCount, pool);
  }

  private static void selectMembers(Party party, List<FirstMemberCompaction> runs) {
    List<SharedPlane> inputs = runs.stream().map(FirstMemberCompaction::groupRemaining).toList();
    List<Execution> executions = new ArrayList<>();
    for (FirstMemberCompaction run : runs) {
      Grouping grouping = run.groupings.get(run.selectors.size());

      executions.add(
          MemberSelection.getCircuit(party.getIndex(), grouping.rowCount)
              .prepareExecution(
                  List.of(inputs.get(executions.size())), grouping.groupWordCount, run.pool));
    }
    Execution.runAll(party, executions);
    for (int index = 0; index < runs.size(); index++) {
      runs.get(index).addSelector(executions.get(index).viewOutputs().getFirst());
      executions.get(index).releaseOutputs();
      runs.get(index).pool.release(inputs.get(index));
    }
  }

  private SharedPlane groupRemaining() {
    Grouping grouping = groupings.get(selectors.size());
    int length = grouping.rowCount * grouping.groupWordCount;
    SharedPlane grouped = pool.allocatePlane(length);

    grouping.groupLanes(remaining.own(), grouped.own());
    grouping.groupLanes(remaining.previous(), grouped.previous());
    return grouped;
  }

  private void addSelector(SharedPlane selection) {
    Grouping grouping = groupings.get(selectors.size());
    long[] own = pool.allocate(partWordCount);
    long[] sum = pool.allocate(partWordCount);
    grouping.ungroupLanes(selection.own(), own);
    grouping.ungroupLanes(selection.previous(), sum);
    long[] remainingOwn = remaining.own();
    long[] remainingPrevious = remaining.previous();
    for (int word = 0; word < partWordCount; word++) {
      remainingOwn[word] ^= own[word];
      remainingPrevious[word] ^= sum[word];
      sum[word] ^= own[word];
    }
    selectors.add(new Selector(grouping, own, sum));
  }

  private AdditiveTable extractTable(Syndrome syndrome) {
    syndrome.addPlane(remaining, 0, partWordCount);
    return new Extraction(table, schedule, selectors, syndrome, pool).extractTable();
  }
}
