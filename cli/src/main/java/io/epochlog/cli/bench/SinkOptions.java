package io.epochlog.cli.bench;

import io.epochlog.cli.verify.SinkDatabase;
import io.epochlog.jobs.common.CommandException;
import io.epochlog.testing.PostgresServer;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that select a benchmark's sink, as a picocli mixin. */
public final class SinkOptions {
  /**
   * Sink tasks that share a SQLite file commit one after another; see
   * journal/measurements/benchmark-method.md.
   */
  private static final int DIGEST_SHARD_COUNT = 12;

  @Option(
      names = "--sink",
      paramLabel = "digest|sqlite|postgres|URL",
      description =
          "digest (default), sqlite, postgres (a temporary server; default with --features), or a"
              + " PostgreSQL JDBC URL; repeat a URL for shards.")
  public List<String> sinks = List.of();

  @Option(names = "--sink-user", paramLabel = "NAME", description = "The PostgreSQL user.")
  @Nullable String user;

  @Option(
      names = "--sink-password-env",
      paramLabel = "NAME",
      description = "The environment variable that holds the PostgreSQL password.")
  @Nullable String passwordVariable;

  /** Returns the sink of {@code load}, whose SQLite files go into {@code directory}. */
  public BenchSink createSink(LoadOptions load, Path directory) throws IOException, SQLException {
    if (sinks.equals(List.of("postgres"))) {
      PostgresServer server = startPostgres(directory);
      SinkDatabase database = new SinkDatabase(List.of(server.getUrl()), PostgresServer.USER, null);
      return new BenchSink(BenchSink.Type.POSTGRES, load.mode, database, server);
    }
    if (sinks.isEmpty() || sinks.equals(List.of("digest"))) {
      if (load.isKeyed()) {
        throw new CommandException(
            "--mode increment and --mode upsert need --sink sqlite or --sink URL or --sink postgres");
      }
      Path[] files =
          IntStream.range(0, Math.min(DIGEST_SHARD_COUNT, load.actorCount))
              .mapToObj(shard -> directory.resolve("digests-" + shard + ".db"))
              .toArray(Path[]::new);
      return new BenchSink(
          BenchSink.Type.DIGEST, load.mode, SinkDatabase.createSqlite(files), null);
    }
    if (sinks.equals(List.of("sqlite"))) {
      return new BenchSink(
          BenchSink.Type.SQLITE,
          load.mode,
          SinkDatabase.createSqlite(directory.resolve("sink.db")),
          null);
    }
    if (!sinks.stream().allMatch(url -> url.startsWith("jdbc:postgresql:"))) {
      throw new CommandException(
          "--sink: expected digest or sqlite, postgres, or jdbc:postgresql://HOST:PORT/DATABASE");
    }
    SinkDatabase database = new SinkDatabase(sinks, user, passwordVariable);
    database.executeSql("SELECT 1");
    return new BenchSink(BenchSink.Type.POSTGRES, load.mode, database, null);
  }

  /** The server's directory is beside the run's, to which its user may have no access. */
  private static PostgresServer startPostgres(Path runDirectory) throws IOException {
    try {
      return PostgresServer.startNew(
          runDirectory.resolve("..").normalize(), "shared_buffers = 4GB", "max_wal_size = 4GB");
    } catch (IllegalStateException e) {
      throw new CommandException(
          e.getMessage() + " Or pass --sink with a JDBC URL, sqlite or digest.", e);
    }
  }
}
