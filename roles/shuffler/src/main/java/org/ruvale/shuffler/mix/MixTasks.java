package org.ruvale.shuffler.mix;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.ruvale.node.Failpoints;
import org.ruvale.node.TaskGroup;
import org.ruvale.security.SecretKeys;
import org.ruvale.shuffler.files.ShufflerFiles;
import org.ruvale.shuffler.ledger.LedgerFile;
import org.ruvale.shuffler.linkers.LinkerClient;
import org.ruvale.shuffler.runtime.ShufflerPool;
import org.ruvale.wire.LinkerMix;
import org.ruvale.wire.LinkerServiceGrpc;
import org.ruvale.wire.ShufflerBucketRequest;
import org.ruvale.wire.ShufflerMixRequest;
import org.ruvale.wire.ShufflerPart;
import org.ruvale.wire.ShufflerPreparedMix;
import org.ruvale.wire.ShufflerRunRequest;
import org.ruvale.wire.ShufflerRuns;
import org.ruvale.wire.ShufflerSendRequest;
import org.ruvale.wire.ShufflerSendResult;
import org.ruvale.wire.ShufflerTaskServiceGrpc;
import org.ruvale.wire.SiteCiphertextRun;

/** This shuffler's tasks that move ciphertexts from the sites to the linkers. Thread-safe. */
public final class MixTasks {
  private static final int MAX_PREPARED_MIX_COUNT = 24;
  private static final Duration MAX_PREPARED_TIME = Duration.ofMinutes(1);

  private final ShufflerFiles files;
  private final ShufflerPool pool;
  private final EncodingSource sites;
  private final RunFiles runFiles;
  private final Cache<ByteString, Mix> preparedMixes;

  private MixTasks(ShufflerFiles files, EncodingSource sites, Path scratchDirectory) {
    this.files = files;
    this.sites = sites;
    pool = files.getPool();
    runFiles = new RunFiles(scratchDirectory, pool);
    preparedMixes =
        pool.registerCache(
            CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .maximumSize(MAX_PREPARED_MIX_COUNT)
                .expireAfterWrite(MAX_PREPARED_TIME)
                .build());
  }

  public static void registerHandlers(
      ShufflerFiles files, EncodingSource sites, Path scratchDirectory) {
    MixTasks tasks = new MixTasks(files, sites, scratchDirectory);
    ShufflerPool pool = files.getPool();
    pool.registerHandler(ShufflerTaskServiceGrpc.getPrepareMixMethod(), tasks::prepareMix);
    pool.registerHandler(ShufflerTaskServiceGrpc.getSendMixMethod(), tasks::sendMix);
    pool.registerHandler(ShufflerTaskServiceGrpc.getWriteRunMethod(), tasks::writeRun);
    pool.registerHandler(ShufflerTaskServiceGrpc.getReadBucketMethod(), tasks.runFiles::readBucket);
    pool.registerHandler(ShufflerTaskServiceGrpc.getDeleteRunsMethod(), tasks.runFiles::deleteRuns);
  }

  private ShufflerPreparedMix prepareMix(ShufflerMixRequest request)
      throws IOException, InterruptedException {
    Mix mix = createMix(request);
    var response =
        ShufflerPreparedMix.newBuilder()
            .setShuffler(pool.getSelfName())
            .setDigest(mix.digest())
            .setRowCount(mix.rowIds().length)
            .setReplacements(mix.replacements())
            .addAllWithdrawnIndexes(mix.withdrawnIndexes());
    if (mix.rowIds().length > 0) {
      response.setLedgerDigest(
          files.writeFile(LedgerFile.encodeSerials(mix.recordTokens(), mix.rowIds())));
      preparedMixes.put(mix.digest(), mix);
    }
    Failpoints.hit("shuffler.mix-prepared");
    return response.build();
  }

  private ShufflerSendResult sendMix(ShufflerSendRequest request)
      throws IOException, InterruptedException {
    Mix prepared = preparedMixes.asMap().remove(request.getDigest());
    Mix mix = prepared != null ? prepared : createMix(request.getMix());
    if (!mix.digest().equals(request.getDigest())) {
      throw new IOException("A repeated mix has another digest");
    }
    LinkerMix message =
        request.getHeader().toBuilder()
            .setRecordTokens(mix.recordTokens())
            .setCiphertexts(mix.ciphertexts())
            .build();
    try {
      pool.callPeer(
          request.getLinker(),
          channel ->
              LinkerServiceGrpc.newBlockingStub(channel)
                  .withDeadlineAfter(LinkerClient.CALL_TIMEOUT)
                  .stageMix(message));
    } catch (StatusRuntimeException e) {
      return ShufflerSendResult.newBuilder().setFailure(e.toString()).build();
    }
    Failpoints.hit("shuffler.mix-sent");
    return ShufflerSendResult.getDefaultInstance();
  }

  private ShufflerRuns writeRun(ShufflerRunRequest request)
      throws IOException, InterruptedException {
    runFiles.writeRun(
        request,
        concatenateRows(
            request.getPartsList(), part -> concatenateRows(part.getPullsList(), this::pullRows)));
    return ShufflerRuns.newBuilder()
        .setShuffler(pool.getSelfName())
        .setShuffleId(request.getShuffleId())
        .addRunIndexes(request.getRunIndex())
        .build();
  }

  private Mix createMix(ShufflerMixRequest request) throws IOException, InterruptedException {
    List<MixRow> rows =
        request.hasPart()
            ? concatenateRows(request.getPart().getPullsList(), this::pullRows)
            : concatenateRows(request.getRunsList(), runs -> readBucket(runs, request));
    rows.sort(Comparator.comparingLong(MixRow::rowId));
    return Mix.shuffleRows(
        rows,
        request.getMixesWithdrawnRecords(),
        SecretKeys.createKey(Hashing.sha256().hashBytes(request.getNonce().toByteArray())));
  }

  private List<MixRow> pullRows(ShufflerPart.Pull pull) throws IOException, InterruptedException {
    List<SiteCiphertextRun> runs =
        pull.getChunksCount() == 0
            ? sites.pullRows(pull.getSiteIndex(), pull.getRows())
            : StoredCiphertexts.readChunks(pool, pull.getChunksList(), pull.getRows());
    List<MixRow> rows = new ArrayList<>();
    MixRow.unpackRuns(pull.getSiteIndex(), runs, rows);
    return rows;
  }

  private List<MixRow> readBucket(ShufflerRuns runs, ShufflerMixRequest request)
      throws IOException, InterruptedException {
    return RunFiles.parseRows(
        pool.callShuffler(
            runs.getShuffler(),
            ShufflerTaskServiceGrpc.getReadBucketMethod(),
            ShufflerBucketRequest.newBuilder()
                .setRuns(runs)
                .setBucket(request.getBucket())
                .build()),
        request.getStartsGeneration());
  }

  /** Reads all {@code inputs} concurrently. */
  private static <I> List<MixRow> concatenateRows(
      List<I> inputs, TaskGroup.Task<I, List<MixRow>> readRows)
      throws IOException, InterruptedException {
    try (TaskGroup tasks = new TaskGroup()) {
      List<MixRow> rows = new ArrayList<>();
      TaskGroup.awaitResults(
              inputs.stream().map(input -> tasks.startTask(() -> readRows.runTask(input))).toList())
          .forEach(rows::addAll);
      return rows;
    }
  }
}
