package org.ruvale.readers.table;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URLDecoder;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.Properties;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.Driver;

/** A JDBC URL or a libpq URI of a PostgreSQL database. No message has its password. */
public final class PostgresLocation {
  private static final Pattern URL_START = Pattern.compile("(?is)jdbc:.*|[a-z][a-z0-9+]*://.*");
  private static final Pattern URL =
      Pattern.compile(
          "(?:jdbc:)?postgres(?:ql)?://(?:(?<user>[^:@/?]*)(?::(?<password>[^/?]*))?@)?"
              + "(?<database>[^/?@;&=\\s]*/[^/?@;&=\\s]*)(?<parameters>\\?.*)?");

  /** The driver logs a malformed URL with its password. */
  private static final Logger DRIVER_LOGGER = Logger.getLogger("org.postgresql");

  private final String name;
  private final String jdbcUrl;
  private final Properties properties = new Properties();

  /** Takes the defaults PGUSER and PGPASSWORD from {@code environment}. */
  public PostgresLocation(String url, Map<String, String> environment) {
    DRIVER_LOGGER.setLevel(Level.OFF);
    Matcher matcher = URL.matcher(url);
    checkUrl(matcher.matches());
    name = "postgresql://" + matcher.group("database");
    String parameters = matcher.group("parameters");
    jdbcUrl = "jdbc:" + name + (parameters == null ? "" : parameters);
    Map.of("user", "PGUSER", "password", "PGPASSWORD")
        .forEach((property, variable) -> {
          String value = matcher.group(property);
          value = value == null ? environment.get(variable) : decodeText(value);
          if (value != null) {
            properties.setProperty(property, value);
          }
        });
    properties.setProperty("ApplicationName", "ruvale ingest");
    properties.setProperty("tcpKeepAlive", "true");
    checkUrl(Driver.parseURL(jdbcUrl, properties) != null);
  }

  /** Returns whether {@code text} is the URL of any database, and so can have a password. */
  public static boolean isUrl(String text) {
    return URL_START.matcher(text).matches();
  }

  /** Returns the host and database of a URL, and any other text unchanged. */
  public static String removeCredentials(String text) {
    return isUrl(text) ? new PostgresLocation(text, Map.of()).name : text;
  }

  private static String decodeText(String text) {
    checkUrl(text.matches("([^%]|%\\p{XDigit}{2})*"));
    return URLDecoder.decode(text.replace("+", "%2B"), UTF_8);
  }

  private static void checkUrl(boolean isValid) {
    checkArgument(
        isValid,
        "expected a URL such as jdbc:postgresql://HOST:5432/DATABASE?user=NAME&currentSchema=cdm,"
            + " with percent-encoded values; export the tables of another database to files");
  }

  Connection openConnection() throws IOException {
    try {
      return new Driver().connect(jdbcUrl, properties);
    } catch (SQLException e) {
      throw new IOException(name + ": " + e.getMessage(), e);
    }
  }

  @Override
  public String toString() {
    return name;
  }
}
