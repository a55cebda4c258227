package io.epochlog.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import io.epochlog.cli.verify.GeneratorJob;
import io.epochlog.connector.generator.RowGenerator;
import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.testing.PostgresServer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.jdbc.JdbcCatalog;

/** A job of benchmark rows into an Iceberg table, and Iceberg's own view of that table. */
final class IcebergJob implements AutoCloseable {
  private final TestCluster cluster;
  private final JdbcCatalog catalog;
  private final GeneratorJob job;

  /** Submits the job, with a catalog in {@code postgres}. */
  IcebergJob(
      TestCluster cluster,
      PostgresServer postgres,
      Map<String, Object> sourceFields,
      Map<String, Object> sinkFields)
      throws IOException {
    this.cluster = cluster;
    Path directory = cluster.getDirectory();
    catalog =
        IcebergTable.openCatalog(
            postgres.getUrl(), PostgresServer.USER, directory.resolve("warehouse"));
    Map<String, Object> source = new LinkedHashMap<>(sourceFields);
    source.put("type", "generator");
    Map<String, Object> sink = new LinkedHashMap<>(sinkFields);
    sink.putAll(
        Map.of(
            "name",
            "lake",
            "type",
            "iceberg",
            "uri",
            postgres.getUrl(),
            "warehouse",
            "warehouse",
            "table",
            IcebergTable.NAME.toString(),
            "properties",
            Map.of("jdbc.user", PostgresServer.USER)));
    job =
        GeneratorJob.create(
            directory.resolve("job.yaml"),
            Map.of(
                "name",
                TestCluster.JOB_NAME,
                "parallelism",
                400,
                "backlog_cap",
                "1TiB",
                "source",
                source,
                "sinks",
                List.of(sink)));
    cluster.getAdmin().submitUncheckedJob(job.request());
  }

  JdbcCatalog getCatalog() {
    return catalog;
  }

  Table loadTable() {
    return catalog.loadTable(IcebergTable.NAME);
  }

  RowGenerator getGenerator() {
    return job.source().getGenerator();
  }

  /** Waits until the sink has committed an epoch that is not saved yet. */
  void waitForCommit() {
    long epoch = cluster.waitForJob("a status", _ -> true).getCommittedEpoch();
    cluster.waitForJob("a commit", status -> status.getSinks(0).getTruncatedEpoch() > epoch);
  }

  /**
   * Compares the snapshots' rows, in order, with the regenerated input. The log must be drained.
   */
  void assertExactOutput() throws IOException {
    long[] savedRowCounts =
        Longs.toArray(
            cluster.getAdmin().getDetailedJobStatus(TestCluster.JOB_NAME).getNextSequencesList());
    long[] nextSequences = new long[savedRowCounts.length];
    Table table = loadTable();
    for (Snapshot snapshot : IcebergTable.listSnapshots(table)) {
      try (CloseableIterable<Record> records = IcebergTable.readAddedRows(table, snapshot)) {
        checkRows(records, nextSequences);
      }
    }
    assertThat(nextSequences).isEqualTo(savedRowCounts);
    try (CloseableIterable<Record> records = IcebergGenerics.read(table).select("_seq").build()) {
      assertThat((long) Iterables.size(records))
          .isPositive()
          .isEqualTo(LongStream.of(savedRowCounts).sum());
    }
  }

  /** Returns the value of a row as Iceberg's generic records hold it. */
  static Object getRecordValue(ColumnVector column, int row) {
    return switch (column.getObject(row)) {
      case null -> null;
      case Instant time -> time.atOffset(ZoneOffset.UTC);
      case byte[] bytes -> ByteBuffer.wrap(bytes);
      case Long number when !column.getDefinition().type().equals(ColumnType.INT64) ->
          number.intValue();
      case Object value -> value;
    };
  }

  @Override
  public void close() {
    catalog.close();
  }

  private void checkRows(Iterable<Record> records, long[] nextSequences) {
    RowBatch expected = new RowBatch(getGenerator().getSchema());
    for (Record record : records) {
      int vnode = (Integer) record.getField("_vnode");
      assertThat(record.getField("_seq")).isEqualTo(nextSequences[vnode]);
      expected.clear();
      getGenerator().appendRows(expected, vnode, nextSequences[vnode]++, 1);
      for (int column = 0; column < expected.getSchema().getColumnCount(); column++) {
        Object value = getRecordValue(expected.getColumn(column), 0);
        if (!Objects.equals(record.get(column), value)) {
          throw new AssertionError("column " + column + " of " + record + ": expected " + value);
        }
      }
    }
  }
}
