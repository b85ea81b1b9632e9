package org.ruvale.verification.timing;

import static java.util.Comparator.comparingDouble;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static org.ruvale.verification.timing.MarkdownTable.formatNumber;
import static org.ruvale.verification.timing.Samples.computePercentile;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import org.ruvale.config.Role;

/**
 * Shows where the time of the first load went.
 *
 * @param start when all uploads began, on the recording's clock
 * @param coreSeconds of all nodes
 */
public record LoadTables(
    Recording recording, double start, List<Upload> uploads, double coreSeconds) {
  /** A shuffler's span that takes less of the load gets no row of its own. */
  private static final double MIN_SPAN_SHARE = 0.02;

  /** One site's file; {@code end} is when an epoch had it, on the recording's clock. */
  public record Upload(String site, long rowCount, double end) {}

  /** Returns the Markdown, which is empty for nodes without spans. */
  public String formatTables() {
    if (recording.getReadings().isEmpty()) {
      return "";
    }
    MachineTable machines = new MachineTable(recording);
    long recordCount = uploads.stream().mapToLong(Upload::rowCount).sum();
    double minCoreSeconds = recordCount * Limits.LOAD_CORE_SECONDS_PER_RECORD;
    return String.join(
        "\n",
        "### The load: %,d records from %d sites\n".formatted(recordCount, uploads.size()),
        machines.describeMachines() + ".\n",
        new MarkdownTable("the load", "measured", "limit", "how the limit is counted")
            .addRow(
                "seconds",
                findEnd(100) - start,
                minCoreSeconds / machines.countCores(),
                "core-s / cores")
            .addRow(
                "core-s",
                coreSeconds,
                minCoreSeconds,
                "36 µs a record: parse 3, encode 14, encrypt 2, index 2, link 15")
            .toString(),
        formatPhases(),
        addIntervals(machines).toString(),
        formatLastSites());
  }

  private String formatPhases() {
    var table = new MarkdownTable("phase", "nodes", "half done", "90%", "last", "seconds a node");
    recording.getSpans().stream()
        .sorted(comparingDouble(NodeSpan::end))
        .collect(groupingBy(NodeSpan::getLabel, LinkedHashMap::new, toList()))
        .forEach((label, spans) ->
            addPhase(
                table,
                label,
                QueryTrace.findEndTimes(spans).values(),
                QueryTrace.averageNodes(spans, NodeSpan::getSeconds)));
    addPhase(table, "in an epoch", uploads.stream().map(Upload::end).toList(), Double.NaN);
    return table.toString();
  }

  private void addPhase(
      MarkdownTable table, String label, Collection<Double> ends, double seconds) {
    table.addRow(
        label,
        ends.size(),
        computePercentile(ends, end -> end - start, 50),
        computePercentile(ends, end -> end - start, 90),
        computePercentile(ends, end -> end - start, 100),
        seconds);
  }

  private MachineTable addIntervals(MachineTable machines) {
    double committed = computePercentile(uploads, upload -> findCommitTime(upload.site()), 90);
    machines
        .addInterval("until 90% of the sites were in an epoch", start, findEnd(90))
        .addInterval("the long tail", findEnd(90), findEnd(100))
        .addInterval("until 90% of the sites had committed", start, committed);
    recording.getSpans().stream()
        .filter(span -> span.hasRole(Role.SHUFFLER))
        // The span with its job's name covers the others.
        .filter(span -> !span.span().phase().equals(span.span().job()))
        .filter(span -> span.getSeconds() >= MIN_SPAN_SHARE * (findEnd(100) - start))
        .sorted(comparingDouble(NodeSpan::start))
        .forEach(span -> machines.addInterval(span.getLabel(), span.start(), span.end()));
    return machines;
  }

  /** Lists the tenth of the sites that committed last. */
  private String formatLastSites() {
    double medianRowCount = computePercentile(uploads, Upload::rowCount, 50);
    double medianRate = computePercentile(uploads, this::computeRowRate, 50);
    var table = new MarkdownTable("last sites", "committed", "in an epoch", "why");
    uploads.stream()
        .sorted(comparingDouble(upload -> -findCommitTime(upload.site())))
        .limit(Math.ceilDiv(uploads.size(), 10))
        .forEach(upload ->
            table.addRow(
                upload.site(),
                findCommitTime(upload.site()) - start,
                upload.end() - start,
                "%s times the median site's rows at %s times its rate; then %s s of waiting for shufflers and linkers"
                    .formatted(
                        formatNumber(upload.rowCount() / medianRowCount),
                        formatNumber(computeRowRate(upload) / medianRate),
                        formatNumber(upload.end() - findCommitTime(upload.site())))));
    return table.toString();
  }

  private double computeRowRate(Upload upload) {
    return upload.rowCount() / (findCommitTime(upload.site()) - start);
  }

  /** Returns the end of the site's last span of an upload, or NaN. */
  private double findCommitTime(String site) {
    return recording.getSpans().stream()
        .filter(
            span -> span.node().organization().equals(site) && span.span().job().equals("upload"))
        .mapToDouble(NodeSpan::end)
        .max()
        .orElse(Double.NaN);
  }

  private double findEnd(int percent) {
    return computePercentile(uploads, Upload::end, percent);
  }
}
