package io.epochlog.connector.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.core.row.InvalidValueException;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.row.RowBuilder;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Compares rows and errors with and without the fast path. {@code -Dfuzz.count} sets the effort.
 */
class JsonFastPathTest {
  private static final int CASE_COUNT = Integer.getInteger("fuzz.count", 60_000);
  private static final List<String> TYPES =
      List.of(
          "boolean int8 int16 int32 int64 float32 float64 decimal(9,2) decimal(30,6) string json bytes uuid date timestamp"
              .split(" "));
  private static final Schema SCHEMA =
      new Schema(
          IntStream.range(0, TYPES.size())
              .mapToObj(
                  index ->
                      new Column("c".repeat(1 + 5 * index / 2), ColumnType.parse(TYPES.get(index))))
              .toList(),
          List.of());
  private static final byte[] MUTATION_BYTES =
      "{}[]\",:\\-+./@`eEfFgGTZ00123456789 \tn".getBytes(UTF_8);

  private final Random random = new Random(Long.getLong("fuzz.seed", 1));
  private final RowBatch rows = new RowBatch(SCHEMA);

  @ParameterizedTest
  @CsvSource({"unknown_fields, ignore", "timestamp_unit, milliseconds", "time_zone, Europe/Paris"})
  void givesTheRowsAndErrorsOfTheGeneralPath(String option, String value) {
    FieldMapping mapping =
        FieldMapping.parse(ConnectorOptions.create("file", Path.of(".")).withOption(option, value));
    JsonObjectParser parser = createParser(mapping);
    JsonObjectParser generalParser = createParser(mapping);
    generalParser.disableFastPath();
    int acceptedCount = 0;
    for (int index = 0; index < CASE_COUNT; index++) {
      // Consecutive records mostly have the same fields, so that their names are predicted.
      byte[] json = mutateBytes(createRecord(new Random(index / 8 * 7919L)).getBytes(UTF_8));
      int end = random.nextInt(8) == 0 ? random.nextInt(json.length + 1) : json.length;
      byte[] buffer = Arrays.copyOf(json, json.length + random.nextInt(150));

      String expected = parseRecord(generalParser, buffer, end);
      assertThat(parseRecord(parser, buffer, end))
          .as(() -> new String(json, 0, end, UTF_8))
          .isEqualTo(expected);
      acceptedCount += expected.startsWith("[") ? 1 : 0;
    }
    assertThat(acceptedCount).isBetween(CASE_COUNT / 5, CASE_COUNT * 4 / 5);
  }

  @ParameterizedTest
  @CsvSource({"unknown_fields, ignore", "timestamp_unit, milliseconds", "time_zone, Europe/Paris"})
  void givesTheRowsOfTheGeneralPathInRuns(String option, String value) {
    FieldMapping mapping =
        FieldMapping.parse(ConnectorOptions.create("file", Path.of(".")).withOption(option, value));
    JsonObjectParser generalParser = createParser(mapping);
    generalParser.disableFastPath();
    FieldTarget root = mapping.createTarget(SCHEMA, FieldPath.VALUE_ROOT);
    JsonRunParser parser =
        requireNonNull(JsonRunParser.createParser(SCHEMA, root, mapping.times(), Conventions.NONE));
    int validCount = 0;
    int laterRowCount = 0;
    for (int layout = 0; layout < CASE_COUNT / 16; layout++) {
      List<byte[]> records = new ArrayList<>();
      List<String> expected = new ArrayList<>();
      for (int index = 0; index < 8; index++) {
        byte[] json = mutateBytes(createRecord(new Random(layout * 7919L)).getBytes(UTF_8));
        records.add(random.nextInt(30) == 0 ? Arrays.copyOf(json, json.length - 1) : json);
        expected.add(parseRecord(generalParser, json, records.getLast().length));
        validCount += expected.getLast().startsWith("[") ? 1 : 0;
      }
      for (int first = 0; first < records.size(); first++) {
        int count = parseRun(parser, records.subList(first, records.size()));
        for (int row = 0; row < count; row++) {
          assertThat(formatRow(row)).isEqualTo(expected.get(first++));
        }
        laterRowCount += Math.max(0, count - 1);
      }
    }
    assertThat(laterRowCount).isGreaterThan(validCount / 3);
  }

  private int parseRun(JsonRunParser parser, List<byte[]> records) {
    PayloadRun run = new PayloadRun();
    byte[] data = Bytes.concat(records.toArray(byte[][]::new));
    run.startRun(Arrays.copyOf(data, data.length + PayloadRun.PADDING_BYTES));
    int start = 0;
    for (byte[] record : records) {
      assertThat(run.tryAddValue(start, record.length)).isTrue();
      start += record.length;
    }
    rows.clear();
    rows.reserveRows(records.size());
    parser.parseRun(run, rows);
    return run.getCount();
  }

