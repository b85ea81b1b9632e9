package org.ruvale.site.ingest;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.ruvale.encoding.DataQualityFlag;
import org.ruvale.encoding.IdentitySummary;
import org.ruvale.query.expression.ColumnEncoding;
import org.ruvale.query.schema.DataDictionary.Column;
import org.ruvale.query.schema.DataDictionary.Kind;
import org.ruvale.site.input.CsvSource;
import org.ruvale.site.input.Header;
import org.ruvale.site.input.InputError;
import org.ruvale.site.input.NullMarkers;
import org.ruvale.site.input.NumericText;
import org.ruvale.site.input.Row;
import org.ruvale.site.input.RowSource.CellType;
import org.ruvale.site.linkage.Identities;
import org.ruvale.site.segment.CellBuffer;
import org.ruvale.site.segment.RowGroup;

/** Validates the rows of one row group and encodes each as an {@link EncodedRow}. */
final class RowGroupEncoder {
  private static final int MAX_RECORD_ID_CHARS = 256;
  private static final int MIN_BIRTH_YEAR = 1000;

  /** What English and German spreadsheets and report tools write before a row of totals. */
  private static final Pattern TOTAL_LABEL =
      Pattern.compile(
          "(?i)((grand |sub[- ]?)?(totals?|sum)( result)?|(ins)?gesamt"
              + "|(gesamt|zwischen|teil)?(summe|ergebnis))(:|: \\d+)?( ?\\(.*\\))?"
              + "|\\(\\d+ rows?( affected)?\\)");

  private final RecordSchema schema;
  private final Header header;
  private final List<CellType> cellTypes;
  private final CellParser parser;
  private final ToLongFunction<String> computeKey;
  private final List<String> identifiers;
  private final List<Column> clinicalColumns;
  private final int birthDateIndex;
  private final int startDateIndex;
  private final int endDateIndex;
  private final int sexIndex;
  private final boolean readsBirthYear;

  /**
   * The current row's {@code birth_year}; empty if its birth date is complete or has another year.
   */
  private String birthYear = "";

  private final BatchStatistics statistics = new BatchStatistics();
  private final CellBuffer cells = new CellBuffer();
  private final LongArrayList keys = new LongArrayList();
  private final IntArrayList rowEnds = new IntArrayList();
  private final LongArrayList identityWords = new LongArrayList();
  private final int[] emptyCellCounts;
  private final int[] flagCounts = new int[Integer.SIZE];

  /**
   * The rows one after another, with the record key, the end offset and the words of the {@link
   * IdentityRows} of each.
   */
  record Result(
      byte[] rows,
      LongList keys,
      IntList rowEnds,
      LongList identityWords,
      BatchStatistics statistics) {}

  /** A row's identifiers, with its birth date if that is valid and no placeholder. */
  private record ParsedIdentity(IdentitySummary summary, @Nullable LocalDate birthDate) {}

  RowGroupEncoder(
      RecordSchema schema,
      Header header,
      List<CellType> cellTypes,
      CellParser parser,
      ToLongFunction<String> computeKey) {
    this.schema = schema;
    this.header = header;
    this.cellTypes = cellTypes;
    this.parser = parser;
    this.computeKey = computeKey;
    identifiers = schema.listIdentifiers();
    clinicalColumns = schema.dictionary().columns();
    birthDateIndex = identifiers.indexOf(Identities.BIRTH_DATE);
    List<String> clinicalNames = clinicalColumns.stream().map(Column::name).toList();
    startDateIndex = clinicalNames.indexOf("start_date");
    endDateIndex = clinicalNames.indexOf("end_date");
    sexIndex = clinicalNames.indexOf("sex");
    readsBirthYear = schema.readsBirthYear();
    emptyCellCounts = new int[header.row().cells().size()];
  }

  Result encodeRows(PackedRows rows) {
    for (int index = 0; index < rows.getRowCount(); index++) {
      Row row = rows.getRow(index);
      if (checkCells(row)) {
        encodeRow(row);
      }
    }
    statistics.rowCount = rows.getRowCount();
    for (String column : schema.listColumnNames()) {
      int index = header.getCellIndex(column);
      if (index >= 0 && !column.equals(RowGroup.DELETED)) {
        statistics.emptyCells.add(column, emptyCellCounts[index]);
      }
    }
    for (DataQualityFlag flag : DataQualityFlag.values()) {
      statistics.identifierProblems.add(
          Ascii.toLowerCase(flag.name()),
          flagCounts[Integer.numberOfTrailingZeros(flag.getMask())]);
    }
    return new Result(cells.toByteArray(), keys, rowEnds, identityWords, statistics);
  }

