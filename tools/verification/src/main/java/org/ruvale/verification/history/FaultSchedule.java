package org.ruvale.verification.history;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.ruvale.config.Role;

/**
 * Draws rounds of simultaneous faults from a seed. Kinds, roles and failpoints are drawn without
 * replacement, so that a long enough run has all of them.
 */
final class FaultSchedule {
  /** Every name that a node passes to {@link Failpoints#hit}. */
  static final List<String> FAILPOINTS =
      List.of(
          "aggregator.debit-confirmed",
          "aggregator.evaluated",
          "aggregator.fetched",
          "control.catching-up",
          "control.snapshot-written",
          "control.peers-polled",
          "gateway.admitted",
          "gateway.debited",
          "gateway.fetched",
          "gateway.reconstructed",
          "gateway.stored",
          "linker.linking",
          "linker.mix-committed",
          "linker.mix-staged",
          "linker.shard-copied",
          "shuffler.ciphertexts-stored",
          "shuffler.epoch-published",
          "shuffler.layout-replicated",
          "shuffler.layout-stored",
          "shuffler.linked",
          "shuffler.mix-prepared",
          "shuffler.mix-sent",
          "shuffler.mixes-sent",
          "shuffler.plan-recorded",
          "shuffler.relink-mixed",
          "shuffler.status-written",
          "site.batch-committed",
          "site.batch-published",
          "site.batch-validated",
          "site.encodings-sent",
          "site.segment-replicated",
          "site.segment-stored",
          "site.shares-requested",
          "site.standby-stored");

  private final RandomGenerator random;
  private final int maxFaultCount;
  private final Supplier<FaultKind> kinds;
  private final Map<FaultKind, Supplier<Role>> roles = new EnumMap<>(FaultKind.class);
  private final Supplier<String> failpoints;

  /**
   * One planned fault.
   *
   * @param role unused if {@code kind} lists no roles
   * @param failpoint empty unless {@code kind} is {@link FaultKind#FAILPOINT}
   * @param seed determines the target nodes and the fault's parameters
   */
  record Fault(FaultKind kind, Role role, String failpoint, long seed) {
    String getName() {
      if (kind == FaultKind.FAILPOINT) {
        return failpoint;
      }
      return kind.getLabel() + (kind.listRoles().isEmpty() ? "" : " " + role.getLabel());
    }
  }

  /**
   * Faults that are in force together for {@code duration}.
   *
   * @param needsReadyNodes false if the round may hit nodes that still recover from the last one
   * @param quietPeriod the time without a fault after the round, and after a wait for ready nodes
   */
  record Round(
      List<Fault> faults, boolean needsReadyNodes, Duration duration, Duration quietPeriod) {}

  FaultSchedule(long seed, List<FaultKind> enabledKinds, int maxFaultCount) {
    random = new SplittableRandom(seed);
    this.maxFaultCount = maxFaultCount;
    List<FaultKind> weightedKinds = new ArrayList<>(enabledKinds);
    if (enabledKinds.contains(FaultKind.FAILPOINT)) {
      weightedKinds.addAll(Collections.nCopies(3, FaultKind.FAILPOINT));
    }
    if (enabledKinds.contains(FaultKind.ADD_NODE)) {
      weightedKinds.addAll(Collections.nCopies(2, FaultKind.ADD_NODE));
    }
    kinds = drawWithoutReplacement(weightedKinds);
    failpoints = drawWithoutReplacement(FAILPOINTS);
  }

  /** Draws the next round. At most one of its faults loses data, and at most one is a failpoint. */
  Round drawRound() {
    List<Fault> faults = new ArrayList<>();
    for (int count = random.nextInt(maxFaultCount); count >= 0; count--) {
      FaultKind kind = kinds.get();
      if (faults.stream()
          .noneMatch(
              fault -> fault.kind() == kind || (fault.kind().losesData() && kind.losesData()))) {
        Role role =
            kind.listRoles().isEmpty()
                ? Role.SITE
                : roles.computeIfAbsent(kind, _ -> drawWithoutReplacement(kind.listRoles())).get();
        faults.add(
            new Fault(
                kind,
                role,
                kind == FaultKind.FAILPOINT ? failpoints.get() : "",
                random.nextLong()));
      }
    }
    // A second loss before the first is repaired could destroy both copies of a file.
    boolean needsReadyNodes =
        random.nextInt(3) > 0
            || maxFaultCount == 1
            || faults.stream().anyMatch(fault -> fault.kind().losesData());
    return new Round(
        faults,
        needsReadyNodes,
        Duration.ofMillis(random.nextInt(1000, 9000)),
        Duration.ofMillis(random.nextInt(500, 4000)));
  }

  private <T> Supplier<T> drawWithoutReplacement(List<T> values) {
    List<T> remaining = new ArrayList<>();
    return () -> {
      if (remaining.isEmpty()) {
        remaining.addAll(values);
      }
      return remaining.remove(random.nextInt(remaining.size()));
    };
  }
}
