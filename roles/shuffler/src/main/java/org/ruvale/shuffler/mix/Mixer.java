package org.ruvale.shuffler.mix;

import com.google.common.collect.ImmutableSet;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.Optional;
import java.util.stream.IntStream;
import org.ruvale.node.Failpoints;
import org.ruvale.node.TaskGroup;
import org.ruvale.shuffler.ledger.Generation;
import org.ruvale.shuffler.ledger.LedgerWriter;
import org.ruvale.shuffler.linkers.LinkerClient;
import org.ruvale.shuffler.runtime.OrderedTasks;
import org.ruvale.shuffler.runtime.ShufflerPool;
import org.ruvale.wire.LinkerMix;
import org.ruvale.wire.LinkerPosition;
import org.ruvale.wire.ShufflerGeneration;
import org.ruvale.wire.ShufflerMixRequest;
import org.ruvale.wire.ShufflerPreparedMix;
import org.ruvale.wire.ShufflerSendRequest;
import org.ruvale.wire.ShufflerTaskServiceGrpc;

/**
 * Moves rows from the sites to the linkers in a pipeline of bounded mixes, which the shufflers take
 * turns to carry. Linkers see each record's mix, so it must not depend on the record's site.
 *
 * @param beforeFirstMix runs once a first mix is pulled, before it is sent
 */
