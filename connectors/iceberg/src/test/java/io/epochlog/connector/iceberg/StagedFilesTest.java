package io.epochlog.connector.iceberg;

import static io.epochlog.connector.iceberg.IcebergContract.getTableConnection;
import static io.epochlog.connector.iceberg.IcebergContract.stageRows;
import static io.epochlog.connector.iceberg.TableFixture.SCHEMA;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.TableProgress;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import io.epochlog.testing.SinkDriver;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The description of a sink task's files, between its stage and its commit. */
class StagedFilesTest {
  @TempDir Path directory;
  @AutoClose private TableFixture fixture;

  @BeforeEach
  void openCatalog() {
    fixture = new TableFixture(directory);
  }

  @Test
  void describesManyFilesWithLargeMetricsInAFewKilobytes() throws Exception {
    fixture.setOption("partition_by", "id");
    SinkDriver driver = fixture.openDriver(SCHEMA);
    fixture
        .loadTable()
        .updateProperties()
        .set(TableProperties.DEFAULT_WRITE_METRICS_MODE, "full")
        .commit();
    for (int id = 0; id < 20; id++) {
      driver.addRow(0, id, "x".repeat(1000) + id);
    }
    byte[] description = stageRows(driver);
    assertThat(description.length).isLessThan(8 << 10);
    assertThat(StagedFiles.decodeDescription(description).manifest().path())
        .as("a name that a table bucket accepts")
        .matches(".*/metadata/[0-9a-f-]{36}-m\\d+\\.avro");

    commitDescription(driver, description, 20);

    assertThat(fixture.listDataFiles())
        .hasSize(20)
        .allSatisfy(
            file ->
                assertThat(file.lowerBounds())
                    .hasEntrySatisfying(
                        2, bound -> assertThat(bound.remaining()).isGreaterThan(1000)));
    // This call follows the deletion on the connection's catalog thread.
    getTableConnection(driver).readProgress();
    assertThat(Path.of(fixture.loadTable().location(), "metadata").toFile().list())
        .noneMatch(name -> name.endsWith(FileStager.MANIFEST_SUFFIX));
  }

  @Test
  void commitsPartitionValuesThatAreNotFinite() throws Exception {
    Schema schema =
        new Schema(
            List.of(
                new Column("rate", ColumnType.FLOAT64), new Column("score", ColumnType.FLOAT32)),
            List.of());
    fixture.setOption("partition_by", "rate");
    SinkDriver driver = fixture.openDriver(schema);
    fixture.loadTable().updateSpec().addField("score").commit();
    List<Double> values =
        List.of(Double.NaN, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY, 0.25);
    values.forEach(value -> driver.addRow(0, value, value.floatValue()));

    driver.commitRows();

    assertThat(fixture.readColumn("rate")).containsExactlyInAnyOrderElementsOf(values);
    assertThat(fixture.readColumn("score"))
        .containsExactlyInAnyOrderElementsOf(values.stream().map(Double::floatValue).toList());
  }

  /** Iceberg gives the id of a removed spec to the next new one. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stagesRowsAgainAfterExpiryHasRemovedTheirSpec(boolean isSpecIdReused) throws Exception {
    SinkDriver driver = fixture.openDriver(SCHEMA);
    fixture.loadTable().newFastAppend().commit();
    fixture.loadTable().updateSpec().addField(Expressions.bucket("id", 4)).commit();
    byte[] description = stageRows(driver.addRow(0, 1001, "a"));
    fixture.loadTable().updateSpec().removeField(Expressions.bucket("id", 4)).commit();
    fixture.loadTable().expireSnapshots().cleanExpiredMetadata(true).commit();
    assertThat(fixture.loadTable().specs()).containsOnlyKeys(0);
    if (isSpecIdReused) {
      fixture.loadTable().updateSpec().addField("id").commit();
      assertThat(fixture.loadTable().spec().specId()).isEqualTo(1);
    }

    SinkDriver committer = fixture.openDriver(SCHEMA);
    assertThatThrownBy(() -> commitDescription(committer, description, 1))
        .isInstanceOfSatisfying(
            SinkException.class,
            failure -> assertThat(failure.getKind()).isEqualTo(SinkException.Kind.FENCED));

    committer.addRow(0, 1001, "a").commitRows();
    assertThat(fixture.readColumn("id")).containsExactly(1001L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip"})
  void keepsTheSnapshotsWhenAStagingSinkTaskAddsAColumn(String metadataCodec) throws Exception {
    fixture.openStagingSinkTask(SCHEMA);
    fixture
        .loadTable()
        .updateProperties()
        .set(TableProperties.METADATA_COMPRESSION, metadataCodec)
        .commit();
    SinkDriver committer = fixture.openDriver(SCHEMA);
    committer.addRow(0, 1, "a").commitRows();

    SinkDriver sinkTask = fixture.openStagingSinkTask(TableFixture.createSchema("name", "city"));
    getTableConnection(committer)
        .commitStagedRows(
            new TableProgress(new Epoch(1), 1),
            new TableProgress(new Epoch(2), 2),
            List.of(stageRows(sinkTask.addRow(4, 2, "b", "Oslo"))));

    assertThat(fixture.readColumn("city")).containsExactlyInAnyOrder(null, "Oslo");
  }

  @Test
  void reportsProgressForEachFileThatItStagesOrCommits() throws Exception {
    fixture.setOption("partition_by", "id");
    SinkDriver driver = fixture.openDriver(SCHEMA);
    AtomicInteger stepCount = new AtomicInteger();
    getTableConnection(driver).setProgressListener(stepCount::incrementAndGet);
    for (int id = 0; id < 5; id++) {
      driver.addRow(0, id, "a");
    }

    byte[] description = stageRows(driver);
    assertThat(stepCount).hasValue(5);
    commitDescription(driver, description, 5);
    assertThat(stepCount).hasValue(10);
  }

  @ParameterizedTest
  @ValueSource(strings = {"brotli", "LZO", "uncompressed", "snappy"})
  void writesFilesWithAnyCodecThatTheTableNames(String codec) throws Exception {
    SinkDriver driver = fixture.openDriver(SCHEMA);
    fixture.loadTable().updateProperties().set(TableProperties.PARQUET_COMPRESSION, codec).commit();

    driver.addRow(0, 1, "a").commitRows();

    assertThat(fixture.readColumn("id")).containsExactly(1L);
  }

  private static void commitDescription(SinkDriver driver, byte[] description, long rowCount)
      throws SinkException {
    getTableConnection(driver)
        .commitStagedRows(
            TableProgress.NONE, new TableProgress(new Epoch(1), rowCount), List.of(description));
  }
}
