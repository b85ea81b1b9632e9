package org.ruvale.shuffler.mix;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.function.LongPredicate;
import org.ruvale.protocol.node.Failpoints;
import org.ruvale.protocol.wire.LinkerMix;
import org.ruvale.protocol.wire.LinkerPosition;
import org.ruvale.protocol.wire.SiteEncodingBlock;
import org.ruvale.protocol.wire.SiteEncodingRequest;
import org.ruvale.shuffler.ledger.Generation;
import org.ruvale.shuffler.ledger.RecordLedger;
import org.ruvale.shuffler.linkers.LinkerFleet;
import org.ruvale.shuffler.runtime.TaskGroup;

/**
 * Moves rows from sites to linkers in a pipeline of bounded mixes. {@link MixBoundaries} decides
 * which rows share a mix.
 */
public final class Mixer {
  /** With ciphertexts of up to 1,000 bytes, a mix fits in one message. */
  public static final int DEFAULT_MAX_MIX_ROWS = 64_000;

  private static final int PREFETCHED_MIX_COUNT = 6;

  private final EncodingSource sites;
  private final LinkerFleet linkers;
  private final byte[] mixKey;
  private final int maxMixRows;
  private final Runnable beforeFirstMix;

  /** Creates a mixer; {@code mixKey} is a secret that all shufflers share. */
  public Mixer(EncodingSource sites, LinkerFleet linkers, byte[] mixKey, int maxMixRows) {
    this(sites, linkers, mixKey, maxMixRows, () -> {});
  }

  private Mixer(
      EncodingSource sites,
      LinkerFleet linkers,
      byte[] mixKey,
      int maxMixRows,
      Runnable beforeFirstMix) {
    this.sites = sites;
    this.linkers = linkers;
    this.mixKey = mixKey;
    this.maxMixRows = maxMixRows;
    this.beforeFirstMix = beforeFirstMix;
  }

  /**
   * Returns a mixer that runs {@code callback} once it has pulled a first mix, before sending it.
   */
  public Mixer withFirstMixCallback(Runnable callback) {
    return new Mixer(sites, linkers, mixKey, maxMixRows, callback);
  }

  /**
   * Mixes each site's rows from {@code base} up to {@code rowCounts}. The same arguments give the
   * same mixes, on any shuffler.
   *
   * @param isIncluded selects rows by row id
   */
  public Generation mixRows(
      Generation base, List<Integer> rowCounts, ByteString nonce, LongPredicate isIncluded)
      throws IOException, InterruptedException {
    return sendMixes(
        base, MixBoundaries.divideRows(base, rowCounts, maxMixRows), nonce, isIncluded);
  }

  /** Returns the mixes that bring {@code base} up to rows that {@code published} has mixed. */
  public MixBoundaries planReplay(Generation base, Generation published) {
    return MixBoundaries.replayMixes(base, published, maxMixRows);
  }

  /** Like {@link #mixRows}, for {@code boundaries} that start at {@code base}. */
  public Generation sendMixes(
      Generation base, MixBoundaries boundaries, ByteString nonce, LongPredicate isIncluded)
      throws IOException, InterruptedException {
    long newRowCount = Generation.sumRowCounts(boundaries.rowCounts().getLast()) - base.countRows();
    int mixCount = boundaries.countMixes();
    byte[] key = Hashing.hmacSha256(mixKey).hashBytes(nonce.toByteArray()).asBytes();
    RecordLedger ledger = base.ledger();
    base.rollBackLedger();
    ledger.ensureCapacity(Math.toIntExact(ledger.getSerialCount() + newRowCount));
    LinkerPosition position = base.getPosition();
    try (TaskGroup tasks = new TaskGroup()) {
      MixPipeline pipeline = new MixPipeline(linkers, position, tasks);
      Queue<Future<Mix>> prefetchedMixes = new ArrayDeque<>();
      for (int step = 0; step < mixCount + PREFETCHED_MIX_COUNT; step++) {
        int mixIndex = step;
        if (mixIndex < mixCount) {
          prefetchedMixes.add(
              tasks.startTask(
                  () -> Mix.shuffleRows(pullRows(base, boundaries, mixIndex), isIncluded, key)));
        }
        if (step >= PREFETCHED_MIX_COUNT) {
          Mix mix = TaskGroup.awaitResult(prefetchedMixes.remove());
          if (step == PREFETCHED_MIX_COUNT) {
            beforeFirstMix.run();
          }
          mix.applyTo(ledger);
          if (mix.rowIds().length > 0) {
            LinkerMix message = createMessage(mix, position, base.state().getKeyVersion());
            pipeline.sendMix(message);
            position = message.getPosition();
          }
        }
      }
      pipeline.awaitCompletion();
    }
    Failpoints.hit("shuffler.mixes-sent");
    return new Generation(
        base.state().toBuilder()
            .setPosition(position)
            .clearRowCounts()
            .addAllRowCounts(boundaries.rowCounts().getLast())
            .setRemovalCount(ledger.getRemovalCount())
            .build(),
        ledger);
  }

  private List<List<SiteEncodingBlock>> pullRows(
      Generation base, MixBoundaries boundaries, int mixIndex)
      throws IOException, InterruptedException {
    List<Integer> firstRows = boundaries.rowCounts().get(mixIndex);
    try (TaskGroup tasks = new TaskGroup()) {
      List<Future<List<SiteEncodingBlock>>> pulls = new ArrayList<>();
      for (int index = 0; index < firstRows.size(); index++) {
        int siteIndex = index;
        SiteEncodingRequest request =
            SiteEncodingRequest.newBuilder()
                .setFirstRow(firstRows.get(siteIndex))
                .setEndRow(boundaries.rowCounts().get(mixIndex + 1).get(siteIndex))
                .setKeyVersion(base.state().getKeyVersion())
                .setNetworkRowCount(boundaries.networkRowCount())
                .setCoarseBlocks(!base.state().getBlocks().getNarrow())
                .build();
        boolean isEmpty = request.getFirstRow() == request.getEndRow();
        pulls.add(tasks.startTask(() -> isEmpty ? List.of() : sites.pullRows(siteIndex, request)));
      }
      List<List<SiteEncodingBlock>> blocksBySite = new ArrayList<>();
      for (Future<List<SiteEncodingBlock>> pull : pulls) {
        blocksBySite.add(TaskGroup.awaitResult(pull));
      }
      return blocksBySite;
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
        .putAllWrappedKeys(sites.getWrappedKeys(keyVersion))
        .setRecordTokens(mix.recordTokens())
        .setCiphertexts(mix.ciphertexts())
        .build();
  }
}
