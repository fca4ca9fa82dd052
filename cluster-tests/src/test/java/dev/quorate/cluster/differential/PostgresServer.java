package dev.quorate.cluster.differential;

import dev.quorate.cli.local.PortRange;
import dev.quorate.cluster.CommandResult;
import dev.quorate.storage.log.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A temporary PostgreSQL server on a free loopback port, with trust authentication for the user
 * postgres. The environment variable PG_BIN names the directory of its programs.
 */
public final class PostgresServer implements AutoCloseable {
  private static final String DEFAULT_PROGRAM_DIRECTORY = "/usr/lib/postgresql/15/bin";
  private static final boolean IS_ROOT = System.getProperty("user.name").equals("root");

  private final Path directory;
  private final PortRange ports;
  private final List<String> settings;

  private PostgresServer(Path directory, PortRange ports, List<String> settings) {
    this.settings = settings;
    this.directory = directory;
    this.ports = ports;
  }

  /**
   * Creates a database cluster with the C.UTF-8 locale and UTC, and waits until it is ready. Each
   * of {@code settings} is {@code name=value}.
   */
  public static PostgresServer start(String... settings) throws IOException, InterruptedException {
    // PostgreSQL refuses to run as root, and its own user cannot enter JUnit's directories.
    Path directory = Files.createTempDirectory("postgres");
    if (IS_ROOT) {
      Files.setOwner(
          directory,
          directory
              .getFileSystem()
              .getUserPrincipalLookupService()
              .lookupPrincipalByName("postgres"));
    }
    PostgresServer server =
        new PostgresServer(directory, PortRange.reserveFreeRange(), List.of(settings));
    server.runProgram(
        "initdb",
        "--auth=trust",
        "--username=postgres",
        "--encoding=UTF8",
        "--locale=C.UTF-8",
        "--no-sync");
    server.startProcess();
    return server;
  }

  private void startProcess() throws IOException, InterruptedException {
    runProgram(
        "pg_ctl",
        "start",
        "--wait",
        "--log=server.log",
        "--options=-p "
            + getPort()
            + " -c listen_addresses=127.0.0.1 -c unix_socket_directories= -c fsync=off -c jit=off -c timezone=UTC"
            + settings.stream().map(" -c "::concat).collect(Collectors.joining()));
  }

  /** Restarts the server, and copies its files in between. */
  public void createBackup() throws IOException, InterruptedException {
    copyFiles("data", "backup");
  }

  /** Restarts the server with the files of the last {@link #createBackup}. */
  public void restoreBackup() throws IOException, InterruptedException {
    copyFiles("backup", "data");
  }

  private void copyFiles(String sourceName, String targetName)
      throws IOException, InterruptedException {
    runProgram("pg_ctl", "stop", "--mode=fast");
    DurableFiles.deleteRecursively(directory.resolve(targetName));
    CommandResult.run(
            new ProcessBuilder("cp", "-a", sourceName, targetName).directory(directory.toFile()))
        .assertSuccess();
    startProcess();
  }

  /** Returns the path of a program such as pg_dump. */
  public static String findProgram(String name) {
    return Path.of(System.getenv().getOrDefault("PG_BIN", DEFAULT_PROGRAM_DIRECTORY), name)
        .toString();
  }

  public int getPort() {
    return ports.firstSqlPort();
  }

  public String getJdbcUrl() {
    return "jdbc:postgresql://127.0.0.1:" + getPort() + "/postgres?user=postgres";
  }

  /** Returns the connection string for libpq programs. */
  public String getConnectionString() {
    return "host=127.0.0.1 port=" + getPort() + " user=postgres dbname=postgres";
  }

  public Connection connect() throws SQLException {
    return DriverManager.getConnection(getJdbcUrl());
  }

  @Override
  public void close() throws IOException {
    try {
      runProgram("pg_ctl", "stop", "--mode=immediate");
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    ports.close();
    DurableFiles.deleteRecursively(directory);
  }

  private void runProgram(String name, String... arguments)
      throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(IS_ROOT ? List.of("runuser", "-u", "postgres", "--") : List.of());
    command.addAll(List.of(findProgram(name), "--pgdata=" + directory.resolve("data")));
    command.addAll(List.of(arguments));
    CommandResult.run(new ProcessBuilder(command).directory(directory.toFile())).assertSuccess();
  }
}
