package io.epochlog.testing;

import io.epochlog.rpc.config.LocalPorts;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * A real PostgreSQL server on a free loopback port, with its data in a temporary directory. Under
 * root, it runs as the user {@code nobody}, because PostgreSQL refuses to run as root.
 */
public final class PostgresServer implements AutoCloseable {
  /** The superuser, who needs no password. Every other role needs one. */
  public static final String USER = "postgres";

  private static final boolean IS_ROOT = System.getProperty("user.name").equals("root");
  private static final Path DEBIAN_DIRECTORY = Path.of("/usr/lib/postgresql");

  private final Path binaryDirectory = findBinaryDirectory();
  private final Path directory;
  private final Path dataDirectory;
  private final int port;
  private final Map<String, String> environment = new HashMap<>();
  private final Thread shutdownHook = new Thread(this::deleteServer);

  private PostgresServer(Path parentDirectory) throws IOException {
    port = LocalPorts.findFreeRange(1);
    directory = Files.createTempDirectory(parentDirectory, "epochlog-postgres");
    dataDirectory = directory.resolve("data");
    if (IS_ROOT) {
      Files.setOwner(
          directory,
          FileSystems.getDefault().getUserPrincipalLookupService().lookupPrincipalByName("nobody"));
    }
  }

  /** Creates and starts a server. Each of {@code settings} is a line of postgresql.conf. */
  public static PostgresServer startNew(String... settings) throws IOException {
    return startNew(Path.of(System.getProperty("java.io.tmpdir")), settings);
  }

  /** Creates and starts a server in a new directory within {@code parentDirectory}. */
  public static PostgresServer startNew(Path parentDirectory, String... settings)
      throws IOException {
    PostgresServer server = new PostgresServer(parentDirectory);
    Runtime.getRuntime().addShutdownHook(server.shutdownHook);
    server.initializeData(settings);
    server.start();
    return server;
  }

  /**
   * Creates and starts a server whose messages are in the language of {@code locale}, such as
   * de_DE.
   */
  public static PostgresServer startTranslated(String locale) throws IOException, SQLException {
    PostgresServer server = startNew("fsync = off");
    server.executeSql(
        "COPY (SELECT WHERE false) TO PROGRAM 'localedef -i %1$s -f UTF-8 ../%1$s.UTF-8'"
            .formatted(locale));
    server.stop();
    server.environment.put("LOCPATH", server.directory.toString());
    Files.write(
        server.dataDirectory.resolve("postgresql.conf"),
        List.of("lc_messages = '" + locale + ".UTF-8'"),
        StandardOpenOption.APPEND);
    server.start();
    return server;
  }

  /** Returns the JDBC URL of the database {@code postgres}. */
  public String getUrl() {
    return getUrl("postgres");
  }

  /** Returns the JDBC URL of {@code database}. */
  public String getUrl(String database) {
    return "jdbc:postgresql://127.0.0.1:" + port + "/" + database;
  }

  /** Returns the port, which stays the same across restarts. */
  public int getPort() {
    return port;
  }

  /** Opens a superuser connection to the database {@code postgres}. */
  public Connection openConnection() throws SQLException {
    return DriverManager.getConnection(getUrl(), USER, "");
  }

