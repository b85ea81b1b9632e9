package org.ruvale.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TaskPlacementTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 7, 20, 100})
  void addedTripleTakesItsShareAndNoOtherTaskMoves(int tripleCount) {
    List<String> names = listNames(tripleCount);
    TaskPlacement before = new TaskPlacement(names.subList(1, tripleCount));
    TaskPlacement after = new TaskPlacement(names);
    BitSet addedTasks = after.getHomeTasks(names.getFirst());

    for (String name : before.getTriples()) {
      BitSet changedTasks = before.getHomeTasks(name);
      changedTasks.xor(after.getHomeTasks(name));
      assertThat(changedTasks.stream())
          .allMatch(
              task -> addedTasks.get(task) && before.listCandidates(task, names).contains(name));
    }
    double meanCount = 2.0 * TaskPlacement.TASK_COUNT / tripleCount;
    assertThat(Math.abs(addedTasks.cardinality() - meanCount)).isLessThan(4 * Math.sqrt(meanCount));
  }

  /** A query's chunks may lie in any range of the tasks. */
  @ParameterizedTest
  @ValueSource(doubles = {0, 0.4})
  void eachRangeOfTasksIsDividedLikeAllOfThem(double backlogSeconds) {
    List<String> names = listNames(2);
    BitSet tasks =
        TaskDivision.divideTasks(
                TaskPlacement.createAllTasks(),
                new TripleGroup(new TaskPlacement(names), names),
                name ->
                    new TaskDivision.Speed(
                        name.equals(names.getFirst()) ? backlogSeconds : 0,
                        1.0 / TaskPlacement.TASK_COUNT))
            .tasksByTriple()
            .get(names.getFirst());

    for (int first = 0; first + 40 <= TaskPlacement.TASK_COUNT; first++) {
      double expectedCount = 40 * (1 - backlogSeconds) / 2;
      assertThat((double) tasks.get(first, first + 40).cardinality())
          .isBetween(expectedCount - 1, expectedCount + 1);
    }
  }

  @Test
  void sitesAreSpreadAndMostlyKeepTheirOwnerWhenAnotherIsLost() {
    List<String> names = listNames(20);
    List<Long> rowCounts = Collections.nCopies(100, 4_200_000L);
    List<String> before = TaskPlacement.assignSites(rowCounts, names);
    List<String> after = TaskPlacement.assignSites(rowCounts, names.subList(1, 20));

    assertThat(HashMultiset.create(before).entrySet()).allMatch(owner -> owner.getCount() <= 7);
    assertThat(IntStream.range(0, 100).filter(site -> !before.get(site).equals(after.get(site))))
        .hasSizeLessThan(14);
  }

  @ParameterizedTest
  @CsvSource({"17, 2", "100, 20", "200, 48"})
  void ownersOfUnevenSitesGetSimilarRowCounts(int siteCount, int ownerCount) {
    List<Long> rowCounts =
        IntStream.range(0, siteCount)
            .mapToObj(site -> Math.round(1e6 * Math.pow(10, (double) site / siteCount)))
            .toList();
    List<String> names = listNames(ownerCount);
    List<String> owners = TaskPlacement.assignSites(rowCounts, names);

    long[] loads = new long[ownerCount];
    for (int site = 0; site < siteCount; site++) {
      loads[names.indexOf(owners.get(site))] += rowCounts.get(site);
    }
    LongSummaryStatistics statistics = LongStream.of(loads).summaryStatistics();
    assertThat(statistics.getMax() / statistics.getAverage()).isLessThan(1.25);
    assertThat(TaskPlacement.assignSites(rowCounts.stream().map(x -> x + 10).toList(), names))
        .isEqualTo(owners);
  }

  private static List<String> listNames(int count) {
    return IntStream.range(0, count).mapToObj(index -> "worker-" + index).toList();
  }
}
