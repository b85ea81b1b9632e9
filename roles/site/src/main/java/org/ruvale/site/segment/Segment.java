package org.ruvale.site.segment;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.ruvale.query.schema.DataDictionary.Column;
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

  /**
   * The location of a frame.
   *
   * @param firstRow the index of a row group's first row in the batch
   */
  public record Frame(long offset, int size, int checksum, long firstRow, int rowCount) {}

  private record Schema(List<String> columnNames, List<Column> clinicalColumns) {}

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

  public RowGroup readRowGroup(Frame frame) throws IOException {
    return new RowGroup(
        schema.columnNames(),
        ByteBuffer.wrap(
            path == null ? Ints.toByteArray(frame.rowCount()) : readFrame(path, frame)));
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
