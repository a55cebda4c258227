package io.epochlog.connector.file;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import io.epochlog.connector.file.FileFixture.Outcome;
import io.epochlog.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Files that fit the schema in more than one way. In the tables, ~ is a line break and ^ a tab.
 * Every file is read at once, and again with a restart after each row.
 */
@Timeout(60)
final class AmbiguousInputTest {
  private static final Map<String, List<String>> SCHEMAS =
      Map.of(
          "users", List.of("id int64", "name string", "email string"),
          "payments", List.of("payer string", "payee string", "note string"),
          "sales", List.of("item string", "region string", "count int64"),
          "rates", List.of("id int64", "amount decimal(9,2)", "rate float64"),
          "days", List.of("id int64", "day date", "time timestamp"),
          "times", List.of("a timestamp", "b timestamp"));

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '\'',
      textBlock =
          """
          users    @ Users, March 2026~Name:,Export~~id,name~1,ann  @ @ 1|ann|null
          payments @ Payments, March 2026~~payer,payee~a,b      @ @ a|b|null
          sales    @ Sales, 2026~item,count~a,1                 @ @ a|null|1
          users    @ Name~id,name~1,ann~ID,Name,~2,bob          @ @ 1|ann|null~2|bob|null
          payments @ Payments, 2026,~payer,payee,note~a,b,      @ @ a|b|null
          payments @ payer,payee~ann,bob~Payer,Payee~cy,payer   @ @ ann|bob|null~cy|payer|null
          payments @ payer,payee~payee,payer~Total,3            @ all_records_are_data=true @ payee|payer|null~Total|3|null
          payments @ payer,payee~"",""~,~a,b                    @ @ ||null~a|b|null
          payments @ payer~""~a                                 @ @ |null|null~a|null|null
          users    @ "id","name"~"",""~"1","a"                  @ quoted_nulls=true @ 1|a|null
          users    @ id,name~1,a,~2,b,~3,c                      @ @ 1|a|null~2|b|null~3|c|null
          users    @ id,name,,~1,a,,                            @ @ 1|a|null
          users    @ id,name~1,a~2,"b",~3,c                     @ @ 1|a|null~2|b|null~3|c|null
          users    @ id,name~1,a~2,b,~3,c                       @ quoting=true @ 1|a|null~2|b|null~3|c|null
          payments @ Payments, March~~payer,payee~a,b~~payer,payee~Payments,d~e,f @ @ a|b|null~Payments|d|null~e|f|null
          sales    @ item,region,count~Total,FR,~Total,FR,3     @ @ Total|FR|null~Total|FR|3
          sales    @ item,count~Total,1~"Total",3               @ @ Total|null|1~Total|null|3
          users    @ id^name~1^"Heroes~2^b~3^12"                @ quoting=false @ 1|"Heroes|null~2|b|null~3|12"|null
          users    @ id^name~1^"a^b"~2^12"                      @ @ 1|a^b|null~2|12"|null
          users    @ "id","name"~1,""~2,"a"                     @ @ 1||null~2|a|null
          users    @ "id","name","email"~"1","",~"2","a","b"    @ @ 1||null~2|a|b
          users    @ "id","name"~"1",""                         @ quoted_nulls=false @ 1||null
          rates    @ id,amount~1,1.500~~id,amount~2,2.250       @ @ 1|1.50|null~2|2.25|null
          rates    @ id^amount~1^1.500~2^0.25                   @ @ 1|1.50|null~2|0.25|null
          days     @ id;day~1;03.04.2026~2;13.04.2026           @ @ 1|2026-04-03|null~2|2026-04-13|null
          rates    @ id;amount;rate~1;1.505;0,1234~2;2.000;1,500 @ @ 1|1505.00|0.1234~2|2000.00|1.5
          rates    @ id;amount~1;1.500~2;0.25~3;1,500           @ @ 1|1.50|null~2|0.25|null~3|1500.00|null
          rates    @ id,amount~1,1.500~2,2.250                  @ @ 1|1.50|null~2|2.25|null
          days     @ id,day~1,03/04/2026~2,13/04/2026           @ @ 1|2026-04-03|null~2|2026-04-13|null
          days     @ {"id":1,"day":"3/4/2026"}~{"id":2,"day":"4/13/2026"} @ @ 1|2026-03-04|null~2|2026-04-13|null
          times    @ a~2026-03-31T14:30:00[Asia/Tokyo]          @ time_zone=Europe/Paris @ 2026-03-31T05:30:00Z|null
          times    @ a,b~2026-03-31T14:30+09:00[Asia/Tokyo],2026-03-31T14:30Z[Asia/Tokyo] @ @ 2026-03-31T05:30:00Z|2026-03-31T14:30:00Z
          times    @ a,b~0,253402214400000                      @ timestamp_unit=milliseconds @ 1970-01-01T00:00:00Z|9999-12-31T00:00:00Z
          times    @ a~1774967400                               @ timestamp_unit.a=milliseconds @ 1970-01-21T13:02:47.400Z|null
          times    @ {"a":1774967400000000,"b":1774967400000}   @ timestamp_unit.a=microseconds timestamp_unit.b=milliseconds @ 2026-03-31T14:30:00Z|2026-03-31T14:30:00Z
          """)
  void readsTheRightRows(String schema, String text, String options, String rows)
      throws IOException {
    FileFixture files = writeInput(schema, text, options);
    assertThat(files.readWithRestarts(1)).isEqualTo(splitRows(rows));
    assertThat(files.readAll().rows()).isEqualTo(splitRows(rows));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '\'',
      textBlock =
          """
          users    @ id,name~1,ann~2,bob~id,name,email~3,cy,c   @ @ 1|ann|null~2|bob|null @ line 4: the record looks like a header
          users    @ id~1~id,name~2,bob                         @ @ @ line 2 looks like a row
          users    @ id;nane~x;ann~id,name,email~3,cy,c         @ @ @ line 2 looks like a row
          users    @ 1,ann,~id,name,email~3,cy,c                @ @ @ line 1 looks like a row
          payments @ ann,bob~payer,payee,note~a,b,c             @ @ @ line 1 looks like a row
          payments @ payer,payee~ann,bob~payee,payer~dan,cy     @ @ ann|bob|null @ line 3: the record looks like a header
          payments @ payer,payee,note~a,b,c~"Payee","Payer","Memo"~d,e,f @ @ a|b|c @ line 3: the record looks like a header
          payments @ payer~ann~payer~bob                        @ @ ann|null|null @ line 3: the record may repeat the header
          sales    @ item,region,count~a,x,3~Total,,3~          @ @ a|x|3 @ line 3: the record looks like totals
          sales    @ item,region,count~a,x,3~subtotal,,3~b,y,1  @ @ a|x|3 @ line 3: the record looks like totals
          sales    @ item,region,count~a,x,3~Total (1 row),,3   @ @ a|x|3 @ line 3: the record looks like totals
          sales    @ item,count~a,3~Grand Total:,3~,            @ @ a|null|3 @ line 3: the record looks like totals
          sales    @ "item","region","count"~"a","x","3"~"Total","","3" @ @ a|x|3 @ all_records_are_data
          users    @ id,name~1,a~"",""                          @ @ 1|a|null @ line 3: column "id"
          users    @ id^name~1^"Heroes~2^b~3^12"                @ @ @ line 2: the quote in field 2 joins 3 lines
          users    @ id|name~1|"Heroes~2|12"                    @ @ @ set quoting
          payments @ ann, bob~cy, dan~~payer,payee~a,b          @ @ @ line 2 looks like a row
          users    @ 1, ann~id,name~2,bob                       @ @ @ line 1 looks like a row
          rates    @ id^amount~1^1.500~2^2,250                  @ @ @ set decimal_separator
          rates    @ id,amount,rate~1,1.500,"2,250"             @ @ @ set decimal_separator
          rates    @ id^amount~1^1.500~2^3.000                  @ @ @ set decimal_separator
          rates    @ amount~1.500                               @ @ @ set decimal_separator
          rates    @ id,amount~1,1.500~2,"7~3,12                @ @ @ line 3 cannot be read: invalid CSV
          rates    @ id,amount~1,1.500~2,12,50                  @ @ @ line 3 cannot be read: the record has 3 fields
          rates    @ id,amount~1,1.500~2,"12,50 EUR"            @ @ @ line 3 cannot be read: field "amount"
          rates    @ id,amount~1,1.500~2,1.505                  @ @ @ set decimal_separator
          days     @ id,day~1,03.04.2026                        @ @ @ set date_order
          users    @ "id","name"~"1","a"~"2",""                 @ @ 1|a|null @ set quoted_nulls
          users    @ id,name~"1","NA"                           @ null_values=NA @ @ set quoted_nulls
          payments @ Payments, March 2026~~payer,payee~a,b~Payments, March 2026~~payer,payee @ @ a|b|null @ line 5: the record repeats a line above
          payments @ Payments, March 2026~~payer,payee~a,b~Payments, April 2026~~payer,payee @ @ a|b|null @ line 5: the record looks like the title
          payments @ Payments in March,~By Ann,~,~payer,payee~a,b~Payments in April,~By Bob,~,~payer,payee @ @ a|b|null @ line 6: the record looks like the title
          sales    @ item;count~a;3~Gesamtergebnis;3            @ @ a|null|3 @ line 3: the record looks like totals
          sales    @ item;count~a;3~Total général;3             @ @ a|null|3 @ line 3: the record looks like totals
          sales    @ item,count~a,3~合计,3                      @ @ a|null|3 @ line 3: the record looks like totals
          users    @ id,name,email~1,a,b~2,Doe, Jo,~3,c,        @ @ 1|a|b @ line 3: the record has 4 fields
          rates    @ id,amount,rate~2,1,250.00,~1,9.00,5.00     @ @ @ line 2: the record has 4 fields
          users    @ id,name,email,~1,a,b,~2,Doe, Jo,,~3,c,,    @ @ 1|a|b @ line 3: the record has 5 fields
          rates    @ id;amount~1;1.500                          @ @ @ set decimal_separator
          rates    @ id;amount~1;1.500~2;0.5~3;0,5              @ @ @ line 3 is written with a decimal point and line 4 with a decimal comma
          rates    @ id;amount;rate~1;0.5;~2;;0,5               @ @ 1|0.50|null @ line 3: field "rate"
          days     @ id,day~1,13/04/2026~2,04/13/2026           @ @ 1|2026-04-13|null @ line 3: field "day"
          days     @ id,day~1,04.03.2026~2,04.13.2026           @ @ @ line 2: field "day"
          days     @ id,day~1,13/04/2026~2,03/04/2026~3,04/13/2026 @ @ 1|2026-04-13|null @ set date_order
          days     @ {"id":1,"day":"13/04/2026"}~{"id":2,"time":"04/13/2026 10:00"} @ @ 1|2026-04-13|null @ set date_order
          rates    @ {"id":1,"amount":"1,234"}                  @ @ @ the comma is ambiguous
          times    @ a~2026-03-31T14:30:00+02:00[Asia/Tokyo]    @ @ @ contradicts
          times    @ a~2026-03-31T14:30:00[Asia/Nowhere]        @ @ @ a zone such as
          times    @ a~2026-10-25T02:30:00[Europe/Paris]        @ @ @ occurs 2 times
          times    @ a,b~1774967400000000,1774967400000         @ timestamp_unit=microseconds @ @ {b: UNIT}
          times    @ {"a":1774967400000000,"b":1774967400000}   @ timestamp_unit=milliseconds @ @ {a: UNIT}
          times    @ a,b~1774967400,20260331                    @ timestamp_unit=seconds @ @ {b: UNIT}
          """)
  void stopsBeforeAnyWrongRow(String schema, String text, String options, String rows, String cause)
      throws IOException {
    FileFixture files = writeInput(schema, text, options);
    for (int stepRowCount : new int[] {Integer.MAX_VALUE, 1}) {
      List<String> readRows = new ArrayList<>();
      Outcome outcome = new Outcome(List.of(), List.of(), Map.of());
      do {
        outcome = files.readRows(outcome.offsets(), stepRowCount);
        readRows.addAll(outcome.rows());
      } while (!outcome.rows().isEmpty());
      assertThat(readRows).isEqualTo(splitRows(rows));
      assertThat(outcome.getErrorMessage()).contains(cause);
    }
  }

  @Test
  void findsAConventionFarBehindAMalformedRecord() throws IOException {
    String text = "id,amount~1,1.500~2,\"3\"x~" + "3,7~".repeat(50_000) + "4,\"0,5\"";
    Outcome outcome = writeInput("rates", text, null).readAll();
    assertThat(outcome.rows()).containsExactly("1|1500.00|null");
    assertThat(outcome.getErrorMessage()).contains("line 3");
  }

  @Test
  void appliesNoDefaultUntilTheWholeFileIsReadable() throws IOException {
    FileFixture files = writeInput("rates", "id", null);
    Files.writeString(
        directory.resolve("a.csv"), "id,amount\n1,1.500\n2,\"1\u00a0234,50\"\n", ISO_8859_1);
    Outcome stopped = files.readAll();
    assertThat(stopped.rows()).isEmpty();
    assertThat(stopped.getErrorMessage()).contains("line 2", "line 3 cannot be read", "encoding");
    assertThat(files.setOption("encoding", "latin1").readRows(stopped.offsets(), 2).rows())
        .containsExactly("1|1500.00|null", "2|1234.50|null");
  }

  /**
   * Each file is also valid with the rows that it gives; see
   * journal/bugs/file/ambiguous-csv-records.md.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '\'',
      textBlock =
          """
          users    @ id,name~1,"Heroes~2,12"               @ 1|Heroes
          sales    @ item,count~a,3~All items,3            @ All items|null|3
          payments @ Payments, March 2026~~payer,payee~a,b~Refunds, April 2026~~payer,payee @ Refunds| April 2026
          payments @ payer,payee~a,b~sender,recipient~c,d  @ sender|recipient
          rates    @ id,amount~1,1.500~2,3.000             @ 1|1.50
          """)
  void readsAnAmbiguousRecordThatIsValidCsvAsARow(String schema, String text, String expectedRow)
      throws IOException {
    Outcome outcome = writeInput(schema, text, null).readAll();
    assertThat(outcome.rows()).anyMatch(row -> row.startsWith(expectedRow));
  }

  @Test
  void keepsTheConventionOfSavedRowsWhenItsEvidenceIsEdited() throws IOException {
    Outcome stopped = writeInput("days", "id,day~1,03/04/2026~x,~3,13/04/2026", null).readAll();
    assertThat(stopped.rows()).containsExactly("1|2026-04-03|null");
    FileFixture edited = writeInput("days", "id,day~1,03/04/2026~2,~3,04/13/2026", null);
    assertThat(edited.readRows(stopped.offsets(), 9).getErrorMessage()).contains("line 4");
  }

  @Test
  void forgetsTheConventionOfARejectedRecord() throws IOException {
    Outcome stopped = writeInput("rates", "id;amount;rate~1;1;1~2;0,5;x", null).readAll();
    FileFixture edited = writeInput("rates", "id;amount;rate~1;1;1~2;0.5;1", null);
    assertThat(edited.readRows(stopped.offsets(), 9).rows()).containsExactly("2|0.50|1.0");
  }

  @Test
  void keepsEachKindOfLineBreakWithinQuotesInATrimmedFile() throws IOException {
    FileFixture files = new FileFixture(directory, "id int64", "a string", "b string");
    files.writeFile("a.csv", "id, a, b\r1, \"a\nb\rc\", \"d\r\ne\r\"\r2, \"f\ng\", h\r");

    assertThat(files.readAll().rows()).containsExactly("1|a\nb\rc|d\r\ne\r", "2|f\ng|h");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 40})
  void readsAPaddedFileWithLineBreaksInItsValues(int addressCount) throws IOException {
    String text =
        "id,name,email,,~" + "1,a,\"Main St~Dover, DE\",,~".repeat(addressCount) + "2,b,c,,";

    assertThat(writeInput("users", text, null).readWithRestarts(100)).hasSize(addressCount + 1);
  }

  @ParameterizedTest
  @CsvSource({
    "'id,name,email,,', x, 300000",
    "'id,name,email', x, 300000",
    "'id,name,email', x~, 60"
  })
  void readsAPaddedFileWhoseFirstRecordExceedsTheSample(String header, String part, int partCount)
      throws IOException {
    String value = (part.contains("~") ? "\"%s\"" : "%s").formatted(part.repeat(partCount));
    FileFixture files = writeInput("users", header + "~1,a," + value + ",,~2,b,c,,", null);

    assertThat(files.readWithRestarts(1)).hasSize(2).endsWith("2|b|c");
  }

  @Test
  void stopsAtASurplusFieldInAFirstRecordThatExceedsTheSample() throws IOException {
    String text = "id,name,email~1," + "x".repeat(300_000) + ", Jo,~2,b,~3,c,";
    Outcome outcome = writeInput("users", text, null).readAll();

    assertThat(outcome.rows()).isEmpty();
    assertThat(outcome.getErrorMessage()).contains("line 2: the record has 4 fields");
  }

  @Test
  void stopsAtASurplusFieldThatPrecedesAnEncodingError() throws IOException {
    FileFixture files = writeInput("users", "id", null);
    Files.writeString(
        directory.resolve("a.csv"), "id,name,email\n1,Doe, Jo,\n2,Zoë,\n3,c,\n", ISO_8859_1);

    assertThat(files.readAll().getErrorMessage()).contains("line 2: the record has 4 fields");
  }

  @Test
  void readsALineBreakInAQuotedTsvField() throws IOException {
    assertThat(writeInput("users", "id^name~1^\"a~b\"", null).readAll().rows())
        .containsExactly("1|a\nb|null");
    assertThat(writeInput("users", "id^name~1^\"a~2^b\"", "quoting=true").readAll().rows())
        .containsExactly("1|a\n2\tb|null");
  }

  @ParameterizedTest
  @ValueSource(ints = {0x1a, 0})
  void stopsAtPaddingThatWouldJoinTheLastValue(int padding) throws IOException {
    FileFixture files = writeInput("users", "id", null);
    String text = "id,name\n1,a\n2,b" + (char) padding;

    Outcome stopped = files.writeFile("a.csv", text).readAll();

    assertThat(stopped.rows()).containsExactly("1|a|null");
    assertThat(stopped.getErrorMessage()).contains("line 3", "Ctrl-Z or NUL");
    assertThat(files.writeFile("a.csv", text + "\n").readRows(stopped.offsets(), 9).rows())
        .hasSize(1);
  }

  /** Each text is also a correct file, whose author means {@code misreadRow}. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '\'',
      textBlock =
          """
          users    @ id,name~1,"Heroes~2,12"            @ 1|Heroes
          sales    @ item,count~a,3~All items,3         @ All items|null|3
          payments @ payer,payee~a,b~sender,recipient   @ sender|recipient
          rates    @ id,amount~1,1.500~2,2.250          @ 1|1.50
          """)
  void stopsAtRecordThatOnlyItsAuthorKnowsToBeMisread(String schema, String text, String misreadRow)
      throws IOException {
    List<String> rows = writeInput(schema, text, null).readAll().rows();

    ExpectedFailure.assertFailsWith(
        "saved " + misreadRow,
        () ->
            assertThat(rows)
                .withFailMessage("saved %s", String.join(", saved ", rows))
                .noneMatch(row -> row.startsWith(misreadRow)));
  }

  @Test
  void refusesAUnitForAnUnknownColumn() throws IOException {
    assertThatThrownBy(writeInput("days", "id", "timestamp_unit.tine=seconds")::createSource)
        .hasMessageContaining("did you mean \"time\"");
  }

  private FileFixture writeInput(String schema, String text, String options) throws IOException {
    FileFixture files = new FileFixture(directory, SCHEMAS.get(schema).toArray(String[]::new));
    if (options != null) {
      Splitter.on(' ').withKeyValueSeparator('=').split(options).forEach(files::setOption);
    }
    String name = text.startsWith("{") ? "a.jsonl" : "a.csv";
    return files.writeFile(name, String.join("\n", splitRows(text)) + "\n");
  }

  private static List<String> splitRows(String text) {
    return text == null ? List.of() : Splitter.on('~').splitToList(text.replace('^', '\t'));
  }
}