  /** Executes SQL as the superuser in the database {@code postgres}. */
  public void executeSql(String sql) throws SQLException {
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** Starts the stopped server, and returns when it accepts connections. */
  public void start() throws IOException {
    runControl("start", "--log", directory.resolve("server.log").toString());
  }

  /** Stops the server cleanly, ending its sessions. */
  public void stop() throws IOException {
    runControl("stop", "--mode", "fast");
  }

  /** Stops the server as a crash does: the next start replays the write-ahead log. */
  public void stopImmediately() throws IOException {
    runControl("stop", "--mode", "immediate");
  }

  /** Takes a physical backup of the running server, for {@link #restoreBackup}. */
  public Path createBackup() throws IOException {
    Path backup = directory.resolve("backup-" + UUID.randomUUID());
    runProgram(
        "pg_basebackup",
        List.of(
            "--host=127.0.0.1",
            "--port=" + port,
            "--username=" + USER,
            "--checkpoint=fast",
            "--no-sync",
            "--pgdata=" + backup));
    return backup;
  }

  /** Replaces the server's data with {@code backup}, which this consumes, and starts it again. */
  public void restoreBackup(Path backup) throws IOException {
    stopIfRunning();
    deleteDirectory(dataDirectory);
    Files.move(backup, dataDirectory);
    start();
  }

  /** Starts an asynchronous streaming standby of the running server. */
  public PostgresServer startStandby() throws IOException {
    PostgresServer standby = new PostgresServer(directory.resolve("..").normalize());
    Runtime.getRuntime().addShutdownHook(standby.shutdownHook);
    Files.move(createBackup(), standby.dataDirectory);
    Files.write(
        standby.dataDirectory.resolve("postgresql.conf"),
        List.of(
            "port = " + standby.port,
            "primary_conninfo = 'host=127.0.0.1 port=%d user=%s'".formatted(port, USER)),
        StandardOpenOption.APPEND);
    Files.setOwner(
        Files.createFile(standby.dataDirectory.resolve("standby.signal")),
        Files.getOwner(directory));
    standby.start();
    return standby;
  }

  /** Promotes this standby, and returns when it accepts writes. */
  public void promoteStandby() throws IOException {
    runControl("promote");
  }

  /** Runs pg_dump on {@code tables} of the database {@code postgres}, or on all without any. */
  public Path dumpTables(String... tables) throws IOException {
    Path dump = directory.resolve("dump-" + UUID.randomUUID());
    List<String> arguments = listClientArguments("--format=custom", "--file=" + dump);
    Arrays.stream(tables).forEach(table -> arguments.add("--table=" + table));
    runProgram("pg_dump", arguments);
    return dump;
  }

  /** Drops the tables of {@code dump}, and restores them from it. */
  public void restoreTables(Path dump) throws IOException {
    runProgram(
        "pg_restore",
        listClientArguments("--clean", "--if-exists", "--single-transaction", dump.toString()));
  }

  private List<String> listClientArguments(String... arguments) {
    List<String> all =
        new ArrayList<>(
            List.of(
                "--host=127.0.0.1", "--port=" + port, "--username=" + USER, "--dbname=postgres"));
    all.addAll(List.of(arguments));
    return all;
  }

  /** Stops the server and deletes its data. */
  @Override
  public void close() {
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
    deleteServer();
  }

  private void stopIfRunning() throws IOException {
    if (Files.exists(dataDirectory.resolve("postmaster.pid"))) {
      stopImmediately();
    }
  }

  private void deleteServer() {
    try {
      stopIfRunning();
      deleteDirectory(directory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void initializeData(String... settings) throws IOException {
    runProgram(
        "initdb",
        List.of(
            "--pgdata=" + dataDirectory,
            "--username=" + USER,
            "--auth=trust",
            "--encoding=UTF8",
            "--locale=C",
            "--no-sync"));
    List<String> lines =
        new ArrayList<>(
            List.of(
                "port = " + port,
                "listen_addresses = '127.0.0.1'",
                "unix_socket_directories = ''"));
    lines.addAll(List.of(settings));
    Files.write(dataDirectory.resolve("postgresql.conf"), lines, StandardOpenOption.APPEND);
    Files.write(
        dataDirectory.resolve("pg_hba.conf"),
        List.of(
            "host all,replication " + USER + " 127.0.0.1/32 trust",
            "host all all 127.0.0.1/32 scram-sha-256"));
  }

  private void runControl(String... arguments) throws IOException {
    List<String> allArguments = new ArrayList<>(List.of("--wait", "--pgdata=" + dataDirectory));
    allArguments.addAll(List.of(arguments));
    runProgram("pg_ctl", allArguments);
  }

  private void runProgram(String program, List<String> arguments) throws IOException {
    List<String> command = new ArrayList<>();
    if (IS_ROOT) {
      command.addAll(List.of("runuser", "-u", "nobody", "--"));
    }
    command.add(binaryDirectory.resolve(program).toString());
    command.addAll(arguments);
    Path output = directory.resolve("command.log");
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().putAll(environment);
    Process process =
        builder
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    if (process.onExit().join().exitValue() != 0) {
      Path serverLog = directory.resolve("server.log");
      throw new IOException(
          "%s failed: %s%s"
              .formatted(
                  String.join(" ", command),
                  Files.readString(output),
                  Files.exists(serverLog) ? Files.readString(serverLog) : ""));
    }
  }

  private static void deleteDirectory(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }

  private static Path findBinaryDirectory() {
    Stream<Path> pathDirectories =
        Arrays.stream(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator, -1))
            .map(Path::of);
    Stream<Path> debianDirectories =
        Arrays.stream(Objects.requireNonNullElse(DEBIAN_DIRECTORY.toFile().list(), new String[0]))
            .sorted(Comparator.reverseOrder())
            .map(version -> DEBIAN_DIRECTORY.resolve(version).resolve("bin"));
    return Stream.concat(pathDirectories, debianDirectories)
        .filter(
            candidate ->
                Stream.of("initdb", "pg_ctl", "pg_basebackup")
                    .map(candidate::resolve)
                    .allMatch(Files::isExecutable))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalStateException(
                    "initdb, pg_ctl and pg_basebackup are neither on PATH nor under /usr/lib/postgresql. Install PostgreSQL"
                        + " with 'apt-get install postgresql' or 'brew install postgresql', or add"
                        + " its bin directory to PATH."));
  }
}
