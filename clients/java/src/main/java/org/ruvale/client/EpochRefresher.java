package org.ruvale.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;

/**
 * Runs a query on the newest epoch. The epoch's number stays in the profile until the result
 * arrives, so that a rerun after a crash repeats the same query and is not debited again.
 */
public record EpochRefresher(Profile profile, String project, GatewayClient client) {
  public QueryResponse runQuery(
      String query, QueryOptions options, Consumer<JsonNode> reportProgress)
      throws IOException, InterruptedException {
    Path directory = Files.createDirectories(profile.directory().resolve("pending"));
    Path file =
        directory.resolve(
            UUID.nameUUIDFromBytes((project + "\n" + query).getBytes(UTF_8)).toString());
    long epoch =
        Files.exists(file)
            ? Long.parseLong(Files.readString(file))
            : saveEpoch(file, client.fetchLatestEpoch());
    try {
      QueryResponse response =
          client.runQuery(query, epoch == 0 ? options : options.withEpoch(epoch), reportProgress);
      Files.deleteIfExists(file);
      return response;
    } catch (RefusalException refusal) {
      if (!refusal.isRetryable() || epoch == 0) {
        Files.deleteIfExists(file);
      }
      throw refusal;
    }
  }

  private static long saveEpoch(Path file, long epoch) throws IOException {
    Profile.replaceFile(file, Long.toString(epoch));
    return epoch;
  }
}
