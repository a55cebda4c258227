package io.epochlog.connector.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.client.connector.MemoryDemand;
import io.epochlog.client.connector.TableProgress;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.schema.Schema;
import io.epochlog.testing.ExpectedFailure;
import io.epochlog.testing.SinkDriver;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Measures the heap that a connection retains between calls. */
@Tag("slow")
@Isolated
class WriterMemoryTest {
  private static final int BATCH_BYTES = 128 << 10;
  private static final int SAMPLE_COUNT = 7;

  private final SplittableRandom random = new SplittableRandom(1);
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "0, 4, 30, false",
    "24, 4, 30, false",
    "0, 100, 3, false",
    "0, 1, 200000, false",
    "24, 4, 30, true"
  })
  void staysWithinItsLimit(int partitionCount, int columnCount, int valueBytes, boolean hasMaximum)
      throws Exception {
    Schema schema =
        TableFixture.createSchema(
            IntStream.range(0, columnCount).mapToObj(index -> "c" + index).toArray(String[]::new));
    try (TableFixture fixture = new TableFixture(directory)) {
      MemoryDemand demand = fixture.createSink(schema).getMemoryDemand();
      long limitBytes = hasMaximum ? demand.maxBytes() : demand.minBytes();
      // The first commit loads the classes.
      fixture.openDriver(schema).addRow(0, createRow(columnCount, 1)).commitRows();
      fixture
          .loadTable()
          .updateProperties()
          .set(TableProperties.PARQUET_ROW_GROUP_SIZE_BYTES, Integer.toString(128 << 20))
          .commit();
      if (partitionCount > 0) {
        fixture
            .loadTable()
            .updateSpec()
            .addField(Expressions.bucket("id", partitionCount))
            .commit();
      }
      long baselineBytes = measureHeap();
      SinkDriver driver = fixture.openDriver(schema);
      driver.getConnection().setMemoryLimit(limitBytes);
      int batchRowCount = Math.ceilDiv(BATCH_BYTES, columnCount * (valueBytes + Integer.BYTES));
      long sampleRowCount = limitBytes / 5 / columnCount / (valueBytes + Integer.BYTES);
      long peakBytes = 0;
      for (long row = 1; row <= sampleRowCount * SAMPLE_COUNT; row++) {
        driver.addRow(0, createRow(columnCount, valueBytes));
        if (row % batchRowCount == 0) {
          driver.writeRows();
        }
        if (row % sampleRowCount == 0) {
          peakBytes = Math.max(peakBytes, measureHeap());
        }
      }
      driver.commitRows();
      // Earlier tests' objects may have been freed meanwhile.
      peakBytes -= Math.min(baselineBytes, measureHeap());
      assertThat(peakBytes).isLessThan(limitBytes);
      assertThat(fixture.listDataFiles().stream().mapToLong(DataFile::recordCount).sum())
          .isEqualTo(1 + sampleRowCount * SAMPLE_COUNT);
    }
  }

  @Test
  void staysWithinItsLimitOnATableWithManySnapshots() throws Exception {
    try (TableFixture fixture = new TableFixture(directory)) {
      addSnapshots(fixture, 30_000);
      long limitBytes = fixture.createSink(TableFixture.SCHEMA).getMemoryDemand().minBytes();
      long baselineBytes = measureHeap();
      for (int sinkTask = 0; sinkTask < 4; sinkTask++) {
        fixture.openStagingSinkTask(TableFixture.SCHEMA).addRow(4, sinkTask, "a").writeRows();
      }
      assertThat(measureHeap() - baselineBytes)
          .as("heap of 4 staging sink tasks")
          .isLessThan(4 * limitBytes);

      baselineBytes = measureHeap();
      fixture.openDriver(TableFixture.SCHEMA).getConnection().setMemoryLimit(limitBytes);
      long retainedBytes = measureHeap() - baselineBytes;
      // The stop at too many snapshots relies on this bound.
      assertThat(retainedBytes)
          .as("heap of 30,000 snapshots")
          .isLessThan(30_000 * SnapshotLimit.HEAP_BYTES_PER_SNAPSHOT / 2);
      ExpectedFailure.assertFailsWith(
          "heap of the committing sink task",
          () ->
              assertThat(retainedBytes)
                  .as("heap of the committing sink task")
                  .isLessThan(limitBytes));
    }
  }

  @Test
  void commitsToATableWithMoreSnapshotsThanTheHeapHolds() throws Exception {
    try (TableFixture fixture = new TableFixture(directory)) {
      addSnapshots(fixture, 128);
      SnapshotCommitter committer =
          new SnapshotCommitter(
              fixture.loadTable(),
              fixture.getOwner(),
              new PropertyKeys(fixture.getSinkId()),
              new SnapshotLimit(1 << 20),
              () -> {});
      TableProgress expected = committer.readProgress();

      ExpectedFailure.assertFailsWith(
          "this worker's heap allows 128",
          () ->
              committer.commitFiles(
                  expected,
                  new TableProgress(new Epoch(9), 2),
                  List.of(),
                  fixture.createWriterCheck()));
    }
  }

  /** An idle sink needs no further snapshot. */
  @Test
  void loadsATableThatTheSinkHasFilledToTheLimit() throws Exception {
    try (TableFixture fixture = new TableFixture(directory)) {
      addSnapshots(fixture, 128);

      assertThatCode(
              () ->
                  TableClient.checkSnapshotCount(
                      IcebergOptions.parse(fixture.getOptions()),
                      TableFixture.SCHEMA,
                      new PropertyKeys(fixture.getSinkId()),
                      new SnapshotLimit(1 << 20)))
          .doesNotThrowAnyException();
    }
  }

  /** Tables of several workers can move to one, whose heap does not hold them all. */
  @Test
  void refusesATableWithTooManySnapshotsBeforeItLoadsThem() throws Exception {
    try (TableFixture fixture = new TableFixture(directory)) {
      addSnapshots(fixture, 144);
      IcebergOptions options = IcebergOptions.parse(fixture.getOptions());
      PropertyKeys keys = new PropertyKeys(fixture.getSinkId());
      // A full load would fail at these snapshots.
      Path file =
          Path.of(
              ((HasTableOperations) fixture.loadTable())
                  .operations()
                  .current()
                  .metadataFileLocation());
      Files.writeString(file, Files.readString(file).replace("\"snapshot-id\"", "\"unknown\""));

      TableClient.checkSnapshotCount(
          options, TableFixture.SCHEMA, keys, new SnapshotLimit(2 << 20));
      assertThatThrownBy(
              () ->
                  TableClient.checkSnapshotCount(
                      options, TableFixture.SCHEMA, keys, new SnapshotLimit(1 << 20)))
          .hasMessageContaining("it has 144 snapshots, and this worker's heap allows 128");
    }
  }

  /** Adds copies of a real snapshot in one commit. */
  private static void addSnapshots(TableFixture fixture, int snapshotCount) throws Exception {
    fixture.openDriver(TableFixture.SCHEMA).addRow(0, 1, "a").commitRows();
    TableOperations operations = ((HasTableOperations) fixture.loadTable()).operations();
    TableMetadata base = operations.current();
    String json = SnapshotParser.toJson(base.currentSnapshot());
    TableMetadata.Builder metadata = TableMetadata.buildFrom(base);
    for (int id = 2; id <= snapshotCount; id++) {
      metadata.addSnapshot(
          SnapshotParser.fromJson(
              json.replaceAll("(\"(snapshot-id|sequence-number)\" *: *)\\d+", "$1" + id)));
    }
    operations.commit(base, metadata.build());
  }

  private Object[] createRow(int columnCount, int valueBytes) {
    Object[] values = new Object[1 + columnCount];
    values[0] = random.nextLong();
    byte[] bytes = new byte[valueBytes];
    for (int index = 1; index < values.length; index++) {
      random.nextBytes(bytes);
      values[index] = Base64.getEncoder().encodeToString(bytes);
    }
    return values;
  }

  /** Closed Parquet writers survive one collection, until their finalizers or cleaners have run. */
  @SuppressWarnings("removal")
  private static long measureHeap() throws InterruptedException {
    for (int round = 0; round < 2; round++) {
      System.gc();
      Thread.sleep(30);
      System.runFinalization();
    }
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
