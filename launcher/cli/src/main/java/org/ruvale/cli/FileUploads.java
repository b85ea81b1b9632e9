package org.ruvale.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.ruvale.client.RefusalException;
import org.ruvale.client.SiteClient;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Uploads the files of one command. In a rerun, the site refuses a file of which a later batch has
 * changed a record. If all such batches are later files of the command, then applying the files
 * again gives the stored records, so the file counts as replayed and nothing is undone.
 */
final class FileUploads {
  private static final String AMBIGUOUS_RETRY_CODE = "idempotency_key_required";

  private final SiteClient client;
  private final List<Path> files;
  private final Sender sender;
  private final Map<Path, String> earlierBatchIds = new HashMap<>();

  /** Sends one file to the site, and returns the receipt. */
  interface Sender {
    JsonNode sendFile(Path file, boolean isDryRun) throws IOException, InterruptedException;
  }

  FileUploads(SiteClient client, List<Path> files, Sender sender) {
    this.client = client;
    this.files = files;
    this.sender = sender;
  }

  JsonNode uploadFile(int index, boolean isDryRun) throws IOException, InterruptedException {
    try {
      return sender.sendFile(files.get(index), isDryRun);
    } catch (RefusalException refusal) {
      if (!refusal.getCode().equals(AMBIGUOUS_RETRY_CODE)
          || !isChangedOnlyByLaterFiles(refusal.getProblem(), index)) {
        throw refusal;
      }
      ObjectNode receipt =
          client.fetchBatch(refusal.getProblem().path("batch_id").asString()).asObject();
      if (isDryRun) {
        receipt.put("status", "valid");
        receipt.remove(List.of("epoch", "next_epoch_at", "deferred", "detail"));
      }
      return receipt.put("replayed", true);
    }
  }

  private boolean isChangedOnlyByLaterFiles(JsonNode problem, int index)
      throws IOException, InterruptedException {
    if (problem.path("read_differently").asBoolean(true)) {
      return false;
    }
    Set<String> batchIds = new HashSet<>();
    problem.path("later_batch_ids").forEach(batchId -> batchIds.add(batchId.asString()));
    for (Path file : files.subList(index + 1, files.size())) {
      if (!batchIds.isEmpty()) {
        batchIds.remove(findEarlierBatchId(file));
      }
    }
    return batchIds.isEmpty();
  }

  /** Returns the id under which the site has ingested {@code file}, or an empty string. */
  private String findEarlierBatchId(Path file) throws IOException, InterruptedException {
    String batchId = earlierBatchIds.get(file);
    if (batchId == null) {
      try {
        batchId = sender.sendFile(file, true).path("batch_id").asString("");
      } catch (RefusalException refusal) {
        if (refusal.isRetryable()) {
          throw refusal;
        }
        batchId = refusal.getProblem().path("batch_id").asString("");
      }
      earlierBatchIds.put(file, batchId);
    }
    return batchId;
  }
}
