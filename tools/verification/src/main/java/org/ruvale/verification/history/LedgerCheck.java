package org.ruvale.verification.history;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.Sets;
import com.google.errorprone.annotations.FormatMethod;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;

/** Checks one project's ledger against the results that its researchers received. */
final class LedgerCheck {
  private static final List<String> BUDGET_FIELDS = List.of("epsilon", "delta");

  private final History history;
  private final Event.Grant grant;
  private final List<Event.Answer> answers;
  private final List<Violation> violations = new ArrayList<>();

  /** The first receipt of each distinct result, by query id. */
  private final Map<String, Release> releases = new HashMap<>();

  private record Release(Event.Answer answer, JsonNode body) {}

  private LedgerCheck(History history, Event.Grant grant) {
    this.history = history;
    this.grant = grant;
    answers =
        history.listEvents(Event.Answer.class).stream()
            .filter(answer -> answer.submission().project().equals(grant.project()))
            .sorted(Comparator.comparingLong(Event.Answer::end))
            .toList();
  }

  static List<Violation> findViolations(History history) {
    List<Violation> violations = new ArrayList<>();
    for (Event.Grant grant : history.listEvents(Event.Grant.class)) {
      LedgerCheck check = new LedgerCheck(history, grant);
      check.answers.stream()
          .collect(groupingBy(answer -> answer.submission().query()))
          .values()
          .forEach(check::checkRetries);
      BUDGET_FIELDS.forEach(check::checkBalances);
      history.listEvents(Event.Audit.class).stream()
          .filter(audit -> audit.project().equals(grant.project()))
          .forEach(check::checkAudit);
      violations.addAll(check.violations);
    }
    return violations;
  }

  /** Checks all answers to one query text, in the order of their arrival. */
  private void checkRetries(List<Event.Answer> attempts) {
    NavigableMap<Long, Event.Answer> firstResults = new TreeMap<>();
    for (Event.Answer answer : attempts) {
      long requestedEpoch = answer.submission().epoch();
      Optional<Long> storedEpoch =
          firstResults.descendingKeySet().stream()
              .filter(epoch ->
                  requireNonNull(firstResults.get(epoch)).end() < answer.start()
                      && (requestedEpoch == 0 || requestedEpoch == epoch))
              .findFirst();
      if (answer.hasResult()) {
        long epoch = answer.parseEpoch();
        releases.putIfAbsent(answer.parseQueryId(), new Release(answer, answer.parseBody()));
        if (!firstResults.computeIfAbsent(epoch, _ -> answer).body().equals(answer.body())) {
          reportViolation(
              "a retry of query %s at %d ms returned other bytes",
              answer.parseQueryId(), answer.end());
        }
        if (epoch < storedEpoch.orElse(0L)) {
          reportViolation(
              "a retry of query %s at %d ms did not return the newest stored result",
              answer.parseQueryId(), answer.end());
        }
      } else if (storedEpoch.isPresent()
          && !RecoveryCheck.OUTAGE_CODES.contains(answer.outcome())) {
        reportViolation(
            "a query with a stored result was refused at %d ms: %s", answer.end(), answer.body());
      }
    }
    attempts.forEach(answer -> firstResults.remove(answer.submission().epoch()));
    if (firstResults.size() > 1) {
      reportViolation("one query ran at the epochs %s without a refresh", firstResults.keySet());
    }
  }

  private void checkBalances(String field) {
    BigDecimal total = field.equals("epsilon") ? grant.epsilon() : grant.delta();
    if (sumCosts(field, Long.MAX_VALUE).compareTo(total) > 0) {
      reportViolation(
          "the released results cost %s %s, above the budget of %s",
          field, sumCosts(field, Long.MAX_VALUE), total);
    }
    List<Event.Balance> balances =
        history.listEvents(Event.Balance.class).stream()
            .filter(balance -> balance.project().equals(grant.project()))
            .toList();
    for (Event.Balance balance : balances) {
      BigDecimal spent = readAmount(balance.document(), field + "_spent");
      if (spent.add(readAmount(balance.document(), field + "_reserved")).compareTo(total) > 0) {
        reportViolation("the budget is exceeded: %s", balance);
      }
      if (spent.compareTo(sumCosts(field, balance.start())) < 0) {
        reportViolation("a result was released before its debit of %s: %s", field, balance);
      }
      if (balances.stream()
          .anyMatch(earlier ->
              earlier.end() < balance.start()
                  && readAmount(earlier.document(), field + "_spent").compareTo(spent) > 0)) {
        reportViolation("a debit of %s was lost: %s", field, balance);
      }
    }
  }

  /** Every query was repeated until it had a final answer, so each debit has its result. */
  private void checkAudit(Event.Audit audit) {
    Set<String> unmatchedIds =
        Sets.symmetricDifference(Set.copyOf(audit.debitedIds()), releases.keySet());
    if (!unmatchedIds.isEmpty()) {
      reportViolation("the queries %s have a debit or a result, but not both", unmatchedIds);
    }
    for (String field : BUDGET_FIELDS) {
      BigDecimal expected = sumCosts(field, Long.MAX_VALUE);
      if (readAmount(audit.document(), field + "_spent").compareTo(expected) != 0
          || readAmount(audit.document(), field + "_reserved").signum() != 0) {
        reportViolation(
            "the released results cost %s %s, but the final budget is %s",
            field, expected, audit.document());
      }
    }
  }

  /** Returns the cost of the distinct results that had arrived before {@code time}. */
  private BigDecimal sumCosts(String field, long time) {
    return releases.values().stream()
        .filter(release -> release.answer().end() < time)
        .map(release -> readAmount(release.body(), field))
        .reduce(BigDecimal.ZERO, BigDecimal::add);
  }

  private static BigDecimal readAmount(JsonNode document, String field) {
    return document.required(field).asDecimal();
  }

  @FormatMethod
  private void reportViolation(String format, Object... arguments) {
    violations.add(
        Violation.Promise.DISCLOSURE.createViolation(
            "project %s: %s", grant.project(), format.formatted(arguments)));
  }
}