  /** Returns whether the row has the header's shape, so that its cells can be interpreted. */
  private boolean checkCells(Row row) {
    int expectedCount = header.row().cells().size();
    int actualCount = row.cells().size();
    // A missing or additional cell usually means that a separator has shifted the others.
    if (actualCount != expectedCount) {
      String cause =
          "the line has %d cells and the header has %d; %s"
              .formatted(
                  actualCount,
                  expectedCount,
                  actualCount > expectedCount
                      ? "quote a cell that contains the separator"
                      : "the line or the file may be truncated");
      statistics.addError(new InputError(row.line(), null, cause));
      return false;
    }
    for (int index : header.unnamedIndexes()) {
      if (!row.getCell(index).isEmpty()) {
        String name = "#" + (index + 1);
        String cause =
            "the column has no name and is not empty; list '"
                + name
                + "' in ignored_columns, or map it in column_names";
        statistics.addError(new InputError(row.line(), name, cause));
      }
    }
    return true;
  }

  private void encodeRow(Row row) {
    String recordId = parseCell(row, Header.RECORD_ID, RowGroupEncoder::checkRecordId, "");
    boolean isWithdrawal = parseCell(row, RowGroup.DELETED, CellParser::parseDeleted, false);
    cells.addValue(row.line());
    cells.addText(recordId);
    cells.addValue(isWithdrawal ? 1 : RowGroup.NULL);

    // A withdrawal stores nothing but its record_id.
    String[] identity = new String[identifiers.size()];
    String[] codes = new String[clinicalColumns.size()];
    long[] values = new long[clinicalColumns.size() + 1];
    Arrays.fill(identity, "");
    Arrays.fill(codes, "");
    Arrays.fill(values, RowGroup.NULL);
    if (isWithdrawal) {
      statistics.withdrawalCount++;
      identityWords.size(identityWords.size() + IdentityRows.WORDS_PER_ROW);
    } else {
      countEmptyCells(row);
      ParsedIdentity parsed = parseIdentity(row, recordId, identity);
      LocalDate birthDate = parsed.birthDate();
      parseClinicalCells(row, codes, values);
      deriveValues(row, birthDate, values);
      identityWords.add(
          IdentityRows.packFirstWord(parsed.summary(), birthDate, values[startDateIndex]));
      identityWords.add(parsed.summary().details());
      if (birthDate != null) {
        checkCentury(row, birthDate, values[startDateIndex]);
      }
    }

    for (String cell : identity) {
      cells.addText(cell);
    }
    for (int index = 0; index < values.length; index++) {
      if (index < codes.length && clinicalColumns.get(index).kind() == Kind.CODES) {
        cells.addText(codes[index]);
      } else {
        cells.addValue(values[index]);
      }
    }
    keys.add(computeKey.applyAsLong(recordId));
    rowEnds.add(cells.getSize());
  }

  private void countEmptyCells(Row row) {
    for (int index = 0; index < emptyCellCounts.length; index++) {
      emptyCellCounts[index] += row.getCell(index).isEmpty() ? 1 : 0;
    }
  }

  /** Fills {@code identity}. */
  private ParsedIdentity parseIdentity(Row row, String recordId, String[] identity) {
    for (int index = 0; index < identity.length; index++) {
      String column = identifiers.get(index);
      identity[index] =
          parseCell(row, column, text -> CellParser.parseIdentifier(column, text), "");
    }
    birthYear =
        readsBirthYear
            ? parseCell(row, RecordSchema.BIRTH_YEAR, CellParser::parseBirthYear, "")
            : "";
    if (identity[birthDateIndex].isEmpty()) {
      identity[birthDateIndex] = birthYear;
    } else if (!identity[birthDateIndex].contains(birthYear)) {
      birthYear = "";
    }
    int cellIndex = header.getCellIndex(Identities.BIRTH_DATE);
    CellParser.BirthDate birthDate =
        parser.parseBirthDate(
            identity[birthDateIndex], cellIndex < 0 ? CellType.TEXT : cellTypes.get(cellIndex));
    identity[birthDateIndex] = birthDate.text();
    if (birthDate.failure() != null) {
      statistics.birthDates.addUnreadable(
          createError(row, Identities.BIRTH_DATE, birthDate.failure()));
    }
    IdentitySummary summary =
        IdentitySummary.summarizeIdentity(
            Identities.createIdentity(recordId, Arrays.asList(identity)));
    int flags = summary.flags();
    boolean isPlaceholder = DataQualityFlag.PLACEHOLDER_BIRTH_DATE.isSet(flags);
    birthYear = birthDate.date() == null ? birthYear : "";
    for (; flags != 0; flags &= flags - 1) {
      flagCounts[Integer.numberOfTrailingZeros(flags)]++;
    }
    return new ParsedIdentity(summary, isPlaceholder ? null : birthDate.date());
  }

