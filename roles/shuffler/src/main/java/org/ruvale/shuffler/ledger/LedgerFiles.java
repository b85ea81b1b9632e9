package org.ruvale.shuffler.ledger;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.ruvale.layout.KeyedRowIds;
import org.ruvale.shuffler.files.ShufflerFiles;
import org.ruvale.shuffler.runtime.OrderedTasks;
import org.ruvale.shuffler.runtime.ShufflerPool;
import org.ruvale.wire.ShufflerLedgerFile;
import org.ruvale.wire.ShufflerLedgerPart;
import org.ruvale.wire.ShufflerLedgerRequest;
import org.ruvale.wire.ShufflerRemovals;
import org.ruvale.wire.ShufflerRowIds;
import org.ruvale.wire.ShufflerTaskServiceGrpc;
import org.ruvale.wire.ShufflerTokens;

/** The files of one ledger, each of which is read on the shuffler that owns it. Thread-safe. */
public record LedgerFiles(ShufflerPool pool, List<ShufflerLedgerFile> files) {
  private static final int CONCURRENT_READS_PER_SHUFFLER = 4;

  /** Reads the removals, which verifies every file. */
  public RecordLedger readLedger() throws IOException, InterruptedException {
    RecordLedger ledger = new RecordLedger();
    try (var reads =
        new OrderedTasks<ShufflerRemovals>(
            CONCURRENT_READS_PER_SHUFFLER * pool.listLiveShufflers().size(),
            removals ->
                removals
                    .getSerialsList()
                    .forEach(serial -> ledger.removeSerial(serial, RecordLedger.ABSENT)))) {
      for (ShufflerLedgerPart part : listParts()) {
        reads.submitTask(() ->
            pool.callOwner(
                getFileName(part), ShufflerTaskServiceGrpc.getReadRemovalsMethod(), part));
      }
      reads.awaitCompletion();
    }
    return ledger;
  }

  /** Passes each of any number of {@code serials} to {@code visitor}, with its row id. */
  public void visitRowIds(int[] serials, BiConsumer<Integer, Long> visitor)
      throws IOException, InterruptedException {
    for (List<Integer> batch :
        Lists.partition(Ints.asList(serials), LedgerWriter.MAX_LOOKUP_TOKENS)) {
      long[] rowIds = readRowIds(batch.size(), batch::get);
      for (int index = 0; index < rowIds.length; index++) {
        visitor.accept(batch.get(index), rowIds[index]);
      }
    }
  }

  /** Returns the row id of the serial that {@code getSerial} returns for each index. */
  public long[] readRowIds(int serialCount, IntUnaryOperator getSerial)
      throws IOException, InterruptedException {
    return Arrays.stream(readKeyedRowIds(serialCount, getSerial))
        .map(KeyedRowIds::removeOrderKey)
        .toArray();
  }

  /** As {@link #readRowIds}, with the order keys. */
  public long[] readKeyedRowIds(int serialCount, IntUnaryOperator getSerial)
      throws IOException, InterruptedException {
    int[] endSerials =
        files.stream()
            .mapToInt(ShufflerLedgerFile::getEndSerial)
            .filter(end -> end > 0)
            .distinct()
            .toArray();
    List<ShufflerLedgerPart.Builder> parts =
        listParts().stream()
            .filter(part -> part.getFirstSerial() < part.getEndSerial())
            .map(ShufflerLedgerPart::toBuilder)
            .toList();
    int[] partIndexes = new int[serialCount];
    for (int index = 0; index < serialCount; index++) {
      int serial = getSerial.applyAsInt(index);
      partIndexes[index] = Math.abs(Arrays.binarySearch(endSerials, serial) + 1);
      parts.get(partIndexes[index]).addSelectedSerials(serial);
    }
    ShufflerRowIds[] responses = new ShufflerRowIds[parts.size()];
    int[] offsets = new int[parts.size()];
    for (var owner :
        pool.callOwners(
            parts.stream()
                .filter(part -> part.getSelectedSerialsCount() > 0)
                .map(ShufflerLedgerPart.Builder::build)
                .toList(),
            LedgerFiles::getFileName,
            ShufflerTaskServiceGrpc.getReadRowIdsMethod(),
            owned -> ShufflerLedgerRequest.newBuilder().addAllFiles(owned).build())) {
      int offset = 0;
      for (ShufflerLedgerPart part : owner.files()) {
        int partIndex = Arrays.binarySearch(endSerials, part.getEndSerial());
        responses[partIndex] = owner.response();
        offsets[partIndex] = offset;
        offset += part.getSelectedSerialsCount();
      }
    }
    long[] rowIds = new long[serialCount];
    for (int index = 0; index < serialCount; index++) {
      rowIds[index] = responses[partIndexes[index]].getRowIds(offsets[partIndexes[index]]++);
    }
    return rowIds;
  }

  /**
   * Returns all serials, live or removed, whose token has one of {@code tokenLows} as its low half.
   */
  public ListMultimap<RecordToken, Integer> findSerials(List<Long> tokenLows)
      throws IOException, InterruptedException {
    ListMultimap<RecordToken, Integer> serials = ArrayListMultimap.create(0, 1);
    for (List<Long> batch : Lists.partition(tokenLows, LedgerWriter.MAX_LOOKUP_TOKENS)) {
      for (var owner :
          pool.callOwners(
              listParts(),
              LedgerFiles::getFileName,
              ShufflerTaskServiceGrpc.getFindTokensMethod(),
              owned ->
                  ShufflerLedgerRequest.newBuilder()
                      .addAllFiles(owned)
                      .addAllTokenLows(batch)
                      .build())) {
        ShufflerTokens matches = owner.response();
        for (int index = 0; index < matches.getSerialsCount(); index++) {
          serials.put(
              new RecordToken(matches.getTokenHighs(index), matches.getTokenLows(index)),
              matches.getSerials(index));
        }
      }
    }
    return serials;
  }

  /** Returns each file with its range of serials. */
  public List<ShufflerLedgerPart> listParts() {
    return IntStream.range(0, files.size())
        .mapToObj(index ->
            ShufflerLedgerPart.newBuilder()
                .setDigest(files.get(index).getDigest())
                .setFirstSerial(index == 0 ? 0 : files.get(index - 1).getEndSerial())
                .setEndSerial(files.get(index).getEndSerial())
                .build())
        .toList();
  }

  private static String getFileName(ShufflerLedgerPart part) {
    return ShufflerFiles.getFileName(part.getDigest());
  }
}
