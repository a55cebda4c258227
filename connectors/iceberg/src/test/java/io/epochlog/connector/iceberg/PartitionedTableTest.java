package io.epochlog.connector.iceberg;

import static io.epochlog.connector.iceberg.TableFixture.SCHEMA;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.base.Throwables;
import io.epochlog.client.connector.MemoryDemand;
import io.epochlog.client.connector.TableProgress;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import io.epochlog.testing.SinkDriver;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  /** With the least memory these rows fill the buffer once before the end of the range. */
  @ParameterizedTest
  @CsvSource({"64, true, 1", "64, false, 2", "300, true, 1"})
  void boundsFileCountOfLargeRange(int partitionCount, boolean hasMaxMemory, int filesPerPartition)
      throws Exception {
    SinkDriver driver = fixture.openDriver(SCHEMA);
    fixture.loadTable().updateSpec().addField("name").commit();
    MemoryDemand demand = fixture.createSink(SCHEMA).getMemoryDemand();
    driver.getConnection().setMemoryLimit(hasMaxMemory ? demand.maxBytes() : demand.minBytes());
    int rowCount = 50_000;
    for (int id = 1; id <= rowCount; id++) {
      driver.addRow(0, id, "p" + id % partitionCount);
      if (id % 1000 == 0) {
        driver.writeRows();
      }
    }
    driver.commitRows();
    List<DataFile> files = fixture.listDataFiles();
    assertThat(files.size()).isBetween(partitionCount, partitionCount * filesPerPartition);
    assertThat(files.stream().mapToLong(DataFile::recordCount).sum()).isEqualTo(rowCount);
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
        .contains("amount_trunc");
  }
}
