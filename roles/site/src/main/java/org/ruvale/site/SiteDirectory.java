package org.ruvale.site;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.ByteString;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.ruvale.config.NodeConfig;
import org.ruvale.file.AtomicFiles;
import org.ruvale.query.expression.ColumnEncoding;
import org.ruvale.site.input.Header;
import org.ruvale.site.segment.RowGroup;
import org.ruvale.site.segment.Segment;
import org.ruvale.storage.FileStore;
import org.ruvale.storage.MappedFile;

/**
 * The layout of a replica's data directory. {@code segments/} has one file for each batch. {@code
 * batch-order.v1} lists their names in log order, for offline readers and for a restored control;
 * otherwise the node reads the order from control.
 */
public record SiteDirectory(Path root) {
  private static final Pattern SEGMENT_NAME = Pattern.compile("[0-9a-f]{64}");
  private static final int ORDER_LINE_BYTES = 65;

  /**
   * What an offline reader cannot derive from the uploaded files, beside the order of the rows.
   *
   * @param isAgeCorrection whether the row is no row of its batch's file, but the copy of an
   *     earlier one
   */
  public record StoredRow(
      String recordId, boolean hasAge, boolean isAgeCorrection, long batchFirstRow) {}

  public Path getSegmentDirectory() {
    return root.resolve("segments");
  }

  public static String getSegmentName(ByteString batchDigest) {
    return HexFormat.of().formatHex(batchDigest.toByteArray());
  }

  /** Returns the names of the batches' files in {@code store}, which has other files too. */
  public static List<String> listSegmentNames(FileStore store) throws IOException {
    return store.listNames().stream().filter(SEGMENT_NAME.asMatchPredicate()).toList();
  }

  /** Durably records the segment of the batch at {@code sequence}. */
  public void writeBatchOrder(long sequence, String segmentName) throws IOException {
    byte[] line = (segmentName + "\n").getBytes(US_ASCII);
    try (RandomAccessFile file = new RandomAccessFile(getOrderFile().toFile(), "rw")) {
      file.seek(sequence * ORDER_LINE_BYTES);
      byte[] stored = new byte[ORDER_LINE_BYTES];
      if (file.read(stored) == ORDER_LINE_BYTES && Arrays.equals(stored, line)) {
        return;
      }
      file.seek(sequence * ORDER_LINE_BYTES);
      file.write(line);
      file.getFD().sync();
    }
    if (sequence == 0) {
      try (FileChannel directory = FileChannel.open(root)) {
        directory.force(true);
      }
    }
  }

  /** Creates an empty batch order, unless there is one. */
  public void createBatchOrder() throws IOException {
    if (Files.notExists(getOrderFile())) {
      new FileOutputStream(getOrderFile().toFile(), true).close();
      AtomicFiles.syncParent(getOrderFile());
    }
  }

  /** Returns whether the directory has received an upload, and its order is not corrupt. */
  public boolean hasBatchOrder() throws IOException {
    return Files.exists(getOrderFile())
        && (Files.size(getOrderFile()) == 0 || !readBatchOrder().isEmpty());
  }

  /** Returns the recorded segment names in log order, up to the first malformed line. */
  public List<String> readBatchOrder() throws IOException {
    if (!Files.exists(getOrderFile())) {
      return List.of();
    }
    return Files.readAllLines(getOrderFile(), ISO_8859_1).stream()
        .takeWhile(SEGMENT_NAME.asMatchPredicate())
        .toList();
  }

  /**
   * Passes each row below {@code watermark}, in row order, from the data directory of a running or
   * stopped replica.
   *
   * @throws IOException before the first row if this replica has fewer rows
   */
  public static void readRows(Path dataDirectory, long watermark, Consumer<StoredRow> consumer)
      throws IOException {
    long firstRow = 0;
    for (Segment segment : new SiteDirectory(dataDirectory).openSegments(watermark)) {
      for (Segment.Frame frame : segment.getRowGroups()) {
        RowGroup rowGroup = segment.readRowGroup(frame);
        String[] recordIds = rowGroup.readTexts(Header.RECORD_ID);
        long[] ages = rowGroup.readValues(ColumnEncoding.AGE.name());
        long[] corrections = rowGroup.readValues(RowGroup.AGE_CORRECTION);
        for (int row = 0; row < recordIds.length; row++) {
          consumer.accept(
              new StoredRow(
                  recordIds[row], ages[row] != RowGroup.NULL, corrections[row] == 1, firstRow));
        }
      }
      firstRow += segment.countRows();
    }
  }

  private List<Segment> openSegments(long watermark) throws IOException {
    FileStore store = FileStore.openReadOnly(getSegmentDirectory());
    List<String> names = readBatchOrder();
    List<Segment> segments = new ArrayList<>();
    long rowCount = 0;
    while (rowCount < watermark && segments.size() < names.size()) {
      String name = names.get(segments.size());
      try (MappedFile file = store.map(name, Segment.FORMAT)) {
        segments.add(new Segment(store.getPath(name), file));
      }
      rowCount += segments.getLast().countRows();
    }
    if (rowCount != watermark) {
      throw new IOException(
          "The batches in %s end at row %d, not at watermark %d"
              .formatted(root, rowCount, watermark));
    }
    return segments;
  }

  /** Returns the empty file that exists until restored segments have been checked. */
  public Path getRestoreMarkerFile() {
    return root.resolve("segments-restored");
  }

  /** Returns the empty file with which the set-up permits the site's first start. */
  public Path getNewSiteFile() {
    return getSegmentDirectory().resolveSibling(NodeConfig.NEW_SITE_FILE);
  }

  /** Returns the empty file of {@link InitializationMarker}. */
  public Path getInitializationMarkerFile() {
    return getSegmentDirectory().resolve("site-initialized");
  }

  public Path getOrderFile() {
    return root.resolve("batch-order.v1");
  }
}
