package io.epochlog.system.faults;

import io.epochlog.connector.sql.WriteMode;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;

/** A sink that a recorded job can have beside its PostgreSQL table in append mode. */
enum SinkKind {
  SHARDED,
  UPSERT,
  INCREMENT,
  SHARDED_INCREMENT,
  DIGEST,
  /** Every worker must see the job's directory. */
  SQLITE,
  /** Every worker must see the job's directory. */
  ICEBERG;

  String getSinkName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Creates the sink's databases on the server of {@code reference}, or in {@code directory}. */
  RecordedSink createSink(SinkTable reference, Path directory) throws SQLException {
    SinkShards shards =
        this == SQLITE
            ? new SinkShards(
                List.of("jdbc:sqlite:" + directory.resolve("sink.db").toAbsolutePath()), "")
            : reference
                .shards()
                .createDatabases(
                    getSinkName(), this == SHARDED || this == SHARDED_INCREMENT ? 3 : 1);
    return switch (this) {
      case SHARDED, SQLITE -> new SinkTable(shards);
      case UPSERT -> new KeyedTable(shards, WriteMode.UPSERT, reference);
      case INCREMENT, SHARDED_INCREMENT -> new KeyedTable(shards, WriteMode.INCREMENT, reference);
      case DIGEST -> new SinkDigests(shards, reference);
      case ICEBERG -> new IcebergSink(shards, directory.resolve("warehouse"));
    };
  }
}
