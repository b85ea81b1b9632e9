package org.ruvale.verification.bench;

import java.util.List;

/** The inputs of one comparison with the oracle; {@code body} is the result document. */
record ReleasedAnswer(String queryClass, String query, long epoch, String body) {
  static List<ReleasedAnswer> listReleased(List<Answer> answers) {
    return answers.stream()
        .filter(Answer::isReleased)
        .map(answer ->
            new ReleasedAnswer(
                answer.request().queryClass().getLabel(),
                answer.request().query(),
                answer.epoch(),
                answer.body()))
        .toList();
  }
}
