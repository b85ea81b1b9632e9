package org.ruvale.readers.table;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.ruvale.readers.Source;
import org.ruvale.site.input.Header;

/** Tables of a PostgreSQL database, all in one read-only snapshot. */
public final class PostgresTables implements Tables {
  private static final int FETCH_ROW_COUNT = 10_000;

  private final PostgresLocation location;
  private final Connection connection;
  private final Map<String, Relation> relations = new LinkedHashMap<>();

  /** A table or view, with its quoted name. */
  private record Relation(String name, boolean isLockable) {}

  private PostgresTables(PostgresLocation location) throws IOException {
    this.location = location;
    connection = location.openConnection();
  }

  /** Starts the snapshot of those {@code tableNames} that the connection's search path has. */
  public static PostgresTables openSnapshot(PostgresLocation location, List<String> tableNames)
      throws IOException {
    var tables = new PostgresTables(location);
    try {
      for (String name : tableNames) {
        tables.findRelation(name).ifPresent(relation -> tables.relations.put(name, relation));
      }
      tables.startTransaction();
      return tables;
    } catch (SQLException e) {
      tables.close();
      throw new IOException(location + ": " + e.getMessage(), e);
    }
  }

  /** Also finds a table that was created with a quoted name in upper case. */
  private Optional<Relation> findRelation(String name) throws SQLException {
    try (PreparedStatement query =
        connection.prepareStatement(
            "SELECT oid::regclass::text, relkind IN ('r', 'p', 'v') FROM pg_class"
                + " WHERE oid = coalesce(to_regclass(?), to_regclass(?))")) {
      query.setString(1, name);
      query.setString(2, quoteName(name.toUpperCase(Locale.ROOT)));
      try (ResultSet result = query.executeQuery()) {
        return result.next()
            ? Optional.of(new Relation(result.getString(1), result.getBoolean(2)))
            : Optional.empty();
      }
    }
  }

  /**
   * Locks the tables before the first query takes the snapshot. A table that an ETL job truncates
   * and reloads later would be empty in that snapshot.
   */
  private void startTransaction() throws SQLException {
    connection.setAutoCommit(false);
    try (Statement statement = connection.createStatement()) {
      statement.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY");
      // Rows come in the same order in each run, also beside another scan.
      statement.execute("SET LOCAL synchronize_seqscans = off");
      for (Relation relation : relations.values()) {
        if (relation.isLockable()) {
          statement.execute("LOCK TABLE " + relation.name() + " IN ACCESS SHARE MODE");
        }
      }
      // A query takes the same lock on a materialized view or a foreign table.
      for (Relation relation : relations.values()) {
        statement.execute("SELECT FROM " + relation.name() + " LIMIT 0");
      }
    }
  }

  @Override
  public String getName() {
    return location.toString();
  }

  @Override
  public Optional<Table> findTable(String name) {
    return Optional.ofNullable(relations.get(name))
        .map(relation ->
            (keyColumns, columns, reader) -> readTable(relation, keyColumns, columns, reader));
  }

  @Override
  public Table getTable(String name) {
    return findTable(name)
        .orElseThrow(() ->
            new IllegalArgumentException(
                "%s has no table %s in the search path; set currentSchema in the URL"
                    .formatted(location, name)));
  }

  private void readTable(
      Relation relation, List<String> keyColumns, Set<String> columns, Table.PartReader reader)
      throws IOException {
    Set<String> usedNames =
        Stream.concat(keyColumns.stream(), columns.stream())
            .map(Header::normalizeName)
            .collect(toSet());
    try (Statement statement = connection.createStatement()) {
      String selection =
          listNames(statement.executeQuery("SELECT * FROM " + relation.name() + " LIMIT 0"))
              .stream()
              .filter(name -> columns.isEmpty() || usedNames.contains(Header.normalizeName(name)))
              .map(PostgresTables::quoteName)
              .collect(joining(", "));
      statement.setFetchSize(FETCH_ROW_COUNT);
      ResultSet rows = statement.executeQuery("SELECT " + selection + " FROM " + relation.name());
      reader.readPart(new QueryCursor(relation.name(), keyColumns, rows));
    } catch (SQLException e) {
      throw describeFailure(relation.name(), e);
    }
  }

  private static List<String> listNames(ResultSet rows) throws SQLException {
    ResultSetMetaData description = rows.getMetaData();
    List<String> names = new ArrayList<>();
    for (int number = 1; number <= description.getColumnCount(); number++) {
      names.add(description.getColumnLabel(number));
    }
    return names;
  }

  private static String quoteName(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  /** The server's message of a data exception, as from a cast in a view, quotes the cell. */
  private static IOException describeFailure(String table, SQLException failure) {
    String state = String.valueOf(failure.getSQLState());
    return new IOException(
        "table %s: %s. Nothing was stored"
            .formatted(
                table,
                state.startsWith("22")
                    ? "a value cannot be computed (SQLSTATE " + state + "); see the server's log"
                    : failure.getMessage()));
  }

  @Override
  public void close() throws IOException {
    try {
      connection.close();
    } catch (SQLException e) {
      throw new IOException(location + ": " + e.getMessage(), e);
    }
  }

  /** Names a row by its key if that is a surrogate key of the CDM, and otherwise by its number. */
  private static final class QueryCursor implements Cursor {
    private static final CharMatcher WHITESPACE = CharMatcher.whitespace();
    private static final Set<Integer> INTEGER_TYPES = Set.of(Types.INTEGER, Types.BIGINT);

    private final String table;
    private final ResultSet rows;
    private final List<String> header;
    private final List<Integer> types = new ArrayList<>();
    private Source source;
    private int positionIndex = ABSENT;
    private long position;

    QueryCursor(String table, List<String> keyColumns, ResultSet rows) throws SQLException {
      this.table = table;
      this.rows = rows;
      header = listNames(rows);
      source = new Source("table " + table, "row");
      for (int number = 1; number <= header.size(); number++) {
        types.add(rows.getMetaData().getColumnType(number));
      }
      checkArgument(
          keyColumns.stream().anyMatch(name -> findColumn(name) != ABSENT),
          "table %s has no column %s",
          table,
          String.join(" or ", keyColumns));
      int keyIndex = findColumn(keyColumns.getFirst());
      if (keyIndex != ABSENT && INTEGER_TYPES.contains(types.get(keyIndex))) {
        positionIndex = keyIndex;
        source = new Source(source.name(), keyColumns.getFirst());
      }
    }

    @Override
    public Source getSource() {
      return source;
    }

    @Override
    public List<String> getHeader() {
      return header;
    }

    @Override
    public boolean advanceRow() throws IOException {
      try {
        boolean hasRow = rows.next();
        position =
            hasRow && positionIndex != ABSENT ? rows.getLong(positionIndex + 1) : position + 1;
        return hasRow;
      } catch (SQLException e) {
        throw describeFailure(table, e);
      }
    }

    @Override
    public long getPosition() {
      return position;
    }

    @Override
    public String getText(int index) throws IOException {
      try {
        String text = rows.getString(index + 1);
        return text == null ? "" : WHITESPACE.trimFrom(text);
      } catch (SQLException e) {
        throw describeFailure(table, e);
      }
    }

    @Override
    public boolean isNumeric(int index) {
      return types.get(index) != Types.VARCHAR && types.get(index) != Types.CHAR;
    }
  }
}
