package io.epochlog.core.row;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowBatchTest {
  private static final Schema SCHEMA =
      new Schema(
          List.of(
              new Column("id", ColumnType.INT32),
              new Column("text", ColumnType.STRING),
              new Column("count", ColumnType.INT64)),
          List.of("id"));

  private static Object storeValue(String typeName, Consumer<RowBuilder> setter) {
    RowBatch rows =
        new RowBatch(
            new Schema(List.of(new Column("value", ColumnType.parse(typeName))), List.of()));
    RowBuilder builder = rows.beginRow();
    setter.accept(builder);
    builder.endRow(Operation.INSERT, 0);
    return rows.getColumn(0).getObject(0);
  }

  @Test
  void countsTheHeapOfNullStringsTowardTheSizeOfABuffer() {
    RowBatch rows =
        new RowBatch(
            new Schema(
                IntStream.range(0, 1000)
                    .mapToObj(index -> new Column("c" + index, ColumnType.STRING))
                    .toList(),
                List.of()));

    rows.beginRow().endRow(Operation.INSERT, 0);

    assertThat(rows.getValueBytes()).isZero();
    assertThat(rows.getBufferBytes()).isEqualTo(2001);
  }

  private static void assertRejected(String typeName, Consumer<RowBuilder> setter, String reason) {
    assertThatThrownBy(() -> storeValue(typeName, setter))
        .isInstanceOf(InvalidValueException.class)
        .hasMessageContainingAll("column \"value\"", reason);
  }

  private static List<Object> createValues(int id) {
    return Arrays.asList(
        (long) id, id % 3 == 0 ? null : "é".repeat(id % 11), id % 50 == 0 ? null : id * 7L);
  }

  private static void addRow(RowBatch rows, int id) {
    RowBuilder builder = rows.beginRow().setLong(0, id);
    if (createValues(id).get(1) instanceof String text) {
      builder.setString(1, text);
    }
    if (createValues(id).get(2) instanceof Long count) {
      builder.setLong(2, count);
    }
    builder.endRow(Operation.fromCode(id % 4), id);
  }

  @Test
  void returnsTheValuesThatWereSet() {
    BigDecimal widest = new BigDecimal("-" + "9".repeat(34) + ".9999");
    Instant beforeEpoch = Instant.parse("1969-12-31T23:59:59.999999Z");
    LocalDate date = LocalDate.of(1900, 2, 28);
    UUID uuid = new UUID(-1, 2);

    assertThat(storeValue("boolean", row -> row.setBoolean(0, true))).isEqualTo(true);
    assertThat(storeValue("int8", row -> row.setLong(0, -128))).isEqualTo(-128L);
    assertThat(storeValue("float32", row -> row.setFloat(0, -1.5f))).isEqualTo(-1.5f);
    assertThat(storeValue("decimal(38,4)", row -> row.setDecimal(0, widest))).isEqualTo(widest);
    assertThat(storeValue("decimal(3,2)", row -> row.setDecimal(0, new BigDecimal("1.5000"))))
        .isEqualTo(new BigDecimal("1.50"));
    assertThat(storeValue("decimal(2,2)", row -> row.setDecimal(0, BigDecimal.ZERO)))
        .isEqualTo(new BigDecimal("0.00"));
    assertThat(storeValue("timestamp", row -> row.setTimestamp(0, beforeEpoch)))
        .isEqualTo(beforeEpoch);
    assertThat(storeValue("date", row -> row.setDate(0, date))).isEqualTo(date);
    assertThat(storeValue("uuid", row -> row.setUuid(0, uuid))).isEqualTo(uuid);
    assertThat(storeValue("string", row -> row.setString(0, "first").setString(0, "😀")))
        .isEqualTo("😀");
    assertThat(storeValue("json", row -> row.setString(0, "{}").setNull(0))).isNull();
  }

  @Test
  void rejectsValuesThatDoNotFit() {
    assertRejected("int8", row -> row.setLong(0, 128), "the value is out of range");
    assertRejected("int16", row -> row.setLong(0, -32_769), "out of range");
    assertRejected("int32", row -> row.setLong(0, 1L << 31), "out of range");
    assertRejected("string", row -> row.setLong(0, 1), "cannot hold");
    assertRejected("decimal(3,2)", row -> row.setDecimal(0, BigDecimal.TEN), "out of range");
    assertRejected(
        "decimal(3,2)", row -> row.setDecimal(0, new BigDecimal("1e999999999")), "out of range");
    assertRejected(
        "decimal(3,2)",
        row -> row.setDecimal(0, new BigDecimal("1e-999999999")),
        "fractional digits");
    assertRejected(
        "timestamp", row -> row.setTimestamp(0, Instant.EPOCH.plusNanos(1)), "microsecond");
    assertRejected("timestamp", row -> row.setTimestamp(0, Instant.MIN), "out of range");
    assertRejected("string", row -> row.setString(0, "a" + (char) 0xD83D), "surrogate");
    assertRejected("bytes", row -> row.setBytes(0, new byte[RowBatch.MAX_ROW_BYTES + 1]), "limit");
  }

  @Test
  void rejectsRowWithoutKey() {
    RowBatch rows = new RowBatch(SCHEMA);

    assertThatThrownBy(() -> rows.beginRow().setString(1, "a").endRow(Operation.INSERT, 0))
        .hasMessageContaining("key column must not be null");
    assertThat(rows.isEmpty()).isTrue();
  }

  @Test
  void countsRepeatedAssignmentsToOneColumnOnce() {
    RowBatch rows = new RowBatch(SCHEMA);

    rows.beginRow().setLong(0, 1).setLong(2, 2).setLong(2, 3).endRow(Operation.INSERT, 0);

    assertThat(rows.getColumn(1).isNull(0)).isTrue();
    assertThat(rows.getColumn(2).getLong(0)).isEqualTo(3);
    assertThatThrownBy(
            () ->
                rows.beginRow()
                    .setLong(0, 1)
                    .setString(1, "a")
                    .setLong(2, 2)
                    .setNull(0)
                    .endRow(Operation.INSERT, 0))
        .hasMessageContaining("key column must not be null");
  }

  @Test
  void rejectsValueAfterEndOfRow() {
    RowBuilder row = new RowBatch(SCHEMA).beginRow().setLong(0, 1);
    row.endRow(Operation.INSERT, 0);

    assertThatThrownBy(() -> row.setLong(2, 1)).hasMessageContaining("no row is open");
  }

  @Test
  void behavesLikeListUnderRandomOperations() {
    Random random = new Random(1);
    RowBatch rows = new RowBatch(SCHEMA);
    List<Integer> expectedIds = new ArrayList<>();
    for (int step = 0; step < 5000; step++) {
      applyRandomOperation(random, rows, expectedIds);

      assertThat(rows.getRowCount()).isEqualTo(expectedIds.size());
      for (int row = 0; row < rows.getRowCount(); row++) {
        int id = expectedIds.get(row);
        assertThat(rows.getVnode(row)).isEqualTo(id);
        assertThat(rows.getOperation(row)).isEqualTo(Operation.fromCode(id % 4));
        for (int column = 0; column < SCHEMA.getColumnCount(); column++) {
          assertThat(rows.getColumn(column).getObject(row)).isEqualTo(createValues(id).get(column));
        }
      }
    }
  }

  private static void applyRandomOperation(Random random, RowBatch rows, List<Integer> ids) {
    int from = random.nextInt(ids.size() + 1);
    int to = from + random.nextInt(Math.min(4, ids.size() - from) + 1);
    int id = random.nextInt(1000);
    switch (random.nextInt(id < 50 ? 6 : 5)) {
      case 0 -> {
        addRow(rows, id);
        ids.add(id);
      }
      case 1 -> rows.beginRow().setLong(0, 1).setString(1, "never ended");
      case 2 -> {
        RowBatch source = new RowBatch(SCHEMA);
        IntStream.range(id, id + 20).forEach(sourceId -> addRow(source, sourceId));
        rows.appendRows(source, 2, 18);
        IntStream.range(id + 2, id + 18).forEach(ids::add);
      }
      case 3 -> {
        rows.removeRows(from, to);
        ids.subList(from, to).clear();
      }
      case 4 -> {
        rows.removeRowsIf(row -> rows.getColumn(1).getLength(row) == 2 * (id % 11));
        ids.removeIf(other -> (other % 3 == 0 ? 0 : other % 11) == id % 11);
      }
      default -> {
        rows.clear();
        ids.clear();
      }
    }
  }
}
