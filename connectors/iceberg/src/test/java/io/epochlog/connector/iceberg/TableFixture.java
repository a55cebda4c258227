package io.epochlog.connector.iceberg;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import io.epochlog.testing.SinkDriver;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.jdbc.JdbcCatalog;

/** A table in a SQLite catalog, and the connections of one sink to it. */
final class TableFixture implements AutoCloseable {
  static final Schema SCHEMA = createSchema("name");

  private final JdbcCatalog catalog = new JdbcCatalog();
  private final SinkId sinkId = new SinkId(UUID.randomUUID());
  private final List<SinkDriver> drivers = new ArrayList<>();
  private ConnectorOptions options;

  TableFixture(Path directory) {
    this(directory, directory.resolve("warehouse").toString(), Map.of());
  }

  /** {@code ioProperties} apply to the fixture's own catalog client, and not to the sink. */
  TableFixture(Path directory, String warehouse, Map<String, String> ioProperties) {
    String uri = "jdbc:sqlite:" + directory.resolve("catalog.db");
    Map<String, String> properties = new HashMap<>(ioProperties);
    properties.putAll(
        Map.of("uri", uri, "warehouse", warehouse, "io-impl", WarehouseFileIo.class.getName()));
    catalog.initialize("default", properties);
    options =
        ConnectorOptions.create("iceberg", directory)
            .withOption("uri", uri)
            .withOption("warehouse", warehouse)
            .withOption("table", IcebergContract.TABLE.toString());
  }

  /** Returns a schema of {@code id int64} and string columns. */
  static Schema createSchema(String... stringColumnNames) {
    return new Schema(
        Stream.concat(
                Stream.of(new Column("id", ColumnType.INT64)),
                Stream.of(stringColumnNames).map(name -> new Column(name, ColumnType.STRING)))
            .toList(),
        List.of());
  }

  JdbcCatalog getCatalog() {
    return catalog;
  }

  ConnectorOptions getOptions() {
    return options;
  }

  SinkId getSinkId() {
    return sinkId;
  }

  TableOwner getOwner() {
    return TableOwner.createOwner(IcebergOptions.parse(options));
  }

  void setOption(String key, String value) {
    options = options.withOption(key, value);
  }

  Table loadTable() {
    return catalog.loadTable(IcebergContract.TABLE);
  }

  /** Commits until the metadata log lists none of the present metadata files. */
  void fillMetadataLog() {
    Table table = loadTable();
    for (int index = 0; index <= TableProperties.METADATA_PREVIOUS_VERSIONS_MAX_DEFAULT; index++) {
      table.updateProperties().set("filler", UUID.randomUUID().toString()).commit();
    }
  }

  /** Returns the check of a claim below feature level 0.4. */
  WriterCheck createWriterCheck() {
    SinkClaim claim = new SinkClaim(sinkId, new Generation(1), 0, new VnodeRange(0, 4));
    return new WriterCheck(IcebergOptions.parse(options), claim, new PropertyKeys(sinkId));
  }

  Sink createSink(Schema schema) {
    return new IcebergSinkFactory().createSink(options, schema);
  }

  /** Opens a connection that shares no state with earlier ones, as after a restart. */
  SinkDriver openDriver(Schema schema) throws SinkException {
    SinkDriver driver = createDriver(schema, new VnodeRange(0, 4));
    driver.claimVnodes();
    return driver;
  }

  /** Opens a sink task of vnode 4, which stages rows and never reads the progress. */
  SinkDriver openStagingSinkTask(Schema schema) throws SinkException {
    SinkDriver driver = createDriver(schema, new VnodeRange(4, 5));
    driver.getConnection().claimVnodes(List.of(new VnodeProgress(4, new Epoch(0), 0)));
    return driver;
  }

  private SinkDriver createDriver(Schema schema, VnodeRange vnodes) {
    SinkClaim claim = new SinkClaim(sinkId, new Generation(1), 0, vnodes);
    SinkDriver driver = new SinkDriver(createSink(schema), schema, claim);
    drivers.add(driver);
    return driver;
  }

  List<Record> readRecords() throws IOException {
    try (CloseableIterable<Record> records = IcebergGenerics.read(loadTable()).build()) {
      return ImmutableList.copyOf(records);
    }
  }

  List<Object> readColumn(String name) throws IOException {
    return readRecords().stream().map(record -> record.getField(name)).toList();
  }

  List<DataFile> listDataFiles() throws IOException {
    try (CloseableIterable<FileScanTask> tasks =
        loadTable().newScan().includeColumnStats().planFiles()) {
      return ImmutableList.copyOf(Iterables.transform(tasks, FileScanTask::file));
    }
  }

  @Override
  public void close() {
    drivers.forEach(SinkDriver::close);
    catalog.close();
  }
}
