package org.ruvale.site.input;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import com.google.common.collect.Sets;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A Parquet file, read through DuckDB. {@link ParquetColumn} converts each column by its type. */
final class ParquetSource implements RowSource {
  /**
   * DuckDB holds one whole page of each column, and some writers put a column into one page: 5M
   * rows from fastparquet need over 1 GB. Usual files need far less. A site parses 4 uploads at
   * once.
   */
  static final long MEMORY_LIMIT_BYTES =
      Math.max(
          1L << 30,
          ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize()
              / 8);

  private final Path file;
  private final Connection connection;
  private final List<ParquetColumn> columns = new ArrayList<>();
  private final BitSet midnightColumns = new BitSet();
  private final List<String> notes = new ArrayList<>();
  private final Charset charset;
  private final Row header;
  private final ResultSet results;
  private long rowCount;

  private ParquetSource(Path file, Connection connection, InputFormat format)
      throws IOException, SQLException {
    this.file = file;
    this.connection = connection;
    charset = Charset.forName(format.charset());
    String path = "'" + file.toString().replace("'", "''") + "'";
    Set<String> legacyInstantNames = new HashSet<>();
    Set<String> int96Names = new HashSet<>();
    try (ResultSet schema =
        executeQuery(
            "SELECT name, type FROM parquet_schema("
                + path
                + ") WHERE type = 'INT96' OR (converted_type LIKE 'TIMESTAMP%' AND logical_type IS NULL)")) {
      while (schema.next()) {
        legacyInstantNames.add(schema.getString(1));
        if ("INT96".equals(schema.getString(2))) {
          int96Names.add(schema.getString(1));
        }
      }
    }
    ParquetFooter footer = ParquetIntegrity.checkFile(file);
    if (!int96Names.isEmpty()) {
      var localNames =
          new TreeSet<>(Sets.intersection(int96Names, footer.findLocalTimestampColumns()));
      legacyInstantNames.removeAll(localNames);
      if (!localNames.isEmpty() && format.timeZone() != null) {
        notes.add(
            "time_zone does not apply to the INT96 columns that the Arrow schema gives no zone: "
                + String.join(", ", localNames)
                + ". If they hold UTC, export them with that zone");
      }
    }
    BitSet wideDecimalColumns = footer.findWideDecimalColumns();
    String table = " FROM read_parquet(" + path + ", hive_partitioning = false)";
    List<String> names = new ArrayList<>();
    try (ResultSet description = executeQuery("DESCRIBE SELECT *" + table)) {
      while (description.next()) {
        names.add(description.getString("column_name"));
        columns.add(
            wideDecimalColumns.get(columns.size())
                ? new ParquetColumn(ParquetColumn.Kind.UNSUPPORTED, false)
                : ParquetColumn.fromType(
                    description.getString("column_type"),
                    legacyInstantNames.contains(names.getLast())));
      }
    }
    header = new Row(0, names);
    List<String> selections = new ArrayList<>();
    for (int index = 0; index < names.size(); index++) {
      selections.add(
          Header.isIgnored(header, index, format)
              ? "NULL"
              : columns.get(index).formatSelection("#" + (index + 1)));
      if (format.timeZone() != null
          && int96Names.contains(names.get(index))
          && columns.get(index).kind() == ParquetColumn.Kind.INSTANT) {
        try (ResultSet midnight =
            executeQuery("SELECT bool_and(#" + (index + 1) + "::TIME = TIME '00:00:00')" + table)) {
          midnightColumns.set(index, midnight.next() && midnight.getBoolean(1));
        }
      }
    }
    results = executeQuery("SELECT " + String.join(", ", selections) + table);
  }

  static ParquetSource open(InputStream input, InputFormat format, Path spoolDirectory)
      throws IOException {
    Path file = Files.createTempFile(spoolDirectory, "upload", ".tmp");
    Connection connection = null;
    try {
      Files.copy(input, file, REPLACE_EXISTING);
      connection = openConnection(true);
      return new ParquetSource(file, connection, format);
    } catch (SQLException e) {
      releaseResources(file, connection);
      throw describeFailure(1, file, e);
    } catch (IOException | RuntimeException e) {
      releaseResources(file, connection);
      throw e;
    }
  }

  private static Connection openConnection(boolean streamsResults) throws SQLException {
    Properties options = new Properties();
    options.setProperty("threads", "2");
    options.setProperty("memory_limit", MEMORY_LIMIT_BYTES + "B");
    options.setProperty("enable_external_file_cache", "false");
    options.setProperty("autoinstall_known_extensions", "false");
    options.setProperty("jdbc_stream_results", Boolean.toString(streamsResults));
    return DriverManager.getConnection("jdbc:duckdb:", options);
  }

  private ResultSet executeQuery(String query) throws SQLException {
    try {
      PreparedStatement statement = connection.prepareStatement(query);
      statement.closeOnCompletion();
      return statement.executeQuery();
    } catch (SQLException e) {
      // While it streams, the driver reports an early failure without its cause. This repeats it.
      try (Connection buffered = openConnection(false);
          Statement statement = buffered.createStatement()) {
        statement.execute("SELECT max(hash(COLUMNS(*))) FROM (" + query + ")");
      }
      throw e;
    }
  }

  @Override
  public Row getHeader() {
    return header;
  }

  @Override
  public CellType getCellType(int index) {
    return midnightColumns.get(index)
        ? CellType.MIDNIGHT_TIMESTAMP
        : columns.get(index).getCellType();
  }

  @Override
  public @Nullable Row readRow() {
    try {
      while (results.next()) {
        List<String> cells = new ArrayList<>(header.cells().size());
        for (int column = 1; column <= header.cells().size(); column++) {
          cells.add(ParquetColumn.formatCell(results.getObject(column), charset));
        }
        Row row = new Row(++rowCount, cells);
        if (!row.isBlank()) {
          return row;
        }
      }
      return null;
    } catch (SQLException e) {
      throw describeFailure(rowCount + 1, file, e);
    }
  }

  @Override
  public List<String> getNotes() {
    return List.copyOf(notes);
  }

  @Override
  public void close() throws IOException {
    releaseResources(file, connection);
  }

  private static InvalidBatchException describeFailure(long row, Path file, SQLException failure) {
    String cause = String.valueOf(failure.getMessage()).lines().findFirst().orElse("");
    return new InvalidBatchException(
        row,
        cause.contains("Out of Memory")
            ? ("the file's pages need over the %d MiB of memory that an upload may use; write it with"
                    + " smaller row groups, such as row_group_offsets=500000 in fastparquet")
                .formatted(MEMORY_LIMIT_BYTES >> 20)
            : "malformed Parquet: " + cause.replace(file.toString(), "upload"));
  }

  private static void releaseResources(Path file, @Nullable Connection connection)
      throws IOException {
    try (connection) {
      Files.deleteIfExists(file);
    } catch (SQLException e) {
      throw new IOException("Closing the Parquet reader failed", e);
    }
  }
}
