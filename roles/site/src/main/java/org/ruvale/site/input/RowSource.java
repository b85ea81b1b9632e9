package org.ruvale.site.input;

import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The rows of an uploaded file. Methods throw {@link InvalidBatchException} if it is malformed. */
public interface RowSource extends Closeable {
  int BUFFER_BYTES = 1 << 16;

  /** What the file's schema says about a column, beyond the text of its cells. */
  enum CellType {
    /** The text is the exact value. */
    TEXT,
    /**
     * A floating-point or decimal number with a decimal point, which does not keep the trailing
     * zeros of a code.
     */
    FRACTIONAL,
    /** A date or timestamp in ISO 8601, to which {@code date_format} does not apply. */
    TEMPORAL,
    /**
     * INT96 timestamps that are all at midnight UTC, as some writers store dates without a zone.
     */
    MIDNIGHT_TIMESTAMP,
    /** A structure, map, time of day or other type that no column has. Its cells are empty. */
    UNSUPPORTED
  }

  /** The meaning of a quotation mark in a text file. */
  enum Quoting {
    STANDARD,
    /** It is text if the header has tabs and no quotes, as in OHDSI's vocabulary files. */
    LITERAL_BETWEEN_TABS
  }

  Row getHeader();

  CellType getCellType(int index);

  /** Returns the next row that is not blank, or null at the end. */
  @Nullable Row readRow() throws IOException;

  /**
   * Returns why one of this source's rows is invalid, apart from its cells' values. Thread-safe.
   */
  default @Nullable InputError findError(Row row) {
    return null;
  }

  /** Returns what the uploader should know about how the file was read. */
  List<String> getNotes();

  /**
   * Opens CSV or Parquet, plain or in gzip, as its first bytes say.
   *
   * @param observeContent wraps the uncompressed stream
   * @param spoolDirectory holds a Parquet file, which cannot be streamed, until it is closed
   */
  static RowSource open(
      InputStream upload,
      InputFormat format,
      UnaryOperator<InputStream> observeContent,
      Path spoolDirectory)
      throws IOException {
    return openContent(
        observeContent.apply(decompressInput(upload)), format, Quoting.STANDARD, spoolDirectory);
  }

  /** Returns the content of {@code file}, which is plain or in gzip. */
  static InputStream decompressInput(InputStream file) throws IOException {
    InputStream input = new BufferedInputStream(file, BUFFER_BYTES);
    return hasPrefix(input, 0x1f, 0x8b) ? new GzipInput(input) : input;
  }

  /** Opens uncompressed CSV or Parquet. */
  static RowSource openContent(
      InputStream content, InputFormat format, Quoting quoting, Path spoolDirectory)
      throws IOException {
    InputStream input = new BufferedInputStream(content, BUFFER_BYTES);
    if (hasPrefix(input, 'P', 'K', 3, 4) || hasPrefix(input, 0xd0, 0xcf, 0x11, 0xe0)) {
      throw new InvalidBatchException(
          1, "the file is a spreadsheet or a ZIP archive; save it as CSV or Parquet");
    }
    return hasPrefix(input, 'P', 'A', 'R', '1')
        ? ParquetSource.open(input, format, spoolDirectory)
        : CsvSource.open(input, format, quoting);
  }

  private static boolean hasPrefix(InputStream input, int... prefix) throws IOException {
    int[] actual = new int[prefix.length];
    input.mark(prefix.length);
    for (int index = 0; index < prefix.length; index++) {
      actual[index] = input.read();
    }
    input.reset();
    return Arrays.equals(actual, prefix);
  }
}
