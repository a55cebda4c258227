package io.epochlog.system;

import com.google.common.collect.ImmutableList;
import io.epochlog.connector.iceberg.Catalogs;
import io.epochlog.connector.iceberg.LocalFileIo;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.apache.iceberg.util.SnapshotUtil;

/** Reads the table of an Iceberg sink with Iceberg's own reader. */
public final class IcebergTable {
  public static final TableIdentifier NAME = TableIdentifier.of("lake", "events");

  private IcebergTable() {}

  /** Connects to the JDBC catalog at {@code url}. */
  public static JdbcCatalog openCatalog(String url, String user, Path warehouse) {
    return (JdbcCatalog)
        Catalogs.openCatalog(
            "default",
            Map.of(
                "type",
                "jdbc",
                "uri",
                url,
                "jdbc.user",
                user,
                "warehouse",
                warehouse.toString(),
                "io-impl",
                LocalFileIo.class.getName()));
  }

  /** Returns the current snapshot and its ancestors, oldest first. */
  public static List<Snapshot> listSnapshots(Table table) {
    return ImmutableList.copyOf(SnapshotUtil.currentAncestors(table)).reverse();
  }

  /** Returns the rows that {@code snapshot} added. */
  public static CloseableIterable<Record> readAddedRows(Table table, Snapshot snapshot) {
    IcebergGenerics.ScanBuilder scan = IcebergGenerics.read(table);
    return (snapshot.parentId() == null
            ? scan.useSnapshot(snapshot.snapshotId())
            : scan.appendsBetween(snapshot.parentId(), snapshot.snapshotId()))
        .build();
  }
}
