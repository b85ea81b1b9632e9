package org.ruvale.verification.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.ruvale.cluster.NodeProcess;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.linker.OfflineEncodings;

/**
 * Finds marker values of 7 or 8 bytes in files and streams, and reports who saw them. Thread-safe.
 */
final class Markers {
  static final int MARKER_BYTES = Long.BYTES;

  /** The common prefix of the generated sites' names. */
  private static final String SITE_NAME_PREFIX = "hospital";

  private static final long SEVEN_BYTE_MASK = -1L >>> Byte.SIZE;
  private static final int FILTER_BITS = 22;
  private static final int MAX_ENCODING_COUNT = 20_000;

  private final Map<Long, Marker> markers = new ConcurrentHashMap<>();
  private final AtomicLongArray filter = new AtomicLongArray((1 << FILTER_BITS) / Long.SIZE);
  private final Set<List<Object>> reportedKeys = ConcurrentHashMap.newKeySet();
  private final Consumer<Event.Sighting> recordSighting;

  enum Kind {
    IDENTIFIER,
    CLINICAL_VALUE,
    ENCODING,
    SITE_NAME
  }

  enum Channel {
    FILE,
    LOG,
    MESSAGE
  }

  /** What a marker value stands for; {@code site} is empty if several sites have the value. */
  record Marker(Kind kind, String site) {}

  Markers(PlantedRecords planted, Consumer<Event.Sighting> recordSighting) {
    this.recordSighting = recordSighting;
    planted.getMarkers().forEach(this::addText);
    addText(SITE_NAME_PREFIX, new Marker(Kind.SITE_NAME, ""));
  }

  /** Adds a part of some encodings in {@code linkers}' data directories, which must be idle. */
  void addEncodings(List<NodeProcess> linkers) throws IOException {
    AtomicInteger count = new AtomicInteger();
    OfflineEncodings.forEachEncoding(
        linkers.stream().map(linker -> linker.getDirectory().getDataDirectory()).toList(),
        (_, _, encoding) -> {
          if (count.getAndIncrement() < MAX_ENCODING_COUNT) {
            // Eight distinct bytes are not padding or a small number.
            IntStream.iterate(
                    0,
                    offset -> offset + MARKER_BYTES <= encoding.length,
                    offset -> offset + MARKER_BYTES)
                .filter(offset ->
                    IntStream.range(offset, offset + MARKER_BYTES)
                            .map(index -> encoding[index])
                            .distinct()
                            .count()
                        == MARKER_BYTES)
                .limit(3)
                .forEach(offset ->
                    addValue(
                        ByteBuffer.wrap(encoding).getLong(offset), new Marker(Kind.ENCODING, "")));
          }
        });
  }

  /** Scans the log and the data directory of a node that is not running. */
  void scanNode(NodeProcess node) throws IOException {
    scanFiles(node, Channel.LOG, node.getLogFile());
    scanFiles(node, Channel.FILE, node.getDirectory().getDataDirectory());
  }

  /** Returns a stream that scans what is written to it, on behalf of {@code node}. */
  OutputStream openScanner(NodeDescriptor node, Channel channel, String location) {
    return new MarkerScanner(window -> {
      int bit = hashValue(window);
      if ((filter.getOpaque(bit >>> 6) & (1L << bit)) == 0) {
        return;
      }
      Marker marker = markers.getOrDefault(window, markers.get(window & SEVEN_BYTE_MASK));
      if (marker != null && reportedKeys.add(List.of(node.name(), channel, marker))) {
        recordSighting.accept(
            new Event.Sighting(
                node.name(),
                node.role(),
                node.organization(),
                channel,
                marker.kind(),
                marker.site(),
                location));
      }
    });
  }

  private void scanFiles(NodeProcess node, Channel channel, Path root) throws IOException {
    for (Path file : Disks.listFiles(root)) {
      String location = node.getDirectory().path().relativize(file).toString();
      try (OutputStream scanner = openScanner(node.getDescriptor(), channel, location)) {
        scanner.write(location.getBytes(UTF_8));
        Files.copy(file, scanner);
      }
    }
  }

  private void addText(String text, Marker marker) {
    for (String variant : List.of(text, Ascii.toLowerCase(text), Ascii.toUpperCase(text))) {
      addValue(new BigInteger(variant.getBytes(UTF_8)).longValueExact(), marker);
    }
  }

  private void addValue(long value, Marker marker) {
    int bit = hashValue(value);
    markers.put(value, marker);
    filter.accumulateAndGet(bit >>> 6, 1L << bit, (word, mask) -> word | mask);
  }

  private static int hashValue(long value) {
    return (int) (((value & SEVEN_BYTE_MASK) * 0x9e3779b97f4a7c15L) >>> (Long.SIZE - FILTER_BITS));
  }
}
