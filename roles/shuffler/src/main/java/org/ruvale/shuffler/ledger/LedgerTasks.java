package org.ruvale.shuffler.ledger;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.ruvale.node.TaskGroup;
import org.ruvale.shuffler.files.FileCache;
import org.ruvale.shuffler.files.KeyIndex;
import org.ruvale.shuffler.files.ShufflerFiles;
import org.ruvale.shuffler.runtime.OrderedTasks;
import org.ruvale.shuffler.runtime.ShufflerPool;
import org.ruvale.wire.ShufflerFileRequest;
import org.ruvale.wire.ShufflerLedgerMerge;
import org.ruvale.wire.ShufflerLedgerPart;
import org.ruvale.wire.ShufflerLedgerRequest;
import org.ruvale.wire.ShufflerRemovals;
import org.ruvale.wire.ShufflerRowIds;
import org.ruvale.wire.ShufflerTaskServiceGrpc;
import org.ruvale.wire.ShufflerTokens;

/** This shuffler's tasks on ledger files. Thread-safe. */
public final class LedgerTasks {
  private static final int CONCURRENT_FILE_COUNT = 8;

  private final ShufflerFiles files;
  private final FileCache<LedgerFile> cache;

  private LedgerTasks(ShufflerFiles files) {
    this.files = files;
    cache = new FileCache<>(files.getPool(), digest -> new LedgerFile(files.readFile(digest)));
  }

  public static void registerHandlers(ShufflerFiles files) {
    LedgerTasks tasks = new LedgerTasks(files);
    ShufflerPool pool = files.getPool();
    pool.registerHandler(ShufflerTaskServiceGrpc.getMergeLedgerFilesMethod(), tasks::mergeFiles);
    pool.registerHandler(ShufflerTaskServiceGrpc.getReadRemovalsMethod(), tasks::readRemovals);
    pool.registerHandler(ShufflerTaskServiceGrpc.getReadRowIdsMethod(), tasks::readRowIds);
    pool.registerHandler(ShufflerTaskServiceGrpc.getFindTokensMethod(), tasks::findTokens);
  }

  private ShufflerFileRequest mergeFiles(ShufflerLedgerMerge merge)
      throws IOException, InterruptedException {
    List<ByteBuffer> serials = new ArrayList<>();
    try (var reads = new OrderedTasks<ByteBuffer>(CONCURRENT_FILE_COUNT, serials::add)) {
      for (ShufflerLedgerPart part : merge.getFilesList()) {
        reads.submitTask(() ->
            new LedgerFile(files.readFile(part.getDigest())).sliceSerials(countSerials(part)));
      }
      reads.awaitCompletion();
    }
    byte[] content = LedgerFile.concatenateSerials(serials, merge.getRemovalsList());
    return ShufflerFileRequest.newBuilder().setDigest(files.writeFile(content)).build();
  }

  private ShufflerRemovals readRemovals(ShufflerLedgerPart part) throws IOException {
    ShufflerRemovals.Builder removals = ShufflerRemovals.newBuilder();
    ByteBuffer buffer = cache.getContent(part.getDigest()).sliceRemovals(countSerials(part));
    while (buffer.hasRemaining()) {
      removals.addSerials(buffer.getInt());
    }
    return removals.build();
  }

  private ShufflerRowIds readRowIds(ShufflerLedgerRequest request)
      throws IOException, InterruptedException {
    ShufflerRowIds.Builder rowIds = ShufflerRowIds.newBuilder();
    TaskGroup.mapConcurrently(request.getFilesList(), CONCURRENT_FILE_COUNT, this::selectRowIds)
        .forEach(rowIds::mergeFrom);
    return rowIds.build();
  }

  private ShufflerRowIds selectRowIds(ShufflerLedgerPart part) throws IOException {
    LedgerFile file = cache.getContent(part.getDigest());
    ShufflerRowIds.Builder rowIds = ShufflerRowIds.newBuilder();
    for (int index = 0; index < part.getSelectedSerialsCount(); index++) {
      rowIds.addRowIds(file.getKeyedRowId(part.getSelectedSerials(index) - part.getFirstSerial()));
    }
    return rowIds.build();
  }

  private ShufflerTokens findTokens(ShufflerLedgerRequest request)
      throws IOException, InterruptedException {
    KeyIndex keys = new KeyIndex(request.getTokenLowsCount(), request::getTokenLows);
    ShufflerTokens.Builder matches = ShufflerTokens.newBuilder();
    TaskGroup.mapConcurrently(
            request.getFilesList(), CONCURRENT_FILE_COUNT, part -> scanTokens(part, keys))
        .forEach(matches::mergeFrom);
    return matches.build();
  }

  private ShufflerTokens scanTokens(ShufflerLedgerPart part, KeyIndex keys) throws IOException {
    LedgerFile file = cache.getContent(part.getDigest());
    ShufflerTokens.Builder matches = ShufflerTokens.newBuilder();
    int serialCount = countSerials(part);
    for (int index = 0; index < serialCount; index++) {
      long tokenLow = file.getTokenLow(index);
      if (keys.findIndex(tokenLow) != KeyIndex.ABSENT) {
        matches
            .addTokenHighs(file.getTokenHigh(index))
            .addTokenLows(tokenLow)
            .addSerials(part.getFirstSerial() + index);
      }
    }
    return matches.build();
  }

  private static int countSerials(ShufflerLedgerPart part) {
    return part.getEndSerial() - part.getFirstSerial();
  }
}