  private void parseClinicalCells(Row row, String[] codes, long[] values) {
    for (int index = 0; index < codes.length; index++) {
      Column column = clinicalColumns.get(index);
      if (column.kind() == Kind.CODES) {
        codes[index] =
            parseCell(
                row,
                column.name(),
                text -> parser.parseCodes(column, text, getCellType(column)),
                "");
      } else {
        values[index] =
            parseCell(
                row,
                column.name(),
                text -> parser.parseValue(column, text, getCellType(column)),
                RowGroup.NULL);
      }
    }
    if (values[sexIndex] != RowGroup.NULL) {
      statistics.sexes.addReadable();
    } else if (!parseCell(row, "sex", CellParser::isUnknownSex, true)) {
      statistics.sexes.addUnreadable(
          createError(row, "sex", "expected female, male, other, F, M, unknown or an empty cell"));
    }
  }

  private CellType getCellType(Column column) {
    return cellTypes.get(header.getCellIndex(column.name()));
  }

  /** A spreadsheet that completes a two-digit year puts 1930 to 1949 into the next century. */
  private void checkCentury(Row row, LocalDate birthDate, long startDate) {
    int year = birthDate.getYear();
    if ((year > 1 && year < MIN_BIRTH_YEAR)
        || (startDate != RowGroup.NULL
            && birthDate.toEpochDay() > startDate
            && year < ColumnEncoding.MAX_DATE.getYear())) {
      statistics.birthDates.addUnreadable(
          createError(
              row,
              Identities.BIRTH_DATE,
              "the date is after start_date, or before the year 1000; check its century"));
    } else {
      statistics.birthDates.addReadable();
    }
  }

  /** Checks {@code end_date}, and sets the last of {@code values}: the age. */
  private void deriveValues(Row row, @Nullable LocalDate birthDate, long[] values) {
    long startDate = values[startDateIndex];
    if (values[endDateIndex] != RowGroup.NULL && values[endDateIndex] < startDate) {
      statistics.addError(createError(row, "end_date", "the date is before start_date"));
    }
    if (birthDate != null && startDate != RowGroup.NULL) {
      ColumnEncoding.computeAge(birthDate, LocalDate.ofEpochDay(startDate))
          .ifPresent(age -> values[values.length - 1] = age);
    } else if (!birthYear.isEmpty() && startDate != RowGroup.NULL) {
      ColumnEncoding.computeAge(
              LocalDate.of(Integer.parseInt(birthYear), 1, 1), LocalDate.ofEpochDay(startDate))
          .ifPresent(age -> values[values.length - 1] = age);
    }
    statistics.ageCount += values[values.length - 1] == RowGroup.NULL ? 0 : 1;
  }

  /** Returns {@code absentValue} if the file lacks the column or the cell is invalid. */
  private <T> T parseCell(Row row, String column, Function<String, T> parse, T absentValue) {
    int index = header.getCellIndex(column);
    if (index < 0) {
      return absentValue;
    }
    String text = row.getCell(index);
    try {
      checkArgument(
          text.indexOf(CsvSource.UNDECODABLE) < 0,
          "the cell has bytes that are invalid in the character set; save the file as UTF-8,"
              + " or set charset, such as windows-1252");
      return parse.apply(text);
    } catch (IllegalArgumentException e) {
      statistics.addError(createError(row, column, String.valueOf(e.getMessage())));
      return absentValue;
    }
  }

  private InputError createError(Row row, String column, String cause) {
    return new InputError(row.line(), header.getFileColumn(column), cause);
  }

  private static String checkRecordId(String recordId) {
    checkArgument(
        !NullMarkers.isNull(recordId),
        "the cell is empty or null, and every row needs a record_id");
    checkArgument(
        recordId.length() <= MAX_RECORD_ID_CHARS,
        "expected at most %s characters",
        MAX_RECORD_ID_CHARS);
    checkArgument(
        !TOTAL_LABEL.matcher(recordId.trim()).matches(), "the line is a total; delete it");
    return NumericText.checkExact(recordId);
  }
}
