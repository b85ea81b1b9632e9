package org.ruvale.verification.history;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Checks that the network recovered, and that each refusal is one that a fault may cause. */
final class RecoveryCheck {
  /** The outcomes of a request that reached no working gateway or replica. */
  static final Set<String> OUTAGE_CODES =
      Set.of(History.NO_ANSWER, "unavailable", "control_unavailable");

  private static final Set<String> QUERY_OUTCOMES =
      Sets.union(
          OUTAGE_CODES,
          Set.of(
              Event.Answer.RELEASED,
              "budget_exceeded",
              "epoch_expired",
              "overloaded",
              "site_unavailable",
              "aggregator_unavailable",
              "reservation_expired"));
  private static final Set<String> BATCH_OUTCOMES =
      Sets.union(
          OUTAGE_CODES,
          Set.of(
              Event.Receipt.COMMITTED,
              Event.Receipt.ACKNOWLEDGED,
              Event.Receipt.PUBLISHED,
              "disk_full"));

  private RecoveryCheck() {}

  static List<Violation> findViolations(History history) {
    return history.events().stream()
        .flatMap(event ->
            switch (event) {
              case Event.Failure failure -> Stream.of(failure.message());
              case Event.Answer answer when !QUERY_OUTCOMES.contains(answer.outcome()) ->
                  Stream.of("unexpected refusal at " + answer.end() + " ms: " + answer.body());
              case Event.Receipt receipt when !BATCH_OUTCOMES.contains(receipt.outcome()) ->
                  Stream.of("unexpected refusal: " + receipt);
              default -> Stream.empty();
            })
        .map(message -> new Violation(Violation.Promise.RECOVERY, message))
        .toList();
  }
}
