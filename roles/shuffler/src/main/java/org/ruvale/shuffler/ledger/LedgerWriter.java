package org.ruvale.shuffler.ledger;

import com.google.common.collect.ListMultimap;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.ruvale.layout.RowIds;
import org.ruvale.shuffler.runtime.OrderedTasks;
import org.ruvale.shuffler.runtime.ShufflerPool;
import org.ruvale.wire.ShufflerFileRequest;
import org.ruvale.wire.ShufflerLedgerFile;
import org.ruvale.wire.ShufflerLedgerMerge;
import org.ruvale.wire.ShufflerLedgerPart;
import org.ruvale.wire.ShufflerPreparedMix;
import org.ruvale.wire.ShufflerRemovalRange;
import org.ruvale.wire.ShufflerTaskServiceGrpc;
import org.ruvale.wire.ShufflerTokens;

/**
 * Appends mixes to a ledger. It has their files merged into larger ones, and removes the serials
 * that they replace or withdraw. Not thread-safe.
 */
public final class LedgerWriter implements AutoCloseable {
  /** Each lookup scans the whole ledger, so it takes many tokens. */
  public static final int MAX_LOOKUP_TOKENS = 1 << 20;

  private static final int MAX_FILE_SERIALS = 2 << 20;
  private static final int MAX_FILE_REMOVALS = 4 << 20;

  private final ShufflerPool pool;
  private final RecordLedger ledger;
  private final List<ShufflerLedgerFile> files;
  private final OrderedTasks<ShufflerLedgerFile> merges;
  private final int storedRemovalCount;

  /** The files of the mixes after the last merge. */
  private final List<ShufflerLedgerPart> unmergedParts = new ArrayList<>();

  private final List<Replacements> replacements = new ArrayList<>();
  private final int storedSerialCount;

  /** The serials whose withdrawal the linkers do not receive with these mixes. */
  private final BitSet withdrawnSerials = new BitSet();

  private final List<ShufflerRemovalRange> withdrawalRanges = new ArrayList<>();
  private int serialCount;
  private int mergeCount;

  /** The {@code replacements} of a mix that starts at {@code firstSerial}. */
  private record Replacements(int firstSerial, ShufflerTokens tokens) {}

  /** Continues the ledger of {@code base}, without whatever was added after that position. */
  public LedgerWriter(ShufflerPool pool, Generation base) {
    this.pool = pool;
    base.rollBackLedger();
    ledger = base.ledger();
    files = new ArrayList<>(base.state().getLedgerFilesList());
    merges = new OrderedTasks<>(pool.listLiveShufflers().size(), files::add);
    storedRemovalCount = ledger.getRemovalCount();
    storedSerialCount = getEnd(files.size()).getEndSerial();
    serialCount = storedSerialCount;
  }

  /** Gives the rows of {@code mix} the next serials. */
  public void appendMix(ShufflerPreparedMix mix) throws IOException, InterruptedException {
    if (mix.getReplacements().getSerialsCount() > 0) {
      replacements.add(new Replacements(serialCount, mix.getReplacements()));
    }
    mix.getWithdrawnIndexesList().forEach(index -> withdrawnSerials.set(serialCount + index));
    if (mix.getRowCount() == 0) {
      return;
    }
    int endSerial = Math.addExact(serialCount, mix.getRowCount());
    if (!unmergedParts.isEmpty()
        && endSerial - unmergedParts.getFirst().getFirstSerial() > MAX_FILE_SERIALS) {
      startMerge(unmergedParts, storedRemovalCount, storedRemovalCount);
      unmergedParts.clear();
    }
    unmergedParts.add(
        ShufflerLedgerPart.newBuilder()
            .setDigest(mix.getLedgerDigest())
            .setFirstSerial(serialCount)
            .setEndSerial(endSerial)
            .build());
    serialCount = endSerial;
  }

  /**
   * Applies the removals, and returns the files of the whole ledger. The last file absorbs its
   * predecessors while they are of a similar size, so the small files are logarithmic in number.
   */
  public List<ShufflerLedgerFile> finishLedger() throws IOException, InterruptedException {
    merges.awaitCompletion();
    int keptCount = files.size();
    unmergedParts.forEach(
        part -> files.add(describeFile(part.getDigest(), part.getEndSerial(), storedRemovalCount)));
    LedgerFiles unmerged = new LedgerFiles(pool, List.copyOf(files));
    removeReplacedSerials(unmerged);
    removeWithdrawnSerials(unmerged);
    long entryCount = (long) serialCount + ledger.getRemovalCount();
    while (keptCount > 0) {
      long lastEnd = countEntries(getEnd(keptCount));
      ShufflerLedgerFile beforeLast = getEnd(keptCount - 1);
      if (lastEnd - countEntries(beforeLast) > 2 * (entryCount - lastEnd)
          || serialCount - beforeLast.getEndSerial() > MAX_FILE_SERIALS) {
        break;
      }
      keptCount--;
    }
    List<ShufflerLedgerPart> parts = unmerged.listParts().subList(keptCount, files.size());
    files.subList(keptCount, files.size()).clear();
    int firstRemoval = getEnd(keptCount).getEndRemoval();
    while (!parts.isEmpty() || firstRemoval < ledger.getRemovalCount()) {
      int endRemoval = Math.min(ledger.getRemovalCount(), firstRemoval + MAX_FILE_REMOVALS);
      startMerge(parts, firstRemoval, endRemoval);
      parts = List.of();
      firstRemoval = endRemoval;
    }
    merges.awaitCompletion();
    return files;
  }

