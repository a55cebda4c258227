package io.epochlog.connector.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.TableProgress;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.row.Operation;
import io.epochlog.core.schema.Schema;
import io.epochlog.testing.SinkDriver;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
