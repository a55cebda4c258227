package io.epochlog.connector.iceberg;

import static io.epochlog.connector.iceberg.TableFixture.SCHEMA;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.base.Throwables;
import io.epochlog.client.connector.MemoryDemand;
import io.epochlog.client.connector.TableProgress;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.row.Operation;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import io.epochlog.testing.SinkDriver;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PartitionedTableTest {
  private static final String MARKER = "4111111111111111";

  @TempDir Path directory;
  @AutoClose private TableFixture fixture;

  @BeforeEach
  void openCatalog() {
    fixture = new TableFixture(directory);
  }

  @Test
  void writesOneFileForEachOfManyInterleavedPartitions() throws Exception {
    SinkDriver driver = fixture.openDriver(SCHEMA);
    fixture.loadTable().updateSpec().addField("name").commit();
    for (int id = 0; id < 640; id++) {
      driver.addRow(0, id, "p" + id % 64);
      if (id % 100 == 0) {
        driver.writeRows();
      }
    }
    driver.commitRows();
    assertThat(fixture.listDataFiles()).hasSize(64).allMatch(file -> file.recordCount() == 10);
    assertThat(fixture.listDataFiles())
        .map(file -> file.partition().get(0, String.class))
        .doesNotHaveDuplicates();
    assertThat(fixture.readColumn("id")).hasSize(640).doesNotHaveDuplicates();
    assertThat(fixture.readRecords())
        .allMatch(row -> row.getField("name").equals("p" + (Long) row.getField("id") % 64));
  }

  /** With the minimum memory these rows fill the buffer several times. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesOneFileForEachPartitionOfLargeRange(boolean hasMaxMemory) throws Exception {
    Schema schema =
        new Schema(
            List.of(
                new Column("id", ColumnType.INT64),
                new Column("name", ColumnType.STRING),
                new Column("text", ColumnType.STRING),
                new Column("amount", ColumnType.parse("decimal(30,0)"))),
            List.of());
    fixture.setOption("partition_by", "name");
    SinkDriver driver = fixture.openDriver(schema);
    fixture.loadTable().updateSchema().addColumn("_op", Types.StringType.get()).commit();
    MemoryDemand demand = fixture.createSink(schema).getMemoryDemand();
    driver.getConnection().setMemoryLimit(hasMaxMemory ? demand.maxBytes() : demand.minBytes());
    List<String> expectedRows = new ArrayList<>();
    for (int id = 0; id < 50_000; id++) {
      String name = "p" + id % 64;
      String text = id % 7 == 0 ? null : "é".repeat(id % 101);
      BigDecimal amount = id % 5 == 0 ? null : BigDecimal.valueOf(-id).pow(5);
      boolean isDelete = id % 11 == 0;
      driver.addChange(
          isDelete ? Operation.DELETE : Operation.INSERT, id % 3, id, name, text, amount);
      expectedRows.add(
          "Record(%d, %s, %s, %s, %d, %d, %d, %s)"
              .formatted(
                  id,
                  name,
                  text,
                  amount,
                  1 + id / 1000,
                  id % 3,
                  id / 3,
                  isDelete ? "delete" : "insert"));
      if (id % 1000 == 999) {
        driver.startNextEpoch();
      }
    }
    driver.commitRows();
    assertThat(fixture.listDataFiles()).map(DataFile::recordCount).hasSize(64);
    assertThat(
            fixture.readRecords().stream()
                .sorted(Comparator.comparing(row -> row.get(0, Long.class)))
                .map(Object::toString)
                .toList())
        .isEqualTo(expectedRows);
    assertThat(fixture.listDataFiles())
        .allSatisfy(
            file ->
                assertThat(
                        StandardCharsets.UTF_8
                            .decode(requireNonNull(file.lowerBounds().get(2)))
                            .toString())
                    .isEqualTo(file.partition().get(0, String.class)));
  }

  @Test
  void acceptsPartitionValueThatIsLongerThanAFileName() throws Exception {
    SinkDriver driver = fixture.openDriver(SCHEMA);
    fixture.loadTable().updateSpec().addField("name").commit();
    driver.addRow(0, 1, MARKER.repeat(20)).commitRows();
    assertThat(fixture.readColumn("name")).containsExactly(MARKER.repeat(20));
  }

  @Test
  void keepsPartitionValueOutOfFileErrors() throws Exception {
    SinkDriver driver = fixture.openDriver(SCHEMA);
    fixture.loadTable().updateSpec().addField("name").commit();
    byte[] description = IcebergContract.stageRows(driver.addRow(0, 1, MARKER));
    Path dataDirectory = Path.of(fixture.loadTable().location(), "data");
    Files.move(dataDirectory, directory.resolve("moved"));
    Throwable failure =
        catchThrowable(
            () ->
                IcebergContract.getTableConnection(driver)
                    .commitStagedRows(
                        TableProgress.NONE,
                        new TableProgress(new Epoch(1), 1),
                        List.of(description)));
    assertThat(Throwables.getStackTraceAsString(failure))
        .contains("is missing", dataDirectory.toString())
        .doesNotContain(MARKER);
  }

  /** Truncation rounds down, so this partition value has one digit more than its type. */
  @Test
  void keepsPartitionValueOutOfEncodingErrors() throws Exception {
    Schema schema =
        new Schema(List.of(new Column("amount", ColumnType.parse("decimal(16,0)"))), List.of());
    SinkDriver driver = fixture.openDriver(schema);
    fixture.loadTable().updateSpec().addField(Expressions.truncate("amount", 10)).commit();
    Throwable failure =
        catchThrowable(() -> driver.addRow(0, new BigDecimal("-9999999999999999")).commitRows());
    assertThat(Throwables.getStackTraceAsString(failure))
        .doesNotContain("10000000000000000", "9999999999")
        .contains("amount_trunc", "the row at vnode 0, sequence 0");
  }

  @Test
  void writesWideTableWithTheMinimumMemory() throws Exception {
    Schema schema =
        TableFixture.createSchema(
            IntStream.range(0, 700).mapToObj(index -> "c" + index).toArray(String[]::new));
    fixture.setOption("partition_by", "id");
    SinkDriver driver = fixture.openDriver(schema);
    driver.getConnection().setMemoryLimit(fixture.createSink(schema).getMemoryDemand().minBytes());
    Object[] values = new Object[schema.getColumnCount()];
    Arrays.fill(values, "a");
    values[0] = 1L;
    driver.addRow(0, values).commitRows();
    assertThat(fixture.readColumn("c699")).containsExactly("a");
  }
}
