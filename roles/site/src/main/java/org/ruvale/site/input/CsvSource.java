package org.ruvale.site.input;

import static org.ruvale.site.input.CsvRowHandler.MAX_RECORD_CHARS;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Throwables;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.charset.CodingErrorAction;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.BOMInputStream;
import org.jspecify.annotations.Nullable;

/**
 * A CSV file. Its header is the first line that names {@code record_id}, and that line determines
 * the separator.
 */
public final class CsvSource implements RowSource {
  /** A noncharacter that stands for bytes that are invalid in the file's character set. */
  public static final char UNDECODABLE = '\uffff';

  private static final int HEADER_SEARCH_CHARS = 1 << 16;
  static final int HEADER_SEARCH_LINES = 30;
  private static final Splitter LINES = Splitter.onPattern("\\r\\n?|\\n");
  static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|');

  /** One word with a digit, unlike a title or a column's label. */
  static final Pattern TYPICAL_RECORD_ID = Pattern.compile("(?=.*\\d)\\S+");

  private static final Pattern JSON_START = Pattern.compile("\\s*(\\[\\s*)?\\{");
  private static final Pattern PATIENT_ID_HEADER = Pattern.compile("(?i).*\\bpatient.?id\\b");

  private final Iterator<Row> records;
  private final CharMatcher separator;
  private final int titleLineCount;
  private final Row header;
  private long lastLine;
  private long repeatedHeaderCount;

  private CsvSource(Reader reader, char separator, char quote, int titleLineCount)
      throws IOException {
    this.records = createReader(reader, separator, quote, titleLineCount).iterator();
    this.separator = CharMatcher.is(separator);
    this.titleLineCount = titleLineCount;
    lastLine = titleLineCount;
    Row firstRow = readRecord();
    if (firstRow == null) {
      throw new InvalidBatchException(1, "the file is empty; expected a header with record_id");
    }
    header = firstRow;
    checkQuotedCells(header);
  }

  static CsvSource open(InputStream input, InputFormat format, Quoting quoting) throws IOException {
    BufferedReader reader = decodeText(input, format);
    char[] prefix = new char[HEADER_SEARCH_CHARS];
    reader.mark(prefix.length + 1);
    String text = new String(prefix, 0, IOUtils.read(reader, prefix));
    reader.reset();
    List<String> lines = text.lines().limit(HEADER_SEARCH_LINES).toList();
    for (int index = 0; index < lines.size(); index++) {
      for (char separator : SEPARATORS) {
        // A header in UTF-16 has NUL characters in another charset, and its names would match.
        if (lines.get(index).indexOf(0) < 0 && isHeader(lines.get(index), separator, format)) {
          for (int skippedCount = 0; skippedCount < index; skippedCount++) {
            reader.readLine();
          }
          boolean hasLiteralQuotes =
              quoting == Quoting.LITERAL_BETWEEN_TABS
                  && separator == '\t'
                  && lines.get(index).indexOf('"') < 0;
          var source = new CsvSource(reader, separator, hasLiteralQuotes ? '\0' : '"', index);
          source.checkTitleLines(lines.subList(0, index), separator, format);
          return source;
        }
      }
    }
    throw new InvalidBatchException(1, describeMissingHeader(text));
  }

  /** Rejects a data row above the header, as sorting a file with its header line causes. */
  private void checkTitleLines(List<String> lines, char fieldSeparator, InputFormat format) {
    int idIndex = Header.findRecordIdIndex(header, format).orElse(0);
    for (int index = 0; index < lines.size(); index++) {
      Row row = parseLine(lines.get(index), fieldSeparator);
      if (row.cells().size() == header.cells().size()
          && TYPICAL_RECORD_ID.matcher(row.getCell(idIndex)).matches()
          && row.cells().stream().filter(cell -> !cell.isBlank()).count() > 1) {
        throw new InvalidBatchException(
            index + 1,
            "the line has the shape of a row, but is above the header on line %d; move it below the header, or remove it"
                .formatted(header.line()));
      }
    }
  }

