package io.epochlog.connector.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.connector.text.InputException;
import io.epochlog.testing.SchemaRegistryServer;
import java.io.IOException;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The events have the form of Debezium 3.7.1. A converter that replaces nulls with defaults gives a
 * streamed event the {@code source.snapshot} "false", and one that keeps them gives it null.
 */
class DefaultValueTest {
  private static final String OPTION = "debezium.real_defaults";
  private static final String NULLABLE_INTEGER = "'type':'int32','optional':true,'default':500";

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
      int32 @ 'type':'int32' @ 500 @ 501
      int64 @ 'type':'int64' @ 9007199254740993 @ 9007199254740992
      string @ 'type':'string' @ 'new' @ 'New'
      string @ 'type':'string' @ '1' @ '1.0'
      string @ 'type':'string' @ '' @ 'a'
      boolean @ 'type':'boolean' @ true @ false
      float32 @ 'type':'float' @ 0.1 @ 'NaN'
      bytes @ 'type':'bytes' @ 'AQ==' @ 'Ag=='
      json @ 'type':'string','name':'io.debezium.data.Json' @ '{}' @ '[]'
      timestamp @ 'type':'int64','name':'io.debezium.time.MicroTimestamp' @ 0 @ 1
      timestamp @ 'type':'string','name':'io.debezium.time.ZonedTimestamp' @ '1970-01-01T00:00:00.000000Z' @ '2026-01-01T00:00:00.000000Z'
      date @ 'type':'int32','name':'io.debezium.time.Date' @ 0 @ 1
      decimal(9,2) @ 'type':'bytes','name':'org.apache.kafka.connect.data.Decimal','parameters':{'scale':'2'} @ 'AJY=' @ 'AJc='
      decimal(9,2) @ 'type':'bytes','name':'org.apache.kafka.connect.data.Decimal','parameters':{'scale':'2'} @ 1.50 @ 1.51
      """)
  void rejectsADefaultThatMayReplaceANull(
      String columnType, String fieldType, String defaultValue, String otherValue) {
    String field = fieldType + ",'optional':true,'default':" + defaultValue;
    DecoderFixture fixture = createFixture("v " + columnType);
    String replaced = formatEvent(field, "c", "'false'", defaultValue);

    assertThat(fixture.decodeText(null, replaced))
        .startsWith("rejected")
        .contains("after.v", OPTION);
    assertThat(fixture.decodeText(null, formatEvent(field, "u", "'false'", defaultValue)))
        .contains(OPTION);
    assertThat(fixture.decodeText(null, formatEvent(field, "c", "'false'", otherValue)))
        .startsWith("INSERT");
    assertThat(fixture.decodeText(null, formatEvent(field, "c", "null", defaultValue)))
        .startsWith("INSERT");
    assertThat(fixture.decodeText(null, formatEvent(field, "c", "null", "null")))
        .isEqualTo("INSERT 1|null");
    assertThat(fixture.setOption(OPTION, "true").decodeText(null, replaced)).startsWith("INSERT");
  }

  @Test
  void passesTheDefaultOfARequiredOrUnreadField() {
    String required =
        formatEvent("'type':'int32','optional':false,'default':500", "c", "'false'", "500");
    String nullable = formatEvent(NULLABLE_INTEGER, "c", "'false'", "500");

    assertThat(createFixture("v int32").decodeText(null, required)).isEqualTo("INSERT 1|500");
    assertThat(
            createFixture("copy int64 id")
                .setOption("ignore_fields", "v")
                .decodeText(null, nullable))
        .isEqualTo("INSERT 1|1");
  }

  @Test
  void rejectsADefaultWithinTheWholeRowAndMakesNoDeadLetter() {
    String result =
        createFixture("whole json $value")
            .decodeText(null, formatEvent(NULLABLE_INTEGER, "c", "'false'", "500"));

    assertThat(result).contains(OPTION);
    assertThat(RecordFormat.needsOption(new InputException(result))).isTrue();
  }

  /** Each value is the branch 0 of its union, and {@code 02} is a null. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
      int32 @ 'int' @ 500 @ 00e807 @ 0002
      string @ 'string' @ 'a' @ 000261 @ 000262
      boolean @ 'boolean' @ true @ 0001 @ 0000
      float32 @ 'float' @ 0.1 @ 00cdcccc3d @ 000000803f
      timestamp @ {'type':'long','connect.name':'io.debezium.time.MicroTimestamp'} @ 0 @ 0000 @ 0002
      decimal(9,2) @ {'type':'bytes','logicalType':'decimal','precision':9,'scale':2} @ '\\u0000\\u0096' @ 00040096 @ 00040097
      """)
  void rejectsAnAvroDefaultThatMayReplaceANull(
      String columnType, String fieldType, String defaultValue, String defaultHex, String otherHex)
      throws IOException {
    try (SchemaRegistryServer registry = new SchemaRegistryServer(null)) {
      String schema =
          """
          {'type':'record','name':'Envelope','fields':[{'name':'op','type':'string'},
            {'name':'after','type':['null',{'type':'record','name':'Value','fields':[
              {'name':'id','type':'long'},{'name':'v','type':[%s,'null'],'default':%s}]}]},
            {'name':'source','type':{'type':'record','name':'Source','fields':[
              {'name':'snapshot','type':['string','null'],'default':'false'}]}}]}"""
              .formatted(fieldType, defaultValue);
      int schemaId = registry.registerSchema("events", "AVRO", schema.replace('\'', '"'));
      DecoderFixture fixture = createFixture("v " + columnType).setRegistry("avro", registry);
      String falseHex = "000a66616c7365";

      assertThat(decodeInsert(fixture, schemaId, defaultHex + falseHex)).contains(OPTION);
      assertThat(decodeInsert(fixture, schemaId, otherHex + falseHex)).startsWith("INSERT");
      assertThat(decodeInsert(fixture, schemaId, defaultHex + "02")).startsWith("INSERT");
      assertThat(decodeInsert(fixture, schemaId, "0202")).isEqualTo("INSERT 1|null");
    }
  }

  /** A converter that keeps nulls sends the same event for a row that has the default. */
  @Test
  void rejectsASnapshotRowWhoseNullWasReplaced() {
    DecoderFixture fixture = createFixture("v int32");
    String replaced = formatEvent(NULLABLE_INTEGER, "r", "'true'", "500");

    assertThat(fixture.decodeText(null, replaced)).startsWith("rejected").contains(OPTION);
    assertThat(fixture.decodeText(null, formatEvent(NULLABLE_INTEGER, "r", "'true'", "501")))
        .isEqualTo("INSERT 1|501");
    assertThat(fixture.decodeText(null, formatEvent(NULLABLE_INTEGER, "r", "'last'", "null")))
        .isEqualTo("INSERT 1|null");
    assertThat(fixture.setOption(OPTION, "true").decodeText(null, replaced))
        .isEqualTo("INSERT 1|500");
  }

  @Test
  void passesASnapshotRowWhoseOtherNullShowsThatTheConverterKeepsNulls() {
    DecoderFixture fixture =
        new DecoderFixture("id int64", "v int32", "w int32").setOption("envelope", "debezium");
    String fields = NULLABLE_INTEGER + "},{'field':'w'," + NULLABLE_INTEGER;

    assertThat(fixture.decodeText(null, formatEvent(fields, "r", "'true'", "500,'w':null")))
        .isEqualTo("INSERT 1|500|null");
    assertThat(fixture.decodeText(null, formatEvent(fields, "r", "'true'", "500,'w':1")))
        .contains(OPTION);
  }

  private static DecoderFixture createFixture(String column) {
    return new DecoderFixture("id int64", column).setOption("envelope", "debezium");
  }

  private static String formatEvent(String field, String operation, String snapshot, String value) {
    return "{'schema':{'type':'struct','fields':[{'field':'after','type':'struct','fields':[{'field':'id','type':'int64'},{'field':'v',%s}]},{'field':'source','type':'struct','fields':[{'field':'snapshot','type':'string','optional':true,'default':'false'}]}]},'payload':{'op':'%s','source':{'snapshot':%s},'after':{'id':1,'v':%s}}}"
        .formatted(field, operation, snapshot, value);
  }

  private static String decodeInsert(DecoderFixture fixture, int schemaId, String hex) {
    return fixture.decodeRecord(
        null, SchemaRegistryServer.addHeader(schemaId, HexFormat.of().parseHex("02630202" + hex)));
  }
}
