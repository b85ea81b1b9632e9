package org.ruvale.verification.oracle;

import static java.util.stream.Collectors.joining;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;

/** A temporary DuckDB database, deleted on close. Statements may run concurrently. */
public final class Database implements AutoCloseable {
  private final Path directory;
  private final DuckDBConnection connection;

  /** Converts the current row of a result. */
  public interface RowMapper<T> {
    T mapRow(ResultSet row) throws SQLException;
  }

  /** Appends rows to a table. */
  public interface RowProducer {
    void produceRows(DuckDBAppender appender) throws SQLException, IOException;
  }

  /** Creates the database in a new subdirectory of {@code parentDirectory}. */
  public Database(Path parentDirectory) throws IOException {
    directory = Files.createTempDirectory(Files.createDirectories(parentDirectory), "duckdb-");
    Properties settings = new Properties();
    settings.setProperty("autoinstall_known_extensions", "false");
    settings.setProperty("threads", Integer.toString(Runtime.getRuntime().availableProcessors()));
    // The cluster under test may share the machine. Joining 42M records fails within 5 GiB.
    settings.setProperty(
        "memory_limit", Math.clamp((getPhysicalMemoryBytes() >> 20) / 2, 2048, 21_000) + "MiB");
    try {
      connection =
          DriverManager.getConnection("jdbc:duckdb:" + directory.resolve("pooled.db"), settings)
              .unwrap(DuckDBConnection.class);
    } catch (SQLException e) {
      throw new IOException("cannot create a DuckDB database in " + directory, e);
    }
  }

  public static String quoteText(Object text) {
    return "'" + text.toString().replace("'", "''") + "'";
  }

  /** Returns a table function that reads a CSV file with a header, every column as text. */
  public static String formatCsvSource(Path file) {
    return "read_csv(%s, header = true, all_varchar = true, delim = ',', quote = '\"', escape = '\"')"
        .formatted(quoteText(file.toAbsolutePath()));
  }

  public static String formatParquetSource(List<Path> files) {
    return files.stream().map(Database::quoteText).collect(joining(", ", "read_parquet([", "])"));
  }

  /** Divides a table among Parquet {@code files} by a hash of {@code keyColumn}. */
  public void exportPartitions(String table, String keyColumn, List<Path> files) {
    for (int index = 0; index < files.size(); index++) {
      executeSql(
          "COPY (FROM %s WHERE hash(%s) %% %d = %d) TO %s (FORMAT parquet, COMPRESSION zstd)"
              .formatted(table, keyColumn, files.size(), index, quoteText(files.get(index))));
    }
  }

  public List<String> listCsvColumns(Path file) {
    return queryRows("DESCRIBE FROM " + formatCsvSource(file), row -> row.getString(1));
  }

  public void executeSql(String sql) {
    try (DuckDBConnection session = connection.duplicate();
        Statement statement = session.createStatement()) {
      statement.execute(sql);
    } catch (SQLException e) {
      throw describeFailure(sql, e);
    }
  }

  /** Runs an INSERT statement and returns its number of rows. */
  long insertRows(String sql) {
    try (DuckDBConnection session = connection.duplicate();
        Statement statement = session.createStatement()) {
      return statement.executeLargeUpdate(sql);
    } catch (SQLException e) {
      throw describeFailure(sql, e);
    }
  }

  public <T> List<T> queryRows(String sql, RowMapper<T> mapper) {
    try (DuckDBConnection session = connection.duplicate();
        Statement statement = session.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      List<T> rows = new ArrayList<>();
      while (result.next()) {
        rows.add(mapper.mapRow(result));
      }
      return rows;
    } catch (SQLException e) {
      throw describeFailure(sql, e);
    }
  }

  /** Returns the only value of a query; 0 for null. */
  public long queryLong(String sql) {
    return queryRows(sql, row -> row.getLong(1)).getFirst();
  }

  public void appendRows(String table, RowProducer producer) throws IOException {
    try (DuckDBConnection session = connection.duplicate();
        DuckDBAppender appender = session.createAppender(table)) {
      producer.produceRows(appender);
    } catch (SQLException e) {
      throw describeFailure("append to " + table, e);
    }
  }

  @Override
  public void close() throws IOException {
    try {
      connection.close();
    } catch (SQLException e) {
      throw new IOException("cannot close the database in " + directory, e);
    } finally {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private static IllegalStateException describeFailure(String sql, SQLException cause) {
    return new IllegalStateException(cause.getMessage() + "\nin: " + sql, cause);
  }

  private static long getPhysicalMemoryBytes() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
  }
}
