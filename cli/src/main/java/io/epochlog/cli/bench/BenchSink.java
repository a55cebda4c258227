package io.epochlog.cli.bench;

import io.epochlog.cli.verify.CheckResult;
import io.epochlog.cli.verify.DigestChecker;
import io.epochlog.cli.verify.FeatureTable;
import io.epochlog.cli.verify.InputRows;
import io.epochlog.cli.verify.SinkDatabase;
import io.epochlog.cli.verify.TableChecker;
import io.epochlog.connector.generator.RowGenerator;
import io.epochlog.connector.sql.WriteMode;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.jobs.common.CommandException;
import io.epochlog.testing.PostgresServer;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The sink of one run. Its tables have names of their own, and closing it drops them.
 *
 * @param server the temporary PostgreSQL server, if the run has its own
 */
public record BenchSink(
    Type type, WriteMode mode, SinkDatabase database, String table, @Nullable PostgresServer server)
    implements AutoCloseable {
  static final String NAME = "warehouse";

  private static final int POSTGRES_LOADER_COUNT = 8;

  /** The sink's connector. */
  public enum Type {
    DIGEST,
    SQLITE,
    POSTGRES
  }

  BenchSink(Type type, WriteMode mode, SinkDatabase database, @Nullable PostgresServer server) {
    this(
        type,
        mode,
        database,
        "epochlog_bench_" + UUID.randomUUID().toString().substring(0, 8),
        server);
  }

  /** Returns the name of the table that each commit updates with the rows. */
  public String getProgressTable() {
    return table + "_progress";
  }

  /** Returns the sink's entry in a job file. */
  Map<String, Object> createJobFields(Map<String, String> extraFields) {
    Map<String, Object> fields = new LinkedHashMap<>(extraFields);
    fields.put("name", NAME);
    fields.put("type", type.name().toLowerCase(Locale.ROOT));
    if (mode != WriteMode.APPEND) {
      fields.put("mode", mode.name().toLowerCase(Locale.ROOT));
    }
    fields.put("url", database.urls());
    fields.put("table", table);
    fields.put("progress_table", getProgressTable());
    if (database.user() != null) {
      fields.put("user", database.user());
    }
    if (database.passwordVariable() != null) {
      fields.put("password_env", database.passwordVariable());
    }
    return fields;
  }

  /** Creates the table of a keyed mode in each shard, with sums of 0 for the shard's keys. */
  public void createKeyedTable(InputRows input, int splitCount) throws SQLException {
    boolean isSqlite = type == Type.SQLITE;
    new FeatureTable(database, table, mode, input).createTable();
    int shardCount = database.urls().size();
    int loaderCount = isSqlite ? 1 : POSTGRES_LOADER_COUNT;
    IntStream.range(0, shardCount * loaderCount)
        .parallel()
        .forEach(
            index -> {
              int shard = index / loaderCount;
              VnodeRange splits = new VnodeRange(0, splitCount).getPart(shard, shardCount);
              loadKeys(input, shard, splits.getPart(index % loaderCount, loaderCount));
            });
    database.executeSql(isSqlite ? "PRAGMA journal_mode = WAL" : "VACUUM ANALYZE " + table);
  }

  private void loadKeys(InputRows input, int shard, VnodeRange splits) {
    SinkDatabase shardDatabase =
        new SinkDatabase(
            List.of(database.urls().get(shard)), database.user(), database.passwordVariable());
    try {
      new FeatureTable(shardDatabase, table, mode, input).loadKeys(splits);
    } catch (SQLException e) {
      throw new CommandException(
          "cannot insert the keys of splits " + splits + ": " + e.getMessage(), e);
    }
  }

  /** Compares the table with the first {@code expectedRowCounts} rows of each vnode. */
  public CheckResult checkOutput(InputRows input, long[] expectedRowCounts) throws SQLException {
    long[] splitRowCounts = input.sumBySplit(expectedRowCounts);
    if (mode != WriteMode.APPEND) {
      return new FeatureTable(database, table, mode, input)
          .checkKeys(new VnodeRange(0, splitRowCounts.length), splitRowCounts);
    }
    if (input.partitionCount() > 0) {
      return DigestChecker.checkSplits(
          database, table, input, splitRowCounts, expectedRowCounts.length);
    }
    RowGenerator generator = input.generator();
    return type == Type.DIGEST
        ? DigestChecker.checkTable(database, table, generator, expectedRowCounts)
        : TableChecker.checkTable(
            database, table, database.getInsertionOrder(), generator, expectedRowCounts);
  }

  @Override
  public void close() throws SQLException {
    if (server != null) {
      server.close();
      return;
    }
    database.executeSql("DROP TABLE IF EXISTS " + table);
    database.executeSql("DROP TABLE IF EXISTS " + getProgressTable());
  }
}
