package org.ruvale.site.segment;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.ruvale.query.schema.DataDictionary.Column;
import org.ruvale.query.schema.DataDictionary.Kind;
import org.ruvale.site.input.Header;
import org.ruvale.storage.CorruptFileException;
import org.ruvale.storage.FileFormat;
import org.ruvale.storage.MappedFile;
import tools.jackson.databind.json.JsonMapper;

/**
 * The index of one batch's file. The file is a sequence of frames, each after its 4-byte size: the
 * {@link RowGroup row groups}, then the {@link SegmentFooter}. The index is built from a verified
 * file and keeps a CRC of each frame, so that a later read detects corruption without rereading the
 * file.
 */
public final class Segment {
  public static final FileFormat FORMAT = new FileFormat("site-segment", 3);
  private static final JsonMapper JSON = new JsonMapper();
  private static final Interner<Schema> SCHEMAS = Interners.newWeakInterner();

  private final @Nullable Path path;
  private final List<Frame> rowGroups;
  private final Frame footer;
  private final Schema schema;
  private final Set<Long> sharedIdentities;
  private final SegmentFooter.@Nullable Erased erased;
  private final @Nullable HashCode fileDigest;

  /**
   * The location of a frame.
   *
   * @param firstRow the index of a row group's first row in the batch
   */
  public record Frame(long offset, int size, int checksum, long firstRow, int rowCount) {}

  private record Schema(List<String> columnNames, List<Column> clinicalColumns) {
    /** An undeclared clinical column has only empty cells, which are equal in both kinds. */
    boolean isTextColumn(String name) {
      return name.equals(Header.RECORD_ID)
          || name.startsWith(RowGroup.getIdentifierColumn(""))
          || clinicalColumns.stream()
              .anyMatch(column -> column.name().equals(name) && column.kind() == Kind.CODES);
    }
  }

  /** Indexes {@code file}, which is stored at {@code path} and may be closed afterwards. */
  public Segment(Path path, MappedFile file) {
    this.path = path;
    MemorySegment payload = file.getPayload();
    List<Frame> frames = new ArrayList<>();
    long firstRow = 0;
    for (long offset = 0; offset < payload.byteSize(); ) {
      int size = payload.asSlice(offset, Integer.BYTES).asByteBuffer().getInt();
      offset += Integer.BYTES;
      ByteBuffer bytes = payload.asSlice(offset, size).asByteBuffer();
      int rowCount = offset + size == payload.byteSize() ? 0 : bytes.getInt(0);
      frames.add(new Frame(offset, size, computeChecksum(bytes), firstRow, rowCount));
      offset += size;
      firstRow += rowCount;
    }
    footer = frames.removeLast();
    rowGroups = List.copyOf(frames);
    SegmentFooter parsed =
        JSON.readValue(
            payload.asSlice(footer.offset()).toArray(ValueLayout.JAVA_BYTE), SegmentFooter.class);
    schema = SCHEMAS.intern(new Schema(parsed.columnNames(), parsed.clinicalColumns()));
    sharedIdentities = Set.copyOf(Objects.requireNonNullElse(parsed.sharedIdentities(), List.of()));
    erased = parsed.erased();
    fileDigest = file.getFile().digest();
  }

  private Segment(long rowCount) {
    path = null;
    rowGroups =
        LongStream.iterate(0, row -> row < rowCount, row -> row + RowGroup.MAX_ROW_COUNT)
            .mapToObj(row ->
                new Frame(0, 0, 0, row, (int) Math.min(RowGroup.MAX_ROW_COUNT, rowCount - row)))
            .toList();
    footer = new Frame(0, 0, 0, rowCount, 0);
    schema = new Schema(List.of(), List.of());
    sharedIdentities = Set.of();
    erased = null;
    fileDigest = null;
  }

  /** Returns the segment of a discarded batch. It needs no file, and all its cells are empty. */
  public static Segment createDiscarded(long rowCount) {
    return new Segment(rowCount);
  }

