package org.ruvale.readers.omop;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.ruvale.readers.omop.TestCdm.convertTables;

import com.google.common.base.Splitter;
import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import org.ruvale.readers.ConvertedRecords;
import org.ruvale.site.input.InputFormat;

/** Reads a real server. */
class OmopDatabaseTest {
  private static TestPostgres server;
  private Connection connection;
  private String url;

  @BeforeAll
  static void startServer() throws Exception {
    server = new TestPostgres();
  }

  @AfterAll
  static void stopServer() throws Exception {
    server.close();
  }

  @BeforeEach
  void loadTables() throws Exception {
    url = server.getUrl("cdm");
    connection = server.openConnection("cdm");
    executeSql("DROP SCHEMA IF EXISTS cdm, mpi CASCADE; CREATE SCHEMA cdm; CREATE SCHEMA mpi");
    for (Map.Entry<String, String> table : TestCdm.TABLES.entrySet()) {
      executeSql(
          Splitter.on(',')
              .splitToStream(table.getValue().lines().findFirst().orElseThrow())
              .map(column -> column + " " + getSqlType(column))
              .collect(joining(", ", "CREATE TABLE " + table.getKey() + " (", ")")));
      connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn(
              "COPY " + table.getKey() + " FROM STDIN CSV HEADER",
              new StringReader(table.getValue()));
    }
  }

  @AfterEach
  void closeConnection() throws SQLException {
    connection.close();
  }

  private static String getSqlType(String column) {
    if (column.matches("(?!vocabulary).*_id|.*_of_birth")) {
      return "bigint";
    }
    return column.endsWith("_date") ? "date" : column.endsWith("_number") ? "numeric" : "text";
  }

  private void executeSql(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  private void waitUntilReaderBlocks(Future<?> reader) throws Exception {
    try (Statement statement = connection.createStatement()) {
      while (!reader.isDone()) {
        try (ResultSet waiters = statement.executeQuery("SELECT FROM pg_locks WHERE NOT granted")) {
          if (waiters.next()) {
            return;
          }
        }
        Thread.sleep(10);
      }
    }
    throw new AssertionError("the reader did not wait for the lock: " + reader.get());
  }

  @Test
  void databaseGivesTheRecordsOfItsFiles(@TempDir Path directory) throws Exception {
    TestCdm.writeFiles(directory);
    executeSql("ALTER TABLE patients SET SCHEMA mpi");
    executeSql("ALTER TABLE death RENAME TO \"DEATH\"");
    executeSql("ALTER TABLE \"DEATH\" RENAME person_id TO \"PERSON_ID\"");
    executeSql("ALTER TABLE measurement SET SCHEMA mpi");
    executeSql("CREATE MATERIALIZED VIEW measurement AS TABLE mpi.measurement");
    ConvertedRecords expected = convertTables(directory);

    assertThat(expected.records()).hasSize(17);
    assertThat(convertTables(url, "mpi.patients", InputFormat.DEFAULT)).isEqualTo(expected);
    assertThat(convertTables(url, directory + "/patients.csv", InputFormat.DEFAULT))
        .isEqualTo(expected);
  }

  @Test
  void commitDuringTheReadIsInNoTable() throws Exception {
    ConvertedRecords expected = convertTables(url);
    // The patient index is read first, and this view blocks it.
    executeSql("ALTER TABLE patients SET SCHEMA mpi");
    executeSql(
        "CREATE VIEW patients AS SELECT * FROM mpi.patients"
            + " WHERE pg_advisory_xact_lock_shared(1)::text = ''");
    executeSql("SELECT pg_advisory_lock(1)");
    try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Future<ConvertedRecords> reader = executor.submit(() -> convertTables(url));
      waitUntilReaderBlocks(reader);
      executeSql("DELETE FROM measurement; UPDATE person SET year_of_birth = 1999");
      executeSql("SELECT pg_advisory_unlock(1)");

      assertThat(reader.get()).isEqualTo(expected);
    }
    assertThat(convertTables(url).records()).hasSize(13);
  }

  @Test
  void tableThatIsTruncatedAndReloadedIsNotEmpty() throws Exception {
    ConvertedRecords expected = convertTables(url);
    executeSql("CREATE TABLE mpi.staging AS TABLE observation_period");
    connection.setAutoCommit(false);
    executeSql("TRUNCATE observation_period; INSERT INTO observation_period TABLE mpi.staging");
    try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Future<ConvertedRecords> reader = executor.submit(() -> convertTables(url));
      waitUntilReaderBlocks(reader);
      connection.commit();

      assertThat(reader.get()).isEqualTo(expected);
    }
  }

  @Test
  void errorNamesTheTableAndTheKeyButNoCell() throws Exception {
    executeSql("UPDATE measurement SET person_id = 9 WHERE measurement_id = 52");
    assertThat(convertTables(url).formatCells("omop/measurement/52", "error"))
        .startsWith("table measurement, measurement_id 52: the table person has no row");

    executeSql("CREATE VIEW mpi.broken AS SELECT person_id, family_name::int FROM patients");
    assertThatThrownBy(() -> convertTables(url, "mpi.broken", InputFormat.DEFAULT))
        .hasMessageContaining("table mpi.broken")
        .satisfies(
            error -> assertThat(Throwables.getStackTraceAsString(error)).doesNotContain("Varga"));
    assertThatThrownBy(() -> convertTables(server.getUrl("mpi")))
        .hasMessageContaining("no table person in the search path");
    assertThatThrownBy(() -> convertTables(url, "patiens", InputFormat.DEFAULT))
        .hasMessageContaining("neither a file nor a table");
  }

  @Test
  void passwordInTheUrlIsUsedAndIsInNoMessage() throws IOException {
    String address = "127.0.0.1:" + server.port;
    assertThat(
            convertTables(
                    "postgresql://etl:s3cr%26t%2Fpass@" + address + "/postgres?currentSchema=cdm")
                .records())
        .hasSize(17);
    for (String badUrl :
        List.of(
            url + "&password=hunter2",
            url + "&password=hunter2%",
            "postgresql://etl:hunter2@" + address + "/postgres",
            "postgresql://etl:hunter2/x@" + address + "/postgres",
            "jdbc:postgresql://" + address + "/postgres&password=hunter2",
            "jdbc:sqlserver://" + address + ";password=hunter2")) {
      assertThatThrownBy(() -> convertTables(badUrl))
          .hasMessageMatching("(?s).*(password authentication failed|expected a URL).*")
          .satisfies(error ->
              assertThat(Throwables.getStackTraceAsString(error)).doesNotContain("hunter2"));
    }
  }
}
