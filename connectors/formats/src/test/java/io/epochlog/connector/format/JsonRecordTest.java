package io.epochlog.connector.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.epochlog.client.connector.InputRequirement;
import io.epochlog.connector.text.InputException;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JsonRecordTest {
  @Test
  void ambiguousDateWithDotsNeedsADateOrder() {
    DecoderFixture fixture = new DecoderFixture("day date");
    assertThat(fixture.decodeText(null, "{'day':'31.03.2026'}")).isEqualTo("INSERT 2026-03-31");
    String error = fixture.decodeText(null, "{'day':'03.04.2026'}");
    assertThat(RecordFormat.needsOption(new InputException(error))).as(error).isTrue();
    assertThat(fixture.setOption("date_order", "mdy").decodeText(null, "{'day':'03.04.2026'}"))
        .isEqualTo("INSERT 2026-03-04");
  }

  @Test
  void mapsTheKeyTheHeadersAndThePosition() {
    DecoderFixture fixture =
        new DecoderFixture(
            "id int64 $key.card.id",
            "key string $key",
            "retries int8 $headers.retry.count",
            "trace bytes $headers.trace",
            "absent string $headers.other",
            "at timestamp $timestamp",
            "topic string $topic",
            "part int32 $partition",
            "position int64 $offset",
            "raw json $value");
    String metadata =
        " 5|{\"card\":{\"id\":5},\"x\":1}|2|ff|null|2026-03-31T14:30:00.123Z|events|3|812|";
    assertThat(fixture.decodeText("{'card':{'id':5},'x':1}", "\0\0\0\0\7{'a': 1}"))
        .isEqualTo("INSERT" + metadata + "{\"a\": 1}");
    assertThat(fixture.decodeText("{'card':{'id':5},'x':1}", null))
        .isEqualTo("DELETE" + metadata + "null");
    assertThat(fixture.decodeText(null, "{}")).contains("key column must not be null");
  }

  @ParameterizedTest
  @CsvSource({
    "auto, 3432, int64, INSERT 42",
    "auto, 000000000000002a, int64, set key_format",
    "binary, ffffffffffffffd6, int64, INSERT -42",
    "binary, 00002a, int64, got 3 bytes",
    "auto, 226122, string, set key_format",
    "json, 226122, string, INSERT a",
    "text, 226122, string, INSERT \"a\"",
    "auto, 61626364, bytes, INSERT 61626364",
    "auto, ff, string, UTF-8"
  })
  void readsKeyOrNamesTheOption(String format, String hex, String type, String expected) {
    assertThat(
            new DecoderFixture("id " + type + " $key")
                .setOption("key_format", format)
                .decodeRecord(HexFormat.of().parseHex(hex), DecoderFixture.encodeText("{}")))
        .contains(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
      {'id':1} @ {'after':{'id':1,'v':2},'op':'r','source':{'lsn':9}} @ INSERT 1|2|9
      {'id':1} @ {'before':null,'after':{'id':1,'v':2},'op':'u'} @ UPDATE_AFTER 1|2|null
      {'id':1} @ {'before':{'id':1,'v':0},'after':null,'op':'d','source':{'lsn':9}} @ DELETE 1|null|9
      {'id':1} @ @ DELETE 1|null|null
      @ {'before':{'id':1,'v':2},'after':{'id':3,'v':2},'op':'u'} @ DELETE 1|null|null; INSERT 3|2|null
      @ {'payload':{'op':'c','after':{'id':1,'v':null}},'schema':null} @ INSERT 1|null|null
      {'v':1} @ {'before':{'id':0,'v':1},'op':'d'} @ debezium.full_before
      {'v':1} @ {'after':{'id':5,'v':1},'op':'u'} @ debezium.full_before
      Struct{id=1} @ @ set tombstones: skip
      @ {'op':'t'} @ was truncated
      @ {'id':1,'v':2} @ expected a Debezium change event
      @ {'op':'c','after':{'id':1,'pan':2}} @ unknown field at position 2
      """)
  void convertsChangeEvents(String key, String value, String expected) {
    assertThat(
            createDebeziumFixture("v int32", "lsn int64 $event.source.lsn").decodeText(key, value))
        .contains(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
      decimal(12,2) @ '1234' @ @ @ debezium.decimal_scale: {v: SCALE}
      decimal(12,2) @ '1234' @ debezium.decimal_scale.v @ 2 @ |-26588.24
      decimal(12,2) @ '1234' @ debezium.decimal_strings @ true @ |1234.00
      decimal(12,2) @ {'scale':1,'value':'BNI='} @ @ @ |123.40
      timestamp @ 1774967400123456 @ @ @ set timestamp_unit
      json @ '[1]' @ @ @ |[1]
      string @ '__debezium_unavailable_value' @ @ @ REPLICA IDENTITY FULL
      json @ '__debezium_unavailable_value' @ @ @ REPLICA IDENTITY FULL
      string @ 'Pw==' @ debezium.unavailable_value_placeholder @ ? @ REPLICA IDENTITY FULL
      bytes @ '00112233deadbeef' @ @ @ set debezium.hex_bytes
      bytes @ 'dead' @ debezium.hex_bytes @ true @ |dead
      bytes @ 'dead' @ @ @ set debezium.hex_bytes
      bytes @ 'dead' @ debezium.hex_bytes @ false @ |75e69d
      timestamp @ 9223372036854775807 @ timestamp_unit.v @ microseconds @ expected a finite time
      timestamp @ -9223372036832400000 @ timestamp_unit.v @ microseconds @ expected a finite time
      timestamp @ 1000000 @ timestamp_unit.v @ microseconds @ |1970-01-01T00:00:01Z
      bytes @ 'deaddeaddeaddead' @ debezium.hex_bytes @ false @ |75e69d75e69d
      bytes @ '3q2+796tvu/erb7v' @ @ @ |deadbeefdeadbeefdeadbeef
      date @ -2147472692 @ @ @ expected a finite date
      date @ -622191233 @ @ @ expected a finite date
      date @ 2932896 @ @ @ |9999-12-31
      json @ [63] @ debezium.unavailable_value_placeholder @ ? @ REPLICA IDENTITY FULL
      """)
  void readsValueWithoutASchemaOrNamesTheOption(
      String type, String json, String option, String optionValue, String expected) {
    DecoderFixture fixture = createDebeziumFixture("v " + type);
    if (option != null) {
      fixture.setOption(option, optionValue);
    }
    assertThat(fixture.decodeText(null, "{'op':'u','after':{'id':1,'v':" + json + "}}"))
        .contains(expected);
  }

  @ParameterizedTest
  @CsvSource({"bytes, INSERT 75e69d", "string, set debezium.hex_bytes"})
  void rejectsAmbiguousBytesOnlyInAStringField(String fieldType, String expected) {
    String value =
        "{'schema':{'fields':[{'field':'id','type':'%s'}]},'payload':{'id':'dead'}}"
            .formatted(fieldType);
    assertThat(
            new DecoderFixture("id bytes").setOption("envelope", "connect").decodeText(null, value))
        .contains(expected);
  }

  @Test
  void readsEachVersionOfAConnectEnvelopeByItsOwnSchema() {
    DecoderFixture fixture = new DecoderFixture("id decimal(9,3)").setOption("envelope", "connect");
    for (int scale : new int[] {2, 3, 2}) {
      assertThat(
              fixture.decodeText(
                  null,
                  "{'schema':{'fields':[{'field':'id','name':'org.apache.kafka.connect.data.Decimal','parameters':{'scale':'"
                      + scale
                      + "'}}]},'payload':{'id':'BNI='}}"))
          .isEqualTo(scale == 2 ? "INSERT 12.340" : "INSERT 1.234");
    }
  }

  @Test
  void refusesOptionsThatCannotWork() {
    assertThatThrownBy(
            () -> createDebeziumFixture().createFormat(InputRequirement.COMPLETE_HISTORY))
        .hasMessageContaining("use mode upsert");
    assertThatThrownBy(new DecoderFixture("id string $offset")::createFormat)
        .hasMessageContaining("int64");
    assertThatThrownBy(new DecoderFixture("id int64").setOption("format", "avro")::createFormat)
        .hasMessageContaining("schema_registry.url");
  }

  private static DecoderFixture createDebeziumFixture(String... columns) {
    return new DecoderFixture(Lists.asList("id int64", columns).toArray(String[]::new))
        .setOption("envelope", "debezium");
  }
}
