package io.epochlog.client.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.core.id.VnodeRange;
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
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The expected hashes are from Python's zlib.crc32. */
class GroupHashTest {
  @Test
  void matchesThePublishedVectors() {
    assertHash(717867323L, row -> row.setLong(0, 42), "int64");
    assertHash(717867323L, row -> row.setLong(0, 42), "int16");
    assertHash(3037986968L, row -> row.setLong(0, -1), "int32");
    assertHash(2255827067L, row -> row.setBoolean(0, true), "boolean");
    assertHash(4256133252L, row -> row.setDate(0, LocalDate.parse("2026-03-31")), "date");
    assertHash(
        2591214197L,
        row -> row.setTimestamp(0, Instant.parse("2026-03-31T14:30:00Z")),
        "timestamp");
    assertHash(42218554L, row -> row.setString(0, "m-981"), "string");
    assertHash(2765288793L, row -> row.setString(0, "Zürich"), "string");
    assertHash(4215463597L, row -> row.setBytes(0, new byte[0]), "bytes");
    assertHash(
        242603099L,
        row -> row.setUuid(0, UUID.fromString("123e4567-e89b-12d3-a456-426614174000")),
        "uuid");
    assertHash(2713760026L, row -> row.setString(0, "m-981").setLong(1, 42), "string", "int64");
  }

  @Test
  void hashesEqualValuesEqually() {
    for (String type : List.of("decimal(12,2)", "decimal(30,2)")) {
      assertHash(773890139L, row -> row.setDecimal(0, new BigDecimal("-12.50")), type);
    }
    assertHash(4195235202L, row -> row.setFloat(0, 1.5f), "float32");
    assertHash(4195235202L, row -> row.setDouble(0, 1.5), "float64");
    assertHash(4050780397L, row -> row.setDouble(0, -0.0), "float64");
    assertHash(3549689711L, row -> row.setDouble(0, Double.longBitsToDouble(-1)), "float64");
    for (String type : List.of("int64", "string", "uuid")) {
      assertHash(3523407757L, row -> row.setNull(0), type);
    }
  }

  @Test
  void usesEveryBucketOfTheHashesShard() {
    VnodeRange buckets = new VnodeRange(0, 100);
    for (int hash = 0; hash < 1000; hash++) {
      assertThat(buckets.getPart(hash % 7, 7).contains(GroupHash.findBucket(hash, 7, 100)))
          .isTrue();
    }
    assertThat(IntStream.range(0, 1000).map(hash -> GroupHash.findBucket(hash, 7, 100)).distinct())
        .hasSize(100);
  }

  private static void assertHash(long expected, Consumer<RowBuilder> setter, String... types) {
    List<Column> columns =
        IntStream.range(0, types.length)
            .mapToObj(index -> new Column("c" + index, ColumnType.parse(types[index])))
            .toList();
    Schema schema = new Schema(columns, List.of());
    RowBatch rows = new RowBatch(schema);
    RowBuilder builder = rows.beginRow();
    setter.accept(builder);
    builder.endRow(Operation.INSERT, 0);
    List<String> names = columns.stream().map(Column::name).toList();
    assertThat(new GroupHash(schema, names).computeHash(rows, 0)).isEqualTo(expected);
  }
}
