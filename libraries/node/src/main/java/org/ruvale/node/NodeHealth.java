package org.ruvale.node;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * A node's errors and warnings. Each is in {@code /health}, in the log when it starts and ends, and
 * in the gauge {@code ruvale_health_error} or {@code ruvale_health_warning}. Thread-safe.
 */
final class NodeHealth {
  private static final Logger LOG = LoggerFactory.getLogger(NodeHealth.class);

  enum Severity {
    WARNING,
    /** The node needs its operator, but its peers may go on using it. */
    ERROR,
    /** The node must not serve. */
    BLOCKING_ERROR
  }

  private record Check(Severity severity, BooleanSupplier isFailing) {}

  private final MeterRegistry metrics;
  private final Map<String, Check> checks = new ConcurrentSkipListMap<>();
  private final Set<String> loggedCodes = ConcurrentHashMap.newKeySet();

  NodeHealth(MeterRegistry metrics) {
    this.metrics = metrics;
  }

  void addCheck(String code, Severity severity, BooleanSupplier isFailing) {
    checks.put(code, new Check(severity, isFailing));
    Gauge.builder(
            severity == Severity.WARNING ? "ruvale.health.warning" : "ruvale.health.error",
            () -> isFailing.getAsBoolean() ? 1 : 0)
        .tag("code", code)
        .register(metrics);
  }

  List<String> listErrors() {
    return listFailingChecks(severity -> severity != Severity.WARNING);
  }

  List<String> listWarnings() {
    return listFailingChecks(severity -> severity == Severity.WARNING);
  }

  boolean isBlocked() {
    return !listFailingChecks(severity -> severity == Severity.BLOCKING_ERROR).isEmpty();
  }

  /** Logs each check whose outcome has changed since the last call. */
  void logChanges() {
    checks.forEach((code, check) -> {
      if (!check.isFailing().getAsBoolean()) {
        if (loggedCodes.remove(code)) {
          LOG.info("health check {} passes again", code);
        }
      } else if (loggedCodes.add(code)) {
        LOG.atLevel(check.severity() == Severity.WARNING ? Level.WARN : Level.ERROR)
            .log("health check {} fails; see docs/guides/monitoring.md", code);
      }
    });
  }

  private List<String> listFailingChecks(Predicate<Severity> filter) {
    return checks.entrySet().stream()
        .filter(check ->
            filter.test(check.getValue().severity()) && check.getValue().isFailing().getAsBoolean())
        .map(Map.Entry::getKey)
        .toList();
  }
}
