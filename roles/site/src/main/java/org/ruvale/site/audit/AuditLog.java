package org.ruvale.site.audit;

import com.google.common.base.Ascii;
import com.google.errorprone.annotations.MustBeClosed;
import io.grpc.Status;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Locale;
import java.util.stream.Stream;
import org.ruvale.file.DailyLog;
import org.ruvale.security.Principal;
import org.ruvale.wire.SiteShareRequest;
import org.ruvale.wire.StandbyChunkRequest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The requests for shares that one replica has served or refused, as JSON lines in {@code
 * audit/YYYY-MM-DD.jsonl}. An entry is durable before any share leaves. Thread-safe.
 */
public final class AuditLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(AuditLog.class);
  private static final int MAX_TEXT_LENGTH = 2000;
  private static final DateTimeFormatter TIME_FORMAT =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

  private final String replica;
  private final InstantSource clock;
  private final DailyLog lines;

  public AuditLog(Path dataDirectory, String replica, InstantSource clock) {
    this.replica = replica;
    this.clock = clock;
    lines = new DailyLog(dataDirectory.resolve("audit"), ".jsonl", clock);
  }

  /** Records a request of {@code member}'s admitted query. */
  public void recordShares(Principal caller, SiteShareRequest request, String member) {
    appendEntry(describeRequest("shares_served", caller, request).put("member", member));
  }

  public void recordRefusal(Principal caller, SiteShareRequest request, String reason) {
    ObjectNode entry =
        describeRequest("shares_refused", caller, request).put("reason", truncateText(reason));
    LOGGER.warn("Refused shares to {}: {}", caller.name(), truncateText(reason));
    var _ = writeEntry(entry);
  }

  public void recordStandbyChunk(Principal caller, StandbyChunkRequest request) {
    appendEntry(
        createEntry("standby_shares_served", caller)
            .put("chunk_index", request.getChunkIndex())
            .put("row_count", request.getRowCount()));
  }

  /** Returns the lines of the UTC day {@code firstDate} and later ones. Close the stream. */
  @MustBeClosed
  Stream<String> readLines(LocalDate firstDate) throws IOException {
    return lines.readLines(firstDate);
  }

  private ObjectNode describeRequest(String event, Principal caller, SiteShareRequest request) {
    ObjectNode entry =
        createEntry(event, caller)
            .put("project", truncateText(request.getProject()))
            .put("query_id", truncateText(request.getQueryId()))
            .put("row_count", request.getWatermark());
    ArrayNode columns = entry.putArray("columns");
    request.getColumnsList().forEach(column -> columns.add(truncateText(column.getColumn())));
    return entry;
  }

  private ObjectNode createEntry(String event, Principal caller) {
    return JsonMapper.shared()
        .createObjectNode()
        .put("time", formatTime(clock.instant()))
        .put("event", event)
        .put("replica", replica)
        .put("operator", caller.organization())
        .put("worker", caller.name());
  }

  /** Throws {@code UNAVAILABLE} unless the entry is durable, so that another replica answers. */
  private void appendEntry(ObjectNode entry) {
    if (!writeEntry(entry)) {
      throw Status.UNAVAILABLE
          .withDescription("The replica cannot write its audit log")
          .asRuntimeException();
    }
  }

  private boolean writeEntry(ObjectNode entry) {
    String line = JsonMapper.shared().writeValueAsString(entry);
    try {
      lines.appendLine(line);
      lines.syncLines();
      return true;
    } catch (IOException e) {
      LOGGER.error("Cannot write the audit entry {}: {}", line, e.toString());
      return false;
    }
  }

  /** Formats {@code time} with a fixed width, so that lines sort by it. */
  static String formatTime(Instant time) {
    return TIME_FORMAT.format(time);
  }

  private static String truncateText(String text) {
    return Ascii.truncate(text, MAX_TEXT_LENGTH, "...");
  }
}
