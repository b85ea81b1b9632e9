package org.ruvale.readers.omop;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;

/** A PostgreSQL server on the loopback interface, from the prefix that scripts/test installs. */
final class TestPostgres implements AutoCloseable {
  static final String PASSWORD = "s3cr&t/pass";

  private static final Path INSTALLED_PREFIX = Path.of("../../.toolchain/postgresql");
  private static final boolean IS_ROOT = System.getProperty("user.name").equals("root");

  private final Path directory = Files.createTempDirectory("ruvale-postgresql");
  private final Path prefix;
  final int port;

  TestPostgres() throws IOException, InterruptedException {
    assertThat(INSTALLED_PREFIX).as("run scripts/test, which installs PostgreSQL").isDirectory();
    prefix = IS_ROOT ? directory.resolve("prefix") : INSTALLED_PREFIX.toRealPath();
    Files.writeString(directory.resolve("password"), PASSWORD);
    if (IS_ROOT) {
      // PostgreSQL refuses root, and another user may be unable to enter the checkout.
      runProgram(List.of("cp", "-R", INSTALLED_PREFIX.toRealPath().toString(), prefix.toString()));
      runProgram(List.of("chown", "-hR", "nobody", directory.toString()));
    }
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = socket.getLocalPort();
    }
    runServerProgram(
        "initdb",
        "--username=etl",
        "--pwfile=password",
        "--auth=scram-sha-256",
        "--encoding=UTF8",
        "--no-locale",
        "--no-sync");
    runServerProgram(
        "pg_ctl",
        "start",
        "--wait",
        "--timeout=300",
        "--log=log",
        "--options=-h 127.0.0.1 -p " + port + " -F -c unix_socket_directories=");
  }

  /** Returns the URL without a password. */
  String getUrl(String schema) {
    return "jdbc:postgresql://127.0.0.1:%d/postgres?user=etl&currentSchema=%s"
        .formatted(port, schema);
  }

  Connection openConnection(String schema) throws SQLException {
    return DriverManager.getConnection(getUrl(schema), "etl", PASSWORD);
  }

  private void runServerProgram(String name, String... arguments)
      throws IOException, InterruptedException {
    runProgram(
        Stream.of(
                Stream.of("setpriv", "--reuid=nobody", "--regid=65534", "--clear-groups")
                    .filter(_ -> IS_ROOT),
                Stream.of(prefix.resolve("bin").resolve(name).toString(), "--pgdata=data"),
                Stream.of(arguments))
            .flatMap(group -> group)
            .toList());
  }

  private void runProgram(List<String> command) throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as("%s: %s", command, output).isZero();
  }

  @Override
  public void close() throws IOException, InterruptedException {
    runServerProgram("pg_ctl", "stop", "--wait", "--timeout=300", "--mode=immediate");
    FileUtils.deleteDirectory(directory.toFile());
  }
}
