package org.ruvale.layout;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import org.ruvale.wire.ControlEpoch;
import org.ruvale.wire.LayoutManifest;
import org.ruvale.wire.LayoutTombstones;

/**
 * Reads layouts, and fetches only the files that earlier layouts lacked. Layouts share a {@link
 * Segment} instance for as long as the caller references it. Thread-safe.
 */
public final class LayoutReader {
  private static final int CACHED_TOMBSTONE_FILE_COUNT = 32;

  private final LayoutFileSource source;
  private final Cache<ByteString, Segment> segments =
      CacheBuilder.newBuilder().weakValues().build();
  private final Cache<ByteString, SegmentFile> segmentFiles =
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
    List<ByteString> digests = parseManifest(epoch).getSegmentDigestsList();
    // Only two shufflers have each file, so concurrent readers start with different ones.
    List<ByteString> readOrder = new ArrayList<>(digests);
    Collections.shuffle(readOrder);
    Map<ByteString, Segment> segmentsByDigest = new HashMap<>();
    for (ByteString digest : readOrder) {
      segmentsByDigest.put(
          digest,
          loadCached(
              segments, digest, () -> Segment.decodeSegment(digest, source.readFile(digest))));
    }
    Map<ByteString, BitSet> liveMasks =
        readLiveMasks(epoch, Maps.transformValues(segmentsByDigest, Segment::getPersonCount));
    return new Layout(
        epoch.getLayoutDigest(),
        digests.stream()
            .map(digest -> requireNonNull(segmentsByDigest.get(digest)))
            .map(segment ->
                new MaskedSegment(segment, requireNonNull(liveMasks.get(segment.digest()))))
            .collect(ImmutableList.toImmutableList()));
  }

  /** Returns the segments of a layout in order, each with its live mask, without reading rows. */
  public Map<SegmentFile, BitSet> openSegments(ControlEpoch epoch) throws IOException {
    Map<ByteString, SegmentFile> filesByDigest = new LinkedHashMap<>();
    for (ByteString digest : parseManifest(epoch).getSegmentDigestsList()) {
      filesByDigest.put(
          digest, loadCached(segmentFiles, digest, () -> new SegmentFile(digest, source)));
    }
    Map<ByteString, BitSet> liveMasks =
        readLiveMasks(epoch, Maps.transformValues(filesByDigest, SegmentFile::countPersons));
    return Maps.toMap(
        filesByDigest.values(), file -> requireNonNull(liveMasks.get(file.getDigest())));
  }

  private Map<ByteString, BitSet> readLiveMasks(
      ControlEpoch epoch, Map<ByteString, Integer> personCounts) throws IOException {
    LayoutManifest manifest = parseManifest(epoch);
    Map<ByteString, BitSet> liveMasks = readLiveMasks(manifest, personCounts);
    // Later epochs never return to a tombstone file that was absorbed.
    if (highestEpochNumber.getAndAccumulate(epoch.getNumber(), Math::max) < epoch.getNumber()) {
      tombstoneFiles.asMap().keySet().retainAll(manifest.getTombstoneDigestsList());
    }
    return liveMasks;
  }

  /** Returns the live persons of each segment in {@code personCounts}. */
  public Map<ByteString, BitSet> readLiveMasks(
      LayoutManifest manifest, Map<ByteString, Integer> personCounts) throws IOException {
    Map<ByteString, BitSet> liveMasks = new HashMap<>();
    personCounts.forEach((digest, personCount) ->
        liveMasks.computeIfAbsent(digest, _ -> new BitSet(personCount)).set(0, personCount));
    for (ByteString digest : manifest.getTombstoneDigestsList()) {
      for (LayoutTombstones.Entry entry : readTombstones(digest).getEntriesList()) {
        BitSet liveMask = liveMasks.get(entry.getSegmentDigest());
        if (liveMask != null) {
          int personIndex = 0;
          for (int i = 0; i < entry.getPersonIndexDeltasCount(); i++) {
            personIndex += entry.getPersonIndexDeltas(i);
            liveMask.clear(personIndex);
          }
        }
      }
    }
    return liveMasks;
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
