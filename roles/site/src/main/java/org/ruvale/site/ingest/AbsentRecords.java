package org.ruvale.site.ingest;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.ruvale.site.input.Header;
import org.ruvale.site.input.NumericText;
import org.ruvale.site.log.BatchLog;
import org.ruvale.site.log.RecordIndex.IndexedRowGroup;

/** Finds the live records that a snapshot lacks, and judges whether they are plausibly few. */
final class AbsentRecords {
  /** Above a tenth of the records, so many need a confirmation; fewer only if they are most. */
  private static final int MAX_UNCONFIRMED_COUNT = 100;

  private final UploadOptions.Snapshot snapshot;
  private final SortedRows fileRows;
  private final LongSet rejectedKeys;
  private final Multiset<String> liveCountsByPrefix = ConcurrentHashMultiset.create();
  private final Multiset<String> absentCountsByPrefix = ConcurrentHashMultiset.create();

  /** The record of a rejected row, whose key is in {@code rejectedKeys}, counts as present. */
  AbsentRecords(UploadOptions.Snapshot snapshot, SortedRows fileRows, LongSet rejectedKeys) {
    this.snapshot = snapshot;
    this.fileRows = fileRows;
    this.rejectedKeys = rejectedKeys;
  }

  /** Returns the ids of the absent records, and holds those of a few row groups at a time. */
  Stream<String> findRecordIds(
      BatchLog log, Stream<IndexedRowGroup> groups, BitSet replacedRows, int threadCount) {
    return groups
        .gather(
            Gatherers.mapConcurrent(threadCount, group -> findInGroup(log, group, replacedRows)))
        .flatMap(List::stream);
  }

  private List<String> findInGroup(BatchLog log, IndexedRowGroup group, BitSet replacedRows) {
    int firstRow = Math.toIntExact(group.reference().getFirstRow());
    String[] recordIds = log.readRowGroup(group.reference()).readTexts(Header.RECORD_ID);
    List<String> prefixes = snapshot.prefixes();
    int[] liveCounts = new int[prefixes.size()];
    List<String> absentIds = new ArrayList<>();
    for (int row = 0; row < recordIds.length; row++) {
      int prefixIndex = findPrefixIndex(recordIds[row]);
      if (prefixIndex >= 0 && !group.withdrawals().get(row) && !replacedRows.get(firstRow + row)) {
        liveCounts[prefixIndex]++;
        if (!isPresent(group.keys()[row], recordIds[row])) {
          absentCountsByPrefix.add(prefixes.get(prefixIndex));
          absentIds.add(recordIds[row]);
        }
      }
    }
    for (int index = 0; index < liveCounts.length; index++) {
      liveCountsByPrefix.add(prefixes.get(index), liveCounts[index]);
    }
    return absentIds;
  }

  private int findPrefixIndex(String recordId) {
    int index = snapshot.prefixes().size() - 1;
    while (index >= 0 && !recordId.startsWith(snapshot.prefixes().get(index))) {
      index--;
    }
    return index;
  }

  private boolean isPresent(long key, String recordId) {
    int firstIndex = fileRows.findKey(key);
    for (int index = firstIndex;
        firstIndex >= 0 && index < fileRows.getKeyEnd(firstIndex);
        index++) {
      if (NumericText.removeZeroFraction(fileRows.getRow(index).getRecordId())
          .equals(NumericText.removeZeroFraction(recordId))) {
        return true;
      }
    }
    return rejectedKeys.contains(key);
  }

  /** Returns the refusal of a snapshot that lacks too many of the records found so far. */
  Optional<ConfirmationRequiredException> findRefusal() {
    long totalCount = absentCountsByPrefix.size();
    Long maxCount = snapshot.maxWithdrawals();
    Optional<String> cause =
        maxCount != null
            ? Optional.of("The snapshot lacks more than %d live records".formatted(maxCount))
                .filter(_ -> totalCount > maxCount)
            : snapshot.prefixes().stream()
                .filter(this::lacksMany)
                .map(this::describePrefix)
                .findFirst();
    return cause.map(text -> new ConfirmationRequiredException(text, totalCount));
  }

  private boolean lacksMany(String prefix) {
    long absentCount = absentCountsByPrefix.count(prefix);
    long liveCount = liveCountsByPrefix.count(prefix);
    return 2 * absentCount > liveCount
        || (10 * absentCount > liveCount && absentCount > MAX_UNCONFIRMED_COUNT);
  }

  private String describePrefix(String prefix) {
    return "The snapshot lacks %d of the site's %d live records%s"
        .formatted(
            absentCountsByPrefix.count(prefix),
            liveCountsByPrefix.count(prefix),
            prefix.isEmpty() ? "" : " whose record_id starts with " + prefix);
  }
}
