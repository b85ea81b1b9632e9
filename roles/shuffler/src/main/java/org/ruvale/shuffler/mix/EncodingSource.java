package org.ruvale.shuffler.mix;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.ruvale.wire.ShufflerChunk;
import org.ruvale.wire.SiteCiphertextRun;
import org.ruvale.wire.SiteCollisionCounts;
import org.ruvale.wire.SiteCollisionRequest;
import org.ruvale.wire.SiteEncodingRequest;

/** The sites' encrypted encodings. Thread-safe. */
public interface EncodingSource {
  /** Returns the rows that {@code request} selects of a site, in order. */
  List<SiteCiphertextRun> pullRows(int siteIndex, SiteEncodingRequest request)
      throws IOException, InterruptedException;

  /** Returns the stored files with some rows of a site, or none if they come from the site. */
  default List<ShufflerChunk> listChunks(int siteIndex, long firstRow, long endRow) {
    return List.of();
  }

  /** Counts a site's collisions in the blocks of a small network. */
  SiteCollisionCounts countCollisions(int siteIndex, SiteCollisionRequest request)
      throws IOException, InterruptedException;

  /** Returns the transport key, wrapped to each linker operator, by organization name. */
  Map<String, ByteString> getWrappedKeys(int keyVersion);
}
