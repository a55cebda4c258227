package io.epochlog.system.faults;

import io.epochlog.system.IcebergTable;
import io.epochlog.system.faults.Observation.Position;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.apache.iceberg.jdbc.UncheckedSQLException;

/** An Iceberg sink. Its progress is that of the rows in its snapshots. */
final class IcebergSink implements RecordedSink {
  private final SinkShards catalogDatabase;
  private final Path warehouse;
  private final Map<Integer, Position> committed = new HashMap<>();
  private int scannedSnapshotCount;

  IcebergSink(SinkShards catalogDatabase, Path warehouse) {
    this.catalogDatabase = catalogDatabase;
    this.warehouse = warehouse.toAbsolutePath();
  }

  @Override
  public String formatJobFields() {
    return """
        type: iceberg, uri: "%s", warehouse: "%s", table: %s, commit_interval: 2s,
        properties: {jdbc.user: "%s"}"""
        .formatted(
            catalogDatabase.urls().getFirst(),
            warehouse,
            IcebergTable.NAME,
            catalogDatabase.user());
  }

  @Override
  public void createTables() {
    // The sink creates its table.
  }

  @Override
  public Observation.SinkProgress readProgress() throws IOException {
    try {
      scannedSnapshotCount =
          scanSnapshots(
              scannedSnapshotCount,
              row ->
                  committed.merge(
                      row.vnode(),
                      new Position(row.epoch(), 1),
                      (previous, next) -> new Position(next.epoch(), previous.rowCount() + 1)));
    } catch (UncheckedSQLException | NoSuchTableException e) {
      throw new IOException(e);
    }
    return new Observation.SinkProgress(Map.copyOf(committed));
  }

  @Override
  public void readRows(Consumer<SinkRow> consumer) throws IOException {
    scanSnapshots(0, consumer);
  }

  /** Returns the number of snapshots. */
  private int scanSnapshots(int firstIndex, Consumer<SinkRow> consumer) throws IOException {
    try (JdbcCatalog catalog =
        IcebergTable.openCatalog(
            catalogDatabase.urls().getFirst(), catalogDatabase.user(), warehouse)) {
      Table table = catalog.loadTable(IcebergTable.NAME);
      List<Snapshot> snapshots = IcebergTable.listSnapshots(table);
      for (Snapshot snapshot : snapshots.subList(firstIndex, snapshots.size())) {
        try (CloseableIterable<Record> records = IcebergTable.readAddedRows(table, snapshot)) {
          records.forEach(record -> consumer.accept(convertRecord(record, snapshot)));
        }
      }
      return snapshots.size();
    }
  }

  private static SinkRow convertRecord(Record record, Snapshot snapshot) {
    return new SinkRow(
        (Integer) record.getField("_vnode"),
        (Long) record.getField("_seq"),
        (Long) record.getField("_epoch"),
        (Integer) record.getField("split"),
        (Long) record.getField("split_index"),
        (Long) record.getField("attempt"),
        (Long) record.getField("digest"),
        (String) record.getField("payload"),
        snapshot.snapshotId());
  }
}
