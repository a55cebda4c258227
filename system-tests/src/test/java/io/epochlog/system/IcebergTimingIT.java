package io.epochlog.system;

import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.MoreExecutors;
import io.epochlog.connector.iceberg.DictionaryAdvisor;
import io.epochlog.core.row.RowBatch;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.testing.PostgresServer;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.function.Predicate;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetWriter;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.DataWriter;
import org.apache.iceberg.parquet.Parquet;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Prints the time of one sink task, from the log to a committed snapshot, beside the time of
 * Iceberg's Parquet writer and commit for the same number of rows that are already in memory.
 */
@EnabledIfSystemProperty(named = "epochlog.timing", matches = "true")
@Tag("wall-clock")
class IcebergTimingIT {
  private static final int REPEAT_COUNT = 3;

  /** The first half includes the compilation of the code, in the nodes and in the bare writer. */
  private static final int SMALL_COMMIT_COUNT = 60;

  private static final int CHUNK_ROW_COUNT = 50_000;

  @RegisterExtension final TestCluster cluster = new TestCluster();
  @AutoClose private final PostgresServer postgres = PostgresServer.startNew();
  @AutoClose private IcebergJob job;

  IcebergTimingIT() throws IOException {}

  /** One epoch at the head, from its checkpoint to its truncation. */
  @Test
  void timesSmallCommits() throws Exception {
    Table bareTable = startJob(20_000);
    for (int repeat = 0; repeat < SMALL_COMMIT_COUNT; repeat++) {
      long epoch = cluster.getJob().getCommittedEpoch();
      JobStatus saved = pollJob(status -> status.getCommittedEpoch() > epoch);
      long startNanos = System.nanoTime();
      pollJob(status -> status.getSinks(0).getTruncatedEpoch() >= saved.getCommittedEpoch());
      printResult(
          saved.getLastCheckpoint().getRowCount(), System.nanoTime() - startNanos, bareTable);
    }
  }

  /** A backlog, from the command that resumes the sink to the last truncation. */
  @Test
  void timesLargeBacklogs() throws Exception {
    Table bareTable = startJob(80_000);
    cluster.runCommand("sink", "pause", TestCluster.JOB_NAME, "lake");
    for (int repeat = 0; repeat < REPEAT_COUNT; repeat++) {
      JobStatus before =
          cluster.waitForJob("a backlog", status -> status.getBacklogRows() > 1_500_000);
      long startNanos = System.nanoTime();
      cluster.runCommand("sink", "resume", TestCluster.JOB_NAME, "lake");
      JobStatus after =
          cluster.waitForJob(
              "the commit of the backlog",
              status -> status.getSinks(0).getTruncatedEpoch() >= before.getCommittedEpoch());
      long sinkNanos = System.nanoTime() - startNanos;
      cluster.runCommand("sink", "pause", TestCluster.JOB_NAME, "lake");
      printResult(
          after.getSinks(0).getCommittedRows() - before.getSinks(0).getCommittedRows(),
          sinkNanos,
          bareTable);
    }
  }

  private Table startJob(long rowsPerSecond) throws IOException {
    job =
        new IcebergJob(
            cluster,
            postgres,
            Map.of("rows_per_second", rowsPerSecond),
            Map.of("commit_interval", "0s", "max_connections", 1));
    job.waitForCommit();
    return job.getCatalog()
        .createTable(TableIdentifier.of("lake", "bare"), job.loadTable().schema());
  }

  private JobStatus pollJob(Predicate<JobStatus> condition) {
    return await()
        .atMost(Duration.ofMinutes(1))
        .pollInterval(Duration.ofMillis(4))
        .pollInSameThread()
        .until(cluster::getJob, condition);
  }

  private void printResult(long rowCount, long sinkNanos, Table bareTable) throws IOException {
    System.out.printf(
        "%d rows: sink %d ms, bare writer %d ms, bare writer without useless dictionaries %d ms%n",
        rowCount,
        sinkNanos / 1_000_000,
        timeBareWriter(bareTable, rowCount, Map.of()) / 1_000_000,
        timeBareWriter(bareTable, rowCount, createPlainProperties(bareTable)) / 1_000_000);
  }

  /** Returns the properties that the sink would derive from the last file of {@code table}. */
  private static Map<String, String> createPlainProperties(Table table) throws IOException {
    DictionaryAdvisor advisor = new DictionaryAdvisor();
    try (CloseableIterable<FileScanTask> tasks = table.newScan().includeColumnStats().planFiles()) {
      advisor.recordFile(table.schema(), tasks.iterator().next().file());
    }
    return advisor.getProperties(table.schema());
  }

  /** Has the sink's dictionary size and executor. Creating the records is not timed. */
  private long timeBareWriter(Table table, long rowCount, Map<String, String> properties)
      throws IOException {
    long startNanos = System.nanoTime();
    long untimedNanos = 0;
    String location = table.locationProvider().newDataLocation(UUID.randomUUID() + ".parquet");
    DataWriter<Record> writer =
        Parquet.writeData(table.io().newOutputFile(location))
            .forTable(table)
            .setAll(properties)
            .set(TableProperties.PARQUET_DICT_SIZE_BYTES, Integer.toString(64 << 10))
            .createWriterFunc(GenericParquetWriter::create)
            .build();
    try (writer) {
      for (long firstRow = 0; firstRow < rowCount; firstRow += CHUNK_ROW_COUNT) {
        untimedNanos -= System.nanoTime();
        List<Record> records =
            createRecords(table, firstRow, (int) Math.min(CHUNK_ROW_COUNT, rowCount - firstRow));
        untimedNanos += System.nanoTime();
        records.forEach(writer::write);
      }
    }
    ExecutorService sameThread = MoreExecutors.newDirectExecutorService();
    table
        .newAppend()
        .scanManifestsWith(sameThread)
        .writeManifestsWith(sameThread, 1)
        .appendFile(writer.toDataFile())
        .commit();
    return System.nanoTime() - startNanos - untimedNanos;
  }

  /** Like an epoch, the records are runs of consecutive rows from many vnodes. */
  private List<Record> createRecords(Table table, long firstSequence, int rowCount) {
    RowBatch rows = new RowBatch(job.getGenerator().getSchema());
    int runLength = Math.ceilDiv(rowCount, 4096);
    for (int vnode = 0; rows.getRowCount() < rowCount; vnode++) {
      job.getGenerator()
          .appendRows(
              rows, vnode, firstSequence, Math.min(runLength, rowCount - rows.getRowCount()));
    }
    List<Record> records = new ArrayList<>();
    for (int row = 0; row < rowCount; row++) {
      Record record = GenericRecord.create(table.schema());
      for (int column = 0; column < rows.getSchema().getColumnCount(); column++) {
        record.set(column, IcebergJob.getRecordValue(rows.getColumn(column), row));
      }
      record.setField("_epoch", firstSequence);
      record.setField("_vnode", rows.getVnode(row));
      record.setField("_seq", rows.getSequence(row));
      records.add(record);
    }
    return records;
  }
}
