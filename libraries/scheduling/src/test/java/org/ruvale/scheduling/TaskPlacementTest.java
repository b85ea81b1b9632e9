package org.ruvale.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
    List<String> before = TaskPlacement.assignSites(100, names);
    List<String> after = TaskPlacement.assignSites(100, names.subList(1, 20));

    assertThat(HashMultiset.create(before).entrySet()).allMatch(owner -> owner.getCount() <= 7);
    assertThat(IntStream.range(0, 100).filter(site -> !before.get(site).equals(after.get(site))))
        .hasSizeLessThan(14);
  }

  private static List<String> listNames(int count) {
    return IntStream.range(0, count).mapToObj(index -> "worker-" + index).toList();
  }
}
