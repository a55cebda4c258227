package io.epochlog.connector.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.connector.text.FieldPath;
import io.epochlog.connector.text.InputException;
import io.epochlog.core.row.InvalidValueException;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.row.RowBuilder;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.apache.avro.io.BinaryEncoder;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.EncoderFactory;
import org.junit.jupiter.api.Test;

/** Compares Avro's fast path with the general path, and the numbers with the library's. */
class AvroFastPathTest {
  /** Stands for a field without a column. */
  private static final String IGNORED = "int16";

  private static final List<String> FIELD_TYPES =
      List.of(
          "'int'",
          "'long'",
          "'float'",
          "'double'",
          "'string'",
          "'boolean'",
          "'bytes'",
          "{'type':'long','logicalType':'timestamp-micros'}",
          "{'type':'int','logicalType':'date'}",
          "{'type':'long','logicalType':'timestamp-millis'}");
  private static final List<String> COLUMN_TYPES =
      List.of(
          "int8",
          "int32",
          "int64",
          "float32",
          "float64",
          "string",
          "uuid",
          "timestamp",
          "json",
          "boolean",
          "bytes",
          IGNORED);

  private final Random random = new Random(1);

  @Test
  void givesTheRowsAndErrorsOfTheGeneralPath() throws IOException {
    int acceptedCount = 0;
    for (String fieldType : FIELD_TYPES) {
      for (String columnType : COLUMN_TYPES) {
        String other = fieldType.equals("'bytes'") ? "'string'" : "'bytes'";
        for (String form : List.of("T", "['null',T]", "[" + other + ",'null',T]")) {
          Schema schema =
              new Schema(List.of(new Column("v", ColumnType.parse(columnType))), List.of());
          AvroDecoder decoder = createDecoder(schema, form.replace("T", fieldType));
          AvroDecoder generalDecoder = createDecoder(schema, form.replace("T", fieldType));
          generalDecoder.disableFastPath();
          RowBatch rows = new RowBatch(schema);
          for (int index = 0; index < 1000; index++) {
            byte[] data = createDatum(form.startsWith("["));
            String expected = decodeDatum(generalDecoder, rows, data);
            assertThat(decodeDatum(decoder, rows, data)).isEqualTo(expected);
            acceptedCount += rows.getRowCount();
          }
        }
      }
    }
    assertThat(acceptedCount).isGreaterThan(5000);
  }

  @Test
  void readsTheNumbersThatTheLibraryReads() throws Exception {
    for (int index = 0; index < 50_000; index++) {
      byte[] data = Arrays.copyOf(createDatum(false), random.nextInt(16));
      assertThat(formatResult(new AvroInput(data, 0, data.length)::readInt))
          .isEqualTo(formatResult(DecoderFactory.get().binaryDecoder(data, null)::readInt));
      assertThat(formatResult(new AvroInput(data, 0, data.length)::readLong))
          .isEqualTo(formatResult(DecoderFactory.get().binaryDecoder(data, null)::readLong));
    }
  }

  private static String formatResult(Callable<Number> reader) throws Exception {
    try {
      return reader.call().toString();
    } catch (IOException _) {
      return "rejected";
    }
  }

  private static AvroDecoder createDecoder(Schema schema, String fieldType) {
    boolean isIgnored = schema.getColumn(0).type().equals(ColumnType.parse(IGNORED));
    RecordFormat format =
        RecordFormat.parse(
            ConnectorOptions.create("kafka", Path.of(".")).withOption("ignore_fields", "w"));
    String text =
        "{'type':'record','name':'R','fields':[{'name':'%s','type':%s}]}"
            .formatted(isIgnored ? "w" : "v", fieldType);
    return new AvroDecoder(
        new org.apache.avro.Schema.Parser().parse(text.replace('\'', '"')),
        format.getMapping().createTarget(schema, FieldPath.VALUE_ROOT),
        new ColumnWriter(schema, format));
  }

  private static String decodeDatum(AvroDecoder decoder, RowBatch rows, byte[] data) {
    rows.clear();
    try {
      RowBuilder row = rows.beginRow();
      byte[] padded = Arrays.copyOf(data, data.length + 9);
      Arrays.fill(padded, data.length, padded.length, (byte) (Arrays.hashCode(data) & 0x83));
      decoder.decodePayload(row, padded, 0, data.length);
      row.endRow(Operation.INSERT, 0);
    } catch (InputException | InvalidValueException e) {
      return e.toString();
    }
    return Arrays.deepToString(new Object[] {rows.getColumn(0).getObject(0)});
  }

  private byte[] createDatum(boolean isUnion) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    BinaryEncoder encoder = EncoderFactory.get().directBinaryEncoder(bytes, null);
    if (isUnion) {
      encoder.writeIndex(random.nextInt(3));
    }
    switch (random.nextInt(7)) {
      case 4 -> encoder.writeBoolean(random.nextBoolean());
      case 0 -> encoder.writeFloat(Float.intBitsToFloat(random.nextInt()));
      case 1 -> encoder.writeDouble(Double.longBitsToDouble(random.nextLong()));
      case 2 -> encoder.writeString(new UUID(random.nextLong(), random.nextLong()).toString());
      case 3 -> encoder.writeBytes("aé".repeat(random.nextInt(30)).getBytes(UTF_8));
      default -> encoder.writeLong(random.nextLong() >> random.nextInt(64));
    }
    return random.nextInt(3) == 0
        ? DecoderFixture.mutateBytes(bytes.toByteArray(), random)
        : bytes.toByteArray();
  }
}
