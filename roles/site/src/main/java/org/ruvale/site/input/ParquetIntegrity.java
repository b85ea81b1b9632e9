package org.ruvale.site.input;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.io.CountingInputStream;
import com.google.common.primitives.Longs;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import org.apache.commons.io.EndianUtils;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;

/**
 * Checks what DuckDB does not: the checksums of a Parquet file's pages, and that the file is not
 * several files in sequence, whose last footer would describe only a part of the rows.
 */
final class ParquetIntegrity {
  /** The size of the footer, and the magic number. */
  private static final int TRAILER_BYTES = 8;

  /** The magic numbers that end one file and start the next. */
  private static final long FILE_BOUNDARY = Longs.fromByteArray("PAR1PAR1".getBytes(US_ASCII));

  private ParquetIntegrity() {}

  /**
   * Rejects the batch if {@code file}, whose footer DuckDB has accepted, is damaged, or else
   * returns that footer.
   */
  static ParquetFooter checkFile(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      long footerEnd = channel.size() - TRAILER_BYTES;
      long footerStart = footerEnd - EndianUtils.readSwappedInteger(openStream(channel, footerEnd));
      try {
        long dataEnd = 0;
        FileMetaData metadata = Util.readFileMetaData(openStream(channel, footerStart));
        for (RowGroup group : metadata.getRow_groups()) {
          for (ColumnChunk column : group.getColumns()) {
            dataEnd = Math.max(dataEnd, checkPages(channel, column.getMeta_data()));
          }
        }
        checkSingleFile(openStream(channel, dataEnd), footerStart - dataEnd);
        return new ParquetFooter(metadata);
      } catch (IOException | IllegalArgumentException e) {
        throw createFailure("its footer does not describe its pages");
      }
    }
  }

  /** Returns the offset after the last page of {@code column}. */
  private static long checkPages(FileChannel channel, ColumnMetaData column) throws IOException {
    long start =
        column.getDictionary_page_offset() > 0
            ? Math.min(column.getDictionary_page_offset(), column.getData_page_offset())
            : column.getData_page_offset();
    var input = new CountingInputStream(openStream(channel, start));
    for (long valueCount = 0; valueCount < column.getNum_values(); ) {
      PageHeader page = Util.readPageHeader(input);
      var content = new CheckedInputStream(input, new CRC32());
      // This stream skips by reading, and so updates the checksum.
      content.skipNBytes(page.getCompressed_page_size());
      if (page.isSetCrc() && page.getCrc() != (int) content.getChecksum().getValue()) {
        throw createFailure("a page fails its checksum");
      }
      if (page.isSetData_page_header()) {
        valueCount += page.getData_page_header().getNum_values();
      } else if (page.isSetData_page_header_v2()) {
        valueCount += page.getData_page_header_v2().getNum_values();
      }
    }
    return start + input.getCount();
  }

  /** Only indexes and Bloom filters may be between the last page and the footer. */
  private static void checkSingleFile(InputStream input, long byteCount) throws IOException {
    long lastBytes = 0;
    for (long index = 0; index < byteCount; index++) {
      lastBytes = lastBytes << Byte.SIZE | input.read();
      if (lastBytes == FILE_BOUNDARY) {
        throw createFailure("it has the end of another file before its footer");
      }
    }
  }

  private static InputStream openStream(FileChannel channel, long offset) throws IOException {
    return new BufferedInputStream(Channels.newInputStream(channel.position(offset)));
  }

  private static InvalidBatchException createFailure(String cause) {
    return new InvalidBatchException(
        1,
        "malformed Parquet: the file is damaged, or several files are concatenated (%s); export it again, and send each file by itself"
            .formatted(cause));
  }
}
