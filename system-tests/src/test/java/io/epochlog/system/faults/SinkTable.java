package io.epochlog.system.faults;

import java.sql.SQLException;
import java.util.function.Consumer;

/** A SQL sink in append mode. In PostgreSQL its table records each row's transaction. */
record SinkTable(SinkShards shards) implements RecordedSink {
  static final String NAME = "chained_rows";

  @Override
  public String formatJobFields() {
    return "type: %s, table: %s, %s"
        .formatted(shards.isPostgres() ? "postgres" : "sqlite", NAME, shards.formatJobFields());
  }

  @Override
  public void createTables() throws SQLException {
    shards.executeSql(
        """
        CREATE TABLE chained_rows (
          _vnode integer, _seq bigint, _epoch bigint,
          split integer, split_index bigint, attempt bigint, digest bigint, payload text, %s)
        """
            .formatted(
                shards.isPostgres()
                    ? "transaction_id bigint DEFAULT txid_current(), insertion_index bigserial"
                    : "transaction_id bigint DEFAULT 0, insertion_index integer PRIMARY KEY"));
  }

  @Override
  public Observation.SinkProgress readProgress() throws SQLException {
    return shards.readProgress();
  }

  @Override
  public void readRows(Consumer<SinkRow> consumer) throws SQLException {
    shards.visitRows(
        "SELECT * FROM chained_rows ORDER BY _vnode, insertion_index",
        row ->
            consumer.accept(
                new SinkRow(
                    row.getInt("_vnode"),
                    row.getLong("_seq"),
                    row.getLong("_epoch"),
                    row.getInt("split"),
                    row.getLong("split_index"),
                    row.getLong("attempt"),
                    row.getLong("digest"),
                    row.getString("payload"),
                    row.getLong("transaction_id"))));
  }
}
