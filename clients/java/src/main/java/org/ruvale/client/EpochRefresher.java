package org.ruvale.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;

/**
 * Runs a query on the newest epoch. The epoch's number stays in the profile until {@link
 * #confirmDelivery}, so that a rerun after a failure returns the result that is already paid for.
 */
public record EpochRefresher(Profile profile, String project, GatewayClient client) {
  /** The content of a file in {@code pending/}. Release 0.2.0 wrote no {@code queryId}. */
  private record PendingRefresh(Path file, long epoch, String queryId) {}

  /** With {@code options.dryRun()}, reports on the same epoch and changes no file. */
  public QueryResponse runQuery(
      String query, QueryOptions options, Consumer<JsonNode> reportProgress)
      throws IOException, InterruptedException {
    long epoch = selectEpoch(query, options);
    if (epoch == 0) {
      return client.runQuery(query, options, reportProgress);
    }
    if (!options.dryRun()) {
      String queryId = previewQuery(query, options, epoch).path("query_id").asString();
      Profile.replaceFile(getPendingFile(query), epoch + " " + queryId);
    }
    try {
      return client.runQuery(query, options.withEpoch(epoch), reportProgress);
    } catch (RefusalException refusal) {
      // Only the ledger's final refusal proves that no paid result can follow.
      if (!refusal.isRetryable() && refusal.getProblem().has("query_id")) {
        Files.deleteIfExists(getPendingFile(query));
      }
      throw refusal;
    }
  }

  /** Records that the user has received {@code result} of {@code query}, in any formatting. */
  public void confirmDelivery(String query, JsonNode result) throws IOException {
    for (PendingRefresh pending : listPendingRefreshes()) {
      if (pending.epoch() == result.path("epoch").asLong() && isSameQuery(pending, query, result)) {
        Files.deleteIfExists(pending.file());
      }
    }
  }

  /** {@code document} is a result or a dry run of {@code query} at the pending epoch. */
  private boolean isSameQuery(PendingRefresh pending, String query, JsonNode document) {
    return pending.file().equals(getPendingFile(query))
        || pending.queryId().equals(document.path("query_id").asString());
  }

  /**
   * Returns the epoch of a pending refresh of this query, in any formatting, if the ledger has a
   * debit for it; else the newest epoch, or 0 if none.
   */
  private long selectEpoch(String query, QueryOptions options)
      throws IOException, InterruptedException {
    Map<Long, JsonNode> previews = new HashMap<>();
    for (PendingRefresh pending : listPendingRefreshes()) {
      if (!previews.containsKey(pending.epoch())) {
        previews.put(pending.epoch(), previewQuery(query, options, pending.epoch()));
      }
      JsonNode preview = previews.get(pending.epoch());
      if (preview.path("free").asBoolean(false) && isSameQuery(pending, query, preview)) {
        return pending.epoch();
      }
    }
    long latestEpoch = client.fetchLatestEpoch();
    long pinnedEpoch = client.fetchProject().path("pinned_epoch").asLong(latestEpoch);
    if (pinnedEpoch != latestEpoch) {
      throw new IOException(
          "project %s is pinned to epoch %d; to run on the newest epoch, add `epoch: %d` to the query and omit --refresh"
              .formatted(project, pinnedEpoch, latestEpoch));
    }
    return latestEpoch;
  }

  private JsonNode previewQuery(String query, QueryOptions options, long epoch)
      throws IOException, InterruptedException {
    return client
        .runQuery(query, new QueryOptions(epoch, true, options.timeout()), _ -> {})
        .parseBody();
  }

  private List<PendingRefresh> listPendingRefreshes() throws IOException {
    List<PendingRefresh> refreshes = new ArrayList<>();
    // The pattern excludes the temporary files of Profile.replaceFile.
    try (DirectoryStream<Path> files = Files.newDirectoryStream(getPendingDirectory(), "[!.]*")) {
      for (Path file : files) {
        readPendingRefresh(file).ifPresent(refreshes::add);
      }
    } catch (NoSuchFileException e) {
      return List.of();
    }
    return refreshes;
  }

  private static Optional<PendingRefresh> readPendingRefresh(Path file) throws IOException {
    try {
      String[] fields = Files.readString(file).split(" ", 2);
      return Optional.of(
          new PendingRefresh(file, Long.parseLong(fields[0]), fields.length > 1 ? fields[1] : ""));
    } catch (NoSuchFileException e) {
      return Optional.empty();
    }
  }

  private Path getPendingDirectory() {
    return profile.directory().resolve("pending");
  }

  private Path getPendingFile(String query) {
    UUID name = UUID.nameUUIDFromBytes((project + "\n" + query).getBytes(UTF_8));
    return getPendingDirectory().resolve(name.toString());
  }
}
