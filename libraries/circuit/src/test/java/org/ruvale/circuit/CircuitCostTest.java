package org.ruvale.circuit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.ruvale.mpc.party.InMemoryNetwork;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.sort.KeySums;
import org.ruvale.mpc.sum.SortedCounts;
import org.ruvale.query.plan.Plan;

class CircuitCostTest {
  private static final int PERSON_COUNT = 1 << 17;

  /** The aggregators' scheduler prices a query by this estimate. */
  @ParameterizedTest
  @EnumSource
  void trafficIsCloseToItsEstimate(SampleQuery query) {
    Plan plan = query.compilePlan();
    long[] record = plan.columns().stream().mapToLong(column -> column.getRange().min()).toArray();
    TestBucket bucket = TestBucket.generate(new Random(1), 2, PERSON_COUNT, _ -> record);
    InMemoryNetwork network = new InMemoryNetwork();
    network.runParties(party -> {
      QueryCircuit circuit = new QueryCircuit(plan, party.getIndex());
      List<Chunk> chunks = List.of(bucket.createChunk(plan, party.getIndex(), 1));
      return circuit.evaluateJobs(party, TestRuns.planDenseJobs(party, circuit, chunks), 0);
    });
    QueryCircuit circuit = new QueryCircuit(plan, 0);
    long bytes = network.getSentBytes(0) + network.getSentBytes(1) + network.getSentBytes(2);
    assertThat(8.0 * bytes / Party.COUNT / PERSON_COUNT)
        .isCloseTo(
            (double)
                (circuit.estimateSelectionBitsPerPerson(2)
                    + circuit.estimateDenseBitsPerPerson(new Chunk.Shape(2, true, Set.of()))),
            withinPercentage(10));
  }

  /** So the tests over all sample queries include the sort. */
  @Test
  void manyGroupsAreSummedByASort() {
    Plan plan = SampleQuery.MEAN_OF_MANY_GROUPS.compilePlan();
    long sortBits = KeySums.estimateSentBits(10, plan.tabulation().getGroupCount(), 2);
    assertThat(
            new QueryCircuit(plan, 0)
                .estimateDenseBitsPerPerson(new Chunk.Shape(2, true, Set.of())))
        .isBetween(sortBits, 2 * sortBits);
  }

  /** So the tests over all sample queries include it. Parities would take over 900 bits. */
  @Test
  void manyCellsAreCountedByASort() {
    Plan plan = SampleQuery.RATE_OF_MANY_GROUPS.compilePlan();
    long sortBits =
        new SortedCounts(12, 2 * plan.tabulation().getGroupCount()).estimateSentBitsPerLane();
    assertThat(
            new QueryCircuit(plan, 0)
                .estimateDenseBitsPerPerson(new Chunk.Shape(2, true, Set.of())))
        .isBetween(sortBits, 900L);
  }

  @Test
  void aPersonWithOneRecordNeedsNoDatesForAReadmission() {
    Plan plan = SampleQuery.RATE.compilePlan();
    assertThat(new QueryCircuit(plan, 0).listRequiredColumns(new Chunk.Shape(1, false, Set.of())))
        .noneMatch(column -> plan.columns().get(column).getWidth() > 2);
  }

  @Test
  void plansShareProgramsUnlessTheirCircuitsDiffer() {
    String text = SampleQuery.RATE.text;
    ProgramCache.Programs programs = getPrograms(text, 0);
    assertThat(getPrograms(text.replace("I50", "J18"), 0)).isSameAs(programs);
    assertThat(getPrograms(text, 1)).isNotSameAs(programs);
    assertThat(getPrograms(text.replace("to: 30", "to: 31"), 0)).isNotSameAs(programs);
    assertThat(getPrograms(text.replace("first", "last"), 0)).isNotSameAs(programs);
  }

  private static ProgramCache.Programs getPrograms(String text, int partyIndex) {
    return ProgramCache.getPrograms(SampleQuery.compilePlan(text), partyIndex);
  }
}