  private static JsonObjectParser createParser(FieldMapping mapping) {
    FieldTarget root = mapping.createTarget(SCHEMA, FieldPath.VALUE_ROOT);
    return new JsonObjectParser(SCHEMA, root, mapping.times(), Conventions.NONE, "");
  }

  private String parseRecord(JsonObjectParser parser, byte[] buffer, int end) {
    rows.clear();
    try {
      RowBuilder row = rows.beginRow();
      if (!parser.parseObject(row, buffer, 0, end)) {
        return "blank";
      }
      row.endRow(Operation.INSERT, 0);
    } catch (InputException | InvalidValueException e) {
      return e.toString();
    }
    return formatRow(0);
  }

  private String formatRow(int row) {
    return Arrays.deepToString(
        IntStream.range(0, TYPES.size())
            .mapToObj(column -> rows.getColumn(column).getObject(row))
            .toArray());
  }

  private String createRecord(Random layoutRandom) {
    List<Column> columns = new ArrayList<>(SCHEMA.columns());
    columns.add(new Column("other", ColumnType.JSON));
    columns.add(new Column("C", ColumnType.BOOLEAN));
    Collections.shuffle(columns, layoutRandom);
    String space = List.of("", "", " ", "\n ").get(layoutRandom.nextInt(4));
    List<String> fields = new ArrayList<>();
    for (Column column : columns.subList(0, layoutRandom.nextInt(1, 5))) {
      String value =
          random.nextInt(15) == 0
              ? "null"
              : createValue(random.nextInt(25) == 0 ? ColumnType.JSON : column.type());
      fields.add("\"" + column.name() + "\":" + space + value);
    }
    return "{" + String.join("," + space, fields) + "}";
  }

  private String createValue(ColumnType type) {
    return switch (type.kind()) {
      case BOOLEAN -> Boolean.toString(random.nextBoolean());
      case INT8, INT16, INT32, INT64 ->
          createInteger(Math.min(64, 8 * type.getFixedWidthBytes() + 1));
      case FLOAT32, FLOAT64, DECIMAL ->
          selectText("%s", "%s", "%s", "\"%s\"").formatted(createNumber());
      case STRING -> '"' + "a".repeat(random.nextInt(20)) + createText() + createText() + '"';
      case JSON ->
          random.nextInt(5) == 0
              ? "[1,{}]"
              : createValue(SCHEMA.getColumn(random.nextInt(TYPES.size())).type());
      case BYTES -> "\"AQID\"";
      case UUID -> {
        String text = new UUID(random.nextLong(), random.nextLong()).toString();
        yield '"'
            + selectText(text, text, text.toUpperCase(Locale.ROOT), text.replace("-", ""))
            + '"';
      }
      case DATE -> '"' + createDate() + '"';
      case TIMESTAMP ->
          random.nextInt(4) == 0
              ? createInteger(48)
              : "\"%s%s%02d:%02d:%02d%s%s\""
                  .formatted(
                      createDate(),
                      selectText("T", "T", " "),
                      random.nextInt(25),
                      random.nextInt(61),
                      random.nextInt(61),
                      ("." + random.nextInt(1 << 30, Integer.MAX_VALUE))
                          .substring(0, random.nextInt(9)),
                      selectText("Z", "Z", "", "+02:00", "-11:30", "+24:00"));
    };
  }

  private String createInteger(int bitCount) {
    long value = random.nextLong() >> (63 - random.nextInt(bitCount));
    return Long.toString(
        random.nextBoolean()
            ? value
            : Long.signum(value) * Long.highestOneBit(Math.abs(value)) - random.nextInt(2));
  }

  private String createNumber() {
    return switch (random.nextInt(6)) {
      case 0 -> Float.toString((float) random.nextGaussian());
      case 1 -> Double.toString(random.nextGaussian() * Math.pow(10, random.nextInt(-5, 9)));
      case 2 ->
          selectText(
              "0", "-0", "-0.0", "0e5", "1.5E1", "NaN", "16777217", "16777217.0", "1e-60", "1e60");
      default ->
          BigDecimal.valueOf(
                  random.nextLong() >> random.nextInt(64), random.nextInt(1 + random.nextInt(20)))
              .toPlainString();
    };
  }

  private String createDate() {
    return selectText(
        "2026-03-31", "2026-03-31", "2026-03-30", "2024-02-29", "2026-02-29", "0001-01-01");
  }

  private String createText() {
    return selectText(
        "",
        "",
        "plain text",
        "é",
        "語",
        "😀",
        "\\n",
        "\\\"",
        "\\\\",
        "\\u00e9",
        "\\ud83d\\ude00",
        "\\ud83d");
  }

  private String selectText(String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private byte[] mutateBytes(byte[] json) {
    if (random.nextInt(3) == 0) {
      json[json.length - 1 - random.nextInt(1 + random.nextInt(json.length))] =
          random.nextInt(3) == 0
              ? (byte) random.nextInt()
              : MUTATION_BYTES[random.nextInt(MUTATION_BYTES.length)];
    }
    return json;
  }
}
