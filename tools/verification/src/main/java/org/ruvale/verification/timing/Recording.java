package org.ruvale.verification.timing;

import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.function.ToLongFunction;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.trace.SpanLog;

/** What a {@link SpanCollector} has read. Its times are seconds after the collector's start. */
public final class Recording {
  private final List<NodeSpan> spans;
  private final Map<NodeDescriptor, List<Reading>> readings;

  /** One response of a node. */
  record Reading(double time, SpanLog.Page page) {}

  Recording(List<NodeSpan> spans, Map<NodeDescriptor, List<Reading>> readings) {
    this.spans = spans;
    this.readings = readings;
  }

  List<NodeSpan> getSpans() {
    return spans;
  }

  /** Returns when the first span of {@code job} began. */
  public OptionalDouble findFirstStart(String job) {
    return spans.stream()
        .filter(span -> span.span().job().equals(job))
        .mapToDouble(NodeSpan::start)
        .min();
  }

  /** Returns the readings of each node that has answered, in their order. */
  Map<NodeDescriptor, List<Reading>> getReadings() {
    return readings;
  }

  /** Returns a counter's growth in an interval, as if it were linear between two readings. */
  static double computeGrowth(
      List<Reading> series, ToLongFunction<SpanLog.Page> counter, double start, double end) {
    double growth = 0;
    for (int index = 1; index < series.size(); index++) {
      Reading earlier = series.get(index - 1);
      Reading later = series.get(index);
      double overlap = Math.min(end, later.time()) - Math.max(start, earlier.time());
      // A restart resets a process's counter.
      long step =
          Math.max(0, counter.applyAsLong(later.page()) - counter.applyAsLong(earlier.page()));
      growth += overlap > 0 ? step * overlap / (later.time() - earlier.time()) : 0;
    }
    return growth;
  }
}
