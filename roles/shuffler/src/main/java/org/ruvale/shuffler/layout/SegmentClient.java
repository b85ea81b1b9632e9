package org.ruvale.shuffler.layout;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.ruvale.shuffler.files.ShufflerFiles;
import org.ruvale.shuffler.runtime.OrderedTasks;
import org.ruvale.shuffler.runtime.ShufflerPool;
import org.ruvale.wire.ShufflerMaskedSegment;
import org.ruvale.wire.ShufflerPersonRequest;
import org.ruvale.wire.ShufflerPersons;
import org.ruvale.wire.ShufflerRowSets;
import org.ruvale.wire.ShufflerTaskServiceGrpc;

/** Reads segments on the shufflers that own them. Thread-safe. */
record SegmentClient(ShufflerPool pool) {
  /** Verifies the file of a segment, and returns the segment with the given mask. */
  StoredSegment openSegment(ByteString digest, BitSet maskedPersons)
      throws IOException, InterruptedException {
    return new StoredSegment(
        pool.callOwner(
            ShufflerFiles.getFileName(digest),
            ShufflerTaskServiceGrpc.getSummarizeSegmentMethod(),
            StoredSegment.describeSegment(digest, maskedPersons)),
        maskedPersons);
  }

  /** Returns the rows of the live persons of {@code segments}, by site index. */
  List<BitSet> listLiveRows(List<ShufflerMaskedSegment> segments)
      throws IOException, InterruptedException {
    List<BitSet> liveRows = new ArrayList<>();
    try (var reads =
        new OrderedTasks<ShufflerRowSets>(
            pool.listLiveShufflers().size(), sets -> RowSets.decodeRows(sets, liveRows))) {
      for (ShufflerMaskedSegment segment : segments) {
        reads.submitTask(() ->
            pool.callOwner(
                ShufflerFiles.getFileName(segment.getDigest()),
                ShufflerTaskServiceGrpc.getListLiveRowsMethod(),
                segment));
      }
      reads.awaitCompletion();
    }
    return liveRows;
  }

  ShufflerPersons findPersons(ShufflerPersonRequest request)
      throws IOException, InterruptedException {
    return request.getRowIdsCount() + request.getPersonIndexesCount() == 0
        ? ShufflerPersons.getDefaultInstance()
        : pool.callOwner(
            ShufflerFiles.getFileName(request.getDigest()),
            ShufflerTaskServiceGrpc.getFindPersonsMethod(),
            request);
  }
}
