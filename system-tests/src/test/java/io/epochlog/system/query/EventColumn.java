package io.epochlog.system.query;

import com.google.common.base.Splitter;
import io.epochlog.core.row.RowBuilder;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A column of the tests' log, with its boundary values in PostgreSQL's text form. */
record EventColumn(String name, ColumnType type, String sqlType, List<String> values) {
  static final List<EventColumn> ALL =
      List.of(
          create("card", "string", "text COLLATE \"C\"", "c0|c1|c2|c17|"),
          create("flag", "boolean", "boolean", "true|false"),
          create("tiny", "int8", "smallint", "-128|-1|0|1|2|127"),
          create("hour", "int32", "integer", "-2147483648|0|1|2|16777217|2147483647"),
          create(
              "amount",
              "int64",
              "bigint",
              "-9223372036854775808|-5|0|1|5|9007199254740993|9223372036854775807"),
          create("ratio", "float32", "real", "-Infinity|-1.5|-0.0|0|0.1|2|16777216|NaN"),
          create("score", "float64", "float8", "-1.5|-0.0|0|0.1|1e-7|5|9007199254740992"),
          create("price", "decimal(6,2)", "numeric", "-9999.99|-1.50|0.00|0.10|2.00|9999.99"),
          create(
              "wide",
              "decimal(38,4)",
              "numeric",
              "-1.5000|0.0000|0.1000|922337203685477.5808|9999999999999999999999999999999999.9999"),
          create(
              "status",
              "string",
              "text COLLATE \"C\"",
              "|Z|a|a |it's|declined by the issuer|é|\uFFFD|😀"),
          create("payload", "bytes", "bytea", "\\x|\\x00|\\x7f|\\x80|\\x8000"),
          create(
              "device",
              "uuid",
              "uuid",
              "00000000-0000-0000-0000-000000000000|00000000-0000-0000-8000-000000000000|7fffffff-0000-0000-0000-000000000001|ffffffff-0000-0000-0000-000000000001"),
          create("day", "date", "date", "1900-12-31|1969-12-31|1970-01-01|2000-01-01|2024-02-29"),
          create(
              "paid_at",
              "timestamp",
              "timestamptz",
              "1969-12-31T23:59:59.999999Z|1970-01-01T00:00:00Z|2000-12-31T23:59:59Z|2001-01-01T00:00:00Z|2024-02-29T00:00:00Z|2024-02-29T13:47:05.123456Z|2024-10-06T23:30:00Z"));

  static final Schema SCHEMA =
      new Schema(
          ALL.stream().map(column -> new Column(column.name, column.type)).toList(),
          List.of("card"));

  private static EventColumn create(String name, String type, String sqlType, String values) {
    return new EventColumn(
        name, ColumnType.parse(type), sqlType, Splitter.on('|').splitToList(values));
  }

  /** Returns a row in which a few cards are hot, and a quarter of the other values are null. */
  static List<@Nullable String> createRow(Random random) {
    List<@Nullable String> row = new ArrayList<>();
    row.add("c" + (int) (Math.pow(random.nextDouble(), 4) * 200));
    for (EventColumn column : ALL.subList(1, ALL.size())) {
      row.add(
          random.nextInt(4) == 0 ? null : column.values.get(random.nextInt(column.values.size())));
    }
    return row;
  }

  static RowBuilder setValues(RowBuilder builder, Schema schema, List<@Nullable String> row) {
    for (int index = 0; index < schema.getColumnCount(); index++) {
      String text = row.get(SCHEMA.findColumnIndex(schema.getColumn(index).name()));
      if (text == null) {
        continue;
      }
      switch (schema.getColumn(index).type().kind()) {
        case BOOLEAN -> builder.setBoolean(index, Boolean.parseBoolean(text));
        case INT8, INT16, INT32, INT64 -> builder.setLong(index, Long.parseLong(text));
        case FLOAT32 -> builder.setFloat(index, Float.parseFloat(text));
        case FLOAT64 -> builder.setDouble(index, Double.parseDouble(text));
        case DECIMAL -> builder.setDecimal(index, new BigDecimal(text));
        case STRING, JSON -> builder.setString(index, text);
        case BYTES -> builder.setBytes(index, HexFormat.of().parseHex(text.substring(2)));
        case UUID -> builder.setUuid(index, UUID.fromString(text));
        case DATE -> builder.setDate(index, LocalDate.parse(text));
        case TIMESTAMP -> builder.setTimestamp(index, Instant.parse(text));
      }
    }
    return builder;
  }
}
