package org.ruvale.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.UUID;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;

/**
 * Runs a query on the newest epoch. The epoch's number stays in the profile until {@link
 * #confirmDelivery}, so that a rerun after a failure returns the result that is already paid for.
 */
public record EpochRefresher(Profile profile, String project, GatewayClient client) {
  /** With {@code options.dryRun()}, reports on the same epoch and changes no file. */
  public QueryResponse runQuery(
      String query, QueryOptions options, Consumer<JsonNode> reportProgress)
      throws IOException, InterruptedException {
    long epoch = selectEpoch(query, options);
    if (epoch == 0) {
      return client.runQuery(query, options, reportProgress);
    }
    if (!options.dryRun()) {
      Profile.replaceFile(getPendingFile(query), Long.toString(epoch));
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

  /** Records that the user has received the result of {@code query} at {@code epoch}. */
  public void confirmDelivery(String query, long epoch) throws IOException {
    if (readPendingEpoch(query) == epoch) {
      Files.deleteIfExists(getPendingFile(query));
    }
  }

  /** Returns the pending epoch if the ledger has a debit for it, else the newest, or 0 if none. */
  private long selectEpoch(String query, QueryOptions options)
      throws IOException, InterruptedException {
    long pendingEpoch = readPendingEpoch(query);
    if (pendingEpoch != 0) {
      var dryRun = new QueryOptions(pendingEpoch, true, options.timeout());
      if (client.runQuery(query, dryRun, _ -> {}).parseBody().path("free").asBoolean(false)) {
        return pendingEpoch;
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

  private long readPendingEpoch(String query) throws IOException {
    try {
      return Long.parseLong(Files.readString(getPendingFile(query)));
    } catch (NoSuchFileException e) {
      return 0;
    }
  }

  private Path getPendingFile(String query) {
    UUID name = UUID.nameUUIDFromBytes((project + "\n" + query).getBytes(UTF_8));
    return profile.directory().resolve("pending").resolve(name.toString());
  }
}
