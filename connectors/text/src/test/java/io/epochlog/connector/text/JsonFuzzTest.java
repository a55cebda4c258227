package io.epochlog.connector.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Preconditions;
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
import java.math.MathContext;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/** Compares the JSON parser with Jackson and the JDK. {@code -Dfuzz.count} sets the effort. */
class JsonFuzzTest {
  private static final int CASE_COUNT = Integer.getInteger("fuzz.count", 150_000);
  private static final JsonFactory FACTORY = new JsonFactory();
  private static final Schema SCHEMA =
      new Schema(
          List.of(
              new Column("s", ColumnType.STRING),
              new Column("i", ColumnType.INT64),
              new Column("f", ColumnType.FLOAT32),
              new Column("d", ColumnType.FLOAT64),
              new Column("b", ColumnType.BOOLEAN),
              new Column("amountinthecurrencyofthecard", ColumnType.createDecimal(30, 6)),
              new Column("j", ColumnType.JSON)),
          List.of());
  private static final FieldNames NAMES =
      new FieldNames(SCHEMA.columns().stream().map(Column::name).toList());
  private static final List<String> STRING_PARTS =
      List.of(
          "a",
          "plain text",
          "é",
          "語",
          "😀",
          "\\n",
          "\\\"",
          "\\\\",
          "\\/",
          "\\u00e9",
          "\\u0000",
          "\\u8A9e",
          "\\ud83d\\ude00",
          "\\ud83d",
          "}",
          "\177");
  private static final byte[] SYNTAX_BYTES = "{}[]\",:\\-+.eE0019 \t\nntfu".getBytes(UTF_8);

  private final Random random = new Random(1);
  private final RowBatch rows = new RowBatch(SCHEMA);
  private final JsonObjectParser parser = createParser();

  @Test
  void acceptsAndConvertsExactlyWhatJacksonDoes() {
    int acceptedCount = 0;
    for (int index = 0; index < CASE_COUNT; index++) {
      byte[] json = createRecord().getBytes(UTF_8);
      for (int count = random.nextInt(3); count > 0 && json.length > 1; count--) {
        json = mutateBytes(json);
      }
      Optional<List<Object>> expected = parseWithJackson(json);
      assertThat(parseRecord(json)).as("%s", new String(json, UTF_8)).isEqualTo(expected);
      acceptedCount += expected.isPresent() ? 1 : 0;
    }
    assertThat(acceptedCount).isBetween(CASE_COUNT / 10, CASE_COUNT * 9 / 10);
  }

  @Test
  void roundsNumbersNearTheMidpointOfTwoFloatsAsTheJdkDoes() {
    for (int index = 0; index < CASE_COUNT; index++) {
      float lower = random.nextFloat(0.01f, 1000);
      String text =
          new BigDecimal(((double) lower + Math.nextUp(lower)) / 2)
              .round(new MathContext(random.nextInt(7, 20)))
              .toString();
      assertThat(
              parseRecord("{\"f\":%1$s,\"d\":%1$s}".formatted(text).getBytes(UTF_8)).orElseThrow())
          .as(text)
          .containsSequence(Float.parseFloat(text), Double.parseDouble(text));
    }
  }

  @ParameterizedTest
  @CsvSource({"j, [, nesting levels", "other, {\"a\":, nesting levels", "d, 1, 1000 characters"})
  void refusesValueBeyondALimit(String name, String repeatedText, String expectedError) {
    byte[] json = ("{\"" + name + "\":" + repeatedText.repeat(5_000_000)).getBytes(UTF_8);
    assertThatThrownBy(() -> parser.parseObject(rows.beginRow(), json, 0, json.length))
        .isInstanceOf(InputException.class)
        .hasMessageContaining(expectedError);
  }

  private static JsonObjectParser createParser() {
    FieldMapping mapping =
        FieldMapping.parse(
            ConnectorOptions.create("file", Path.of(".")).withOption("unknown_fields", "ignore"));
    return new JsonObjectParser(
        SCHEMA,
        mapping.createTarget(SCHEMA, FieldPath.VALUE_ROOT),
        mapping.times(),
        Conventions.NONE,
        "");
  }

  /** Surrounds the record with bytes that would change the result if the parser read them. */
  private Optional<List<Object>> parseRecord(byte[] json) {
    byte[] buffer = new byte[3 + json.length + random.nextInt(3) * random.nextInt(20)];
    for (int index = 0; index < buffer.length; index++) {
      buffer[index] = SYNTAX_BYTES[random.nextInt(SYNTAX_BYTES.length)];
    }
    System.arraycopy(json, 0, buffer, 3, json.length);
    rows.clear();
    try {
      RowBuilder row = rows.beginRow();
      if (!parser.parseObject(row, buffer, 3, 3 + json.length)) {
        return Optional.empty();
      }
      row.endRow(Operation.INSERT, 0);
    } catch (InputException | InvalidValueException e) {
      return Optional.empty();
    }
    return Optional.of(
        IntStream.range(0, SCHEMA.getColumnCount())
            .mapToObj(column -> rows.getColumn(column).getObject(0))
            .toList());
  }

