package org.ruvale.site.ingest;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ruvale.site.input.Header;
import org.ruvale.site.input.InputError;
import org.ruvale.site.input.InputFormat;
import org.ruvale.site.input.InvalidBatchException;
import org.ruvale.site.input.Row;
import org.ruvale.site.input.RowSource;
import org.ruvale.site.input.RowSource.CellType;
import org.ruvale.site.segment.QualitySummary;

/**
 * Validates a file and sorts its rows. The calling thread splits the file into row groups, and
 * others encode them, so the row groups in memory are bounded by the thread count.
 */
final class BatchParser {
  private final RowSource source;
  private final SortedRows sortedRows;
  private final @Nullable RejectedRows rejectedRows;
  private final BatchStatistics statistics = new BatchStatistics();
  private @Nullable InvalidBatchException syntaxError;

  /** Without {@code rejectedRows}, an invalid row rejects the file. */
  BatchParser(RowSource source, SortedRows sortedRows, @Nullable RejectedRows rejectedRows) {
    this.rejectedRows = rejectedRows;
    this.source = source;
    this.sortedRows = sortedRows;
  }

  /**
   * Reads the source into the sorted rows.
   *
   * @throws InvalidBatchException after reading all rows, if any is invalid
   */
  ParsedBatch parseBatch(
      RecordSchema schema, InputFormat format, ToLongFunction<String> computeKey, int threadCount)
      throws IOException {
    Header header = Header.resolve(source.getHeader(), schema.listColumnNames(), format);
    List<CellType> types = listCellTypes(header);
    var parser = new CellParser(format, schema.standbyLayout());
    try {
      Stream.generate(this::readRowGroupRows)
          .takeWhile(rows -> rows.getRowCount() > 0)
          .gather(
              Gatherers.mapConcurrent(
                  threadCount,
                  rows ->
                      encodeRows(
                          rows,
                          () -> new RowGroupEncoder(schema, header, types, parser, computeKey))))
          .forEachOrdered(this::appendRowGroup);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    if (syntaxError != null) {
      syntaxError.getErrors().forEach(statistics::addError);
    }
    QualitySummary quality =
        statistics
            .summarizeBatch(header.ignoredColumns(), source.getNotes())
            .withNotes(parser.listNotes());
    if (rejectedRows != null) {
      rejectedRows.setHeader(header);
      rejectedRows.checkValidRowCount(statistics.rowCount);
    }
    sortedRows.sortRows();
    return new ParsedBatch(
        schema,
        statistics.selectColumns(schema.dictionary()),
        header.getFileColumn(Header.RECORD_ID),
        sortedRows,
        quality.withNotes(
            FrequentIdentifiers.listNotes(
                sortedRows, schema, statistics.hasEvents(schema.dictionary()))),
        0);
  }

  /** Encodes the valid rows again, so that the statistics have no other. */
  private RowGroupEncoder.Result encodeRows(
      PackedRows rows, Supplier<RowGroupEncoder> createEncoder) {
    PackedRows remainingRows = rows;
    RowGroupEncoder.Result result = createEncoder.get().encodeRows(rows, source);
    while (rejectedRows != null && result.statistics().hasErrors()) {
      remainingRows =
          rejectedRows.removeInvalidRows(remainingRows, result.statistics().listErrors());
      result = createEncoder.get().encodeRows(remainingRows, source);
    }
    return result;
  }

  private List<CellType> listCellTypes(Header header) {
    header
        .cellIndexes()
        .forEach((column, index) -> {
          if (source.getCellType(index) == CellType.UNSUPPORTED) {
            statistics.addError(
                new InputError(
                    header.row().line(),
                    header.getFileColumn(column),
                    "expected a Parquet column of text, numbers, dates, timestamps or lists; a decimal may have at most 38 digits"));
          }
        });
    return IntStream.range(0, header.row().cells().size()).mapToObj(source::getCellType).toList();
  }

  /** Returns no rows at the end of the file, or after a syntax error. */
  private PackedRows readRowGroupRows() {
    PackedRows rows = new PackedRows();
    try {
      while (syntaxError == null && !rows.isFull()) {
        Row row = source.readRow();
        if (row == null) {
          break;
        }
        rows.addRow(row);
      }
    } catch (InvalidBatchException e) {
      syntaxError = e;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return rows;
  }

  private void appendRowGroup(RowGroupEncoder.Result result) {
    statistics.addAll(result.statistics());
    try {
      if (!statistics.hasErrors()) {
        sortedRows.appendRowGroup(result);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
