package org.ruvale.scheduling;

import static java.util.Comparator.comparingDouble;

import com.google.common.collect.Iterators;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Some tasks, each with the home that would finish it first.
 *
 * @param finishSeconds the time until the last of these triples would have finished its tasks
 */
record TaskDivision(Map<String, BitSet> tasksByTriple, double finishSeconds) {
  /** When a triple could start a task, and how long it needs for each. */
  record Speed(double backlogSeconds, double taskSeconds) {
    Speed limitBacklog(double maxSeconds) {
      return new Speed(Math.min(backlogSeconds, maxSeconds), taskSeconds);
    }

    double computeFinishSeconds(int taskCount) {
      return backlogSeconds + taskCount * taskSeconds;
    }
  }

  private static final class Candidate {
    final String triple;
    final Speed speed;
    final BitSet tasks = new BitSet();
    int quota;
    int taskCount;

    Candidate(String triple, Speed speed) {
      this.triple = triple;
      this.speed = speed;
    }
  }

  static TaskDivision create(Map<String, BitSet> tasksByTriple, Function<String, Speed> getSpeed) {
    return new TaskDivision(
        tasksByTriple,
        tasksByTriple.entrySet().stream()
            .mapToDouble(
                x -> getSpeed.apply(x.getKey()).computeFinishSeconds(x.getValue().cardinality()))
            .max()
            .orElse(0));
  }

  /** Deals {@code tasks} to the usable triples in turn. A segment's largest chunks are adjacent. */
  static TaskDivision dealTasks(BitSet tasks, TripleGroup group) {
    Map<String, BitSet> tasksByTriple = new LinkedHashMap<>();
    Iterator<String> triples = Iterators.cycle(group.usableTriples());
    tasks.stream()
        .forEach(
            task -> tasksByTriple.computeIfAbsent(triples.next(), _ -> new BitSet()).set(task));
    return new TaskDivision(tasksByTriple, Double.POSITIVE_INFINITY);
  }

  /** Divides {@code tasks} among the usable triples of {@code group}. */
  static TaskDivision divideTasks(
      BitSet tasks, TripleGroup group, Function<String, Speed> getSpeed) {
    Map<String, Candidate> candidates = new LinkedHashMap<>();
    group.usableTriples().forEach(x -> candidates.put(x, new Candidate(x, getSpeed.apply(x))));
    int[] taskIndexes = tasks.stream().toArray();
    List<List<Candidate>> homesByTask =
        tasks.stream()
            .mapToObj(task -> group.placement().listCandidates(task, candidates.keySet()))
            .map(homes -> homes.stream().map(candidates::get).toList())
            .toList();
    for (List<Candidate> homes : homesByTask) {
      Collections.min(homes, comparingDouble(x -> x.speed.computeFinishSeconds(x.quota + 1)))
          .quota++;
    }
    // That gives an idle triple a prefix of the tasks, which may have all chunks or none. So the
    // tasks are dealt again in proportion to the quotas, which then hold in any range of them.
    for (int i = 0; i < taskIndexes.length; i++) {
      Candidate home =
          Collections.min(homesByTask.get(i), comparingDouble(x -> (x.taskCount + 0.5) / x.quota));
      home.tasks.set(taskIndexes[i]);
      home.taskCount++;
    }
    Map<String, BitSet> tasksByTriple = new LinkedHashMap<>();

    for (Candidate candidate : candidates.values()) {
      if (candidate.taskCount > 0) {
        tasksByTriple.put(candidate.triple, candidate.tasks);
      }
    }
    return create(tasksByTriple, getSpeed);
  }
}
