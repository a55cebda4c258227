package io.epochlog.connector.iceberg;

import static io.epochlog.connector.iceberg.IcebergContract.getTableConnection;
import static io.epochlog.connector.iceberg.TableFixture.SCHEMA;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.CoordinatedConnection;
import io.epochlog.client.connector.PredecessorSink;
import io.epochlog.client.connector.ReplacementKind;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.TableProgress;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.schema.Schema;
import io.epochlog.testing.ExpectedFailure;
import io.epochlog.testing.SinkDriver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.HistoryEntry;
import org.apache.iceberg.RewriteFiles;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetWriter;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.DataWriter;
import org.apache.iceberg.parquet.Parquet;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Other clients change a table to which the sink has made three commits of one row. */
class TableHistoryTest {
  @TempDir Path directory;
  @AutoClose private TableFixture fixture;
  private SinkDriver driver;
  private final List<Long> snapshotIds = new ArrayList<>();

  @BeforeEach
  void commitThreeRows() throws SinkException {
    fixture = new TableFixture(directory);
    driver = fixture.openDriver(SCHEMA);
    for (int id = 1; id <= 3; id++) {
      driver.addRow(0, id, "a").commitRows();
      snapshotIds.add(fixture.loadTable().currentSnapshot().snapshotId());
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "append expire clearParents",
        "append append expire clearParents deleteMetadataLog",
        "append compact append expire clearParents",
        "deleteRow append compact expire fillMetadataLog",
        "append compact read expire deleteMetadataLog",
        "deleteRow append compact rewriteManifests expire clearParents",
        "deleteRow expire clearParents append expire clearParents",
        "deleteRow append expire read deleteMetadataLog",
        "append append compact rollBackOnce expire",
        "deleteRow append expire append read deleteMetadataLog rollBackOnce",
        "deleteRow append expire append read deleteMetadataLog rollBackOnce append",
        "rollBack restore append append expire"
      })
  void continuesOnIntactTable(String steps) throws Exception {
    runSteps(steps);
    assertThat(getTableConnection(driver).readProgress().rowCount()).isEqualTo(3);
    SinkDriver restarted = fixture.openDriver(SCHEMA);
    assertThat(restarted.getCommittedRowCount()).isEqualTo(3);
    restarted.addRow(0, 4, "a").commitRows();
    assertThat(fixture.readColumn("id")).containsOnlyOnce(1L, 2L, 4L);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "rollBack rewriteManifests expire",
        "rollBack append expire clearParents",
        "rollBack appendWithEpoch compact expire fillMetadataLog",
        "rollBack append compact expire append expire",
        "rollBack rewriteManifests expire read deleteMetadataLog",
        "rollBack expire rewriteManifests expire clearParents"
      })
  void returnsEarlierProgressAfterRollback(String steps) throws Exception {
    runSteps(steps);
    assertThat(getTableConnection(driver).readProgress().rowCount()).isEqualTo(2);
    assertThatThrownBy(() -> driver.addRow(0, 4, "a").commitRows())
        .hasMessageContaining("holds 2 rows");
    SinkDriver rewound = fixture.openDriver(SCHEMA);
    assertThat(rewound.getCommittedRowCount()).isEqualTo(2);
    rewound.addRow(0, 3, "a").commitRows();
    assertThat(fixture.readColumn("id")).containsOnlyOnce(1L, 2L, 3L).doesNotContain(4L);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "rollBack rewriteManifests rewriteManifests expire deleteMetadataLog",
        "rollBack append compact expire deleteMetadataLog",
        "rollBack appendWithEpoch compact expire deleteMetadataLog",
        "append compact append expire clearParents deleteMetadataLog",
        "rollBack append cherryPick"
      })
  void stopsIfProgressCannotBeDetermined(String steps) throws Exception {
    runSteps(steps);
    assertThatThrownBy(() -> driver.addRow(0, 4, "a").commitRows())
        .hasMessageContaining("cannot determine");
    assertThat(
            catchThrowableOfType(SinkException.class, () -> fixture.openDriver(SCHEMA)).getKind())
        .isEqualTo(SinkException.Kind.REJECTED);
    assertThat(fixture.readColumn("id")).doesNotContain(4L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"read", "append compact append expire clearParents"})
  void fencesAnEarlierCommitWithAGapAndContinuesAfterIt(String steps) throws Exception {
    CoordinatedConnection table = getTableConnection(driver);
    table.commitStagedRows(table.readProgress(), new TableProgress(new Epoch(9), 10), List.of());
    assertThatThrownBy(() -> driver.addRow(0, 4, "a").commitRows())
        .hasMessageContaining("holds 10 rows");

    runSteps(steps);
    fixture.openDriver(SCHEMA).addRow(0, 11, "a").commitRows();
    runSteps(steps);

    assertThat(fixture.openDriver(SCHEMA).getCommittedRowCount()).isEqualTo(11);
    assertThat(fixture.readColumn("id")).containsOnlyOnce(1L, 2L, 3L, 11L).doesNotContain(4L);
  }

  @Test
  void appliesNoConfirmationAcrossACommitOfTheSink() throws Exception {
    runSteps("deleteRow append expire read deleteMetadataLog");
    long earlierSnapshotId = fixture.loadTable().currentSnapshot().snapshotId();
    driver.addRow(0, 4, "a").commitRows();
    runSteps("append");
    ProgressMarker confirmed =
        new ProgressMarker(
            getTableConnection(driver).readProgress(),
            0,
            fixture.loadTable().currentSnapshot().snapshotId());
    fixture
        .loadTable()
        .updateProperties()
        .set(new PropertyKeys(fixture.getSinkId()).confirmedProgress(), confirmed.formatText())
        .commit();

    fixture.loadTable().manageSnapshots().rollbackTo(earlierSnapshotId).commit();

    assertThatThrownBy(() -> fixture.openDriver(SCHEMA)).hasMessageContaining("cannot determine");
  }

  @Test
  void resumesOnceThePropertyThatTheErrorNamesIsSet() throws Exception {
    runSteps("deleteRow append expire deleteMetadataLog");
    SinkException stop =
        catchThrowableOfType(SinkException.class, () -> fixture.openDriver(SCHEMA));
    Matcher advice = Pattern.compile("property (\\S+) to \"(.+)\"").matcher(stop.getMessage());
    assertThat(advice.find()).as(stop.getMessage()).isTrue();
    runSteps("append");
    fixture.loadTable().updateProperties().set(advice.group(1), advice.group(2)).commit();
    assertThat(fixture.openDriver(SCHEMA).getCommittedRowCount()).isEqualTo(3);
  }

  /** The metadata equals that after a rollback; see journal/bugs/iceberg/iceberg-open-limits.md. */
  @Test
  void continuesOnIntactTableWhoseHistoryAndFilesAreGone() throws Exception {
    runSteps("append compact append expire deleteMetadataLog");
    ExpectedFailure.assertFailsWith("cannot determine", () -> fixture.openDriver(SCHEMA));
  }

  @Test
  void commitsAfterAWriterWhoseClockIsAnHourAhead() throws Exception {
    Path file = Path.of(loadMetadata().metadataFileLocation());
    long futureMillis = Instant.now().plusSeconds(3600).toEpochMilli();
    Files.writeString(
        file,
        Files.readString(file).replaceFirst("(\"last-updated-ms\" *: *)\\d+", "$1" + futureMillis));
    fixture.openDriver(SCHEMA).addRow(0, 4, "a").commitRows();
    Schema extended = TableFixture.createSchema("name", "city");
    SinkClaim claim =
        new SinkClaim(new SinkId(new UUID(1, 1)), new Generation(1), 0, new VnodeRange(0, 4));
    try (SinkDriver newSink = new SinkDriver(fixture.createSink(extended), extended, claim)) {
      newSink.claimVnodes();
      newSink.addRow(0, 5, "a", "Oslo").commitRows();
    }

    assertThat(fixture.readColumn("id")).containsExactlyInAnyOrder(1L, 2L, 3L, 4L, 5L);
    assertThat(fixture.readColumn("city")).containsOnlyOnce("Oslo");
    assertThat(loadMetadata().lastUpdatedMillis()).isEqualTo(futureMillis);
    assertThat(loadMetadata().previousFiles())
        .anyMatch(entry -> file.toString().equals(entry.file()));
    assertThat(loadMetadata().snapshotLog())
        .hasSize(5)
        .isSortedAccordingTo(Comparator.comparingLong(HistoryEntry::timestampMillis));
  }

  @Test
  void addsNoSnapshotBeyondWhatTheHeapHoldsUntilSomeExpire() throws Exception {
    SnapshotCommitter committer =
        new SnapshotCommitter(
            fixture.loadTable(),
            fixture.getOwner(),
            new PropertyKeys(fixture.getSinkId()),
            new SnapshotLimit(24 << 10),
            () -> {});
    TableProgress expected = committer.readProgress();
    TableProgress next = new TableProgress(new Epoch(9), 4);
    assertThatThrownBy(
            () -> committer.commitFiles(expected, next, List.of(), fixture.createWriterCheck()))
        .hasMessageContaining("has 3 snapshots, and this worker's heap allows 3; expire snapshots");

    runSteps("expire");
    committer.commitFiles(expected, next, List.of(), fixture.createWriterCheck());

    assertThat(committer.readProgress()).isEqualTo(next);
  }

  @Test
  void countsTheSnapshotsOfAllSinksOfAWorker() throws Exception {
    SnapshotLimit limit = new SnapshotLimit(40 << 10);
    PropertyKeys smallTable = new PropertyKeys(new SinkId(new UUID(1, 1)));
    SnapshotCommitter committer =
        new SnapshotCommitter(
            fixture.loadTable(),
            fixture.getOwner(),
            new PropertyKeys(fixture.getSinkId()),
            limit,
            () -> {});
    TableProgress expected = committer.readProgress();

    assertThat(limit.recordCount(smallTable, 2)).isEmpty();
    assertThatThrownBy(
            () ->
                committer.commitFiles(
                    expected,
                    new TableProgress(new Epoch(9), 4),
                    List.of(),
                    fixture.createWriterCheck()))
        .hasMessageContaining("allows 5, of which other sinks hold 2");
    assertThat(limit.recordCount(smallTable, 3)).isPresent();
  }

  @Test
  void writesNothingWhenItReadsTheProgressAgain() throws Exception {
    runSteps("append expire read append");
    String location = loadMetadata().metadataFileLocation();
    runSteps("read read");
    assertThat(loadMetadata().metadataFileLocation()).isEqualTo(location);
  }

  @Test
  void listsSinkAsCommitterAfterItsSnapshotsExpire() throws Exception {
    runSteps("append expire");
    assertThat(fixture.createSink(SCHEMA).inspectTarget(List.of()).committedSinkIds())
        .containsExactly(fixture.getSinkId());
  }

  @Test
  void showsAReplacementARollbackIntoTheRowsOfItsPredecessor() throws Exception {
    PredecessorSink replaced =
        new PredecessorSink(
            fixture.getSinkId(),
            ConnectorOptions.create("iceberg", directory),
            ReplacementKind.INHERITED);
    SinkClaim claim =
        new SinkClaim(
            new SinkId(new UUID(1, 1)),
            new Generation(1),
            0,
            new VnodeRange(0, 4),
            List.of(replaced));
    try (SinkDriver successor = new SinkDriver(fixture.createSink(SCHEMA), SCHEMA, claim)) {
      successor.claimVnodes();
      successor.addRow(0, 4, "d").commitRows();

      runSteps("rollBack");

      assertThat(getTableConnection(successor).readProgress().rowCount()).isEqualTo(2);
    }
    assertThat(fixture.createSink(SCHEMA).inspectTarget(List.of()).committedSinkIds())
        .contains(claim.sinkId());
  }

  @Test
  void reportsOnlyAMissingTableAsEmpty() {
    assertThat(fixture.createSink(SCHEMA).isTargetEmpty()).isFalse();
    fixture.setOption("table", "other.missing");
    assertThat(fixture.createSink(SCHEMA).isTargetEmpty()).isTrue();
  }

  private void runSteps(String steps) throws IOException, SinkException {
    for (String step : steps.split(" ", -1)) {
      Table table = fixture.loadTable();
      switch (step) {
        case "append" -> {
          Record record = GenericRecord.create(table.schema()).copy("id", 100L);
          table.newAppend().appendFile(writeFile(table, List.of(record))).commit();
        }
        case "appendWithEpoch" -> {
          Record record = GenericRecord.create(table.schema()).copy("id", 100L, "_epoch", 1L);
          table.newAppend().appendFile(writeFile(table, List.of(record))).commit();
        }
        case "fillMetadataLog" -> fixture.fillMetadataLog();
        case "compact" -> {
          RewriteFiles rewrite = table.newRewrite();
          fixture.listDataFiles().forEach(rewrite::deleteFile);
          rewrite.addFile(writeFile(table, fixture.readRecords())).commit();
        }
        case "deleteRow" ->
            table.newDelete().deleteFromRowFilter(Expressions.equal("id", 3L)).commit();
        case "rewriteManifests" -> table.rewriteManifests().clusterBy(_ -> "all").commit();
        case "rollBack" -> table.manageSnapshots().rollbackTo(snapshotIds.get(1)).commit();
        case "rollBackOnce" ->
            table.manageSnapshots().rollbackTo(table.currentSnapshot().parentId()).commit();
        case "restore" -> table.manageSnapshots().setCurrentSnapshot(snapshotIds.get(2)).commit();
        case "cherryPick" -> table.manageSnapshots().cherrypick(snapshotIds.get(2)).commit();
        case "expire" -> table.expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
        case "clearParents" -> clearExpiredParentIds();
        case "deleteMetadataLog" -> {
          for (TableMetadata.MetadataLogEntry entry : loadMetadata().previousFiles()) {
            Files.deleteIfExists(Path.of(entry.file()));
          }
        }
        case "read" -> getTableConnection(driver).readProgress();
        default -> throw new IllegalArgumentException("unknown step " + step);
      }
    }
  }

  private static DataFile writeFile(Table table, List<Record> records) throws IOException {
    String location = table.locationProvider().newDataLocation(UUID.randomUUID() + ".parquet");
    DataWriter<Record> writer =
        Parquet.writeData(table.io().newOutputFile(location))
            .forTable(table)
            .createWriterFunc(GenericParquetWriter::create)
            .build();
    try (writer) {
      writer.write(records);
    }
    return writer.toDataFile();
  }

  /** PyIceberg's expiry does this, and Java's does not. */
  private void clearExpiredParentIds() throws IOException {
    Path file = Path.of(loadMetadata().metadataFileLocation());
    Files.writeString(
        file, Files.readString(file).replaceAll("\"parent-snapshot-id\" *: *\\d+,", ""));
    assertThat(loadMetadata().snapshots()).singleElement().matches(only -> only.parentId() == null);
  }

  private TableMetadata loadMetadata() {
    return ((HasTableOperations) fixture.loadTable()).operations().current();
  }
}
