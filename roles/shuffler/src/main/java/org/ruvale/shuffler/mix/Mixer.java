package org.ruvale.shuffler.mix;

import com.google.common.hash.Hashing;
import com.google.crypto.tink.util.SecretBytes;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongPredicate;
import org.ruvale.protocol.node.Failpoints;
import org.ruvale.protocol.node.TaskGroup;
import org.ruvale.protocol.security.SecretKeys;
import org.ruvale.protocol.wire.LinkerMix;
import org.ruvale.protocol.wire.LinkerPosition;
import org.ruvale.protocol.wire.ShufflerGeneration;
import org.ruvale.shuffler.ledger.Generation;
import org.ruvale.shuffler.ledger.RecordLedger;
import org.ruvale.shuffler.linkers.LinkerClient;

/**
 * Moves rows from the sites to the linkers in a pipeline of bounded mixes. Linkers see each
 * record's mix, so it must not depend on the record's site.
 *
 * @param mixKey a secret that all shufflers share
 * @param scratchDirectory for the buckets of {@link #remixRows}
 * @param beforeFirstMix runs once a first mix is pulled, before it is sent
 */
public record Mixer(
    EncodingSource source,
    LinkerClient linkers,
    SecretBytes mixKey,
    int maxMixRows,
    Path scratchDirectory,
    Runnable beforeFirstMix) {
  /** With ciphertexts of up to 1,000 bytes, a mix fits in one message. */
  public static final int DEFAULT_MAX_MIX_ROWS = 64_000;

  private static final int PREFETCHED_MIX_COUNT = 6;

  /** Of the maximum. At the default, that is 16 standard deviations of a bucket's size below it. */
  private static final double MEAN_BUCKET_FRACTION = 15.0 / 16;

  private interface Producer<T> {
    T produceItem(int index) throws IOException, InterruptedException;
  }

  private interface Sink<T> {
    void acceptItem(T item) throws IOException, InterruptedException;
  }

  public Mixer withSource(EncodingSource newSource, Runnable callback) {
    return new Mixer(newSource, linkers, mixKey, maxMixRows, scratchDirectory, callback);
  }

  /**
   * Mixes the new rows of an epoch. Each mix has the same fraction of every site's rows. The same
   * arguments give the same mixes, on any shuffler.
   */
  public Generation mixRows(RowRange range, ByteString nonce)
      throws IOException, InterruptedException {
    int mixCount = range.countParts(maxMixRows);
    return sendMixes(
        range, mixCount, nonce, index -> range.pullPart(source, index, mixCount, _ -> true));
  }

  /**
   * Mixes rows that linkers may have seen before, in one uniform shuffle of all of them. Mixes that
   * followed the sites' logs would let a linker match records with those of earlier mixes.
   *
   * @param isIncluded selects rows by row id
   */
  public Generation remixRows(RowRange range, LongPredicate isIncluded)
      throws IOException, InterruptedException {
    int mixCount = range.countParts((int) Math.ceil(maxMixRows * MEAN_BUCKET_FRACTION));
    try (TokenBuckets buckets = new TokenBuckets(scratchDirectory, mixCount)) {
      prefetchItems(
          mixCount,
          index -> range.pullPart(source, index, mixCount, isIncluded),
          buckets::appendRows);
      buckets.finishWriting();
      return sendMixes(range, mixCount, createNonce(), buckets::takeBucket);
    }
  }

  public static ByteString createNonce() {
    byte[] nonce = new byte[16];
    new SecureRandom().nextBytes(nonce);
    return ByteString.copyFrom(nonce);
  }

  private Generation sendMixes(
      RowRange range, int mixCount, ByteString nonce, Producer<List<MixRow>> rowsByMix)
      throws IOException, InterruptedException {
    Generation base = range.base();
    SecretBytes key =
        SecretKeys.createKey(SecretKeys.createHmac(mixKey).hashBytes(nonce.toByteArray()));
    RecordLedger ledger = base.ledger();
    base.rollBackLedger();
    ledger.ensureCapacity(Math.toIntExact(ledger.getSerialCount() + range.countRows()));
    ShufflerGeneration.Builder state = base.state().toBuilder();
    try (TaskGroup tasks = new TaskGroup()) {
      MixPipeline pipeline = new MixPipeline(linkers, base.getPosition(), tasks);
      AtomicBoolean isFirstMix = new AtomicBoolean(true);
      prefetchItems(
          mixCount,
          index -> Mix.shuffleRows(rowsByMix.produceItem(index), key),
          mix -> {
            if (isFirstMix.getAndSet(false)) {
              beforeFirstMix.run();
            }
            mix.applyTo(ledger);
            if (mix.rowIds().length > 0) {
              LinkerMix message = createMessage(mix, state.getPosition(), state.getKeyVersion());
              pipeline.sendMix(message);
              state.setPosition(message.getPosition());
            }
          });
      pipeline.awaitCompletion();
    }
    Failpoints.hit("shuffler.mixes-sent");
    state
        .clearRowCounts()
        .addAllRowCounts(range.endRows())
        .setNetworkSize(range.networkRowCount())
        .setRemovalCount(ledger.getRemovalCount());
    return new Generation(state.build(), ledger);
  }

  /** Passes {@code count} items to {@code sink} in order, while the next ones are produced. */
  private static <T> void prefetchItems(int count, Producer<T> producer, Sink<T> sink)
      throws IOException, InterruptedException {
    try (TaskGroup tasks = new TaskGroup()) {
      Queue<Future<T>> items = new ArrayDeque<>();
      for (int step = 0; step < count + PREFETCHED_MIX_COUNT; step++) {
        int index = step;
        if (index < count) {
          items.add(tasks.startTask(() -> producer.produceItem(index)));
        }
        if (step >= PREFETCHED_MIX_COUNT) {
          sink.acceptItem(TaskGroup.awaitResult(items.remove()));
        }
      }
    }
  }

  private LinkerMix createMessage(Mix mix, LinkerPosition previous, int keyVersion) {
    long mixId =
        Hashing.hmacSha256(mix.digest().asBytes())
            .newHasher()
            .putInt(keyVersion)
            .putBytes(previous.toByteArray())
            .hash()
            .asLong();
    return LinkerMix.newBuilder()
        .setPreviousPosition(previous)
        .setPosition(
            previous.toBuilder()
                .setMixCount(previous.getMixCount() + 1)
                .setMixId(mixId)
                .setSerialCount(previous.getSerialCount() + mix.rowIds().length))
        .setKeyVersion(keyVersion)
        .putAllWrappedKeys(source.getWrappedKeys(keyVersion))
        .setRecordTokens(mix.recordTokens())
        .setCiphertexts(mix.ciphertexts())
        .build();
  }
}