  private static Optional<List<Object>> parseWithJackson(byte[] json) {
    String text = new String(json, UTF_8);
    Object[] values = new Object[SCHEMA.getColumnCount()];
    Set<Integer> seenColumns = new HashSet<>();
    try (JsonParser tokens = FACTORY.createParser(ObjectReadContext.empty(), text)) {
      Preconditions.checkArgument(
          Arrays.equals(text.getBytes(UTF_8), json)
              && tokens.nextToken() == JsonToken.START_OBJECT);
      for (String name = tokens.nextName(); name != null; name = tokens.nextName()) {
        int column = NAMES.findColumn(checkUnicode(name));
        Preconditions.checkArgument(column < 0 || seenColumns.add(column));
        if (tokens.nextToken() != JsonToken.VALUE_NULL && column >= 0) {
          values[column] = convertValue(tokens, SCHEMA.getColumn(column).type(), text);
        }
        tokens.skipChildren();
      }
      Preconditions.checkArgument(tokens.nextToken() == null);
      return Optional.of(Arrays.asList(values));
    } catch (JacksonException | IllegalArgumentException | ArithmeticException e) {
      return Optional.empty();
    }
  }

  private static Object convertValue(JsonParser tokens, ColumnType type, String text) {
    return switch (type.kind()) {
      case STRING -> {
        Preconditions.checkArgument(tokens.currentToken() == JsonToken.VALUE_STRING);
        yield checkUnicode(tokens.getString());
      }
      case BOOLEAN -> tokens.getBooleanValue();
      case JSON -> {
        int start = (int) tokens.currentTokenLocation().getCharOffset();
        tokens.skipChildren().finishToken();
        yield text.substring(start, (int) tokens.currentLocation().getCharOffset());
      }
      default -> {
        Preconditions.checkArgument(tokens.currentToken().isNumeric());
        yield convertNumber(tokens.getString(), type);
      }
    };
  }

  private static Number convertNumber(String text, ColumnType type) {
    if (type.equals(ColumnType.FLOAT32) || type.equals(ColumnType.FLOAT64)) {
      Number value = Double.valueOf(text);
      if (type.equals(ColumnType.FLOAT32)) {
        value = Float.valueOf(text);
      }
      Preconditions.checkArgument(
          Double.isFinite(value.doubleValue())
              && (value.doubleValue() != 0 || text.matches("[-0.]+([eE].*)?")));
      return value;
    }
    BigDecimal value = new BigDecimal(text).stripTrailingZeros();
    Preconditions.checkArgument(
        value.scale() <= type.scale() && (long) value.precision() - value.scale() <= 24);
    return type.equals(ColumnType.INT64)
        ? (Number) value.longValueExact()
        : value.setScale(type.scale());
  }

  private static String checkUnicode(String text) {
    Preconditions.checkArgument(UTF_8.newEncoder().canEncode(text));
    return text;
  }

  private String createRecord() {
    List<String> values =
        List.of(
            createString(),
            Long.toString(random.nextLong() >> random.nextInt(64)),
            createNumber(),
            createNumber(),
            Boolean.toString(random.nextBoolean()),
            BigDecimal.valueOf(random.nextLong() >> random.nextInt(64), random.nextInt(7))
                .toString(),
            createValue(3));
    List<String> fields = new ArrayList<>();
    for (int column = 0; column < values.size(); column++) {
      if (random.nextInt(3) > 0) {
        fields.add(
            "\"%s\"%s%s"
                .formatted(
                    SCHEMA.getColumn(column).name(),
                    random.nextInt(5) == 0 ? " : " : ":",
                    random.nextInt(20) == 0 ? createValue(1) : values.get(column)));
      }
    }
    if (random.nextBoolean()) {
      fields.add(createString() + ":" + createValue(2));
      Collections.shuffle(fields, random);
    }
    return "{" + String.join(random.nextBoolean() ? "," : " ,\r\n", fields) + "}";
  }

  private String createValue(int depth) {
    return switch (random.nextInt(depth == 0 ? 3 : 5)) {
      case 0 -> createString();
      case 1 -> createNumber();
      case 2 -> List.of("true", "false", "null").get(random.nextInt(3));
      case 3 -> joinParts(() -> createValue(depth - 1), ",", "[", "]");
      default -> joinParts(() -> createString() + ":" + createValue(depth - 1), ", ", "{", "}");
    };
  }

  private String createNumber() {
    return switch (random.nextInt(4)) {
      case 0 -> Float.toString((float) random.nextGaussian());
      case 1 -> Double.toString(random.nextGaussian() * Math.pow(10, random.nextInt(-47, 41)));
      case 2 -> List.of("0", "-0", "-0.0", "0e5", "1.5e1", "100e-2").get(random.nextInt(6));
      default ->
          BigDecimal.valueOf(random.nextLong() >> random.nextInt(64), random.nextInt(22))
              .toPlainString();
    };
  }

  private String createString() {
    return joinParts(() -> STRING_PARTS.get(random.nextInt(STRING_PARTS.size())), "", "\"", "\"");
  }

  private String joinParts(Supplier<String> parts, String delimiter, String prefix, String suffix) {
    return Stream.generate(parts)
        .limit(random.nextInt(4))
        .collect(Collectors.joining(delimiter, prefix, suffix));
  }

  private byte[] mutateBytes(byte[] json) {
    int index = random.nextInt(json.length);
    byte[] inserted = {
      random.nextInt(4) == 0
          ? (byte) random.nextInt()
          : SYNTAX_BYTES[random.nextInt(SYNTAX_BYTES.length)]
    };
    int restStart = random.nextInt(8) == 0 ? json.length : index + random.nextInt(2);
    return Bytes.concat(
        Arrays.copyOf(json, index),
        Arrays.copyOf(inserted, random.nextInt(2)),
        Arrays.copyOfRange(json, restStart, json.length));
  }
}
