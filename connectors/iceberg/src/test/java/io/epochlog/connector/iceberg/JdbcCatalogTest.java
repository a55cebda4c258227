package io.epochlog.connector.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.TableProgress;
import io.epochlog.connector.sql.Statements;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.row.Operation;
import io.epochlog.core.schema.Schema;
import io.epochlog.testing.PostgresServer;
import io.epochlog.testing.SinkDriver;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.expressions.Literal;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("server")
class JdbcCatalogTest extends IcebergContract {
  @Override
  String getUri() {
    return "jdbc:sqlite:catalog.db";
  }

  @Test
  void fillsExistingPartitionedTableByColumnName() throws Exception {
    org.apache.iceberg.Schema columns =
        new org.apache.iceberg.Schema(
            Types.NestedField.optional(
                1, "tags", Types.ListType.ofRequired(5, Types.LongType.get())),
            Types.NestedField.required(2, "NAME", Types.StringType.get()),
            Types.NestedField.required(3, "id", Types.LongType.get()),
            Types.NestedField.optional(4, "_op", Types.StringType.get()));
    catalog.createTable(TABLE, columns, PartitionSpec.builderFor(columns).identity("NAME").build());
    SinkDriver driver = openDriver(1);
    List<List<Object>> expected = new ArrayList<>();
    for (long id = 0; id < 80; id++) {
      driver.addChange(Operation.DELETE, 0, id, "../é " + id % 40);
      expected.add(List.of(id, "../é " + id % 40, "delete"));
    }

    driver.commitRows();

    assertThat(readRows(createSchema("id int64", "NAME string", "_op string")))
        .containsExactlyInAnyOrderElementsOf(expected);
    assertFailure(SinkException.Kind.REJECTED, () -> driver.addRow(0, 1, null).commitRows())
        .contains("required column NAME");
  }

  @Test
  void continuesAfterTypesArePromotedAndDefaultsAreAdded() throws Exception {
    Schema schema = createSchema("id int32", "score float32", "price decimal(5,2)");
    SinkDriver driver = openDriver(createSink(schema), schema, 1);
    BigDecimal price = new BigDecimal("1.25");
    driver.addRow(0, 1, 0.5f, price).commitRows();
    loadTable().updateProperties().set(TableProperties.FORMAT_VERSION, "3").commit();
    loadTable()
        .updateSchema()
        .updateColumn("id", Types.LongType.get())
        .updateColumn("score", Types.DoubleType.get())
        .updateColumn("price", Types.DecimalType.of(30, 2))
        .addColumn("region", Types.StringType.get(), Literal.of("eu"))
        .addRequiredColumn("weight", Types.LongType.get(), Literal.of(7L))
        .commit();
    loadTable().updateSpec().addField("id").addField("score").commit();

    driver.addRow(0, 2, 1.5f, price).commitRows();

    assertThat(
            readRows(
                createSchema(
                    "id int64",
                    "score float64",
                    "price decimal(30,2)",
                    "region string",
                    "weight int64")))
        .containsExactlyInAnyOrder(
            List.of(1L, 0.5, price, "eu", 7L), List.of(2L, 1.5, price, "eu", 7L));
  }

  @ParameterizedTest
  @ValueSource(strings = {"false", "true"})
  void keepsColumnsAlignedAcrossPagesAndRowGroups(String tracksUncompressedSize) throws Exception {
    Schema schema = createSchema("id int64", "name string", "score float64", "price decimal(9,0)");
    SinkDriver driver = openDriver(createSink(schema), schema, 1);
    loadTable()
        .updateProperties()
        .set(TableProperties.PARQUET_ROW_GROUP_SIZE_BYTES, "10000")
        .set(TableProperties.PARQUET_PAGE_ROW_LIMIT, "50")
        .set(TableProperties.PARQUET_ROW_GROUP_CHECK_MIN_RECORD_COUNT, "7")
        .set(TableProperties.PARQUET_ROW_GROUP_SIZE_TRACK_UNCOMPRESSED, tracksUncompressedSize)
        .commit();
    List<List<Object>> expected = new ArrayList<>();
    for (long id = 0; id < 3000; id++) {
      Double score = id % 3 == 0 ? null : Double.valueOf(id % 3 == 1 ? Double.NaN : id);
      Object[] values = {id, id % 7 == 0 ? null : "name " + id, score, new BigDecimal(id)};
      expected.add(Arrays.asList(values));
      driver.addRow(0, values);
      if (id % 333 == 0) {
        driver.writeRows();
      }
    }

    driver.commitRows();

    assertThat(readRows(schema)).isEqualTo(expected);
    try (CloseableIterable<FileScanTask> tasks =
        loadTable().newScan().includeColumnStats().planFiles()) {
      DataFile file = Iterables.getOnlyElement(tasks).file();
      assertThat(file.splitOffsets()).hasSizeGreaterThan(2);
      assertThat(file.valueCounts()).containsEntry(3, 3000L);
      assertThat(file.nullValueCounts()).containsEntry(2, 429L).containsEntry(3, 1000L);
      assertThat(file.nanValueCounts()).containsEntry(3, 1000L);
      assertThat(file.upperBounds())
          .containsEntry(1, Conversions.toByteBuffer(Types.LongType.get(), 2999L))
          .containsEntry(3, Conversions.toByteBuffer(Types.DoubleType.get(), 2999.0));
    }
  }

