package io.epochlog.connector.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

class DictionaryAdvisorTest {
  private static final Schema SCHEMA =
      new Schema(
          Types.NestedField.optional(1, "score", Types.FloatType.get()),
          Types.NestedField.optional(2, "country", Types.IntegerType.get()),
          Types.NestedField.optional(3, "name", Types.StringType.get()));

  private final DictionaryAdvisor advisor = new DictionaryAdvisor();

  @Test
  void skipsTheDictionaryOfAnIncompressibleColumnUntilTheNextTrial() {
    advisor.recordFile(SCHEMA, createFile(20_000));

    for (int fileIndex = 0; fileIndex < 15; fileIndex++) {
      assertThat(advisor.getProperties(SCHEMA))
          .isEqualTo(Map.of("write.parquet.dict-encoding-enabled.column.score", "false"));
      advisor.recordFile(SCHEMA, createFile(20_000));
    }

    assertThat(advisor.getProperties(SCHEMA)).isEmpty();
  }

  @Test
  void learnsNothingFromASmallFile() {
    advisor.recordFile(SCHEMA, createFile(100));

    assertThat(advisor.getProperties(SCHEMA)).isEmpty();
  }

  private static DataFile createFile(long rowCount) {
    Map<Integer, Long> columnBytes = Map.of(1, 4 * rowCount, 2, rowCount, 3, 20 * rowCount);
    return DataFiles.builder(PartitionSpec.unpartitioned())
        .withPath("file.parquet")
        .withFileSizeInBytes(25 * rowCount)
        .withMetrics(new Metrics(rowCount, columnBytes, null, null, null))
        .build();
  }
}
