package org.ruvale.shuffler.mix;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.ruvale.protocol.wire.SiteEncodingBlock;
import org.ruvale.protocol.wire.SiteEncodingRequest;
import org.ruvale.protocol.wire.SiteStrangerCounts;
import org.ruvale.protocol.wire.SiteStrangerRequest;

/** The sites' encrypted encodings. Thread-safe. */
public interface EncodingSource {
  /** Returns the rows that {@code request} selects of a site, in order. */
  List<SiteEncodingBlock> pullRows(int siteIndex, SiteEncodingRequest request)
      throws IOException, InterruptedException;

  /** Surveys a site's rows for the blocks of a small network. */
  SiteStrangerCounts countStrangers(int siteIndex, SiteStrangerRequest request)
      throws IOException, InterruptedException;

  /** Returns the transport key, wrapped to each linker operator, by organization name. */
  Map<String, ByteString> getWrappedKeys(int keyVersion);
}
