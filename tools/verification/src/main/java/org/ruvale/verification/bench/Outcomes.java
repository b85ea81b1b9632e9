package org.ruvale.verification.bench;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.ruvale.verification.bench.BenchReport.Waits;

/**
 * How a set of queries ended.
 *
 * @param answerWaits the waits of the released queries alone; absent without any
 * @param refusalDelays the seconds from the scheduled submission to a refusal; absent without any
 * @param refusals the number of refusals with each code
 */
record Outcomes(
    @Nullable Waits answerWaits, @Nullable Waits refusalDelays, Map<String, Long> refusals) {
  static Outcomes summarizeAnswers(List<Answer> answers) {
    List<Answer> refused = answers.stream().filter(answer -> !answer.isReleased()).toList();
    return new Outcomes(
        summarizeSeconds(answers.stream().filter(Answer::isReleased).toList()),
        summarizeSeconds(refused),
        refused.stream().collect(groupingBy(Answer::body, TreeMap::new, counting())));
  }

  int countRefusals() {
    return refusalDelays == null ? 0 : refusalDelays.count();
  }

  String formatOutcomes() {
    return formatWaits("answered", answerWaits) + "; " + formatWaits("refused", refusalDelays);
  }

  private static @Nullable Waits summarizeSeconds(List<Answer> answers) {
    return answers.isEmpty()
        ? null
        : Waits.summarizeWaits(answers.stream().mapToDouble(Answer::seconds));
  }

  private static String formatWaits(String verb, @Nullable Waits waits) {
    return waits == null
        ? "0 " + verb
        : "%d %s after p50 %.3f s, p99 %.3f s"
            .formatted(waits.count(), verb, waits.p50(), waits.p99());
  }
}
