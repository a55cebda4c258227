package io.epochlog.connector.format;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.epochlog.testing.SchemaRegistryServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.EncoderFactory;
import org.apache.avro.util.RandomData;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AvroFormatTest {
  @AutoClose private final SchemaRegistryServer registry = new SchemaRegistryServer(null);

  AvroFormatTest() throws IOException {}

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
      'int' @ -7 @ int8 @ |-7
      'int' @ 4111 @ int8 @ out of range
      'long' @ 4111 @ string @ got an integer
      'long' @ 4111 @ timestamp @ set timestamp_unit
      'int' @ 4111 @ date @ got an integer
      'string' @ '4111' @ int64 @ got a string
      'double' @ 4111.5 @ decimal(9,2) @ got a floating-point
      'double' @ 4111e60 @ float32 @ within range
      'double' @ 0.1 @ float64 @ |0.1
      'boolean' @ true @ boolean @ |true
      'bytes' @ 'ab' @ bytes @ |6162
      'bytes' @ '4111' @ string @ got 4 bytes
      ['null','string'] @ {'string':'é😀'} @ string @ |é😀
      ['string','null'] @ null @ string @ |null
      {'type':'enum','name':'E','symbols':['A','B']} @ 'B' @ string @ |B
      {'type':'int','logicalType':'date'} @ 1 @ date @ |1970-01-02
      {'type':'int','logicalType':'date'} @ 4111 @ timestamp @ got a date
      {'type':'int','logicalType':'time-millis'} @ 1500 @ string @ |00:00:01.5
      {'type':'long','logicalType':'timestamp-millis'} @ -1 @ timestamp @ |1969-12-31T23:59:59.999Z
      {'type':'long','logicalType':'local-timestamp-micros'} @ 0 @ timestamp @ |1969-12-31T15:00:00Z
      {'type':'long','logicalType':'timestamp-nanos'} @ 4111 @ timestamp @ truncate_nanoseconds
      {'type':'bytes','logicalType':'decimal','precision':5,'scale':2} @ 'ÿ8' @ decimal(9,3) @ |-2.000
      {'type':'bytes','logicalType':'decimal','precision':5,'scale':2} @ 'a' @ decimal(9,1) @ fractional
      {'type':'fixed','name':'U','size':16} @ 'aaaabbccddeeeeee' @ uuid @ |61616161-6262-6363-6464-656565656565
      {'type':'map','values':{'type':'array','items':['null','int']}} @ {'a':[{'int':1},null]} @ json @ |{"a":[1,null]}
      {'type':'array','items':'int'} @ [4111] @ string @ got the type array
      """)
  void convertsOrRefusesEachType(String type, String value, String columnType, String expected)
      throws IOException {
    DecoderFixture fixture = createFixture("v " + columnType).setOption("time_zone", "Asia/Tokyo");
    assertThat(
            fixture.decodeRecord(
                null, encodeRecord("{'name':'v','type':" + type + "}", "'v':" + value)))
        .contains(expected)
        .doesNotContain("4111");
  }

  @Test
  void followsTheEvolutionOfTheSchema() throws IOException {
    DecoderFixture fixture = createFixture("amount int64", "note string");
    assertThat(
            fixture.decodeRecord(
                null, encodeRecord("{'name':'amount','type':'int'}", "'amount':5")))
        .isEqualTo("INSERT 1|5|null");
    assertThat(
            fixture.decodeRecord(
                null,
                encodeRecord(
                    "{'name':'Note','type':'string'},{'name':'cents','aliases':['amount'],'type':'long'}",
                    "'Note':'n','cents':6")))
        .isEqualTo("INSERT 1|6|n");
    String added = "{'name':'pan','type':['null','string']},{'name':'amount','type':'long'}";
    assertThat(fixture.decodeRecord(null, encodeRecord(added, "'pan':null,'amount':7")))
        .isEqualTo("INSERT 1|7|null");
    byte[] withValue = encodeRecord(added, "'pan':{'string':'4111'},'amount':8");
    assertThat(fixture.decodeRecord(null, withValue))
        .contains("unknown field \"pan\"", "ignore_fields")
        .doesNotContain("4111");
    assertThat(fixture.setOption("ignore_fields", "pan").decodeRecord(null, withValue))
        .isEqualTo("INSERT 1|8|null");
  }

  @Test
  void resolvesReferencesAndNestedPaths() {
    registry.registerSchema(
        "types/tier", "AVRO", "{\"type\":\"enum\",\"name\":\"Tier\",\"symbols\":[\"A\",\"B\"]}");
    registry.registerSchema(
        "card",
        "AVRO",
        "{'type':'record','name':'Card','fields':[{'name':'tier','type':'Tier'}]}"
            .replace('\'', '"'),
        "types/tier");
    int id =
        registry.registerSchema(
            "events",
            "AVRO",
            formatSchema(
                "{'name':'cards','type':{'type':'array','items':'Card'}},{'name':'tags','type':{'type':'map','values':'Tier'}}"),
            "card",
            "types/tier");
    DecoderFixture fixture =
        createFixture("tier string cards[1].tier", "cards json", "tag string tags.k");
    assertThat(
            fixture.decodeRecord(
                null,
                SchemaRegistryServer.addHeader(
                    id, new byte[] {2, 1, 2, 0, 2, 2, 0, 2, 2, 'k', 0, 0})))
        .isEqualTo("INSERT 1|B|[{\"tier\":\"A\"},{\"tier\":\"B\"}]|A");
  }

  @Test
  void deletesByARecordAPrimitiveOrATextKey() throws IOException {
    DecoderFixture fixture = createFixture();
    byte[] primitive =
        SchemaRegistryServer.addHeader(
            registry.registerSchema("key", "AVRO", "\"long\""), new byte[] {2});
    for (byte[] key :
        List.of(
            encodeRecord("{'name':'x','type':'null'}", "'x':null"), primitive, new byte[] {'1'})) {
      assertThat(fixture.decodeRecord(key, null)).isEqualTo("DELETE 1");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
      'string' @ feffffff0f @ 1 @ unexpected end
      'string' @ 01 @ 1 @ unexpected end
      'long' @ ff @ 20 @ malformed
      'int' @ 00 @ 2 @ length does not agree
      {'type':'array','items':'null'} @ feffffffff0f @ 1 @ values for each byte
      ['null','Event'] @ 02 @ 1000000 @ nesting levels
      """)
  void refusesMalformedAndOversizedData(String type, String hex, int repeatCount, String expected) {
    int id =
        registry.registerSchema("events", "AVRO", formatSchema("{'name':'v','type':" + type + "}"));
    byte[] value =
        SchemaRegistryServer.addHeader(id, HexFormat.of().parseHex("02" + hex.repeat(repeatCount)));
    assertThat(createFixture("v json").decodeRecord(null, value)).contains("rejected", expected);
    assertThat(createFixture().setOption("ignore_fields", "v").decodeRecord(null, value))
        .contains("rejected", expected);
  }

  /** The size of a frame depends on the compiler, so the stack must not grow with the depth. */
  @Test
  void readsTheDeepestValueWithoutRecursion() throws Exception {
    String field = "{'name':'v','type':['null',{'type':'map','values':'Event'}]}";
    int id = registry.registerSchema("events", "AVRO", formatSchema(field));
    int mapCount = 249;
    String hex = "0202026b02".repeat(mapCount) + "00" + "00".repeat(mapCount);
    byte[] value = SchemaRegistryServer.addHeader(id, HexFormat.of().parseHex("02" + hex));
    for (DecoderFixture fixture :
        List.of(createFixture("v json"), createFixture().setOption("ignore_fields", "v"))) {
      String expected = fixture.decodeRecord(null, value);
      FutureTask<String> decoding = new FutureTask<>(() -> fixture.decodeRecord(null, value));

      Thread.ofPlatform().stackSize(176 << 10).start(decoding);

      assertThat(decoding.get()).startsWith("INSERT").isEqualTo(expected);
    }
  }

  @Test
  void refusesValueWhoseJsonExceedsTheRowLimit() {
    String item =
        "{'type':'record','name':'I','fields':[{'name':'" + "n".repeat(2000) + "','type':'null'}]}";
    int id =
        registry.registerSchema(
            "events",
            "AVRO",
            formatSchema("{'name':'v','type':{'type':'array','items':" + item + "}}"));
    assertThat(
            createFixture("v json")
                .decodeRecord(
                    null,
                    SchemaRegistryServer.addHeader(id, HexFormat.of().parseHex("02feff0300"))))
        .contains("as JSON, the value exceeds");
  }

  @Test
  void agreesWithTheLibraryOnRandomAndMutatedData() throws IOException {
    String text =
        formatSchema(
            """
        {'name':'s','type':['null','string']},{'name':'i','type':'int'},
        {'name':'ignored','type':{'type':'map','values':{'type':'array','items':['double','bytes','boolean']}}},
        {'name':'f','type':'float'},{'name':'list','type':{'type':'array','items':'long'}},
        {'name':'e','type':{'type':'enum','name':'E','symbols':['A','B']}},{'name':'b','type':'boolean'},{'name':'d','type':['double','null']}
        """);
    Schema schema = new Schema.Parser().parse(text);
    int id = registry.registerSchema("events", "AVRO", text);
    DecoderFixture fixture =
        createFixture(
                "s string",
                "i int32",
                "f float32",
                "list json",
                "e string",
                "b boolean",
                "d float64")
            .setOption("ignore_fields", "ignored");
    Random random = new Random(1);
    GenericDatumReader<GenericRecord> library = new GenericDatumReader<>(schema);
    int acceptedCount = 0;
    for (Object datum : new RandomData(schema, Integer.getInteger("fuzz.count", 20_000), 1L)) {
      byte[] valid = encodeDatum(schema, datum);
      assertThat(fixture.decodeRecord(null, SchemaRegistryServer.addHeader(id, valid)))
          .isEqualTo(decodeWithLibrary(library, valid));
      byte[] mutated = DecoderFixture.mutateBytes(valid, random);
      String actual = fixture.decodeRecord(null, SchemaRegistryServer.addHeader(id, mutated));
      // The library also accepts invalid UTF-8 and booleans, and trailing bytes.
      if (!actual.startsWith("rejected")) {
        assertThat(mutated).hasSameSizeAs(valid);
        assertThat(actual).isEqualTo(decodeWithLibrary(library, mutated));
        acceptedCount++;
      }
    }
    assertThat(acceptedCount).isGreaterThan(1000);
  }

  private static String decodeWithLibrary(GenericDatumReader<GenericRecord> reader, byte[] payload)
      throws IOException {
    GenericRecord record = reader.read(null, DecoderFactory.get().binaryDecoder(payload, null));
    return Stream.of("id", "s", "i", "f", "list", "e", "b", "d")
        .map(record::get)
        .map(value -> value instanceof List ? value.toString().replace(" ", "") : "" + value)
        .collect(joining("|", "INSERT ", ""));
  }

  private DecoderFixture createFixture(String... columns) {
    return new DecoderFixture(Lists.asList("id int64", columns).toArray(String[]::new))
        .setRegistry("avro", registry);
  }

  private static String formatSchema(String fields) {
    return ("{'type':'record','name':'Event','fields':[{'name':'id','type':'long'},"
            + fields
            + "]}")
        .replace('\'', '"');
  }

  /** Registers a schema of an id and {@code fields}, and encodes values in Avro's JSON encoding. */
  private byte[] encodeRecord(String fields, String values) throws IOException {
    Schema schema = new Schema.Parser().parse(formatSchema(fields));
    Object datum =
        new GenericDatumReader<>(schema)
            .read(
                null,
                DecoderFactory.get()
                    .jsonDecoder(schema, ("{'id':1," + values + "}").replace('\'', '"')));
    return SchemaRegistryServer.addHeader(
        registry.registerSchema("events", "AVRO", formatSchema(fields)),
        encodeDatum(schema, datum));
  }

  private static byte[] encodeDatum(Schema schema, Object datum) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    new GenericDatumWriter<>(schema)
        .write(datum, EncoderFactory.get().directBinaryEncoder(bytes, null));
    return bytes.toByteArray();
  }
}
