package io.epochlog.cli.bench;

import com.google.common.base.Splitter;
import io.epochlog.cli.verify.SinkDatabase;
import io.epochlog.connector.sql.Statements;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.stream.Stream;

/** Reads the CPU time of PostgreSQL servers on this machine from Linux's /proc. */
public final class PostgresMeter {
  /** The unit of the times in /proc/PID/stat. */
  private static final double TICKS_PER_SECOND = 100;

  /** The index of utime among the fields after the command; stime, cutime and cstime follow. */
  private static final int USER_TIME_INDEX = 11;

  private final Set<ProcessHandle> postmasters = new HashSet<>();
  private final Set<ProcessHandle> observers = new HashSet<>();
  private boolean hasRemoteServer;

  /** Meters the server of {@code observer}, without the backend of that connection. */
  public void addServer(Connection observer) throws SQLException {
    // A backend's process title has its client's address and port, so the pid is no coincidence.
    Optional<ProcessHandle> backend =
        Statements.queryRows(
                observer,
                "SELECT pg_backend_pid(), format('%s(%s)', host(inet_client_addr()), inet_client_port())",
                row -> findProcess(row.getLong(1), row.getString(2)))
            .getFirst();
    backend.ifPresent(observers::add);
    backend.flatMap(ProcessHandle::parent).ifPresent(postmasters::add);
    hasRemoteServer |= backend.isEmpty();
  }

  /** Returns the time of the servers' running and exited processes, if all servers are local. */
  public OptionalDouble readCpuSeconds() {
    return hasRemoteServer || postmasters.isEmpty()
        ? OptionalDouble.empty()
        : OptionalDouble.of(
            postmasters.stream().mapToLong(this::readServerTicks).sum() / TICKS_PER_SECOND);
  }

  /** Returns the rows inserted and updated in {@code table}. The statistics lag by about 1 s. */
  public static long countChangedKeys(SinkDatabase database, String table) throws SQLException {
    String sql =
        "SELECT n_tup_ins + n_tup_upd FROM pg_stat_user_tables WHERE relid = '%s'::regclass"
            .formatted(table);
    long keyCount = 0;
    for (String url : database.urls()) {
      try (Connection connection = database.openConnection(url)) {
        keyCount += Statements.queryRows(connection, sql, row -> row.getLong(1)).getFirst();
      }
    }
    return keyCount;
  }

  private long readServerTicks(ProcessHandle postmaster) {
    while (true) {
      long exitedTicks = readTicks(postmaster, USER_TIME_INDEX + 2);
      long runningTicks =
          Stream.concat(Stream.of(postmaster), postmaster.children())
              .filter(process -> !observers.contains(process))
              .mapToLong(process -> readTicks(process, USER_TIME_INDEX))
              .sum();
      // Otherwise a backend has exited meanwhile, and may be missing from both sums.
      if (exitedTicks == readTicks(postmaster, USER_TIME_INDEX + 2)) {
        return exitedTicks + runningTicks;
      }
    }
  }

  private static Optional<ProcessHandle> findProcess(long pid, String title) {
    return ProcessHandle.of(pid)
        .filter(process -> readProcessFile(process, "cmdline").contains(title));
  }

  /** Returns the sum of the user time at {@code index} and the system time after it. */
  private static long readTicks(ProcessHandle process, int index) {
    String stat = readProcessFile(process, "stat");
    if (stat.isEmpty()) {
      return 0;
    }
    List<String> fields = Splitter.on(' ').splitToList(stat.substring(stat.lastIndexOf(')') + 2));
    return Long.parseLong(fields.get(index)) + Long.parseLong(fields.get(index + 1));
  }

  /** Returns an empty string if the process has exited. */
  private static String readProcessFile(ProcessHandle process, String name) {
    try {
      return Files.readString(
          Path.of("/proc", Long.toString(process.pid()), name), StandardCharsets.ISO_8859_1);
    } catch (IOException _) {
      return "";
    }
  }
}
