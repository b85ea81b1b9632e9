package org.ruvale.protocol.layout;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import org.ruvale.protocol.wire.ControlEpoch;
import org.ruvale.protocol.wire.LayoutManifest;
import org.ruvale.protocol.wire.LayoutTombstones;

/**
 * Reads layouts, and fetches only the files that earlier layouts lacked. Layouts share a {@link
 * Segment} instance for as long as the caller references it. Thread-safe.
 */
public final class LayoutReader {
  private static final int CACHED_TOMBSTONE_FILE_COUNT = 32;

  private final LayoutFileSource source;
  private final Cache<ByteString, Segment> segments =
      CacheBuilder.newBuilder().weakValues().build();
  private final Cache<ByteString, LayoutTombstones> tombstoneFiles =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumSize(CACHED_TOMBSTONE_FILE_COUNT)
          .build();
  private final AtomicLong highestEpochNumber = new AtomicLong();

  public LayoutReader(LayoutFileSource source) {
    this.source = source;
  }

  public Layout readLayout(ControlEpoch epoch) throws IOException {
    LayoutManifest manifest = parseManifest(epoch);
    Map<ByteString, MaskedSegment> maskedSegments = new LinkedHashMap<>();
    for (ByteString digest : manifest.getSegmentDigestsList()) {
      Segment segment =
          loadCached(
              segments, digest, () -> Segment.decodeSegment(digest, source.readFile(digest)));
      BitSet liveMask = new BitSet(segment.getPersonCount());
      liveMask.set(0, segment.getPersonCount());
      maskedSegments.put(digest, new MaskedSegment(segment, liveMask));
    }
    for (ByteString digest : manifest.getTombstoneDigestsList()) {
      for (LayoutTombstones.Entry entry : readTombstones(digest).getEntriesList()) {
        MaskedSegment maskedSegment = maskedSegments.get(entry.getSegmentDigest());
        if (maskedSegment != null) {
          int personIndex = 0;
          for (int i = 0; i < entry.getPersonIndexDeltasCount(); i++) {
            personIndex += entry.getPersonIndexDeltas(i);
            maskedSegment.liveMask().clear(personIndex);
          }
        }
      }
    }
    // Later epochs never return to a tombstone file that was absorbed.
    if (highestEpochNumber.getAndAccumulate(epoch.getNumber(), Math::max) < epoch.getNumber()) {
      tombstoneFiles.asMap().keySet().retainAll(manifest.getTombstoneDigestsList());
    }
    return new Layout(epoch.getLayoutDigest(), ImmutableList.copyOf(maskedSegments.values()));
  }

  public static LayoutManifest parseManifest(ControlEpoch epoch) throws IOException {
    LayoutManifest manifest = LayoutManifest.parseFrom(epoch.getLayout());
    checkFormatVersion(manifest.getFormatVersion());
    return manifest;
  }

  public LayoutTombstones readTombstones(ByteString digest) throws IOException {
    LayoutTombstones tombstones =
        loadCached(
            tombstoneFiles, digest, () -> LayoutTombstones.parseFrom(source.readFile(digest)));
    checkFormatVersion(tombstones.getFormatVersion());
    return tombstones;
  }

  private static void checkFormatVersion(int formatVersion) throws IOException {
    if (formatVersion != Layout.FORMAT_VERSION) {
      throw new IOException("Unsupported layout format version " + formatVersion);
    }
  }

  private static <T> T loadCached(Cache<ByteString, T> cache, ByteString digest, Callable<T> loader)
      throws IOException {
    try {
      return cache.get(digest, loader);
    } catch (ExecutionException e) {
      throw new IOException(e.getMessage(), e);
    }
  }
}
