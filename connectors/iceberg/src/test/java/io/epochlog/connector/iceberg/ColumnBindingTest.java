package io.epochlog.connector.iceberg;

import static io.epochlog.connector.iceberg.IcebergContract.getTableConnection;
import static io.epochlog.connector.iceberg.TableFixture.SCHEMA;
import static io.epochlog.connector.iceberg.TableFixture.createSchema;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.client.connector.SinkException;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import io.epochlog.testing.SinkDriver;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes of the table's and the job's columns after the sink has committed one row. */
class ColumnBindingTest {
  @TempDir Path directory;
  @AutoClose private TableFixture fixture;
  private SinkDriver driver;

  @BeforeEach
  void commitFirstRow() throws SinkException {
    fixture = new TableFixture(directory);
    driver = fixture.openDriver(SCHEMA);
    driver.addRow(0, 1, "a").commitRows();
  }

  @Test
  void followsRenamedColumnsAcrossRestart() throws Exception {
    renameColumn("name", "label");
    renameColumn("_vnode", "shard");
    driver.addRow(0, 2, "b").commitRows();
    renameColumn("label", "title");
    fixture.loadTable().updateSchema().addColumn("name", Types.StringType.get()).commit();
    fixture.openDriver(SCHEMA).addRow(0, 3, "c").commitRows();
    assertThat(fixture.readColumn("title")).containsExactlyInAnyOrder("a", "b", "c");
    assertThat(fixture.readColumn("shard")).containsExactly(0, 0, 0);
    assertThat(fixture.readColumn("name")).containsOnlyNulls();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void followsRenamesInTableWithoutStoredFieldIds(boolean swapsNames) throws Exception {
    fixture
        .loadTable()
        .updateProperties()
        .remove("epochlog.field-ids." + fixture.getSinkId())
        .commit();
    renameColumn("name", "label");
    if (swapsNames) {
      renameColumn("id", "name");
    } else {
      fixture.loadTable().newFastAppend().commit();
      fixture.loadTable().expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
    }
    fixture.openDriver(SCHEMA).addRow(0, 2, "b").commitRows();
    assertThat(fixture.readColumn("label")).containsExactlyInAnyOrder("a", "b");
    assertThat(fixture.loadTable().schema().columns()).hasSize(5);
  }

  @Test
  void finishesRangeWithTheSchemaAndPartitioningOfItsStart() throws Exception {
    fixture.loadTable().updateSpec().addField("name").commit();
    driver.addRow(0, 2, "b").writeRows();
    renameColumn("name", "label");
    fixture.loadTable().updateSpec().addField("id").commit();
    getTableConnection(driver).readProgress();
    driver.addRow(0, 3, "c").commitRows();
    assertThat(fixture.readColumn("label")).containsExactlyInAnyOrder("a", "b", "c");
  }

  @Test
  void addsDroppedColumnAgain() throws Exception {
    fixture.loadTable().updateSchema().deleteColumn("name").deleteColumn("_seq").commit();
    driver.addRow(0, 2, "b").commitRows();
    assertThat(fixture.readColumn("name")).containsExactlyInAnyOrder(null, "b");
    assertThat(fixture.loadTable().schema().findField("_seq")).isNull();
  }

  @Test
  void stopsAtAddedColumnWhoseNameBelongsToAnotherUntilThatIsRenamed() throws Exception {
    renameColumn("name", "label");
    Schema extended = createSchema("name", "label");
    assertThatThrownBy(() -> fixture.openDriver(extended))
        .hasMessageContaining("holds the job's column name")
        .hasMessageContaining("rename");
    renameColumn("label", "title");
    fixture.openDriver(extended).addRow(0, 2, "b", "new").commitRows();
    assertThat(fixture.readColumn("title")).containsExactlyInAnyOrder("a", "b");
    assertThat(fixture.readColumn("label")).containsExactlyInAnyOrder(null, "new");
  }

  @ParameterizedTest
  @ValueSource(strings = {"_file", "a.b", "name.first", "unit price", "1st", "größe", "a\"=,"})
  void fillsAddedColumnOfAnyName(String name) throws Exception {
    fixture.openDriver(createSchema("name", name)).addRow(0, 2, "b", "x").commitRows();
    fixture.openDriver(createSchema("name", name, "last")).addRow(0, 3, "c", "y", "z").commitRows();
    assertThat(fixture.readColumn("name")).containsExactlyInAnyOrder("a", "b", "c");
    assertThat(fixture.readColumn(name)).containsExactlyInAnyOrder(null, "x", "y");
  }

  @ParameterizedTest
  @ValueSource(strings = {"shard", "NAME", "unit_x20price"})
  void addsColumnWithSuffixIfItsNameWouldBeAmbiguous(String name) throws Exception {
    fixture.loadTable().updateSpec().addField("shard", Expressions.bucket("id", 2)).commit();
    fixture
        .openDriver(createSchema("name", "unit price", name))
        .addRow(0, 2, "b", "u", "x")
        .commitRows();
    assertThat(fixture.readColumn("name")).containsExactlyInAnyOrder("a", "b");
    assertThat(fixture.readColumn(name + "_")).containsExactlyInAnyOrder(null, "x");
  }

  @Test
  void refusesAddedColumnThatTheTableHasWithAnotherType() {
    fixture.loadTable().updateSchema().addColumn("score", Types.LongType.get()).commit();
    assertThatThrownBy(fixture.createSink(createSchema("name", "score"))::checkAddedColumn)
        .hasMessageContaining("score of type long; expected string");
    fixture.createSink(createSchema("name", "label")).checkAddedColumn();
    fixture.setOption("uri", "jdbc:sqlite:unreachable.db");
    fixture.createSink(createSchema("name", "score")).checkAddedColumn();
    assertThat(directory.resolve("unreachable.db")).doesNotExist();
  }

  @Test
  void checksTheTableInADryRunWithoutChangingIt() throws Exception {
    fixture.loadTable().updateSchema().addColumn("score", Types.LongType.get()).commit();
    byte[] catalogBytes = Files.readAllBytes(directory.resolve("catalog.db"));

    assertThatThrownBy(() -> fixture.createSink(createSchema("score", "name")).checkTarget(0))
        .hasMessageContaining("score of type long; expected string");
    fixture.createSink(createSchema("name", "label")).checkTarget(0);
    fixture.setOption("table", "other.missing");
    fixture.createSink(createSchema("name")).checkTarget(0);

    assertThat(directory.resolve("catalog.db")).hasBinaryContent(catalogBytes);
  }

  @Test
  void createsNoCatalogTablesInADryRun() throws Exception {
    Path file = Files.createFile(directory.resolve("empty.db"));
    fixture.setOption("uri", "jdbc:sqlite:" + file);

    assertThatThrownBy(() -> fixture.createSink(createSchema("name")).checkTarget(0))
        .hasFieldOrPropertyWithValue("kind", SinkException.Kind.RETRYABLE);

    assertThat(file).isEmptyFile();
  }

  private void renameColumn(String name, String newName) {
    fixture.loadTable().updateSchema().renameColumn(name, newName).commit();
  }

  @Test
  void letsAFilterFindEachUuid() throws Exception {
    List<UUID> values = List.of(new UUID(1, 1), new UUID(1, -1), new UUID(-1, 1));
    SinkDriver driver =
        fixture.openDriver(
            new Schema(List.of(new Column("token", ColumnType.parse("uuid"))), List.of()));
    values.forEach(value -> driver.addRow(0, value));
    driver.commitRows();

    for (UUID value : values) {
      assertThat(
              IcebergGenerics.read(fixture.loadTable())
                  .where(Expressions.equal("token", value))
                  .build())
          .hasSize(1);
    }
  }
}
