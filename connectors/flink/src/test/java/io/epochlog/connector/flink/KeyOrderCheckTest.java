package io.epochlog.connector.flink;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import io.epochlog.rpc.proto.KeyMapping;
import java.sql.Timestamp;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;
import java.util.function.BiFunction;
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
  private static final Schema WINDOW_SCHEMA =
      new Schema(
          List.of(new Column("id", ColumnType.INT64), new Column("start", ColumnType.TIMESTAMP)),
          List.of("id", "start"));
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
    assertThat(restored.hasTooManyKeys()).isFalse();
  }

  @Test
  void otherSelectorIsProvenUpToTheKeyLimit() {
    for (int excessCount = 0; excessCount <= 1; excessCount++) {
      KeyOrderCheck assembler = new KeyOrderCheck(SCHEMA);
      assembler.addReport(createReport(KeyOrderCheck.MAX_KEY_COUNT + excessCount, id -> id / 10));

      assertThat(assembler.hasConflict()).isFalse();
      assertThat(assembler.isProven()).isEqualTo(excessCount == 0);
      assertThat(assembler.hasTooManyKeys()).isEqualTo(excessCount == 1);
      assertThat(assembler.describeMapping(/* hasUnrecordedKeys= */ false).getHasComparedKeys())
          .isEqualTo(excessCount == 0);
      assertThat(assembler.describeMapping(/* hasUnrecordedKeys= */ true).build())
          .isEqualTo(KeyMapping.getDefaultInstance());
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

  static Stream<BiFunction<Long, Instant, Object>> listTimeSelectors() {
    return Stream.of(
        (id, time) -> Tuple2.of(id, time.getEpochSecond()),
        (id, time) -> Tuple2.of(id, Timestamp.from(time)),
        (id, time) -> id + "|" + time.toEpochMilli());
  }

  @ParameterizedTest
  @MethodSource("listTimeSelectors")
  void selectorWithATimeIsProvenWithoutKeysInState(BiFunction<Long, Instant, Object> selector) {
    KeyOrderCheck check = new KeyOrderCheck(WINDOW_SCHEMA);
    check.addRows(createWindowRows(KEY_COUNT, selector), partitioning);
    KeyOrderCheck restored = new KeyOrderCheck(WINDOW_SCHEMA);
    restored.addReport(check.toBytes());

    assertThat(restored.isProven()).isTrue();
    assertThat(restored.toBytes()).hasSizeLessThan(100);
  }

  @Test
  void selectorWithALocalTimeInUtcIsProvenBeyondTheKeyLimit() {
    for (BiFunction<Long, LocalDateTime, Object> selector :
        List.<BiFunction<Long, LocalDateTime, Object>>of(Row::of, (id, time) -> id + "_" + time)) {
      KeyOrderCheck check = new KeyOrderCheck(WINDOW_SCHEMA);
      check.addRows(
          createWindowRows(
              KeyOrderCheck.MAX_KEY_COUNT + 1,
              (id, time) -> selector.apply(id, LocalDateTime.ofInstant(time, ZoneOffset.UTC))),
          partitioning);

      assertThat(check.isProven()).isTrue();
      assertThat(check.toBytes()).hasSizeLessThan(100);
    }
  }

  @Test
  void selectorWithALocalTimeThatEqualsUtcOnlyInWinterIsProvenByItsKeys() {
    BiFunction<Long, Instant, Object> selector =
        (id, time) -> Row.of(id, LocalDateTime.ofInstant(time, ZoneId.of("Europe/London")));
    KeyOrderCheck check = new KeyOrderCheck(WINDOW_SCHEMA);

    // The rows start in November, and the last are in April.
    check.addRows(createWindowRows(KEY_COUNT, selector), partitioning);
    check.addRows(createWindowRows(220_000, selector), partitioning);

    assertThat(check.isProven()).isTrue();
  }

  /** That release has not compared its rows with the formulas that it lacks. */
  @Test
  void stateOfAnEarlierReleaseProvesNoLaterFormula() {
    KeyOrderCheck earlier = new KeyOrderCheck(WINDOW_SCHEMA);
    earlier.addRows(createWindowRows(KEY_COUNT, Row::of), partitioning);
    byte[] state = earlier.toBytes();
    int keysOffset = Integer.BYTES + Ints.fromByteArray(state);
    byte[] formulaBytes =
        BitSet.valueOf(Arrays.copyOfRange(state, Integer.BYTES, keysOffset))
            .get(0, HashCodeFormula.listBasicFormulas(WINDOW_SCHEMA).size())
            .toByteArray();
    KeyOrderCheck restored = new KeyOrderCheck(WINDOW_SCHEMA);
    restored.addReport(
        Bytes.concat(
            Ints.toByteArray(formulaBytes.length),
            formulaBytes,
            Arrays.copyOfRange(state, keysOffset, state.length)));
    assertThat(restored.isProven()).isTrue();

    restored.addRows(
        createWindowRows(100, (id, time) -> Row.of(id, time.getEpochSecond())), partitioning);

    assertThat(restored.isProven()).isFalse();
  }

  /** Flink state holds the indexes of the formulas. */
  @Test
  void formulasKeepTheirIndexes() {
    assertThat(HashCodeFormula.listFormulas(SCHEMA).toString().hashCode()).isEqualTo(-1968765255);
  }

  private RowBatch createWindowRows(int keyCount, BiFunction<Long, Instant, Object> selector) {
    RowBatch rows = new RowBatch(WINDOW_SCHEMA);
    for (long id = 0; id < keyCount; id++) {
      Instant time = Instant.ofEpochMilli(1_700_000_000_000L + 61_001 * id);
      rows.beginRow()
          .setLong(0, id)
          .setLong(1, time.toEpochMilli() * 1000)
          .endRow(Operation.INSERT, partitioning.computeVnode(selector.apply(id, time)));
    }
    return rows;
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
