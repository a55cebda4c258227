package io.epochlog.testing;

import io.epochlog.core.schema.Schema;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Rows with every column type: low and high extremes, small values, and nulls. */
final class SampleRows {
  static final Schema SCHEMA =
      SinkContract.createSchema(
          "id int64",
          "flag boolean",
          "tiny int8",
          "small int16",
          "medium int32",
          "single float32",
          "double float64",
          "price decimal(18,3)",
          "wide decimal(38,10)",
          "text string",
          "raw bytes",
          "token uuid",
          "day date",
          "time timestamp",
          "document json");

  private SampleRows() {}

  static List<List<@Nullable Object>> getRows() {
    List<List<@Nullable Object>> columns =
        List.of(
            List.of(Long.MIN_VALUE, Long.MAX_VALUE, 0L),
            List.of(false, true, false),
            List.of(-128L, 127L, 0L),
            List.of(-32_768L, 32_767L, 0L),
            List.of((long) Integer.MIN_VALUE, (long) Integer.MAX_VALUE, 0L),
            List.of(Float.MIN_VALUE, Float.MAX_VALUE, 0.1f),
            List.of(Double.NEGATIVE_INFINITY, Double.MAX_VALUE, 0.1),
            parseValues(BigDecimal::new, "-999999999999999.999", "0.001", "0.000"),
            parseValues(
                BigDecimal::new, "-" + "9".repeat(28) + ".9999999999", "10000.0000000000", "1E-10"),
            List.of("", "\"quoted\", 'é' \\ 😀\n\t", "007"),
            List.of(new byte[0], new byte[] {0, -1, 92}, new byte[70_000]),
            List.of(new UUID(0, 0), new UUID(-1, -1), new UUID(1, -2)),
            parseValues(LocalDate::parse, "0001-01-01", "9999-12-31", "1969-12-31"),
            parseValues(
                Instant::parse,
                "0001-01-01T00:00:00Z",
                "9999-12-31T23:59:59.999999Z",
                "1969-12-31T23:59:59.000001Z"),
            List.of("null", "{\"a\": [1, \"é\"]}", "1.50"));
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      List<@Nullable Object> row = new ArrayList<>();
      for (List<@Nullable Object> column : columns) {
        row.add(column.get(index));
      }
      rows.add(row);
    }
    List<@Nullable Object> nullRow = new ArrayList<>(Collections.nCopies(columns.size(), null));
    nullRow.set(0, 1L);
    rows.add(nullRow);
    return rows;
  }

  private static List<@Nullable Object> parseValues(
      Function<String, Object> parser, String... texts) {
    return new ArrayList<>(Arrays.stream(texts).map(parser).toList());
  }
}