  private static String describeMissingHeader(String text) {
    if (text.isBlank()) {
      return "the file is empty; expected a header with record_id";
    }
    if (text.indexOf(0) >= 0) {
      return "the file is not text in the configured charset; for UTF-16, set charset";
    }
    if (JSON_START.matcher(text).lookingAt()) {
      return "the file is JSON, which a site does not read; export CSV or Parquet, or read a FHIR export with ingest --fhir";
    }
    if (PATIENT_ID_HEADER.matcher(text).lookingAt()) {
      return "the header has patient_id but no record_id, which identifies one encounter and not a"
          + " patient; a withdrawal needs it too. If another column has it, map that in column_names";
    }
    return ("none of the first %d lines is a header with the column record_id, separated by commas,"
            + " semicolons, tabs or bars; if the column has another name, map it in column_names")
        .formatted(HEADER_SEARCH_LINES);
  }

  static BufferedReader decodeText(InputStream input, InputFormat format) throws IOException {
    BOMInputStream content =
        BOMInputStream.builder()
            .setInputStream(input)
            .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
            .get();
    var decoder =
        Charset.forName(content.hasBOM() ? content.getBOMCharsetName() : format.charset())
            .newDecoder()
            .onMalformedInput(CodingErrorAction.REPLACE)
            .onUnmappableCharacter(CodingErrorAction.REPLACE)
            .replaceWith(String.valueOf(UNDECODABLE));
    return new BufferedReader(new InputStreamReader(content, decoder));
  }

  private static boolean isHeader(String line, char separator, InputFormat format) {
    return Header.hasRecordId(parseLine(line, separator), format);
  }

  /** Returns a row without cells if {@code line} is empty or malformed. */
  static Row parseLine(String line, char separator) {
    try {
      return createReader(new StringReader(line), separator, '"', 0).stream()
          .findFirst()
          .orElse(new Row(0, List.of()));
    } catch (CsvParseException e) {
      return new Row(0, List.of());
    }
  }

  static CsvReader<Row> createReader(
      Reader reader, char separator, char quote, int titleLineCount) {
    return CsvReader.builder()
        .quoteCharacter(quote)
        .fieldSeparator(separator)
        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
        .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
        .allowUnclosedQuote(false)
        .trimWhitespacesAroundQuotes(true)
        .maxBufferSize(2 * MAX_RECORD_CHARS)
        .build(new CsvRowHandler(titleLineCount), reader);
  }

  @Override
  public Row getHeader() {
    return header;
  }

  @Override
  public @Nullable Row readRow() throws IOException {
    for (Row row = readRecord(); row != null; row = readRecord()) {
      checkQuotedCells(row);
      if (row.cells().equals(header.cells())) {
        repeatedHeaderCount++;
      } else if (!row.isBlank()) {
        return row;
      }
    }
    return null;
  }

  /**
   * In a file without quoting, two stray quotes make one cell of the rows between them. Its first
   * line then has the separators of the end of a row, and its last line those of the start.
   */
  private void checkQuotedCells(Row row) {
    if (!row.cells().hasLineBreak()) {
      return;
    }
    for (int index = 0; index < row.cells().size(); index++) {
      String cell = row.cells().get(index);
      if (cell.indexOf('\n') >= 0 || cell.indexOf('\r') >= 0) {
        List<String> lines = LINES.splitToList(cell);
        if (separator.countIn(lines.getFirst()) >= row.cells().size() - 1 - index
            && separator.countIn(lines.getLast()) == index) {
          throw new InvalidBatchException(
              row.line(),
              ("the quotes on lines %d and %d make one cell of text that has the shape of rows;"
                      + " remove the stray quotes, or the cell's line breaks")
                  .formatted(row.line(), row.line() + lines.size() - 1));
        }
      }
    }
  }

  private @Nullable Row readRecord() throws IOException {
    try {
      if (!records.hasNext()) {
        return null;
      }
      Row row = records.next();
      lastLine = row.line();
      return row;
    } catch (UncheckedIOException e) {
      throw e.getCause();
    } catch (CsvParseException e) {
      throw new InvalidBatchException(
          lastLine + 1,
          "malformed CSV; check the quotes, and that no row has more than %d characters (%s)"
              .formatted(MAX_RECORD_CHARS, Throwables.getRootCause(e).getMessage()));
    }
  }

  @Override
  public List<String> getNotes() {
    List<String> notes = new ArrayList<>();
    if (titleLineCount > 0) {
      notes.add("lines skipped above the header: " + titleLineCount);
    }
    if (repeatedHeaderCount > 0) {
      notes.add("repetitions of the header skipped: " + repeatedHeaderCount);
    }
    return notes;
  }

  @Override
  public CellType getCellType(int index) {
    return CellType.TEXT;
  }

  @Override
  public void close() {
    // The caller owns the stream.
  }
}
