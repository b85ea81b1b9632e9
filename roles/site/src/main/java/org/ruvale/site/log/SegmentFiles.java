package org.ruvale.site.log;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.BitSet;
import org.ruvale.site.SiteDirectory;
import org.ruvale.site.SiteSecrets;
import org.ruvale.site.segment.Segment;
import org.ruvale.storage.FileOutput;
import org.ruvale.storage.MappedFile;
import org.ruvale.storage.ReplicatedStore;

/** The file of a batch: the one that its digest names, or a version of it with erased rows. */
record SegmentFiles(ReplicatedStore store, SiteSecrets secrets) {
  /** Verifies the file, after fetching it from a peer if necessary. */
  MappedFile mapSegment(ByteString batchDigest) throws IOException {
    String name = SiteDirectory.getSegmentName(batchDigest);
    return store.mapMatching(
        name,
        file ->
            secrets.computeBatchDigest(file.getFile().digest()).equals(batchDigest)
                || (file.getFile().format().equals(Segment.FORMAT)
                    && indexSegment(name, file).isErasedFrom(name)),
        Segment.FORMAT);
  }

  Segment openSegment(ByteString batchDigest) throws IOException {
    try (MappedFile file = mapSegment(batchDigest)) {
      return indexSegment(SiteDirectory.getSegmentName(batchDigest), file);
    }
  }

  /** Atomically replaces the file by {@code source} with {@code erasedRows} blank. */
  void eraseRows(ByteString batchDigest, Segment source, BitSet erasedRows) throws IOException {
    String name = SiteDirectory.getSegmentName(batchDigest);
    try (FileOutput output = store.getLocalStore().create(Segment.FORMAT)) {
      source.writeErased(output, name, erasedRows);
      output.commit(name);
    }
  }

  private Segment indexSegment(String name, MappedFile file) {
    return new Segment(store.getLocalStore().getPath(name), file);
  }
}