  @Test
  void leavesNoFileOfAPreparedRangeWithoutRows() throws Exception {
    SinkDriver driver = openDriver(1);
    driver.addRow(0, 1, "a").commitRows();
    getTableConnection(driver).prepareStaging();
    driver.addRow(0, 2, "b").commitRows();
    getTableConnection(driver).prepareStaging();

    assertThat(stageRows(driver)).isEmpty();
    assertThat(Path.of(loadTable().location(), "data").toFile().list()).hasSize(2);
    assertThat(readIds()).containsExactly(1L, 2L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"uncompressed", "gzip", "snappy", "zstd"})
  void writesWithTheCodecOfTheTable(String codec) throws Exception {
    SinkDriver driver = openDriver(1);
    loadTable().updateProperties().set(TableProperties.PARQUET_COMPRESSION, codec).commit();
    driver.addRow(0, 1, "a").commitRows();
    assertThat(readIds()).containsExactly(1L);
  }

  @Test
  void rejectsRetractionAndColumnOfAnotherType() throws Exception {
    assertFailure(
            SinkException.Kind.REJECTED,
            () -> openDriver(1).addChange(Operation.DELETE, 0, 1, "a").commitRows())
        .contains("_op");
    Schema other = createSchema("id int64", "name int32");
    assertFailure(SinkException.Kind.REJECTED, () -> openDriver(createSink(other), other, 2))
        .contains("name of type string; expected int");
  }

  @Test
  void deletesUnstagedFilesAndRefusesToCommitMissingOnes() throws Exception {
    byte[] description = stageRows(openDriver(1).addRow(0, 1, "a"));
    openDriver(1).addRow(0, 2, "b").writeRows();
    closeDrivers();
    try (Stream<Path> files = Files.list(Path.of(loadTable().location(), "data"))) {
      Files.delete(Iterables.getOnlyElement(files.toList()));
    }

    assertFailure(
            SinkException.Kind.FENCED,
            () ->
                getTableConnection(openDriver(1))
                    .commitStagedRows(
                        TableProgress.NONE,
                        new TableProgress(new Epoch(1), 1),
                        List.of(description)))
        .contains("is missing");
    assertThat(loadTable().snapshots()).isEmpty();
  }

  /** The host 127.1 reaches the test's server, and is not spelled like a loopback address. */
  @Test
  void requiresVerifiedTlsOfRemotePostgresByDefault() throws Exception {
    try (PostgresServer server = PostgresServer.startNew()) {
      String uri = server.getUrl().replace("127.0.0.1", "127.1");
      ConnectorOptions remote =
          createOptions()
              .withOption("uri", uri)
              .withOption("properties.jdbc.user", PostgresServer.USER);
      assertFailure(SinkException.Kind.RETRYABLE, () -> claimTable(remote))
          .contains("does not support SSL", "sslmode=verify-full", "sslmode=disable");
      claimTable(remote.withOption("uri", uri + "?sslmode=disable"));
      claimTable(remote.withOption("properties.jdbc.sslmode", "disable"));
      claimTable(remote.withOption("uri", server.getUrl()));
    }
  }

  @Test
  void commitsSynchronouslyToPostgresWhoseDefaultIsAsynchronous() throws Exception {
    try (PostgresServer server = PostgresServer.startNew()) {
      server.executeSql("ALTER ROLE " + PostgresServer.USER + " SET synchronous_commit = off");
      ConnectorOptions options =
          createOptions()
              .withOption("uri", server.getUrl())
              .withOption("properties.jdbc.user", PostgresServer.USER);
      claimTable(options);
      server.executeSql(
          """
          CREATE TABLE commit_settings (setting text);
          CREATE RULE record_setting AS ON UPDATE TO iceberg_tables
            DO ALSO INSERT INTO commit_settings VALUES (current_setting('synchronous_commit'))
          """);

      try (SinkDriver driver =
          openDriver(new IcebergSinkFactory().createSink(options, SCHEMA), SCHEMA, 2)) {
        driver.addRow(0, 1, "a").commitRows();
      }

      try (Connection connection = server.openConnection()) {
        assertThat(
                Statements.queryRows(
                    connection, "SELECT setting FROM commit_settings", row -> row.getString(1)))
            .containsOnly("on");
      }
    }
  }

  private void claimTable(ConnectorOptions options) throws SinkException {
    openDriver(new IcebergSinkFactory().createSink(options, SCHEMA), SCHEMA, 1).close();
  }

  @ParameterizedTest
  @CsvSource({
    "properties.jdbc.password, hunter2, secrets_env",
    "properties.token, hunter2, secrets_env",
    "uri, jdbc:postgresql://localhost/lake?password=hunter2, secrets_env",
    "uri, http://user:hunter2@localhost/, secrets_env",
    "uri, thrift://localhost, REST catalog",
    "table, events, NAMESPACE.TABLE",
    "mode, upsert, only append"
  })
  void refusesInvalidOptionWithoutRepeatingSecrets(String key, String value, String advice) {
    assertThatThrownBy(
            () ->
                new IcebergSinkFactory().createSink(createOptions().withOption(key, value), SCHEMA))
        .isInstanceOf(InvalidOptionException.class)
        .hasMessageContaining(advice)
        .hasMessageNotContaining("hunter2");
  }
}
