package io.epochlog.connector.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.connector.text.InputException;
import io.epochlog.testing.ExpectedFailure;
import io.epochlog.testing.SchemaRegistryServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Output of Kafka Connect and Debezium that is not a value, or not the one that it resembles. */
class ConnectRecordTest {
  private static final String TOAST_ERROR = "unchanged TOAST value";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "null",
        " null\n",
        "{'schema':{'type':'struct'},'payload':null}",
        "{ 'payload': null, 'schema': null }"
      })
  void nullRootIsATombstone(String value) {
    for (String envelope : new String[] {"connect", "debezium"}) {
      assertThat(
              new DecoderFixture("id int64 $key.id", "v string")
                  .setOption("envelope", envelope)
                  .decodeText("{'id':1}", value))
          .isEqualTo("DELETE 1|null");
    }
  }

  @Test
  void nullFieldIsNoTombstone() {
    DecoderFixture fixture =
        new DecoderFixture("id int64 $key.id", "v string").setOption("envelope", "connect");
    assertThat(fixture.decodeText("{'id':1}", "{'v':null}")).isEqualTo("INSERT 1|null");
    assertThat(fixture.decodeText("{'id':1}", "{'schema':null,'payload':{'v':null}}"))
        .isEqualTo("INSERT 1|null");
    assertThat(fixture.decodeText("{'id':1}", "")).contains("the value is empty");
  }

  @Test
  void readsAvroThatKafkaConnectHasFlattened() throws IOException {
    try (SchemaRegistryServer registry = new SchemaRegistryServer(null)) {
      int id =
          registry.registerSchema(
              "events",
              "AVRO",
              """
          ["null", {"type": "record", "name": "Value", "connect.name": "Value", "fields": [
            {"name": "v", "type": {"type": "array", "items": "int"}},
            {"name": "amounts", "type": {"type": "array", "items": {"type": "record",
              "name": "io.debezium.data.VariableScaleDecimal",
              "fields": [{"name": "scale", "type": "int"}, {"name": "value", "type": "bytes"}]}}}]}]""");
      DecoderFixture fixture =
          new DecoderFixture("id int64 $key", "v int32 v[0]", "amounts json")
              .setRegistry("avro", registry)
              .setOption("debezium.unavailable_value_placeholder", "?");
      assertThat(decodeAvro(fixture, id, "00")).isEqualTo("DELETE 1|null|null");
      assertThat(decodeAvro(fixture, id, "02" + "020400" + "02040404e200"))
          .isEqualTo("INSERT 1|2|[12.50]");
      assertThat(decodeAvro(fixture, id, "02" + "027e00" + "00")).contains(TOAST_ERROR);
    }
  }

  @Test
  void wholeKeyIsThePayloadOfItsEnvelope() {
    String key = "{'schema':{'type':'string'},'payload':'card-1'}";
    DecoderFixture fixture = new DecoderFixture("id string $key").setOption("envelope", "connect");
    assertThat(fixture.decodeText(key, "{}")).as("a job of format version 2").contains("payload");

    fixture.setOption(RecordFormat.KEY_PAYLOADS, "true");
    assertThat(fixture.decodeText(key, "{}")).isEqualTo("INSERT card-1");
    assertThat(fixture.decodeText("{'schema':{},'payload':{'id':1}}", "{}"))
        .contains("key_format: text");
  }

  @Test
  void onlyAJobThatHasStoredNoEnvelopeAsAKeyGetsPayloads() {
    ConnectorOptions plain =
        ConnectorOptions.create("kafka", Path.of(".")).withOption("envelope", "connect");
    ConnectorOptions keyed = plain.withOption("fields.id", "$key");
    ConnectorOptions submitted = RecordFormat.enableKeyPayloads(keyed);

    assertThat(
            RecordFormat.parse(RecordFormat.keepKeyPayloads(submitted, keyed)).readsKeyPayloads())
        .isTrue();
    assertThat(RecordFormat.parse(RecordFormat.keepKeyPayloads(plain, keyed)).readsKeyPayloads())
        .isTrue();
    assertThat(RecordFormat.parse(RecordFormat.keepKeyPayloads(keyed, keyed)).readsKeyPayloads())
        .isFalse();
  }

  @Test
  void comparesAQuotedRecordKeyWithoutAKeyFormat() {
    assertThat(
            new DecoderFixture("id string")
                .setOption("envelope", "debezium")
                .decodeText("'a'", "{'op':'u','after':{'id':'a'}}"))
        .isEqualTo("UPDATE_AFTER a");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
      false @ 7 @ {'op':'d','before':{'id':0}} @ debezium.full_before
      false @ 7 @ {'op':'u','after':{'id':3}} @ debezium.full_before
      false @ 7 @ {'op':'c','after':{'id':3}} @ debezium.full_before
      false @ Struct{serial=7} @ {'op':'d','before':{'id':0}} @ debezium.full_before
      false @ Struct{tenant=a,id=7} @ {'op':'d','before':{'id':7}} @ DELETE 7
      false @ 7 @ {'op':'d','before':{'id':7}} @ DELETE 7
      false @ {'schema':{'type':'int64'},'payload':7} @ {'op':'d','before':{'id':7}} @ DELETE 7
      false @ {'schema':{'type':'int64'},'payload':7} @ @ DELETE 7
      true @ 7 @ {'op':'d','before':{'id':3}} @ DELETE 3
      false @ {'id':7} @ {'op':'d','before':{'id':7,'_id':'a'}} @ DELETE 7
      """)
  void deletesOnlyTheRowThatTheRecordKeyNames(
      String fullBefore, String key, String value, String expected) {
    assertThat(
            createEventFixture("_id string")
                .setOption("debezium.full_before", fullBefore)
                .decodeText(key, value))
        .contains(expected);
  }

  /** Each key is what StringConverter writes for the row's only key field. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      string | 'a' | '\\'a\\'' | key_format | text
      string | 'a b | '\\'a b' | key_format | text
      date | Tue Mar 31 00:00:00 UTC 2026 | 20543 | debezium.full_before | true
      bytes | java.nio.HeapByteBuffer[pos=0 lim=2 cap=2] | 'YW8=' | debezium.full_before | true
      """)
  void namesTheOptionForARecordKeyThatCannotBeCompared(
      String type, String key, String json, String option, String value) {
    DecoderFixture fixture = new DecoderFixture("id " + type).setOption("envelope", "debezium");
    String event = "{'op':'u','after':{'id':" + json + "}}";

    assertThat(fixture.decodeText(key, event)).contains(option, "StringConverter", "quote");
    assertThat(fixture.setOption(option, value).decodeText(key, event)).startsWith("UPDATE_AFTER");
  }

  /** A bytea under {@code binary.handling.mode=base64} has the same schema and the same events. */
  @Test
  void realNullAfterLongTextThatResemblesBase64IsApplied() {
    DecoderFixture fixture = createEventFixture("v string");
    fixture.decodeText(null, "{'op':'c','after':{'id':1,'v':'" + "YW+/".repeat(250) + "'}}");

    String result = fixture.decodeText(null, "{'op':'u','after':{'id':1,'v':null}}");

    ExpectedFailure.assertFailsWith(
        "debezium.real_nulls", () -> assertThat(result).startsWith("UPDATE_AFTER"));
  }

  @Test
  void plainJsonNeedsAnOptionForBytesThatAreHexadecimalAndBase64() {
    DecoderFixture fixture = new DecoderFixture("id bytes");
    String value = "{'id':'0xDEADBEEF'}";
    String expected = fixture.decodeText(null, "{'id':'3q2+7w=='}");
    String rejection = fixture.decodeText(null, value);

    assertThat(rejection).contains("set hex_bytes");
    assertThat(RecordFormat.needsOption(new InputException(rejection))).isTrue();
    assertThat(fixture.setOption("hex_bytes", "true").decodeText(null, value)).isEqualTo(expected);
    assertThat(fixture.decodeText("deadbeef", null))
        .isEqualTo(expected.replace("INSERT", "DELETE"));
    assertThat(fixture.setOption("hex_bytes", "false").decodeText(null, value))
        .startsWith("INSERT");
  }

  @Test
  void scalarTombstoneDeletesNothingUnderFullBefore() {
    assertThat(
            createEventFixture("v int64")
                .setOption("debezium.full_before", "true")
                .decodeText("7", null))
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
      debezium @ json $value @ '?' @ true
      debezium @ json $event @ [63] @ true
      debezium @ json $event.after @ '?' @ true
      debezium @ json $value @ '{\\'?\\':\\'?\\'}' @ true
      debezium @ int32 v[0] @ [63] @ true
      debezium @ int32 $event.after.v[0] @ [63] @ true
      debezium @ string v.risk @ {'?':'?'} @ true
      connect @ string v @ '?' @ true
      connect @ int32 v[0] @ [63] @ true
      none @ string v @ '?' @ true
      none @ int32 v[0] @ [63] @ true
      none @ string v.risk @ {'?':'?'} @ true
      none @ json $value @ '?' @ true
      debezium @ int32 v[0] @ [63,1] @ false
      debezium @ json $value @ {'a':'?'} @ false
      debezium @ int64 id @ '?' @ false
      """)
  void rejectsAPlaceholderUnderAnyMapping(
      String envelope, String column, String json, boolean expectsRejection) {
    String row = "{ 'id': 1, 'v': " + json + " }";
    String result =
        new DecoderFixture("id int64", "part " + column)
            .setOption("envelope", envelope)
            .setOption("unknown_fields", "ignore")
            .setOption("debezium.unavailable_value_placeholder", "?")
            .decodeText(null, envelope.equals("debezium") ? "{'op':'u','after':" + row + "}" : row);
    assertThat(result).contains(expectsRejection ? TOAST_ERROR : "UPDATE_AFTER");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
      json @ 'items':DECIMAL @ ['BOI=',null,'/rs='] @ |[12.50,null,-3.25]
      json @ 'fields':[{'field':'a','items':DECIMAL}] @ {'a':['BOI='],'b':1.10e2} @ |{"a":[12.50],"b":1.10e2}
      json @ 'keys':{},'values':DECIMAL @ [[1,'BOI=']] @ |[[1,12.50]]
      json @ 'items':{'name':'io.debezium.data.VariableScaleDecimal'} @ [{'scale':1,'value':'BOI='}] @ |[125.0]
      json @ 'items':DECIMAL @ ['*'] @ expected decimals in base64
      int64 @ 'name':'io.debezium.time.MicroTimestamp' @ 9223372036854775807 @ expected a finite time
      """)
  void readsValueByTheEnvelopesSchema(String column, String type, String json, String expected) {
    String decimal = "{'name':'org.apache.kafka.connect.data.Decimal','parameters':{'scale':'2'}}";
    assertThat(
            new DecoderFixture("id int64", "v " + column)
                .setOption("envelope", "connect")
                .decodeText(
                    null,
                    "{'schema':{'fields':[{'field':'v',%s}]},'payload':{'id':1,'v':%s}}"
                        .formatted(type.replace("DECIMAL", decimal), json)))
        .contains(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
      json v @ 'type':'array','items':{'type':'double'} @ null @ null @ debezium.real_nulls
      json $value @ 'type':'array','items':{'type':'double'} @ null @ null @ debezium.real_nulls
      float64 v[0] @ 'type':'array','items':{'type':'double'} @ null @ null @ debezium.real_nulls
      bytes v @ 'type':'string' @ null @ null @ debezium.real_nulls
      float64 v[0] @ 'type':'array','items':{'type':'double'} @ null @ [] @ UPDATE_AFTER
      json v @ 'type':'array','items':{'type':'double'} @ {'id':1} @ null @ UPDATE_AFTER
      json v @ 'type':'array','items':{'type':'int32'} @ null @ null @ UPDATE_AFTER
      string v @ 'type':'string' @ null @ null @ UPDATE_AFTER
      bytes v @ 'name':'io.debezium.data.Bits','parameters':{'length':'8'} @ null @ null @ UPDATE_AFTER
      bytes v @ 'name':'io.debezium.data.Bits' @ null @ null @ debezium.real_nulls
      int64 id @ 'type':'array','items':{'type':'double'} @ null @ null @ UPDATE_AFTER
      """)
  void rejectsANullThatMayStandForAToastValue(
      String column, String type, String before, String value, String expected) {
    String event =
        "{'schema':{'fields':[{'field':'after','fields':[{'field':'id'},{'field':'v',%s}]}]},'payload':{'op':'u','before':%s,'after':{'id':1,'v':%s}}}"
            .formatted(type, before, value);
    DecoderFixture fixture =
        createEventFixture("part " + column).setOption("unknown_fields", "ignore");

    assertThat(fixture.decodeText(null, event)).contains(expected);
    assertThat(fixture.setOption("debezium.real_nulls", "true").decodeText(null, event))
        .startsWith("UPDATE_AFTER");
  }

  @Test
  void rejectsANullArrayInAnAvroUpdate() throws IOException {
    try (SchemaRegistryServer registry = new SchemaRegistryServer(null)) {
      int id =
          registry.registerSchema(
              "events",
              "AVRO",
              """
          {"type": "record", "name": "Envelope", "fields": [{"name": "op", "type": "string"},
            {"name": "after", "type": ["null", {"type": "record", "name": "Value", "fields": [
              {"name": "id", "type": "long"},
              {"name": "v", "type": ["null", {"type": "array", "items": ["null", "double"]}]}]}]}]}""");
      DecoderFixture fixture = createEventFixture("v json").setRegistry("avro", registry);

      assertThat(decodeAvro(fixture, id, "0275" + "0202" + "00")).contains("debezium.real_nulls");
      assertThat(decodeAvro(fixture, id, "0275" + "0202" + "0200")).isEqualTo("UPDATE_AFTER 1|[]");
    }
  }

  @Test
  void rejectsAnEventThatLacksAnUnlistedField() {
    DecoderFixture fixture = createEventFixture("v int64");
    String withoutField = "{'op':'u','after':{'id':1}}";
    assertThat(fixture.decodeText(null, withoutField)).startsWith("rejected");
    fixture.decodeText(null, "{'op':'r','after':{'id':1,'v':2}}");
    fixture.decodeText(null, "{'op':'d','before':{'id':1}}");

    assertThat(fixture.decodeText(null, withoutField)).contains("[v]", "debezium.absent_columns");
    assertThat(fixture.decodeText(null, "{'op':'c','after':{'id':1}}")).startsWith("rejected");
    assertThat(fixture.setOption("debezium.absent_columns", "v").decodeText(null, withoutField))
        .isEqualTo("UPDATE_AFTER 1|null");
  }

  @Test
  void distinguishesANullFromAnAbsentField() {
    DecoderFixture fixture = createEventFixture("v int64");
    fixture.decodeText(null, "{'op':'r','after':{'id':1,'V':2}}");

    assertThat(fixture.decodeText(null, "{'op':'u','after':{'id':1,'V':null}}"))
        .isEqualTo("UPDATE_AFTER 1|null");
    assertThat(fixture.decodeText(null, "{'op':'u','after':{'id':1}}"))
        .contains("debezium.absent_columns");
    assertThat(
            fixture
                .setOption("ignore_fields", "_v")
                .decodeText(null, "{'op':'u','after':{'id':1,'_v':2}}"))
        .contains("debezium.absent_columns");
    assertThat(
            createEventFixture("v int64 card.limit")
                .decodeText(null, "{'op':'u','after':{'id':1,'card':null}}"))
        .isEqualTo("UPDATE_AFTER 1|null");
  }

  /** The first event has 1,000 copies of {@code element}, and the second has null. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
      json @ 'type':'array','items':{'type':'string'} @ ['a'%s] @ ,'a' @ 'op':'u' @ true @ trace
      json @ 'type':'array','items':{'type':'int64'} @ [1%s] @ ,1 @ 'op':'u' @ true @ trace
      json @ @ [1%s] @ ,1 @ 'op':'u' @ true @ trace
      string @ 'type':'string' @ '%s' @ YW+/ @ 'op':'u' @ true @ trace
      json @ 'type':'array','items':{'type':'double'} @ [1%s] @ ,1 @ 'op':'c' @ true @ __debezium.oldkey
      json @ 'type':'array','items':{'type':'double'} @ [1%s] @ ,1 @ 'op':'c' @ false @ trace
      json @ @ [1%s] @ ,1 @ 'op':'u','before':{'id':1} @ false @ trace
      json @ 'type':'array','items':{'name':'io.debezium.data.Json'} @ ['1'%s] @ ,'1' @ 'op':'u' @ false @ trace
      string @ 'type':'string' @ '%s' @ some text @ 'op':'u' @ false @ trace
      string @ 'type':'string' @ '%s' @ c4ca @ 'op':'u' @ false @ trace
      bytes @ 'type':'bytes' @ '%s' @ YW+/ @ 'op':'u' @ false @ trace
      """)
  void rejectsANullInAColumnThatHasHadALargeValue(
      String column,
      @Nullable String type,
      String value,
      String element,
      String fields,
      boolean expectsRejection,
      String headerName) {
    String envelope =
        type == null
            ? "%s"
            : "{'schema':{'fields':[{'field':'after','fields':[{'field':'id'},{'field':'v',"
                + type
                + "}]}]},'payload':%s}";
    DecoderFixture fixture = createEventFixture("v " + column);
    String insert = "{'op':'c','after':{'id':1,'v':" + value.formatted(element.repeat(1000)) + "}}";
    assertThat(fixture.decodeText(null, envelope.formatted(insert))).startsWith("INSERT");
    fixture.setHeaderName(headerName);
    String event = envelope.formatted("{" + fields + ",'after':{'id':1,'v':null}}");

    assertThat(fixture.decodeText(null, event))
        .contains(expectsRejection ? "debezium.real_nulls" : " 1|null");
    assertThat(fixture.setOption("debezium.real_nulls", "true").decodeText(null, event))
        .endsWith(" 1|null");
  }

  @Test
  void acceptsANullInTheInsertOfAKeyChangeIfUpdatesHaveOldRows() {
    DecoderFixture fixture = createEventFixture("v json").setHeaderName("__debezium.oldkey");
    fixture.decodeText(
        null, "{'op':'u','before':{'id':1},'after':{'id':1,'v':[1" + ",1".repeat(1000) + "]}}");

    assertThat(fixture.decodeText(null, "{'op':'c','after':{'id':2,'v':null}}"))
        .isEqualTo("INSERT 2|null");
  }

  @Test
  void unquotesTheElementsOfAJsonArray() {
    String event =
        "{'schema':{'fields':[{'field':'after','fields':[{'field':'v','type':'array','items':{'type':'string','name':'io.debezium.data.Json'}}]}]},'payload':{'op':'c','after':{'id':1,'v':[%s]}}}";
    DecoderFixture fixture = createEventFixture("v json");

    assertThat(fixture.decodeText(null, event.formatted("'{\\'limit\\': 5.0}','12',null")))
        .isEqualTo("INSERT 1|[{\"limit\": 5.0},12,null]");
    assertThat(fixture.decodeText(null, event.formatted("'__debezium_unavailable_value'")))
        .contains(TOAST_ERROR);
  }

  @Test
  void unquotesAJsonElementWithALongNumberAndALongName() {
    String event =
        "{'schema':{'fields':[{'field':'after','fields':[{'field':'v','type':'array','items':{'type':'string','name':'io.debezium.data.Json'}}]}]},'payload':{'op':'c','after':{'id':1,'v':['%s']}}}";
    DecoderFixture fixture = createEventFixture("v json");
    String name = "n".repeat(60_000);
    String number = "7".repeat(1500);

    assertThat(fixture.decodeText(null, event.formatted(number)))
        .isEqualTo("INSERT 1|[%s]", number);
    assertThat(fixture.decodeText(null, event.formatted("{\\'" + name + "\\':1}")))
        .isEqualTo("INSERT 1|[{\"%s\":1}]", name);
    assertThat(fixture.decodeText(null, event.formatted("[".repeat(600) + "]".repeat(600))))
        .startsWith("rejected");
  }

  @Test
  void unquotesTheElementsOfAJsonArrayInAvro() throws IOException {
    try (SchemaRegistryServer registry = new SchemaRegistryServer(null)) {
      String row =
          "{'type':'record','name':'Row','fields':[{'name':'id','type':'long'},{'name':'v','type':{'type':'array','items':{'type':'string','connect.name':'io.debezium.data.Json'}}}]}";
      int schemaId = registry.registerSchema("events-value", "AVRO", row.replace('\'', '"'));

      assertThat(
              decodeAvro(
                  new DecoderFixture("id int64", "v json").setRegistry("avro", registry),
                  schemaId,
                  "0202047b7d00"))
          .isEqualTo("INSERT 1|[{}]");
    }
  }

  @Test
  void correctionKeepsOrSuppliesTheEventColumns() {
    DecoderFixture fixture =
        createEventFixture("lsn int64 $event.source.lsn").setReplacement("{'id':1}");
    assertThat(fixture.decodeText(null, "{'op':'u','source':{'lsn':9}}")).isEqualTo("INSERT 1|9");
    assertThat(fixture.decodeText(null, "malformed")).contains("lsn", "add a field");
    assertThat(fixture.setReplacement("{'id':1,'lsn':8}").decodeText(null, "malformed"))
        .isEqualTo("INSERT 1|8");
    assertThat(
            createEventFixture("v json $event.after")
                .setReplacement("{'id':1}")
                .decodeText(null, "{'op':'u','after':{'id':1}}"))
        .contains("add a field");
  }

  /**
   * Each event has the form that Debezium sends for {@code cause}, and for a correct change too.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
      small unchanged TOAST array without a schema @ {'op':'u','after':{'id':1,'v':null}} @ UPDATE_AFTER 1|null
      small unchanged TOAST inet[], which has the type of text[] @ {'schema':{'fields':[{'field':'after','fields':[{'field':'v','type':'array','items':{'type':'string'}}]}]},'payload':{'op':'u','after':{'id':1,'v':null}}} @ UPDATE_AFTER 1|null
      null replaced by the default @ {'op':'u','after':{'id':1,'v':[500]}} @ UPDATE_AFTER 1|[500]
      deferrable key @ {'op':'d','before':{'id':1,'v':[2]}} @ DELETE 1|null
      replica identity of another index @ {'op':'d','before':{'id':0,'v':[1]}} @ DELETE 0|null
      """)
  void rejectsAnEventThatMisstatesItsRow(String cause, String event, String wrongRow) {
    DecoderFixture fixture = createEventFixture("v json");
    assertThat(fixture.decodeText(null, "{'op':'c','after':{'id':1,'v':[1]}}"))
        .isEqualTo("INSERT 1|[1]");

    String result = fixture.decodeText(null, event);

    assertThat(result).as(cause).isEqualTo(wrongRow);
    ExpectedFailure.assertFailsWith(
        wrongRow, () -> assertThat(result).as(cause).startsWith("rejected"));
  }

  @Test
  void appendsOneRowForAnEventWhoseKeySchemaIsNotFetchedYet() throws IOException {
    try (SchemaRegistryServer registry = new SchemaRegistryServer(null)) {
      String row = "{'type':'record','name':'Row','fields':[{'name':'id','type':'long'}]}";
      String event =
          "{'type':'record','name':'Event','fields':[{'name':'op','type':'string'},{'name':'after','type':%s}]}"
              .formatted(row);
      int keyId = registry.registerSchema("events-key", "AVRO", row.replace('\'', '"'));
      int valueId = registry.registerSchema("events-value", "AVRO", event.replace('\'', '"'));

      String rows =
          new DecoderFixture("id int64")
              .setOption("envelope", "debezium")
              .setRegistry("avro", registry)
              .decodeRecord(
                  SchemaRegistryServer.addHeader(keyId, new byte[] {2}),
                  SchemaRegistryServer.addHeader(valueId, new byte[] {2, 'c', 2}));

      assertThat(rows).isEqualTo("INSERT 1");
    }
  }

  @Test
  void updateWithAnUnchangedToastValueIsApplied() {
    String result =
        createEventFixture("v string")
            .decodeText(null, "{'op':'u','after':{'id':1,'v':'__debezium_unavailable_value'}}");

    ExpectedFailure.assertFailsWith(
        TOAST_ERROR, () -> assertThat(result).startsWith("UPDATE_AFTER"));
  }

  private static DecoderFixture createEventFixture(String column) {
    return new DecoderFixture("id int64", column).setOption("envelope", "debezium");
  }

  private static String decodeAvro(DecoderFixture fixture, int schemaId, String hex) {
    return fixture.decodeRecord(
        DecoderFixture.encodeText("1"),
        SchemaRegistryServer.addHeader(schemaId, HexFormat.of().parseHex(hex)));
  }
}
