package io.epochlog.testing;

import static org.awaitility.Awaitility.await;

import io.epochlog.rpc.config.LocalPorts;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A real PgBouncer on a free loopback port, in front of one server. */
public final class PgBouncer implements AutoCloseable {
  private final int port = LocalPorts.findFreeRange(1);
  private final Process process;

  /** Starts the pooler. Each of {@code settings} is a line of its configuration. */
  public PgBouncer(Path directory, PostgresServer server, String... settings) throws IOException {
    Path users =
        Files.writeString(directory.resolve("users.txt"), "\"" + PostgresServer.USER + "\" \"\"\n");
    String configuration =
        """
        [databases]
        postgres = host=127.0.0.1 port=%d
        [pgbouncer]
        listen_addr = 127.0.0.1
        listen_port = %d
        unix_socket_dir =
        auth_type = trust
        auth_file = %s
        ignore_startup_parameters = extra_float_digits
        %s
        """
            .formatted(server.getPort(), port, users, String.join("\n", settings));
    List<String> command = new ArrayList<>(List.of(findProgram().toString()));
    if (System.getProperty("user.name").equals("root")) {
      command.add("--user=nobody");
    }
    command.add(Files.writeString(directory.resolve("pgbouncer.ini"), configuration).toString());
    Path log = directory.resolve("pgbouncer.log");
    process =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile()).start();
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> !process.isAlive() || Files.readString(log).contains("process up"));
    if (!process.isAlive()) {
      throw new IOException("pgbouncer failed: " + Files.readString(log));
    }
  }

  public int getPort() {
    return port;
  }

  /** Opens a connection that prepares no statement on the server. */
  public Connection openConnection() throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:" + port + "/postgres?prepareThreshold=0",
        PostgresServer.USER,
        "");
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  private static Path findProgram() {
    return Stream.of(
            (System.getenv("PATH") + File.pathSeparator + "/usr/sbin")
                .split(File.pathSeparator, -1))
        .map(directory -> Path.of(directory, "pgbouncer"))
        .filter(Files::isExecutable)
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalStateException(
                    "pgbouncer is neither on PATH nor in /usr/sbin. Install it with 'apt-get install pgbouncer' or 'brew install pgbouncer'."));
  }
}
