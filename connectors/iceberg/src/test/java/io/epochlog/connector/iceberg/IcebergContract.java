package io.epochlog.connector.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.CoordinatedConnection;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.TableProgress;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.schema.Schema;
import io.epochlog.testing.SinkContract;
import io.epochlog.testing.SinkDriver;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.apache.iceberg.util.ByteBuffers;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The shared contract and Iceberg's own hazards, for each type of catalog. */
abstract class IcebergContract extends SinkContract {
  static final TableIdentifier TABLE = TableIdentifier.of("lake", "events");

  @TempDir Path directory;
  @AutoClose JdbcCatalog catalog;

  /** Returns the URI through which the sink reaches {@link #catalog}. */
  abstract String getUri();

  @BeforeEach
  void openCatalog() {
    catalog = new JdbcCatalog();
    catalog.initialize(
        "default",
        Map.of(
            "uri", "jdbc:sqlite:" + directory.resolve("catalog.db"),
            "warehouse", directory.resolve("warehouse").toString(),
            "io-impl", LocalFileIo.class.getName()));
  }

  ConnectorOptions createOptions() {
    return ConnectorOptions.create("iceberg", directory)
        .withOption("uri", getUri())
        .withOption("warehouse", "warehouse")
        .withOption("table", "lake.events");
  }

  @Override
  protected Sink createSink(Schema schema) {
    return ConnectorRegistry.load().getSinkFactory("iceberg").createSink(createOptions(), schema);
  }

  @Override
  protected List<List<Object>> readRows(Schema schema) throws IOException {
    List<List<Object>> rows = new ArrayList<>();
    try (CloseableIterable<Record> records = IcebergGenerics.read(loadTable()).build()) {
      for (Record record : records) {
        rows.add(
            schema.columns().stream()
                .map(column -> convertValue(record.getField(column.name())))
                .toList());
      }
    }
    return rows;
  }

  @Override
  protected AutoCloseable createBackup() {
    long snapshotId = loadTable().currentSnapshot().snapshotId();
    return () -> loadTable().manageSnapshots().rollbackTo(snapshotId).commit();
  }

  Table loadTable() {
    return catalog.loadTable(TABLE);
  }

  /** Commits a snapshot that is not the sink's. */
  void commitOtherSnapshot() {
    loadTable().newFastAppend().commit();
  }

  @Test
  void commitsTheFilesOfAllSinkTasksInOneSnapshot() throws Exception {
    List<byte[]> descriptions = new ArrayList<>();
    for (int part = 0; part < 3; part++) {
      try (SinkDriver sinkTask =
          createDriver(createSink(SCHEMA), SCHEMA, 1, ALL_VNODES.getPart(part, 4))) {
        sinkTask.claimVnodes();
        descriptions.add(stageRows(part == 1 ? sinkTask : sinkTask.addRow(part, part, "a")));
      }
    }
    assertThat(readIds()).isEmpty();

    getTableConnection(openDriver(1))
        .commitStagedRows(TableProgress.NONE, new TableProgress(new Epoch(7), 2), descriptions);

    assertThat(readIds()).containsExactly(0L, 2L);
    assertThat(loadTable().snapshots()).hasSize(1);
    assertThat(getTableConnection(openDriver(2)).readProgress())
        .isEqualTo(new TableProgress(new Epoch(7), 2));
  }

  @Test
  void findsProgressBehindOtherSnapshotsAndAfterTheirExpiry() throws Exception {
    SinkDriver stale = openDriver(1).addRow(0, 1, "stale").writeRows();
    SinkDriver current = openDriver(2);
    current.addRow(0, 1, "a").commitRows();
    commitOtherSnapshot();
    current.addRow(0, 2, "b").commitRows();
    commitOtherSnapshot();
    assertThat(openDriver(2).getCommittedRowCount()).isEqualTo(2);

    loadTable().expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();

    assertThat(loadTable().snapshots()).hasSize(1);
    assertFailure(SinkException.Kind.FENCED, stale::commitRows);
    current.addRow(0, 3, "c").commitRows();
    assertThat(readIds()).containsExactly(1L, 2L, 3L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noticesRollbackToBeforeItsFirstSnapshot(boolean expires) throws Exception {
    SinkDriver driver = openDriver(1);
    commitOtherSnapshot();
    commitOtherSnapshot();
    AutoCloseable backup = createBackup();
    driver.addRow(0, 1, "a").commitRows();
    backup.close();
    if (expires) {
      loadTable().expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
    }
    commitOtherSnapshot();

    assertFailure(SinkException.Kind.FENCED, () -> driver.addRow(0, 2, "b").commitRows());
    assertThat(openDriver(2).getCommittedRowCount()).isZero();
  }

  @Test
  void ignoresOtherBranchesUntilOneReplacesMain() throws Exception {
    SinkDriver driver = openDriver(1);
    driver.addRow(0, 1, "a").commitRows();
    loadTable().newFastAppend().toBranch("audit").commit();
    driver.addRow(0, 2, "b").commitRows();
    loadTable().newFastAppend().toBranch("audit").commit();
    assertThat(openDriver(1).getCommittedRowCount()).isEqualTo(2);

    loadTable().manageSnapshots().replaceBranch("main", "audit").commit();

    assertFailure(SinkException.Kind.FENCED, () -> driver.addRow(0, 3, "c").commitRows());
    assertThat(openDriver(2).getCommittedRowCount()).isEqualTo(1);
  }

  @Test
  void reportsMissingProgressInACopyOfItsRowsAndProperties() throws Exception {
    openDriver(1).addRow(0, 1, "a").commitRows();
    Table original = loadTable();
    catalog.renameTable(TABLE, TableIdentifier.of("lake", "original"));
    catalog
        .buildTable(TABLE, original.schema())
        .withProperties(original.properties())
        .create()
        .newAppend()
        .appendFile(original.newScan().planFiles().iterator().next().file())
        .commit();

    assertThat(readIds()).containsExactly(1L);
    assertThat(repeatClaim(createSink(SCHEMA))).allMatch(VnodeProgress::isMissing);
  }

  @Test
  void createsNoTableInPlaceOfOneThatWasRenamed() throws Exception {
    openDriver(1).addRow(0, 1, "a").commitRows();
    TableIdentifier renamed = TableIdentifier.of("lake", "renamed");
    catalog.renameTable(TABLE, renamed);

    assertThat(repeatClaim(createSink(SCHEMA))).allMatch(VnodeProgress::isMissing);

    assertThat(catalog.tableExists(TABLE)).isFalse();
    catalog.renameTable(renamed, TABLE);
    assertThat(openDriver(2).getCommittedRowCount()).isOne();
  }

  @Test
  void addsNewColumnToTheTable() throws Exception {
    openDriver(1).addRow(0, 1, "a").commitRows();
    Schema extended = createSchema("id int64", "name string", "score float64");

    openDriver(createSink(extended), extended, 2).addRow(0, 2, "b", 0.5).commitRows();

    assertThat(readRows(extended))
        .containsExactlyInAnyOrder(Arrays.asList(1L, "a", null), List.of(2L, "b", 0.5));
  }

  static CoordinatedConnection getTableConnection(SinkDriver driver) {
    return (CoordinatedConnection) driver.getConnection();
  }

  static byte[] stageRows(SinkDriver driver) throws SinkException {
    return getTableConnection(driver.writeRows()).stageRows();
  }

  private static Object convertValue(Object value) {
    return switch (value) {
      case Integer number -> number.longValue();
      case ByteBuffer bytes -> ByteBuffers.toByteArray(bytes);
      case OffsetDateTime time -> time.toInstant();
      case null, default -> value;
    };
  }
}
