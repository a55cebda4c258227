package io.epochlog.connector.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.connector.text.FieldPath;
import io.epochlog.connector.text.InputException;
import io.epochlog.connector.text.PayloadRun;
import io.epochlog.core.row.InvalidValueException;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.row.RowBuilder;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.avro.io.BinaryEncoder;
import org.apache.avro.io.EncoderFactory;
import org.junit.jupiter.api.Test;

/** Compares runs of random records, some of them invalid, with the general path. */
class AvroRunTest {
  private record FieldType(String avroType, String columnType, int valueBits) {}

  private static final List<FieldType> FIELD_TYPES =
      List.of(
          new FieldType("'int'", "int8", 8),
          new FieldType("'int'", "int64", 32),
          new FieldType("'long'", "int16", 16),
          new FieldType("'long'", "int32", 32),
          new FieldType("'long'", "int64", 64),
          new FieldType("'float'", "float32", 0),
          new FieldType("'double'", "float64", 0),
          new FieldType("'boolean'", "boolean", 0),
          new FieldType("'string'", "string", 0),
          new FieldType("'string'", "uuid", 0),
          new FieldType("'bytes'", "bytes", 0),
          new FieldType("{'type':'enum','name':'NAME','symbols':['A','null','C']}", "string", 0),
          new FieldType("{'type':'int','logicalType':'date'}", "date", 21),
          new FieldType("{'type':'long','logicalType':'timestamp-micros'}", "timestamp", 64),
          new FieldType("{'type':'long','logicalType':'timestamp-millis'}", "timestamp", 53),
          new FieldType(
              "{'type':'bytes','logicalType':'decimal','precision':38,'scale':2}",
              "decimal(9,2)",
              30),
          new FieldType(
              "{'type':'bytes','logicalType':'decimal','precision':38,'scale':4}",
              "decimal(30,4)",
              64));

  private final Random random = new Random(1);

  @Test
  void givesTheRowsOfTheGeneralPath() throws IOException {
    long runRowCount = 0;
    long validCount = 0;
    for (int round = 0; round < 1500; round++) {
      List<FieldType> types = new ArrayList<>();
      List<String> fields = new ArrayList<>();
      List<Column> columns = new ArrayList<>(List.of(new Column("unmapped", ColumnType.STRING)));
      for (int index = random.nextInt(6); index >= 0; index--) {
        FieldType type = FIELD_TYPES.get(random.nextInt(FIELD_TYPES.size()));
        String name = (index > 0 && random.nextInt(4) == 0 ? "ignored" : "v") + index;
        String form = List.of("T", "['null',T]", "[T,'null']").get(random.nextInt(3));
        types.add(type);
        fields.add(
            "{'name':'%s','type':%s}"
                .formatted(name, form.replace("T", type.avroType().replace("NAME", "E" + index))));
        if (name.startsWith("v")) {
          columns.add(new Column(name, ColumnType.parse(type.columnType())));
        }
      }
      Schema schema = new Schema(columns, List.of());
      org.apache.avro.Schema avro =
          new org.apache.avro.Schema.Parser()
              .parse(
                  "{'type':'record','name':'R','fields':[%s]}"
                      .formatted(String.join(",", fields))
                      .replace('\'', '"'));
      ByteArrayOutputStream data = new ByteArrayOutputStream();
      int[] offsets = new int[101];
      for (int index = 1; index < offsets.length; index++) {
        byte[] record = encodeRecord(avro, types);
        data.writeBytes(
            random.nextInt(20) == 0 ? DecoderFixture.mutateBytes(record, random) : record);
        offsets[index] = data.size();
      }
      data.writeBytes(new byte[PayloadRun.PADDING_BYTES]);
      RowBatch expected = new RowBatch(schema);
      RowBatch actual = new RowBatch(schema);
      AvroDecoder general = createDecoder(avro, schema);
      general.disableFastPath();
      for (int index = 0; index + 1 < offsets.length; index++) {
        appendRecord(general, data.toByteArray(), offsets, index, expected);
      }

      runRowCount += appendRuns(createDecoder(avro, schema), data.toByteArray(), offsets, actual);

      assertThat(formatRows(actual)).as("%s", avro).isEqualTo(formatRows(expected));
      validCount += expected.getRowCount();
    }
    assertThat(validCount).isBetween(100_000L, 148_000L);
    assertThat(runRowCount).isGreaterThan(validCount * 97 / 100);
  }

