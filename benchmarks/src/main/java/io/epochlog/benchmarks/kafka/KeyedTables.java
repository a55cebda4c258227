package io.epochlog.benchmarks.kafka;

import io.epochlog.cli.bench.BenchSink;
import io.epochlog.cli.verify.InputRows;
import io.epochlog.cli.verify.SinkDatabase;
import io.epochlog.connector.generator.RowGenerator;
import io.epochlog.connector.sql.WriteMode;
import java.io.Serializable;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The feature table and the offset table of a keyed run, in a form that clients can receive. */
record KeyedTables(
    boolean isSqlite,
    WriteMode mode,
    List<String> urls,
    @Nullable String user,
    @Nullable String passwordVariable,
    String featureTable,
    String offsetTable)
    implements Serializable {
  /** Creates both tables in every shard. Closing {@code sink} drops them. */
  static KeyedTables createTables(BenchSink sink, RowGenerator generator, int vnodeCount)
      throws SQLException {
    SinkDatabase database = sink.database();
    sink.createKeyedTable(InputRows.ofGenerator(generator), vnodeCount);
    database.executeSql(
        "CREATE TABLE %s (partition_index integer PRIMARY KEY, next_offset bigint NOT NULL)"
            .formatted(sink.getProgressTable()));
    return new KeyedTables(
        sink.type() == BenchSink.Type.SQLITE,
        sink.mode(),
        List.copyOf(database.urls()),
        database.user(),
        database.passwordVariable(),
        sink.table(),
        sink.getProgressTable());
  }

  /** Connects to the shard of one consumer. Every shard has equally many consumers. */
  Connection openConnection(int consumerIndex, int consumerCount) throws SQLException {
    return new SinkDatabase(urls, user, passwordVariable)
        .openConnection(urls.get(consumerIndex * urls.size() / consumerCount));
  }

  /** Returns the statement that applies one change in SQLite, or arrays of them in PostgreSQL. */
  String formatChangeSql() {
    String changes =
        isSqlite
            ? "VALUES (?, ?, ?, ?)"
            : """
        SELECT token, events, cents, timestamptz 'epoch' + micros * interval '1 microsecond'
        FROM unnest(?::uuid[], ?::bigint[], ?::bigint[], ?::bigint[])
          AS change (token, events, cents, micros)
        """;
    boolean isIncrement = mode == WriteMode.INCREMENT;
    return """
        INSERT INTO %s AS stored (card_token, event_count, amount_cents, event_time) %s
        ON CONFLICT (card_token) DO UPDATE SET event_count = excluded.event_count %s,
          amount_cents = excluded.amount_cents %s, event_time = excluded.event_time
        """
        .formatted(
            featureTable,
            changes,
            isIncrement ? "+ stored.event_count" : "",
            isIncrement ? "+ stored.amount_cents" : "");
  }
}
