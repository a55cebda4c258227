package io.epochlog.cli.bench;

import io.epochlog.cli.verify.CheckResult;
import io.epochlog.cli.verify.DigestChecker;
import io.epochlog.cli.verify.SinkDatabase;
import io.epochlog.cli.verify.TableChecker;
import io.epochlog.connector.generator.RowGenerator;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;

/** The sink of one run. Its tables have names of their own, and closing it drops them. */
record BenchSink(boolean digest, SinkDatabase database, String table) implements AutoCloseable {
  BenchSink(boolean digest, SinkDatabase database) {
    this(digest, database, "epochlog_bench_" + UUID.randomUUID().toString().substring(0, 8));
  }

  String getProgressTable() {
    return table + "_progress";
  }

  /** Returns the sink's entry in a job file. */
  Map<String, Object> createJobFields() {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("name", "warehouse");
    fields.put("type", digest ? "digest" : "postgres");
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

  CheckResult checkOutput(RowGenerator generator, long[] expectedRowCounts) throws SQLException {
    return digest
        ? DigestChecker.checkTable(database, table, generator, expectedRowCounts)
        : TableChecker.checkTable(
            database, table, database.getInsertionOrder(), generator, expectedRowCounts);
  }

  @Override
  public void close() throws SQLException {
    database.executeSql("DROP TABLE IF EXISTS " + table);
    database.executeSql("DROP TABLE IF EXISTS " + getProgressTable());
  }
}
