package org.ruvale.query.simulation;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.ruvale.query.expression.ExpressionInterpreter;
import org.ruvale.query.expression.Input;
import org.ruvale.query.plan.Plan;

/** Appends the episode inputs of a plan to the column values of a person's records. */
record PlaintextEpisodes(Plan plan) {
  private record Member(int recordIndex, long start, long end) {}

  /** Returns the index of {@code input} in a record that {@link #appendInputs} returned. */
  int getValueIndex(Input input) {
    return switch (input) {
      case Input.SharedColumn(int index) -> index;
      case Input.StartsEpisode(int index) -> plan.columns().size() + 2 * index;
      case Input.EpisodeEnd(int index) -> plan.columns().size() + 2 * index + 1;
      default -> throw new IllegalArgumentException(input + " is not an input of a record");
    };
  }

  List<long[]> appendInputs(List<long[]> records) {
    if (plan.episodes().isEmpty()) {
      return records;
    }
    int valueCount = plan.columns().size() + 2 * plan.episodes().size();
    List<long[]> extended = records.stream().map(x -> Arrays.copyOf(x, valueCount)).toList();
    for (int index = 0; index < plan.episodes().size(); index++) {
      mergeRecords(extended, index);
    }
    return extended;
  }

  private void mergeRecords(List<long[]> records, int definitionIndex) {
    Plan.Episodes definition = plan.episodes().get(definitionIndex);
    int endIndex = getValueIndex(new Input.EpisodeEnd(definitionIndex));
    long[] first = null;
    for (Member member : sortMembers(records, definition)) {
      if (first == null || member.start() > first[endIndex] + definition.maxGap()) {
        first = records.get(member.recordIndex());
        first[getValueIndex(new Input.StartsEpisode(definitionIndex))] = 1;
        first[endIndex] = member.end();
      }
      first[endIndex] = Math.max(first[endIndex], member.end());
    }
  }

  private List<Member> sortMembers(List<long[]> records, Plan.Episodes definition) {
    return IntStream.range(0, records.size())
        .boxed()
        .<Member>mapMulti((recordIndex, members) -> {
          long[] values = records.get(recordIndex);
          var record = new ExpressionInterpreter(input -> values[getValueIndex(input)]);
          if (record.evaluateExpression(definition.filter()) == 1) {
            members.accept(
                new Member(
                    recordIndex,
                    record.evaluateExpression(definition.start()),
                    record.evaluateExpression(definition.end())));
          }
        })
        .sorted(Comparator.comparingLong(Member::start))
        .toList();
  }
}
