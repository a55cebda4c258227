package io.epochlog.connector.flink;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.row.RowBuilder;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HeldRowsTest {
  private static final List<ColumnType> TYPES =
      List.of(
          ColumnType.INT64,
          ColumnType.BOOLEAN,
          ColumnType.INT8,
          ColumnType.FLOAT32,
          ColumnType.FLOAT64,
          ColumnType.createDecimal(38, 9),
          ColumnType.STRING,
          ColumnType.BYTES,
          ColumnType.UUID,
          ColumnType.DATE,
          ColumnType.TIMESTAMP,
          ColumnType.JSON,
          ColumnType.STRING,
          ColumnType.INT64);
  private static final BigDecimal DECIMAL = new BigDecimal("-12345678901234567890.000000001");

  @Test
  void replacesEveryStoredColumnAndKeepsAnAddedOne() {
    RowMapper<Long> mapper =
        (id, row) ->
            row.setLong(0, id)
                .setBoolean(1, true)
                .setLong(2, -3)
                .setFloat(3, -0.1f)
                .setDouble(4, -0.2)
                .setDecimal(5, DECIMAL)
                .setString(6, "é")
                .setBytes(7, new byte[0])
                .setUuid(8, new UUID(-1, 2))
                .setDate(9, LocalDate.of(1960, 1, 2))
                .setTimestamp(10, Instant.ofEpochSecond(-5, 1000))
                .setString(11, "{}");
    byte[] values = new HeldRows<>(createSchema(13), mapper).encodeValues(7L);

    RowBatch rows = new RowBatch(createSchema(14));
    RowBuilder row =
        rows.beginRow().setString(6, "misread").setString(12, "misread").setLong(13, 9);
    HeldRows.applyValues(values, rows.getSchema(), row);
    row.endRow(Operation.UPDATE_BEFORE, 0);

    assertThat(IntStream.range(0, 14).mapToObj(index -> rows.getColumn(index).getObject(0)))
        .containsExactly(
            7L,
            true,
            -3L,
            -0.1f,
            -0.2,
            DECIMAL,
            "é",
            new byte[0],
            new UUID(-1, 2),
            LocalDate.of(1960, 1, 2),
            Instant.ofEpochSecond(-5, 1000),
            "{}",
            null,
            9L);
  }

  private static Schema createSchema(int columnCount) {
    return new Schema(
        IntStream.range(0, columnCount)
            .mapToObj(index -> new Column("c" + index, TYPES.get(index)))
            .toList(),
        List.of("c0"));
  }
}
