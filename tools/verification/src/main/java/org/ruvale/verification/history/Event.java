package org.ruvale.verification.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.ruvale.config.Role;
import tools.jackson.databind.JsonNode;

/** One line of a history file. All times are milliseconds of the recorder's monotonic clock. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
sealed interface Event {
  /** The first event. */
  record Header(int formatVersion, long seed, long personCount, List<String> sites)
      implements Event {}

  /**
   * A batch that is about to be sent. A site's staff send the next one only when this one is
   * committed, so {@code index} is its position in the site's log.
   *
   * @param file relative to the history's directory
   */
  record Upload(long start, String site, int index, String file, long rowCount) implements Event {}

  /**
   * A site's answer about a batch.
   *
   * @param outcome the batch's status, a refusal's code, or {@link History#NO_ANSWER}
   * @param epoch 0 unless the batch is published
   */
  record Receipt(
      long start,
      long end,
      String site,
      int index,
      String outcome,
      String batchId,
      long rowCount,
      long epoch)
      implements Event {
    static final String COMMITTED = "committed";
    static final String ACKNOWLEDGED = "acknowledged";
    static final String PUBLISHED = "published";

    boolean hasOutcome(String expected) {
      return outcome.equals(expected);
    }
  }

  /**
   * A batch that its site reported as acknowledged, and not yet as published.
   *
   * @param latestEpoch the latest that was cut, from a linearizable read after that report
   */
  record Acknowledgement(String site, int index, long latestEpoch) implements Event {}

  /** An epoch whose new rows the linkers saw in ordinary mixes, while no site had a mix delay. */
  record ScheduledEpoch(long epoch) implements Event {}

  /** A published epoch as control reports it. Its links are in a {@link LinkFiles link file}. */
  record Publication(long end, long epoch, List<Long> rowCounts, String digest) implements Event {}

  /** The rows of a site's deferred batch that an epoch lacks; {@code endRow} is exclusive. */
  record DeferredRows(long epoch, String site, int index, long firstRow, long endRow)
      implements Event {}

  /** A project with its budget. */
  record Grant(String project, BigDecimal epsilon, BigDecimal delta) implements Event {}

  /**
   * A submitted query and what the client got.
   *
   * @param outcome {@link #RELEASED}, a refusal's code, or {@link History#NO_ANSWER}
   * @param body the result, the problem document or the client's error message
   */
  record Answer(
      long start, long end, Submission submission, long timeoutMillis, String outcome, String body)
      implements Event {
    static final String RELEASED = "released";

    boolean hasResult() {
      return outcome.equals(RELEASED);
    }

    JsonNode parseBody() {
      return History.JSON.readTree(body);
    }

    long parseEpoch() {
      return parseBody().path("epoch").asLong();
    }

    String parseQueryId() {
      return parseBody().path("query_id").asString();
    }
  }

  /** The answer to {@code GET /v1/projects/PROJECT}. */
  record Balance(long start, long end, String project, JsonNode document) implements Event {}

  /** The ids of a project's debited queries, once none is running, with its final budget. */
  record Audit(String project, List<String> debitedIds, JsonNode document) implements Event {}

  /** The chunks that workers evaluated on each compaction route while faults occurred. */
  record Routes(Map<String, Long> chunkCounts) implements Event {}

  /** An injected fault, from its start until it was undone. */
  record Injection(long start, long end, String name, List<String> nodes, String detail)
      implements Event {}

  /** The time for which a whole organization was down, and what had to go on meanwhile. */
  record Outage(long start, long end, String organization, String mode, Set<Service> services)
      implements Event {
    enum Service {
      /** No query of the other sites is refused for a failure, and a new one is released. */
      QUERIES,
      /** The same for the queries that include the organization, if it is a site. */
      QUERIES_OF_ALL_SITES,
      /** A new batch is committed. */
      COMMITS,
      /** A new batch is acknowledged. */
      ACKNOWLEDGEMENTS,
      /** An epoch is cut and published. */
      EPOCHS
    }
  }

  /**
   * The first time that a kind of marker was found in one of a node's channels.
   *
   * @param site the site that the marker belongs to, or empty if several sites have it
   */
  record Sighting(
      String node,
      Role role,
      String organization,
      Markers.Channel channel,
      Markers.Kind kind,
      String site,
      String location)
      implements Event {}

  /** The network did not recover from its faults, or could not be observed. */
  record Failure(long end, String message) implements Event {}
}
