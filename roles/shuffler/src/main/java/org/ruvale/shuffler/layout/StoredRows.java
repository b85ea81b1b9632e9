package org.ruvale.shuffler.layout;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.ruvale.controlclient.LiveRowDigest;
import org.ruvale.layout.LayoutReader;
import org.ruvale.shuffler.files.ShufflerFiles;
import org.ruvale.shuffler.runtime.OrderedTasks;
import org.ruvale.wire.LayoutManifest;
import org.ruvale.wire.ShufflerSegmentSummary;

/**
 * Finds the live rows of a layout from its stored files, and not from the masks in the editor's
 * memory. It scans only the segments whose mask differs from the previous call's. Not thread-safe.
 */
public final class StoredRows {
  private final ShufflerFiles files;
  private final SegmentClient client;
  private Map<ByteString, StoredSegment> scannedSegments = Map.of();

  /**
   * The live rows of a layout.
   *
   * @param digestsBySite the {@link LiveRowDigest} of each site index that has rows
   */
  public record Summary(long rowCount, Map<Integer, Long> digestsBySite) {}

  StoredRows(ShufflerFiles files, SegmentClient client) {
    this.files = files;
    this.client = client;
  }

  Summary summarizeLayout(LayoutManifest manifest, Map<ByteString, Integer> personCounts)
      throws IOException, InterruptedException {
    Map<ByteString, BitSet> liveMasks =
        new LayoutReader(files).readLiveMasks(manifest, personCounts);
    Map<ByteString, StoredSegment> segments = new HashMap<>();
    try (var scans =
        new OrderedTasks<StoredSegment>(
            files.getPool().listLiveShufflers().size(),
            segment -> segments.put(segment.getDigest(), segment))) {
      for (ByteString digest : manifest.getSegmentDigestsList()) {
        BitSet maskedPersons = requireNonNull(liveMasks.get(digest));
        maskedPersons.flip(0, requireNonNull(personCounts.get(digest)));
        StoredSegment scanned = scannedSegments.get(digest);
        scans.submitTask(() ->
            scanned != null && scanned.copyMaskedPersons().equals(maskedPersons)
                ? scanned
                : client.openSegment(digest, maskedPersons));
      }
      scans.awaitCompletion();
    }
    scannedSegments = segments;
    long rowCount = 0;
    Map<Integer, Long> digestsBySite = new HashMap<>();
    for (StoredSegment segment : segments.values()) {
      ShufflerSegmentSummary summary = segment.getSummary();
      rowCount += summary.getLiveRowCount();
      for (int site = 0; site < summary.getLiveRowDigestsCount(); site++) {
        digestsBySite.merge(site, summary.getLiveRowDigests(site), Long::sum);
      }
    }
    return new Summary(rowCount, digestsBySite);
  }
}
