package org.ruvale.site.ingest;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.ruvale.encoding.DataQualityFlag;
import org.ruvale.encoding.IdentitySummary;
import org.ruvale.query.expression.ColumnEncoding;
import org.ruvale.query.schema.DataDictionary;
import org.ruvale.query.schema.DataDictionary.Column;
import org.ruvale.query.schema.DataDictionary.Kind;
import org.ruvale.site.input.CsvSource;
import org.ruvale.site.input.Header;
import org.ruvale.site.input.InputError;
import org.ruvale.site.input.NullMarkers;
import org.ruvale.site.input.NumericText;
import org.ruvale.site.input.Row;
import org.ruvale.site.input.RowSource;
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
  private final CellParser parser;
  private final ToLongFunction<String> computeKey;
  private final InputColumn<String> recordIdColumn;
  private final InputColumn<Boolean> deletedColumn;
  private final InputColumn<String> birthYearColumn;
  private final InputColumn<Boolean> unknownSexColumn;
  private final List<InputColumn<String>> identifierColumns;

  /** A codes column gives a string, and any other a long. */
  private final List<InputColumn<?>> clinicalColumns = new ArrayList<>();

  private final CellType birthDateType;
  private final Matcher totalLabel = TOTAL_LABEL.matcher("");
  private final int birthDateIndex;
  private final int startDateIndex;
  private final int endDateIndex;
  private final int sexIndex;
  private final int recordTypeIndex;

  /** Whether a row so far has a value in each of the clinical columns. */
  private final boolean[] hasValues;

  /** The current row's cells, without surrounding white space. */
  private final String[] texts;

  /**
   * The current row's {@code birth_year}; empty if its birth date is complete or has another year.
   */
  private String birthYear = "";

  private final BatchStatistics statistics = new BatchStatistics();
  private final CellBuffer cells = new CellBuffer(1 << 16);
  private final LongArrayList keys = new LongArrayList();
  private final IntArrayList rowEnds = new IntArrayList();
  private final LongArrayList identityWords = new LongArrayList();
  private final LongArrayList identifierHashes = new LongArrayList();
  private final int[] emptyCellCounts;
  private final int[] flagCounts = new int[Integer.SIZE];

  /**
   * The rows one after another, with the record key, the end offset, the words of the {@link
   * IdentityRows} and the {@link FrequentIdentifiers#hashIdentifiers} of each.
   */
  record Result(
      byte[] rows,
      LongList keys,
      IntList rowEnds,
      LongList identityWords,
      LongList identifierHashes,
      BatchStatistics statistics) {}

  /**
   * One of the network's columns.
   *
   * @param cellIndex -1 if the file lacks the column
   * @param absentValue the result for such a file, and for an invalid cell
   */
  private record InputColumn<T>(
      String name, int cellIndex, Function<String, T> parse, T absentValue) {}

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
    this.parser = parser;
    this.computeKey = computeKey;
    recordIdColumn = findColumn(Header.RECORD_ID, this::checkRecordId, "");
    deletedColumn = findColumn(RowGroup.DELETED, CellParser::parseDeleted, false);
    birthYearColumn =
        schema.readsBirthYear()
            ? findColumn(RecordSchema.BIRTH_YEAR, CellParser::parseBirthYear, "")
            : new InputColumn<>(RecordSchema.BIRTH_YEAR, -1, CellParser::parseBirthYear, "");
    unknownSexColumn = findColumn("sex", CellParser::isUnknownSex, true);
    List<String> identifiers = schema.listIdentifiers();
    identifierColumns =
        identifiers.stream()
            .map(name -> findColumn(name, text -> CellParser.parseIdentifier(name, text), ""))
            .toList();
    for (Column column : schema.dictionary().withEventTypes().columns()) {
      CellType type = getCellType(cellTypes, column.name());
      clinicalColumns.add(
          column.kind() == Kind.CODES
              ? findColumn(column.name(), parser.createCodesParser(column, type), "")
              : findColumn(column.name(), parser.createValueParser(column, type), RowGroup.NULL));
    }
    birthDateType = getCellType(cellTypes, Identities.BIRTH_DATE);
    birthDateIndex = identifiers.indexOf(Identities.BIRTH_DATE);
    List<String> clinicalNames = clinicalColumns.stream().map(InputColumn::name).toList();
    startDateIndex = clinicalNames.indexOf("start_date");
    endDateIndex = clinicalNames.indexOf("end_date");
    sexIndex = clinicalNames.indexOf("sex");
    recordTypeIndex = clinicalNames.indexOf(DataDictionary.RECORD_TYPE);
    hasValues = new boolean[clinicalNames.size()];
    texts = new String[header.row().cells().size()];
    emptyCellCounts = new int[header.row().cells().size()];
  }

  private <T> InputColumn<T> findColumn(String name, Function<String, T> parse, T absentValue) {
    return new InputColumn<>(name, header.getCellIndex(name), parse, absentValue);
  }

  private CellType getCellType(List<CellType> cellTypes, String column) {
    int index = header.getCellIndex(column);
    return index < 0 ? CellType.TEXT : cellTypes.get(index);
  }

  Result encodeRows(PackedRows rows, RowSource source) {
    for (int index = 0; index < rows.getRowCount(); index++) {
      Row row = rows.getRow(index);
      InputError error = source.findError(row);
      if (error != null) {
        statistics.addError(error);
      } else if (checkCells(row)) {
        encodeRow(row);
      }
    }
    statistics.rowCount = rows.getRowCount();
    for (int index = 0; index < hasValues.length; index++) {
      if (hasValues[index]) {
        statistics.columnsWithValues.add(clinicalColumns.get(index).name());
      }
    }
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
    return new Result(
        cells.toByteArray(), keys, rowEnds, identityWords, identifierHashes, statistics);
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
    for (int index = 0; index < texts.length; index++) {
      texts[index] = row.getCell(index);
    }
    String recordId = parseCell(row, recordIdColumn);
    boolean isWithdrawal = parseCell(row, deletedColumn);
    int start = cells.getSize();
    cells.addValue(row.line());
    cells.addText(recordId);
    cells.addValue(isWithdrawal ? 1 : RowGroup.NULL);

    // A withdrawal stores nothing but its record_id.
    String[] identity = new String[identifierColumns.size()];
    long[] values = new long[clinicalColumns.size() + 1];
    // Null in a column of values, or in a withdrawal: an empty cell of either kind is the same.
    @Nullable String[] codes = new String[values.length];
    Arrays.fill(identity, "");
    Arrays.fill(values, RowGroup.NULL);
    if (isWithdrawal) {
      statistics.withdrawalCount++;
      identityWords.size(identityWords.size() + IdentityRows.WORDS_PER_ROW);
    } else {
      countEmptyCells();
      ParsedIdentity parsed = parseIdentity(row, recordId, identity);
      LocalDate birthDate = parsed.birthDate();
      parseClinicalCells(row, codes, values);
      deriveValues(row, birthDate, values);
      identityWords.add(
          IdentityRows.packFirstWord(parsed.summary(), birthDate, values[startDateIndex]));
      identityWords.add(parsed.summary().details());
      if (birthDate != null && hasUploadedBirthDate(row)) {
        checkCentury(row, birthDate, values[startDateIndex]);
      }
    }

    for (String cell : identity) {
      cells.addText(cell);
    }
    for (int index = 0; index < values.length; index++) {
      String text = codes[index];
      if (text != null) {
        cells.addText(text);
      } else {
        cells.addValue(values[index]);
      }
    }
    keys.add(computeKey.applyAsLong(recordId));
    rowEnds.add(cells.getSize());
    identifierHashes.add(
        FrequentIdentifiers.hashIdentifiers(new EncodedRow(cells.copyBytes(start))));
  }

  private void countEmptyCells() {
    for (int index = 0; index < emptyCellCounts.length; index++) {
      emptyCellCounts[index] += texts[index].isEmpty() ? 1 : 0;
    }
  }

  /** Fills {@code identity}. */
  private ParsedIdentity parseIdentity(Row row, String recordId, String[] identity) {
    for (int index = 0; index < identity.length; index++) {
      identity[index] = parseCell(row, identifierColumns.get(index));
    }
    birthYear = parseCell(row, birthYearColumn);
    if (identity[birthDateIndex].isEmpty()) {
      identity[birthDateIndex] = birthYear;
    } else if (!identity[birthDateIndex].contains(birthYear)) {
      birthYear = "";
    }
    CellParser.BirthDate birthDate = parser.parseBirthDate(identity[birthDateIndex], birthDateType);
    identity[birthDateIndex] = birthDate.text();
    if (birthDate.failure() != null && hasUploadedBirthDate(row)) {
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

  private void parseClinicalCells(Row row, @Nullable String[] codes, long[] values) {
    for (int index = 0; index < clinicalColumns.size(); index++) {
      Object value = parseCell(row, clinicalColumns.get(index));
      if (value instanceof Long number) {
        values[index] = number;
        hasValues[index] |= number != RowGroup.NULL;
      } else {
        codes[index] = (String) value;
        hasValues[index] |= !value.equals("");
      }
    }
    statistics.maxRecordType = Math.max(statistics.maxRecordType, values[recordTypeIndex]);
    if (values[sexIndex] != RowGroup.NULL) {
      statistics.sexes.addReadable();
    } else if (!parseCell(row, unknownSexColumn)) {
      statistics.sexes.addUnreadable(
          createError(row, "sex", "expected female, male, other, F, M, unknown or an empty cell"));
    }
  }

  /** A message about a stored birth date would disclose it, by a search over start_date. */
  private boolean hasUploadedBirthDate(Row row) {
    int index = identifierColumns.get(birthDateIndex).cellIndex();
    return index < 0 || row.isUploadedCell(index);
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
    if (values[values.length - 1] != RowGroup.NULL || !hasUploadedBirthDate(row)) {
      statistics.ageCount++;
    }
  }

  private <T> T parseCell(Row row, InputColumn<T> column) {
    if (column.cellIndex() < 0) {
      return column.absentValue();
    }
    String text = texts[column.cellIndex()];
    try {
      checkArgument(
          text.indexOf(CsvSource.UNDECODABLE) < 0,
          "the cell has bytes that are invalid in the character set; save the file as UTF-8,"
              + " or set charset, such as windows-1252");
      return column.parse().apply(text);
    } catch (IllegalArgumentException e) {
      statistics.addError(createError(row, column.name(), String.valueOf(e.getMessage())));
      return column.absentValue();
    }
  }

  private InputError createError(Row row, String column, String cause) {
    return new InputError(row.line(), header.getFileColumn(column), cause);
  }

  private String checkRecordId(String recordId) {
    checkArgument(
        !NullMarkers.isNull(recordId),
        "the cell is empty or null, and every row needs a record_id");
    checkArgument(
        recordId.length() <= MAX_RECORD_ID_CHARS,
        "expected at most %s characters",
        MAX_RECORD_ID_CHARS);
    checkArgument(!totalLabel.reset(recordId.trim()).matches(), "the line is a total; delete it");
    return NumericText.checkExact(recordId);
  }
}
