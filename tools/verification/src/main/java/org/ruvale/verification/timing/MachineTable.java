package org.ruvale.verification.timing;

import static java.util.Comparator.comparingDouble;
import static java.util.stream.Collectors.joining;
import static org.ruvale.verification.timing.MarkdownTable.formatNumber;
import static org.ruvale.verification.timing.MarkdownTable.formatPercent;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.ruvale.trace.KernelCounters;
import org.ruvale.verification.timing.Recording.Reading;

/** What the cores of all machines did in intervals of a recording, by their kernels' counters. */
final class MachineTable {
  /** Roles that use fewer cores are not listed. */
  private static final double MIN_ROLE_CORE_COUNT = 0.1;

  private final Recording recording;
  private final List<Machine> machines;
  private final MarkdownTable table =
      new MarkdownTable(
          "machines",
          "seconds",
          "computing",
          "kernel",
          "disk wait",
          "stolen",
          "idle",
          "sent MB/s",
          "disk MB/s",
          "cores by role",
          "busiest");

  /** A machine, as the node with the most readings on it has seen it. */
  private record Machine(String host, List<Reading> readings) {
    double computeGrowth(ToLongFunction<KernelCounters> counter, double start, double end) {
      return Recording.computeGrowth(
          readings, page -> counter.applyAsLong(page.machine()), start, end);
    }

    double computeBusyShare(double start, double end) {
      return computeGrowth(x -> x.userTicks() + x.kernelTicks() + x.stolenTicks(), start, end)
          / computeGrowth(MachineTable::sumTicks, start, end);
    }
  }

  MachineTable(Recording recording) {
    this.recording = recording;
    Map<String, Machine> machinesById = new LinkedHashMap<>();
    recording
        .getReadings()
        .forEach((node, readings) ->
            machinesById.merge(
                readings.getFirst().page().machine().machineId(),
                new Machine(node.host(), readings),
                (known, other) ->
                    other.readings().size() > known.readings().size() ? other : known));
    machines = List.copyOf(machinesById.values());
  }

  int countCores() {
    return machines.stream()
        .mapToInt(machine -> machine.readings().getFirst().page().machine().coreCount())
        .sum();
  }

  String describeMachines() {
    return "%d nodes on %d %s with %d cores"
        .formatted(
            recording.getReadings().size(),
            machines.size(),
            machines.size() == 1 ? "machine" : "machines",
            countCores());
  }

  MachineTable addInterval(String label, double start, double end) {
    double totalTicks = sumGrowth(MachineTable::sumTicks, start, end);
    if (totalTicks > 0) {
      table.addRow(
          label,
          formatNumber(start) + " to " + formatNumber(end),
          formatPercent(sumGrowth(KernelCounters::userTicks, start, end), totalTicks),
          formatPercent(sumGrowth(KernelCounters::kernelTicks, start, end), totalTicks),
          formatPercent(sumGrowth(KernelCounters::diskWaitTicks, start, end), totalTicks),
          formatPercent(sumGrowth(KernelCounters::stolenTicks, start, end), totalTicks),
          formatPercent(sumGrowth(KernelCounters::idleTicks, start, end), totalTicks),
          sumGrowth(KernelCounters::sentBytes, start, end) / 1e6 / (end - start),
          sumGrowth(x -> x.diskReadBytes() + x.diskWrittenBytes(), start, end)
              / 1e6
              / (end - start),
          describeRoles(start, end),
          describeBusiestMachine(start, end));
    }
    return this;
  }

  private String describeRoles(double start, double end) {
    Map<String, Double> coreCounts = new TreeMap<>();
    recording
        .getReadings()
        .forEach((node, readings) ->
            coreCounts.merge(
                node.role().getLabel(),
                Recording.computeGrowth(readings, page -> page.cpuNanos(), start, end)
                    / 1e9
                    / (end - start),
                Double::sum));
    return coreCounts.entrySet().stream()
        .filter(role -> role.getValue() >= MIN_ROLE_CORE_COUNT)
        .sorted(comparingDouble(role -> -role.getValue()))
        .map(role -> role.getKey() + " " + formatNumber(Math.round(10 * role.getValue()) / 10.0))
        .collect(joining(", "));
  }

  private String describeBusiestMachine(double start, double end) {
    return machines.stream()
        .filter(machine -> machines.size() > 1 && machine.computeBusyShare(start, end) >= 0)
        .max(comparingDouble(machine -> machine.computeBusyShare(start, end)))
        .map(machine ->
            machine.host() + " " + formatPercent(machine.computeBusyShare(start, end), 1))
        .orElse("");
  }

  private double sumGrowth(ToLongFunction<KernelCounters> counter, double start, double end) {
    return machines.stream().mapToDouble(x -> x.computeGrowth(counter, start, end)).sum();
  }

  private static long sumTicks(KernelCounters counters) {
    return counters.userTicks()
        + counters.kernelTicks()
        + counters.diskWaitTicks()
        + counters.stolenTicks()
        + counters.idleTicks();
  }

  @Override
  public String toString() {
    return table.toString();
  }
}