  public static void writeRowGroup(OutputStream output, byte[] rowGroup) throws IOException {
    output.write(Ints.toByteArray(rowGroup.length));
    output.write(rowGroup);
  }

  public static void writeFooter(OutputStream output, SegmentFooter footer) throws IOException {
    writeRowGroup(output, JSON.writeValueAsBytes(footer));
  }

  public List<Frame> getRowGroups() {
    return rowGroups;
  }

  public long countRows() {
    return footer.firstRow();
  }

  /** Returns the {@link SegmentFooter#sharedIdentities}. */
  public Set<Long> getSharedIdentities() {
    return sharedIdentities;
  }

  public List<Column> getClinicalColumns() {
    return schema.clinicalColumns();
  }

  /** Returns whether this is the index of {@code file}, and not of another version of it. */
  public boolean isIndexOf(MappedFile file) {
    return file.getFile().digest().equals(fileDigest);
  }

  /** Returns whether {@link #writeErased} has made this file from the segment {@code name}. */
  public boolean isErasedFrom(String name) {
    return erased != null && erased.segmentName().equals(name);
  }

  /** Returns the number of rows that are blank in the file. */
  public int getErasedRowCount() {
    return erased == null ? 0 : erased.rowCount();
  }

  public RowGroup readRowGroup(Frame frame) throws IOException {
    return readRowGroup(frame.firstRow(), new BitSet());
  }

  /** Reads the row group from {@code firstRow} on, with the batch's {@code erasedRows} blank. */
  public RowGroup readRowGroup(long firstRow, BitSet erasedRows) throws IOException {
    Frame frame =
        rowGroups.get(
            Collections.binarySearch(Lists.transform(rowGroups, Frame::firstRow), firstRow));
    return new RowGroup(
        schema.columnNames(),
        ByteBuffer.wrap(path == null ? Ints.toByteArray(frame.rowCount()) : readFrame(path, frame)),
        erasedRows.get((int) firstRow, (int) firstRow + frame.rowCount()),
        schema::isTextColumn);
  }

  /**
   * Writes the payload of this segment, whose name is {@code name}, with {@code erasedRows} blank.
   */
  public void writeErased(OutputStream output, String name, BitSet erasedRows) throws IOException {
    List<String> columnNames =
        Stream.concat(schema.columnNames().stream(), Stream.of(RowGroup.DELETED))
            .distinct()
            .toList();
    for (Frame frame : rowGroups) {
      writeRowGroup(output, readRowGroup(frame.firstRow(), erasedRows).encodeColumns(columnNames));
    }
    SegmentFooter parsed =
        path == null
            ? new SegmentFooter(
                columnNames,
                List.of(),
                new QualitySummary(countRows(), Map.of(), Map.of(), List.of(), List.of()),
                null,
                null,
                null,
                null)
            : JSON.readValue(readFrame(path, footer), SegmentFooter.class);
    writeFooter(
        output,
        new SegmentFooter(
            columnNames,
            parsed.clinicalColumns(),
            parsed.quality(),
            parsed.changes(),
            parsed.sharedIdentities(),
            parsed.erasureCount(),
            new SegmentFooter.Erased(name, erasedRows.cardinality())));
  }

  public BatchSummary readSummary() throws IOException {
    if (path == null) {
      return new BatchSummary(countRows(), null, null);
    }
    SegmentFooter parsed = JSON.readValue(readFrame(path, footer), SegmentFooter.class);
    RowChanges changes = parsed.changes();
    return new BatchSummary(
        changes == null ? countRows() : changes.countFileRows(), changes, parsed.quality());
  }

  private static byte[] readFrame(Path path, Frame frame) throws IOException {
    byte[] bytes = new byte[frame.size()];
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
      file.seek(frame.offset());
      file.readFully(bytes);
    }
    if (computeChecksum(ByteBuffer.wrap(bytes)) != frame.checksum()) {
      throw new CorruptFileException(
          path.toString(), "the frame at offset " + frame.offset() + " fails its checksum");
    }
    return bytes;
  }

  private static int computeChecksum(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