  /** Returns the number of rows that runs have appended. */
  private static int appendRuns(AvroDecoder decoder, byte[] data, int[] offsets, RowBatch rows) {
    PayloadRun run = new PayloadRun();
    int rowCount = 0;
    int index = 0;
    while (index + 1 < offsets.length) {
      run.startRun(data);
      for (int next = index; next + 1 < offsets.length; next++) {
        assertThat(run.tryAddValue(offsets[next], offsets[next + 1] - offsets[next])).isTrue();
      }
      rows.reserveRows(run.getCount());
      decoder.decodeRun(run, rows);
      rows.commitRows(run.getCount());
      rowCount += run.getCount();
      index += run.getCount();
      if (index + 1 < offsets.length) {
        appendRecord(decoder, data, offsets, index++, rows);
      }
    }
    return rowCount;
  }

  private static void appendRecord(
      AvroDecoder decoder, byte[] data, int[] offsets, int index, RowBatch rows) {
    try {
      RowBuilder row = rows.beginRow();
      decoder.decodePayload(row, data, offsets[index], offsets[index + 1]);
      row.endRow(Operation.INSERT, 0);
    } catch (InputException | InvalidValueException _) {
      // A rejected record has no row.
    }
  }

  private static List<String> formatRows(RowBatch rows) {
    return IntStream.range(0, rows.getRowCount())
        .mapToObj(
            row ->
                Arrays.deepToString(
                    IntStream.range(0, rows.getSchema().getColumnCount())
                        .mapToObj(column -> rows.getColumn(column).getObject(row))
                        .toArray()))
        .toList();
  }

  private static AvroDecoder createDecoder(org.apache.avro.Schema avro, Schema schema) {
    String[] ignoredFields =
        IntStream.range(1, 6).mapToObj(index -> "ignored" + index).toArray(String[]::new);
    RecordFormat format =
        RecordFormat.parse(
            ConnectorOptions.create("kafka", Path.of("."))
                .withOption("ignore_fields", ignoredFields));
    return new AvroDecoder(
        avro,
        format.getMapping().createTarget(schema, FieldPath.VALUE_ROOT),
        new ColumnWriter(schema, format));
  }

  private byte[] encodeRecord(org.apache.avro.Schema avro, List<FieldType> types)
      throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    BinaryEncoder encoder = EncoderFactory.get().directBinaryEncoder(bytes, null);
    for (org.apache.avro.Schema.Field field : avro.getFields()) {
      org.apache.avro.Schema type = field.schema();
      if (type.isUnion()) {
        int nullIndex = type.getIndexNamed("null");
        int branch = random.nextInt(5) == 0 ? nullIndex : 1 - nullIndex;
        encoder.writeIndex(branch);
        type = type.getTypes().get(branch);
      }
      writeValue(type.getType(), types.get(field.pos()), encoder);
    }
    return bytes.toByteArray();
  }

  private void writeValue(org.apache.avro.Schema.Type type, FieldType field, BinaryEncoder encoder)
      throws IOException {
    int bitCount = random.nextInt(50) == 0 ? Long.SIZE : Math.max(1, field.valueBits());
    long number = random.nextLong() >> (Long.SIZE - 1 - random.nextInt(bitCount));
    String uuid = new UUID(random.nextLong(), random.nextLong()).toString();
    switch (type) {
      case NULL -> {}
      case BOOLEAN -> encoder.writeBoolean(random.nextBoolean());
      case FLOAT -> encoder.writeFloat(Float.intBitsToFloat(random.nextInt()));
      case DOUBLE -> encoder.writeDouble(Double.longBitsToDouble(random.nextLong()));
      case ENUM -> encoder.writeEnum(random.nextInt(3));
      case BYTES -> encoder.writeBytes(BigInteger.valueOf(number).toByteArray());
      case STRING ->
          encoder.writeString(
              field.columnType().equals("uuid")
                  ? List.of(uuid, uuid.toUpperCase(Locale.ROOT), uuid.replace("-", ""))
                      .get(random.nextInt(3))
                  : "aé".repeat(random.nextInt(30)));
      default -> encoder.writeLong(number);
    }
  }
}
