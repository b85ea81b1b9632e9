package org.ruvale.site.ingest;

import java.time.LocalDate;
import java.util.List;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.ruvale.encoding.BirthDateCounts;
import org.ruvale.encoding.Identity;
import org.ruvale.site.linkage.Identities;
import org.ruvale.site.log.BatchLog;
import org.ruvale.site.segment.RowGroup;

/**
 * Finds the site's default birth dates. It counts the stored rows and a file's rows together,
 * because a file by itself can have one date by nature, as a day's newborns do. Thread-safe.
 */
public final class BirthDateIndex {
  private final BatchLog log;
  private final int threadCount;
  private final BirthDateCounts counts = new BirthDateCounts();
  private long countedRowCount;

  public BirthDateIndex(BatchLog log, int threadCount) {
    this.log = log;
    this.threadCount = threadCount;
  }

  synchronized Set<LocalDate> findDefaultDates(SortedRows rows) {
    long endRow = log.getRowCount();
    // Counting a row again, after a failure here, changes nothing.
    log.listRowGroups(countedRowCount, endRow)
        .gather(
            Gatherers.mapConcurrent(
                threadCount,
                group -> parseEntries(Identities.readIdentities(log.readRowGroup(group)).stream())))
        .flatMap(List::stream)
        .forEachOrdered(counts::addEntry);
    countedRowCount = endRow;
    return counts.findDefaultDates(
        IntStream.range(0, rows.getRowCount())
            .boxed()
            .gather(Gatherers.windowFixed(RowGroup.MAX_ROW_COUNT))
            .gather(
                Gatherers.mapConcurrent(
                    threadCount,
                    indexes ->
                        parseEntries(
                            indexes.stream().map(index -> rows.getRow(index).getIdentity()))))
            .flatMap(List::stream));
  }

  private static List<BirthDateCounts.Entry> parseEntries(Stream<Identity> identities) {
    return identities.flatMap(identity -> BirthDateCounts.parseEntry(identity).stream()).toList();
  }
}