public record Mixer(
    EncodingSource source,
    LinkerClient linkers,
    ShufflerPool pool,
    int maxMixRows,
    Runnable beforeFirstMix) {
  /** A mix fits in one message, also with a small network's blocks and all extra identifiers. */
  public static final int DEFAULT_MAX_MIX_ROWS = 56_000;

  private static final int PREFETCHED_MIXES_PER_SHUFFLER = 3;

  /** Of the maximum. At the default, that is 15 standard deviations of a bucket's size below it. */
  private static final double MEAN_BUCKET_FRACTION = 15.0 / 16;

  /** The rows of a sequence of mixes. */
  private interface MixInputs {
    ShufflerMixRequest describeMix(int index) throws IOException;

    /** Restores the rows that a failed shuffler had, or throws {@code failure}. */
    default void recoverRows(StatusRuntimeException failure)
        throws IOException, InterruptedException {
      throw failure;
    }
  }

  private record PreparedMix(int index, ShufflerPreparedMix summary) {}

  public Mixer withSource(EncodingSource newSource, Runnable callback) {
    return new Mixer(newSource, linkers, pool, maxMixRows, callback);
  }

  /**
   * Mixes the new rows of an epoch. Each mix has the same fraction of every site's rows. The same
   * arguments give the same mixes, on any shufflers. The result's new withdrawals are undisclosed.
   *
   * @param nonce decides the order within each mix, so only shufflers may know it
   */
  public Generation mixRows(RowRange range, ByteString nonce)
      throws IOException, InterruptedException {
    int mixCount = range.countParts(maxMixRows);
    return sendMixes(
        range,
        mixCount,
        index ->
            ShufflerMixRequest.newBuilder()
                .setNonce(nonce)
                .setPart(range.describePart(source, index, mixCount))
                .build());
  }

  /**
   * Mixes rows that linkers may have seen before, in one uniform shuffle of all of them. Mixes that
   * followed the sites' logs would let a linker match records with those of earlier mixes.
   */
  public Generation remixRows(RowRange range) throws IOException, InterruptedException {
    return remixRows(range, false);
  }

  /**
   * Mixes likewise.
   *
   * @param mixesWithdrawnRecords whether a record that {@code range} adds and withdraws is mixed,
   *     as cover for other sites. Its withdrawal is then undisclosed
   */
  public Generation remixRows(RowRange range, boolean mixesWithdrawnRecords)
      throws IOException, InterruptedException {
    int mixCount = range.countParts((int) Math.ceil(maxMixRows * MEAN_BUCKET_FRACTION));
    ByteString nonce = createNonce();
    try (var shuffle =
        new ExternalShuffle(pool, mixCount, index -> range.describePart(source, index, mixCount))) {
      shuffle.writeAllRuns();
      return sendMixes(
          range,
          mixCount,
          new MixInputs() {
            @Override
            public ShufflerMixRequest describeMix(int index) throws IOException {
              return ShufflerMixRequest.newBuilder()
                  .setNonce(nonce)
                  .addAllRuns(shuffle.listRuns())
                  .setBucket(index)
                  .setMixesWithdrawnRecords(mixesWithdrawnRecords)
                  .setStartsGeneration(range.base().getPosition().getSerialCount() == 0)
                  .build();
            }

            @Override
            public void recoverRows(StatusRuntimeException failure)
                throws IOException, InterruptedException {
              shuffle.rewriteLostRuns();
            }
          });
    }
  }

  public static ByteString createNonce() {
    byte[] nonce = new byte[16];
    new SecureRandom().nextBytes(nonce);
    return ByteString.copyFrom(nonce);
  }

  private Generation sendMixes(RowRange range, int mixCount, MixInputs inputs)
      throws IOException, InterruptedException {
    Generation base = range.base();
    ShufflerGeneration.Builder state = base.state().toBuilder();
    try (TaskGroup tasks = new TaskGroup();
        LedgerWriter ledger = new LedgerWriter(pool, base)) {
      MixPipeline pipeline = new MixPipeline(linkers, tasks);
      OrderedTasks.Sink<PreparedMix> sink =
          mix -> {
            if (mix.index() == 0) {
              beforeFirstMix.run();
            }
            ledger.appendMix(mix.summary());
            if (mix.summary().getRowCount() > 0) {
              LinkerMix header =
                  createHeader(mix.summary(), state.getPosition(), state.getKeyVersion());
              pipeline.sendMix(
                  header,
                  (linker, shardMask) ->
                      stageMix(
                          inputs, mix, linker, header.toBuilder().setShardMask(shardMask).build()));
              state.setPosition(header.getPosition());
            }
          };
      try (var mixes =
          new OrderedTasks<>(
              PREFETCHED_MIXES_PER_SHUFFLER * pool.listLiveShufflers().size(), sink)) {
        for (int index : IntStream.range(0, mixCount).toArray()) {
          mixes.submitTask(() -> prepareMix(inputs, index));
        }
        mixes.awaitCompletion();
      }
      state.clearLedgerFiles().addAllLedgerFiles(ledger.finishLedger());
      state.addAllUndisclosedWithdrawals(ledger.listWithdrawalRanges());
      pipeline.awaitCompletion();
    }
    Failpoints.hit("shuffler.mixes-sent");
    range
        .setEndRows(state)
        .setNetworkSize(range.networkRowCount())
        .setRemovalCount(base.ledger().getRemovalCount());
    return new Generation(state.build(), base.ledger());
  }

  private PreparedMix prepareMix(MixInputs inputs, int index)
      throws IOException, InterruptedException {
    return new PreparedMix(
        index,
        runWithRecovery(
            inputs,
            index,
            request ->
                pool.runTask(
                    pool.selectShuffler(index),
                    ShufflerTaskServiceGrpc.getPrepareMixMethod(),
                    request)));
  }

  /**
   * Has the shuffler of {@code mix} send it, or this one if only that one's link to {@code linker}
   * has failed. Returns the linker's failure, if any.
   */
  private Optional<String> stageMix(
      MixInputs inputs, PreparedMix mix, String linker, LinkerMix header)
      throws IOException, InterruptedException {
    var task =
        ShufflerSendRequest.newBuilder()
            .setDigest(mix.summary().getDigest())
            .setLinker(linker)
            .setHeader(header);
    String failure = "";
    for (String shuffler : ImmutableSet.of(mix.summary().getShuffler(), pool.getSelfName())) {
      failure =
          runWithRecovery(
                  inputs,
                  mix.index(),
                  request ->
                      pool.runTask(
                          shuffler,
                          ShufflerTaskServiceGrpc.getSendMixMethod(),
                          task.setMix(request).build()))
              .getFailure();
      if (failure.isEmpty() || !linkers.health().isLive(linker)) {
        break;
      }
    }
    return failure.isEmpty() ? Optional.empty() : Optional.of(failure);
  }

  private static <R> R runWithRecovery(
      MixInputs inputs, int index, TaskGroup.Task<ShufflerMixRequest, R> task)
      throws IOException, InterruptedException {
    try {
      return task.runTask(inputs.describeMix(index));
    } catch (StatusRuntimeException e) {
      inputs.recoverRows(e);
      return task.runTask(inputs.describeMix(index));
    }
  }

  private LinkerMix createHeader(ShufflerPreparedMix mix, LinkerPosition previous, int keyVersion) {
    long mixId =
        Hashing.hmacSha256(mix.getDigest().toByteArray())
            .newHasher()
            .putInt(keyVersion)
            .putBytes(previous.toByteArray())
            .hash()
            .asLong();
    return LinkerMix.newBuilder()
        .setLeaseToken(linkers.leaseToken())
        .setPreviousPosition(previous)
        .setPosition(
            previous.toBuilder()
                .setMixCount(previous.getMixCount() + 1)
                .setMixId(mixId)
                .setSerialCount(previous.getSerialCount() + mix.getRowCount()))
        .setKeyVersion(keyVersion)
        .putAllWrappedKeys(source.getWrappedKeys(keyVersion))
        .build();
  }
}
