package org.ruvale.site.input;

import static com.google.common.base.Preconditions.checkArgument;

import de.siegmar.fastcsv.reader.CsvParseException;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.commons.io.IOUtils;

/**
 * A file with one {@code patient_id} a line, or a CSV file with that column. No error repeats an
 * id.
 *
 * @param linesById the first line of each distinct id, in the order of the file
 */
public record PatientList(Map<String, Long> linesById) {
  public static final String COLUMN = "patient_id";
  public static final int MAX_BYTES = 64 << 20;

  /** How a spreadsheet or an SQL list keeps a number as text. */
  private static final Pattern TEXT_MARKER = Pattern.compile("^=\"(.*)\"$|^'(.*?)'?$");

  /** Throws {@link InvalidBatchException} unless each line has one id or none. */
  public static PatientList readList(InputStream input, InputFormat format) throws IOException {
    String text = IOUtils.toString(CsvSource.decodeText(input, format));
    if (text.indexOf(0) >= 0) {
      throw new InvalidBatchException(
          1, "the file is not text; save it as UTF-8 text, with one patient_id a line");
    }
    List<String> lines = text.lines().limit(CsvSource.HEADER_SEARCH_LINES).toList();
    for (int index = 0; index < lines.size(); index++) {

      for (char separator : CsvSource.SEPARATORS) {
        Row header = CsvSource.parseLine(lines.get(index), separator);
        OptionalInt cellIndex = Header.findColumnIndex(header, COLUMN, format);
        if (cellIndex.isPresent()) {
          checkTitleLines(lines.subList(0, index), separator);
          return readRows(
              text,
              header.cells().size() > 1 ? separator : findSeparator(text),
              index + 1,
              header,
              cellIndex.getAsInt());
        }
      }
    }
    return readRows(text, findSeparator(text), 0, new Row(0, List.of(COLUMN)), 0);
  }

  /** A spreadsheet can end the lines of a single column with its separator. */
  private static char findSeparator(String text) {
    return CsvSource.SEPARATORS.stream()
        .filter(separator -> text.indexOf(separator) >= 0)
        .findFirst()
        .orElse(',');
  }

  /** Sorting a file with its header line moves ids above it. */
  private static void checkTitleLines(List<String> lines, char separator) {
    for (int index = 0; index < lines.size(); index++) {
      Row row = CsvSource.parseLine(lines.get(index), separator);
      if (!row.cells().isEmpty() && looksLikeId(row.getCell(0))) {
        throw new InvalidBatchException(
            index + 1,
            "the line has the shape of a row, but is above the header; move or remove it");
      }
    }
  }

  /** Returns whether {@code text} is one word with a digit, unlike a title or a label. */
  public static boolean looksLikeId(String text) {
    return CsvSource.TYPICAL_RECORD_ID.matcher(text).matches();
  }

  private static PatientList readRows(
      String text, char separator, int skippedLineCount, Row header, int cellIndex) {
    String body = String.join("\n", text.lines().skip(skippedLineCount).toList());
    Map<String, Long> linesById = new LinkedHashMap<>();
    List<InputError> errors = new ArrayList<>();
    long line = skippedLineCount;
    try {
      for (Row row :
          CsvSource.createReader(new StringReader(body), separator, '"', skippedLineCount)) {
        line = row.line();
        try {
          if (!row.isBlank() && !row.cells().equals(header.cells())) {
            linesById.putIfAbsent(parseId(row, header, cellIndex), line);
          }
        } catch (IllegalArgumentException e) {
          errors.add(new InputError(line, COLUMN, String.valueOf(e.getMessage())));
        }
      }
    } catch (CsvParseException e) {
      errors.add(new InputError(line + 1, COLUMN, "malformed CSV; check the quotes"));
    }
    if (linesById.isEmpty() && errors.isEmpty()) {
      errors.add(new InputError(1, COLUMN, "the file has no patient_id"));
    }
    checkErrors(errors);
    return new PatientList(linesById);
  }

  /** Throws {@link InvalidBatchException} with the first of {@code errors}, if there is one. */
  public static void checkErrors(List<InputError> errors) {
    if (!errors.isEmpty()) {
      throw new InvalidBatchException(errors.stream().limit(100).toList(), errors.size());
    }
  }

  private static String parseId(Row row, Row header, int cellIndex) {
    int cellCount = header.cells().size();
    String cell = cellIndex < row.cells().size() ? row.getCell(cellIndex) : "";
    checkArgument(
        IntStream.range(cellCount, row.cells().size())
                .allMatch(index -> row.getCell(index).isEmpty())
            && (cellCount == 1
                ? !cell.matches("(?s).*[;|\\t\\n].*")
                : row.cells().size() >= cellCount),
        "expected one patient_id a line, or as many cells as a header that names the column patient_id");
    checkArgument(
        cell.indexOf(CsvSource.UNDECODABLE) < 0,
        "the line has bytes that are invalid in the character set; save the file as UTF-8, or set charset");
    String id = TEXT_MARKER.matcher(cell).replaceFirst("$1$2");
    checkArgument(
        !NullMarkers.isNull(id), "the cell is empty or null; fill it in, or remove the line");
    return NumericText.checkExact(NumericText.removeZeroFraction(id));
  }
}