  /** Returns the removals of {@link #finishLedger} that the linkers have not received. */
  public List<ShufflerRemovalRange> listWithdrawalRanges() {
    return List.copyOf(withdrawalRanges);
  }

  @Override
  public void close() {
    merges.close();
  }

  private void removeReplacedSerials(LedgerFiles allFiles)
      throws IOException, InterruptedException {
    for (int start = 0, end = 0; start < replacements.size(); start = end) {
      LongArrayList tokenLows = new LongArrayList();
      do {
        tokenLows.addAll(replacements.get(end++).tokens().getTokenLowsList());
      } while (end < replacements.size()
          && tokenLows.size() + replacements.get(end).tokens().getSerialsCount()
              <= MAX_LOOKUP_TOKENS);
      ListMultimap<RecordToken, Integer> serials = allFiles.findSerials(tokenLows);
      replacements.subList(start, end).forEach(mix -> removePredecessors(mix, serials));
    }
  }

  private void removePredecessors(Replacements mix, ListMultimap<RecordToken, Integer> serials) {
    ShufflerTokens tokens = mix.tokens();
    for (int index = 0; index < tokens.getSerialsCount(); index++) {
      int indexInMix = tokens.getSerials(index);
      int successor =
          indexInMix == RecordLedger.ABSENT ? RecordLedger.ABSENT : mix.firstSerial() + indexInMix;
      serials.get(new RecordToken(tokens.getTokenHighs(index), tokens.getTokenLows(index))).stream()
          .filter(serial -> serial < mix.firstSerial())
          .max(Comparator.naturalOrder())
          .filter(serial -> !ledger.isRemoved(serial) && !withdrawnSerials.get(serial))
          .ifPresent(serial -> {
            if (successor == RecordLedger.ABSENT && serial < storedSerialCount) {
              withdrawnSerials.set(serial);
            } else {
              ledger.removeSerial(serial, successor);
            }
          });
    }
  }

  /** Removes them after all others and by site, so that each site's are one range. */
  private void removeWithdrawnSerials(LedgerFiles allFiles)
      throws IOException, InterruptedException {
    Map<Integer, IntArrayList> serialsBySite = new TreeMap<>();
    allFiles.visitRowIds(
        withdrawnSerials.stream().toArray(),
        (serial, rowId) ->
            serialsBySite
                .computeIfAbsent(RowIds.getSiteIndex(rowId), _ -> new IntArrayList())
                .add((int) serial));
    serialsBySite.forEach((site, serials) -> {
      var range =
          ShufflerRemovalRange.newBuilder()
              .setSiteIndex(site)
              .setFirstRemoval(ledger.getRemovalCount());
      serials.forEach((int serial) -> ledger.removeSerial(serial, RecordLedger.ABSENT));
      withdrawalRanges.add(range.setEndRemoval(ledger.getRemovalCount()).build());
    });
  }

  /** Starts to write a file that ends at the current serial. */
  private void startMerge(List<ShufflerLedgerPart> parts, int firstRemoval, int endRemoval)
      throws IOException, InterruptedException {
    ShufflerLedgerMerge merge =
        ShufflerLedgerMerge.newBuilder()
            .addAllFiles(parts)
            .addAllRemovals(Ints.asList(ledger.getRemovals(firstRemoval, endRemoval)))
            .build();
    int taskIndex = mergeCount++;
    int endSerial = serialCount;
    merges.submitTask(() -> {
      ShufflerFileRequest file =
          pool.runTask(
              pool.selectShuffler(taskIndex),
              ShufflerTaskServiceGrpc.getMergeLedgerFilesMethod(),
              merge);
      return describeFile(file.getDigest(), endSerial, endRemoval);
    });
  }

  /** Returns the last of the first {@code fileCount} files, or an empty one. */
  private ShufflerLedgerFile getEnd(int fileCount) {
    return fileCount == 0 ? ShufflerLedgerFile.getDefaultInstance() : files.get(fileCount - 1);
  }

  private static ShufflerLedgerFile describeFile(ByteString digest, int endSerial, int endRemoval) {
    return ShufflerLedgerFile.newBuilder()
        .setDigest(digest)
        .setEndSerial(endSerial)
        .setEndRemoval(endRemoval)
        .build();
  }

  private static long countEntries(ShufflerLedgerFile file) {
    return (long) file.getEndSerial() + file.getEndRemoval();
  }
}
