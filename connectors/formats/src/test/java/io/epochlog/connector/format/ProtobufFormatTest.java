package io.epochlog.connector.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.Any;
import com.google.protobuf.ByteString;
import io.epochlog.testing.SchemaRegistryServer;
import java.io.IOException;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProtobufFormatTest {
  @AutoClose private final SchemaRegistryServer registry = new SchemaRegistryServer(null);

  ProtobufFormatTest() throws IOException {}

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      textBlock =
          """
      int32 v = 2; @ '' @ int32 @ 1|0
      optional int32 v = 2; @ '' @ int32 @ 1|null
      optional sint64 v = 2; @ 1003 @ int64 @ 1|-2
      uint32 v = 2; @ 10ffffffff0f @ int64 @ 1|4294967295
      uint32 v = 2; @ 10ffffffff0f @ int32 @ out of range
      fixed64 v = 2; @ 11ffffffffffffffff @ decimal(20) @ 1|18446744073709551615
      fixed64 v = 2; @ 11ffffffffffffffff @ int64 @ within 64 bits
      string v = 2 [(confluent.field_meta) = {doc: "x"}]; @ 1202c3a9 @ string @ 1|é
      string v = 2; @ 1201ff @ string @ invalid Protobuf
      string v = 2; @ 120561 @ string @ invalid Protobuf
      string v = 2; @ 0c120161 @ string @ invalid Protobuf
      oneof o { string v = 2; string ignored = 3; } @ 1201611a0162 @ string @ 1|null
      enum E { A = 0; B = 1; } E v = 2; @ 1001 @ string @ 1|B
      enum E { A = 0; B = 1; } E v = 2; @ 1009 @ string @ has no name
      enum E { A = 0; B = 1; } E v = 2; @ 1009 @ int8 @ 1|9
      google.protobuf.Int64Value v = 2; @ 1200 @ int64 @ 1|0
      google.protobuf.Timestamp v = 2; @ 1205080110e807 @ timestamp @ 1|1970-01-01T00:00:01.000001Z
      google.protobuf.Timestamp v = 2; @ 12021001 @ timestamp @ truncate_nanoseconds
      google.type.Date v = 2; @ 120708ea0f1003181f @ date @ 1|2026-03-31
      confluent.type.Decimal v = 2; @ 12060a0204d21802 @ decimal(9,2) @ 1|12.34
      google.type.Money v = 2; @ 12021005 @ int64 v.units @ 1|5
      google.type.Money v = 2; @ 12021805 @ int64 v.units @ in "v": unknown field "nanos"
      repeated google.type.Money v = 2; @ 12021005 @ json @ 1|[{"currency_code":"","units":"5","nanos":0}]
      google.type.PostalAddress v = 2; @ 120412024348 @ string v.region_code @ 1|CH
      repeated int32 v = 2; @ 120201021003 @ json @ 1|[1,2,3]
      map<string, bytes> v = 2; @ 12060a016b120161 @ json @ 1|{"k":"YQ=="}
      map<string, string> v = 2; @ 12060a016b120161 @ string v.k @ 1|a
      int32 v = 2; string pan = 3; @ '' @ int32 @ 1|0
      int32 v = 2; string pan = 3; @ 1a0161 @ int32 @ unknown field "pan"
      int32 v = 2; @ 1a0161 @ int32 @ its registered schema lacks
      Missing v = 2; @ '' @ json @ cannot parse schema 1
      """)
  void convertsOrRefusesEachType(String fields, String hex, String column, String expected) {
    assertThat(
            createFixture("v " + column)
                .decodeRecord(null, encodeRecord(registerFields(fields), "000801" + hex)))
        .contains(expected);
  }

  @Test
  void followsMessageIndexesAndReferences() {
    registry.registerSchema(
        "base/card.proto",
        "PROTOBUF",
        "syntax = \"proto3\"; package base; message Card { string token = 1; }");
    registry.registerSchema(
        "all.proto",
        "PROTOBUF",
        "syntax = \"proto3\"; import public \"base/card.proto\";",
        "base/card.proto");
    int id =
        registry.registerSchema(
            "events",
            "PROTOBUF",
            """
        import "all.proto";
        enum Unused { A = 0; }
        message First { optional int64 id = 5; }
        message Second {
          map<string, int32> counts = 1;
          message Other {}
          message Inner { required int64 id = 1; optional base.Card card = 2; optional int32 tier = 3 [default = 7]; }
        }
        """,
            "all.proto");
    DecoderFixture fixture = createFixture("token string card.token", "tier int32");
    assertThat(fixture.decodeRecord(null, encodeRecord(id, "040202" + "080912030a0174")))
        .isEqualTo("INSERT 9|t|7");
    assertThat(fixture.decodeRecord(null, encodeRecord(id, "0200" + "2804")))
        .isEqualTo("INSERT 4|null|null");
    assertThat(fixture.decodeRecord(null, encodeRecord(id, "040202" + "1807")))
        .contains("required field");
    for (String indexes : List.of("0204", "01", "040204", "feffffff0f0200020202")) {
      assertThat(fixture.decodeRecord(null, encodeRecord(id, indexes))).contains("message indexes");
    }
  }

  @Test
  void readsEscapesInDefaultsAsBytes() {
    int id =
        registry.registerSchema(
            "events",
            "PROTOBUF",
            """
        message Event {
          optional int64 id = 1;
          optional string escaped = 2 [default = "Z\\303\\274rich"];
          optional string literal = 3 [default = "Zürich"];
          optional bytes data = 4 [default = "\\001\\377\\\\"];
        }
        """);
    assertThat(
            createFixture("escaped string", "literal string", "data bytes")
                .decodeRecord(null, encodeRecord(id, "000801")))
        .isEqualTo("INSERT 1|Zürich|Zürich|01ff5c");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '~',
      textBlock =
          """
      "caf\\u00e9" @ café
      "\\U0001F600 é" @ 😀 é
      "\\\\u00e9" @ \\u00e9
      "a""b" @ ab
      "a" 'b' /* default = "c" */ "\\x41" "1" @ abA1
      """)
  void readsTheStringLiteralsOfADefault(String literals, String expectedText) {
    int id =
        registry.registerSchema(
            "events",
            "PROTOBUF",
            "// The field's default\nmessage Event { optional int64 id = 1; optional string v = 2 [default = %s]; }"
                .formatted(literals));

    assertThat(createFixture("v string").decodeRecord(null, encodeRecord(id, "000801")))
        .isEqualTo("INSERT 1|" + expectedText);
  }

  @Test
  void readsASchemaWithAByteOrderMark() {
    int id =
        registry.registerSchema(
            "events", "PROTOBUF", "\uFEFFsyntax = \"proto3\"; message Event { int64 id = 1; }");

    assertThat(createFixture().decodeRecord(null, encodeRecord(id, "000801")))
        .isEqualTo("INSERT 1");
  }

  @Test
  void readsAMessageIndexThatCountsAMapEntryType() {
    int id =
        registry.registerSchema(
            "events",
            "PROTOBUF",
            """
        syntax = "proto3";
        message Events {
          map<string, string> labels = 1;
          message Payment { int64 id = 1; int64 v = 2; }
          message Refund { int64 v = 1; int64 id = 2; }
        }
        """);
    DecoderFixture fixture = createFixture("v int64");
    byte[] ambiguous = encodeRecord(id, "040002" + "08011007");
    assertThat(fixture.decodeRecord(null, ambiguous))
        .contains(
            "protobuf_messages", "[%1$d:0.1=Events.Refund, %1$d:0.1=Events.Payment]".formatted(id));
    assertThat(fixture.decodeRecord(null, encodeRecord(id, "040002")))
        .contains("protobuf_messages");
    assertThat(fixture.decodeRecord(null, encodeRecord(id, "040000" + "08011007")))
        .isEqualTo("INSERT 1|7");

    fixture.setOption("protobuf_messages", id + ":0.1=Events.Payment", id + ":0.2=Events.Refund");
    assertThat(fixture.decodeRecord(null, ambiguous)).isEqualTo("INSERT 1|7");
    assertThat(fixture.decodeRecord(null, encodeRecord(id, "040004" + "08011007")))
        .isEqualTo("INSERT 7|1");
    int reorderedId =
        registry.registerSchema(
            "events",
            "PROTOBUF",
            """
        syntax = "proto3";
        message Events {
          map<string, string> labels = 1;
          message Refund { int64 v = 1; int64 id = 2; }
          message Payment { int64 id = 1; int64 v = 2; }
        }
        """);
    assertThat(fixture.decodeRecord(null, encodeRecord(reorderedId, "040002" + "08011007")))
        .contains("protobuf_messages");
    assertThat(
            fixture
                .setOption("protobuf_messages", id + ":0.1=Events.Refund")
                .decodeRecord(null, ambiguous))
        .isEqualTo("INSERT 7|1");
  }

  @Test
  void refusesTooDeepAndTooLargeMessages() {
    int id = registerFields("repeated Event v = 2; bytes ignored = 3;");
    ByteString nested = ByteString.EMPTY;
    for (int depth = 0; depth < 5000; depth++) {
      nested =
          Any.newBuilder()
              .setValue(nested.concat(ByteString.fromHex("0801")))
              .build()
              .toByteString();
    }
    DecoderFixture fixture = createFixture("v json");
    assertThat(
            fixture.decodeRecord(
                null, encodeRecord(id, "00" + HexFormat.of().formatHex(nested.toByteArray()))))
        .contains("nesting levels");
    assertThat(fixture.decodeRecord(null, encodeRecord(id, "00" + "4b".repeat(100_000))))
        .contains("nesting levels");
    assertThat(fixture.decodeRecord(null, encodeRecord(id, "00" + "1200".repeat(5_000_000))))
        .contains("limit of 250000 values");
    assertThat(fixture.decodeRecord(null, encodeRecord(id, "001a808040" + "12".repeat(1 << 20))))
        .isEqualTo("INSERT 0|[]");
  }

  @Test
  void convertsOrRejectsEveryMutation() {
    int id =
        registerFields(
            "repeated Event v = 2; google.protobuf.Timestamp at = 3; map<string, int32> counts = 4; google.protobuf.Value any = 5;");
    DecoderFixture fixture =
        createFixture("v json", "at timestamp", "count int8 counts.k", "any json");
    byte[] valid =
        HexFormat.of()
            .parseHex(
                "00"
                    + "0801"
                    + "120608021a020801"
                    + "1a05080110e807"
                    + "22050a016b1005"
                    + "2a022001");
    Random random = new Random(1);
    Set<String> outcomes = new HashSet<>();
    for (int count = 0; count < 20_000; count++) {
      outcomes.add(
          fixture.decodeRecord(
                  null,
                  SchemaRegistryServer.addHeader(id, DecoderFixture.mutateBytes(valid, random)))
              .split(" ", 2)[0]);
    }
    assertThat(outcomes).containsExactlyInAnyOrder("INSERT", "rejected:");
  }

  private int registerFields(String fields) {
    return registry.registerSchema(
        "events",
        "PROTOBUF",
        """
        syntax = "proto3";
        package payments;
        import "confluent/meta.proto";
        import "confluent/type/decimal.proto";
        import "google/protobuf/struct.proto";
        import "google/protobuf/timestamp.proto";
        import "google/protobuf/wrappers.proto";
        import "google/type/date.proto";
        import "google/type/money.proto";
        import "google/type/postal_address.proto";
        message Event { int64 id = 1; %s }
        """
            .formatted(fields));
  }

  private DecoderFixture createFixture(String... columns) {
    return new DecoderFixture(Lists.asList("id int64", columns).toArray(String[]::new))
        .setRegistry("protobuf", registry)
        .setOption("ignore_fields", "ignored");
  }

  private static byte[] encodeRecord(int id, String hex) {
    return SchemaRegistryServer.addHeader(id, HexFormat.of().parseHex(hex));
  }
}
