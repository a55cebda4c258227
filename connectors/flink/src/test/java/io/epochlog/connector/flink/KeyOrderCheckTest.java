package io.epochlog.connector.flink;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import java.util.List;
import java.util.UUID;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.apache.flink.api.common.TaskInfoImpl;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.types.Row;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class KeyOrderCheckTest {
  private static final Schema SCHEMA =
      new Schema(
          List.of(new Column("id", ColumnType.INT64), new Column("region", ColumnType.STRING)),
          List.of("id", "region"));
  private static final int KEY_COUNT = 40_000;

  private final KeyPartitioning partitioning =
      new KeyPartitioning(new VnodeRange(0, 4096), new TaskInfoImpl("writer", 128, 0, 1, 0));

  private record AccountKey(long id, String region) {}

  static Stream<LongFunction<Object>> listUsualSelectors() {
    return Stream.of(
        id -> id,
        id -> (int) id,
        id -> Long.toString(id),
        KeyOrderCheckTest::getRegion,
        id -> Tuple2.of(getRegion(id), id),
        id -> List.<Object>of(id, getRegion(id)),
        id -> Row.of(id, getRegion(id)),
        id -> new AccountKey(id, getRegion(id)),
        id -> getRegion(id) + "|" + id);
  }

  @ParameterizedTest
  @MethodSource("listUsualSelectors")
  void usualSelectorIsProvenWithoutKeysInState(LongFunction<Object> selector) {
    KeyOrderCheck assembler = new KeyOrderCheck(SCHEMA);
    assembler.addReport(createReport(KEY_COUNT, selector));
    assertThat(assembler.isProven()).isTrue();
    assertThat(assembler.toBytes()).hasSizeLessThan(100);

    KeyOrderCheck restored = new KeyOrderCheck(SCHEMA);
    restored.addReport(assembler.toBytes());
    restored.addReport(createReport(10, selector));
    assertThat(restored.isProven()).isTrue();
    restored.addReport(createReport(1, id -> "another value"));
    assertThat(restored.isProven()).isFalse();
  }

  @Test
  void otherSelectorIsProvenUpToTheKeyLimit() {
    for (int excessCount = 0; excessCount <= 1; excessCount++) {
      KeyOrderCheck assembler = new KeyOrderCheck(SCHEMA);
      assembler.addReport(createReport(KeyOrderCheck.MAX_KEY_COUNT + excessCount, id -> id / 10));

      assertThat(assembler.hasConflict()).isFalse();
      assertThat(assembler.isProven()).isEqualTo(excessCount == 0);
    }
  }

  @Test
  void formulasCoverSelectorsThatAMapperFormatsAsText() {
    Schema schema = new Schema(List.of(new Column("id", ColumnType.STRING)), List.of("id"));
    for (Object key : List.of(-71_234_567_890L, new UUID(0x1234_5678_9abc_def1L, -77))) {
      RowBatch rows = new RowBatch(schema);
      rows.beginRow().setString(0, key.toString()).endRow(Operation.INSERT, 0);

      assertThat(HashCodeFormula.listFormulas(schema))
          .anyMatch(formula -> formula.computeHashCode(rows, 0) == key.hashCode());
    }
  }

  /** Flink state holds the indexes of the formulas. */
  @Test
  void formulasKeepTheirIndexes() {
    assertThat(HashCodeFormula.listFormulas(SCHEMA).toString().hashCode()).isEqualTo(-1968765255);
  }

  private byte[] createReport(int keyCount, LongFunction<Object> selector) {
    KeyOrderCheck writer = new KeyOrderCheck(SCHEMA);
    RowBatch rows = new RowBatch(SCHEMA);
    for (long id = -5; id < keyCount - 5; id++) {
      rows.beginRow()
          .setLong(0, id)
          .setString(1, getRegion(id))
          .endRow(Operation.INSERT, partitioning.computeVnode(selector.apply(id)));
      if (rows.getRowCount() == 1000) {
        writer.addRows(rows, partitioning);
        rows.clear();
      }
    }
    writer.addRows(rows, partitioning);
    return writer.takeReport();
  }

  private static String getRegion(long id) {
    return id % 3 == 0 ? "Zürich" : "Oslo";
  }
}
