package org.ruvale.readers.table;

import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.zip.ZipException;
import org.ruvale.readers.Source;
import org.ruvale.site.input.CsvSource;
import org.ruvale.site.input.Header;
import org.ruvale.site.input.InputError;
import org.ruvale.site.input.InputFormat;
import org.ruvale.site.input.InvalidBatchException;
import org.ruvale.site.input.Row;
import org.ruvale.site.input.RowSource;
import org.ruvale.site.input.RowSource.CellType;
import org.ruvale.site.input.RowSource.Quoting;

/** A table in CSV or Parquet files, which are read as a site reads an upload. */
public record FileTable(List<Path> files, String charset, Quoting quoting, Path spoolDirectory)
    implements Table {
  @Override
  public void readParts(List<String> keyColumns, Set<String> columns, PartReader reader)
      throws IOException {
    // A RowSource takes the first line with record_id as the header.
    Map<String, String> keyNames =
        keyColumns.stream().collect(toMap(name -> name, _ -> Header.RECORD_ID));
    var format = new InputFormat(keyNames, List.of(), null, charset, null, null);
    for (Path file : files) {
      try (InputStream input = Files.newInputStream(file);
          RowSource rows =
              RowSource.openContent(
                  RowSource.decompressInput(input), format, quoting, spoolDirectory)) {
        reader.readPart(new FileCursor(file, rows));
      } catch (InvalidBatchException e) {
        InputError error = e.getErrors().getFirst();
        throw new Source(file.toString(), "line")
            .createFailure(
                error.line(),
                error.cause().contains(Header.RECORD_ID)
                    ? "expected a header with the column " + String.join(" or ", keyColumns)
                    : error.cause());
      } catch (ZipException e) {
        throw new IOException(file + ": " + e.getMessage(), e);
      }
    }
  }

  private static final class FileCursor implements Cursor {
    private final Source source;
    private final RowSource rows;
    private Row row;

    FileCursor(Path file, RowSource rows) {
      this.rows = rows;
      source = new Source(file.toString(), rows instanceof CsvSource ? "line" : "row");
      row = rows.getHeader();
    }

    @Override
    public Source getSource() {
      return source;
    }

    @Override
    public List<String> getHeader() {
      return rows.getHeader().cells();
    }

    @Override
    public boolean advanceRow() throws IOException {
      Row next = rows.readRow();
      if (next == null) {
        return false;
      }
      row = next;
      if (row.cells().size() != getHeader().size()) {
        throw createFailure(
            "the line has %d cells and the header has %d; it is truncated, or a cell lacks quotes"
                .formatted(row.cells().size(), getHeader().size()));
      }
      return true;
    }

    @Override
    public long getPosition() {
      return row.line();
    }

    @Override
    public String getText(int index) throws IOException {
      String text = row.getCell(index);
      if (text.isEmpty() && rows.getCellType(index) == CellType.UNSUPPORTED) {
        throw new IOException(
            "%s: the type of column %s is not supported; export it as text"
                .formatted(source.name(), getHeader().get(index)));
      }
      return text;
    }

    @Override
    public boolean isNumeric(int index) {
      return rows.getCellType(index) == CellType.FRACTIONAL;
    }
  }
}
