package org.ruvale.site.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.javalin.config.JavalinConfig;
import io.javalin.http.Context;
import java.io.IOException;
import java.io.OutputStream;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.ruvale.controlclient.AuditEntries;
import org.ruvale.controlclient.ProjectClient;
import org.ruvale.controlclient.QueryStates;
import org.ruvale.error.ErrorCode;
import org.ruvale.error.RefusedException;
import org.ruvale.node.QueryParameters;
import org.ruvale.wire.ControlProject;
import org.ruvale.wire.ControlQuery;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The audit routes of a site's HTTPS API. Both answer with JSON lines. */
public record AuditApi(AuditLog auditLog, ProjectClient projects, InstantSource clock) {
  private static final String CONTENT_TYPE = "application/x-ndjson";
  private static final int DEFAULT_DAY_COUNT = 7;
  private static final int PAGE_SIZE = 100;

  public void configureRoutes(JavalinConfig config) {
    config.routes.get("/v1/audit/requests", this::getRequests);
    config.routes.get("/v1/audit/queries", this::getQueries);
  }

  private void getRequests(Context request) throws IOException {
    try (Stream<String> lines = auditLog.readLines(parseFirstDate(request))) {
      OutputStream output = request.contentType(CONTENT_TYPE).outputStream();
      for (Iterator<String> iterator = lines.iterator(); iterator.hasNext(); ) {
        output.write((iterator.next() + "\n").getBytes(UTF_8));
      }
    }
  }

  /** The ledger also has the queries that cached or standby shares answered without the site. */
  private void getQueries(Context request) throws IOException {
    long sinceMillis =
        parseFirstDate(request).atStartOfDay(ZoneOffset.UTC).toInstant().toEpochMilli();
    // The response starts only when it is complete, so a failure of control cannot truncate it.
    Path file = Files.createTempFile("ruvale-audit", ".jsonl");
    try {
      try (Writer lines = Files.newBufferedWriter(file)) {
        writeQueries(sinceMillis, lines);
      }
      request.contentType(CONTENT_TYPE).result(Files.newInputStream(file));
    } finally {
      Files.delete(file);
    }
  }

  private void writeQueries(long sinceMillis, Writer lines) throws IOException {
    for (ControlProject project : projects.listProjects()) {
      List<ControlQuery> page =
          projects.listQueries(project.getName(), 0, PAGE_SIZE).getQueriesList();
      while (page.stream()
          .anyMatch(query -> QueryStates.getHistoryTimeMillis(query) >= sinceMillis)) {
        for (ControlQuery query : page) {
          if (!query.getId().isEmpty() && query.getSubmittedAtMillis() >= sinceMillis) {
            lines.write(describeQuery(query) + "\n");
          }
        }
        page =
            projects
                .listQueries(project.getName(), page.getLast().getAdmissionIndex(), PAGE_SIZE)
                .getQueriesList();
      }
    }
  }

  private static ObjectNode describeQuery(ControlQuery query) {
    return JsonMapper.shared()
        .createObjectNode()
        .put("time", AuditLog.formatTime(Instant.ofEpochMilli(query.getSubmittedAtMillis())))
        .put("event", "query")
        .put("project", query.getProject())
        .setAll(AuditEntries.describeQuery(query));
  }

  private LocalDate parseFirstDate(Context request) {
    String since = QueryParameters.parseRequest(request).getValue("since");
    try {
      return since == null
          ? LocalDate.ofInstant(clock.instant(), ZoneOffset.UTC).minusDays(DEFAULT_DAY_COUNT)
          : LocalDate.parse(since);
    } catch (DateTimeParseException e) {
      throw new RefusedException(
          ErrorCode.INVALID_REQUEST, "since is '" + since + "'; expected YYYY-MM-DD");
    }
  }
}
