package io.epochlog.connector.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class ValueSpellingTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          boolean      ; Yes                                 ;                          ; true
          int64        ; -9223372036854775808                ;                          ; -9223372036854775808
          int32        ; 1,234,567                           ;                          ; 1234567
          float64      ; 2 345,125                           ;                          ; 2345.125
          int32        ; 1.000                               ; decimal_separator=,      ; 1000
          int32        ; NA                                  ; null_values=NA           ; null
          float32      ; 0.1                                 ;                          ; 0.1
          float64      ; -Infinity                           ;                          ; -Infinity
          float64      ; 1,5e3                               ;                          ; 1500.0
          decimal(9,2) ; 1.234,5                             ;                          ; 1234.50
          decimal(9,2) ; +1 234.5                            ;                          ; 1234.50
          bytes        ; 0xDEADBEEF                          ; hex_bytes=true           ; deadbeef
          bytes        ; 00ff                                ; hex_bytes=true           ; 00ff
          bytes        ; 00ff                                ; hex_bytes=false          ; d347df
          bytes        ; 00Ff                                ;                          ; d3415f
          bytes        ; AP8=                                ;                          ; 00ff
          bytes        ; \\x00ff                             ;                          ; 00ff
          uuid         ; 123E4567E89B12D3A456426614174000    ;                          ; 123e4567-e89b-12d3-a456-426614174000
          json         ; {"a": [1.10]}                       ;                          ; {"a": [1.10]}
          date         ; 2026/3/4                            ;                          ; 2026-03-04
          date         ; 20260304                            ;                          ; 2026-03-04
          date         ; 04.03.2026                          ; date_order=dmy           ; 2026-03-04
          date         ; June 4th, 2026                      ;                          ; 2026-06-04
          date         ; 3/14/2026 00:00                     ;                          ; 2026-03-14
          date         ; 03/04/2026                          ; date_order=dmy           ; 2026-04-03
          timestamp    ; 2026-03-04T05:06:07.5-01:30         ;                          ; 2026-03-04T06:36:07.500Z
          timestamp    ; 2026-03-04 05:06:07+02              ;                          ; 2026-03-04T03:06:07Z
          timestamp    ; 2026-03-04T05:06:07.123456000Z      ;                          ; 2026-03-04T05:06:07.123456Z
          timestamp    ; Wed, 4 Mar 2026 12:06 AM GMT+5:30   ;                          ; 2026-03-03T18:36:00Z
          timestamp    ; 2026-07-04 05:06:07                 ; time_zone=Europe/Paris   ; 2026-07-04T03:06:07Z
          timestamp    ; 1.5                                 ; timestamp_unit=seconds   ; 1970-01-01T00:00:01.500Z
          """)
  void parsesSpelling(String type, String text, String option, String expected) throws IOException {
    assertThat(readCsvValue(type, text, option).rows()).containsExactly("1|" + expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          boolean      ; 2                            ;                        ; true or false
          int8         ; 128                          ;                        ; out of range
          int64        ; 9223372036854775808          ;                        ; 64 bits
          int64        ; 1.5                          ;                        ; an integer
          int64        ; 1e999999999                  ;                        ; an integer
          int32        ; 1.000                        ;                        ; decimal_separator
          decimal(9,2) ; 1,234                        ;                        ; decimal_separator
          float64      ; 2 345,125                    ; decimal_separator=.    ; a number
          decimal(9,2) ; 0.125                        ;                        ; fractional digits
          decimal(4,2) ; -100                         ;                        ; out of range
          uuid         ; 123e4567e89b12d3a45642661417400g ;                    ; a UUID
          float32      ; 1e39                         ;                        ; within range
          float64      ; 1e-400                       ;                        ; within range
          float64      ; 1d                           ;                        ; a number
          float64      ; N/A                          ;                        ; null_values
          float64      ; 12 kg                        ;                        ; no unit
          bytes        ; 0xDEADBEEF                   ;                        ; set hex_bytes
          bytes        ; d41d8cd98f00b204e9800998ecf8427e ;                    ; set hex_bytes
          bytes        ; AP8=                         ; hex_bytes=true         ; hexadecimal digits
          bytes        ; *                            ;                        ; base64
          uuid         ; 1-2-3-4-5                    ;                        ; a UUID
          json         ; {a}                          ;                        ; invalid JSON
          json         ; "abc                         ;                        ; invalid JSON
          date         ; 2026-02-30                   ;                        ; a date
          date         ; 03/04/2026                   ;                        ; date_order
          date         ; 2026-03-04 10:00             ;                        ; time of day
          timestamp    ; 2026-03-04T05:06:07.1234567Z ;                        ; microsecond
          timestamp    ; 2026-03-04T24:06:07Z         ;                        ; a timestamp
          timestamp    ; 1772600767                   ;                        ; timestamp_unit
          timestamp    ; 2026-10-25 02:30:00          ; time_zone=Europe/Paris ; occurs 2 times
          """)
  void refusesValue(String type, String text, String option, String cause) throws IOException {
    assertThat(readCsvValue(type, text, option).getErrorMessage())
        .contains("line 2", "\"value\"", cause);
  }

  @ParameterizedTest
  @ValueSource(strings = {"{\"a\": [1.10, \"é\"]}", "\"x\\n\"", "-1e400", "12", "true", "[]"})
  void keepsTextOfJsonColumn(String json) throws IOException {
    FileFixture files = new FileFixture(directory, "id int64", "value json");
    files.writeFile(
        "a.jsonl", "\n{\"value\" : %1$s , \"id\":1}\n{\"id\":1,\"value\":%1$s}".formatted(json));
    assertThat(files.readAll().rows()).containsExactly("1|" + json, "1|" + json);
  }

  @Test
  void readsHexadecimalBytesInJsonOnlyWithTheOption() throws IOException {
    FileFixture files = new FileFixture(directory, "value bytes");
    files.writeFile("a.jsonl", "{\"value\":\"0x07D1\"}\n");
    assertThat(files.readAll().getErrorMessage()).contains("set hex_bytes");
    assertThat(files.setOption("hex_bytes", "true").readAll().rows()).containsExactly("07d1");
  }

  @Test
  void acceptsBareNanOnlyInFloatColumn() throws IOException {
    FileFixture files = new FileFixture(directory, "a float64", "b json");
    String padding = " ".repeat(20_000);
    files.writeFile(
        "a.jsonl",
        "{\"a\":NaN}%s\n{\"a\":1,%s\"b\":[2]}\n{\"a\":1,\"b\":[NaN]}".formatted(padding, padding));
    FileFixture.Outcome outcome = files.readAll();
    assertThat(outcome.rows()).containsExactly("NaN|null", "1.0|[2]");
    assertThat(outcome.getErrorMessage()).contains("line 3", "standard JSON");
  }

  @Test
  void parsesEveryTypeFromJson() throws IOException {
    FileFixture files =
        new FileFixture(
            directory,
            "a boolean",
            "b float64",
            "c decimal(38,2)",
            "d bytes",
            "e date",
            "f timestamp");
    files.writeFile(
        "a.jsonl",
        """
        {"a":true,"b":"NaN","c":123456789012345678901234.56,"d":"","e":"2026-03-04","f":null}
        {"a":false,"b":1e2,"c":"1.5","d":"AA==","f":"1969-12-31T23:59:59.999999Z"}
        """);
    assertThat(files.readAll().rows())
        .containsExactly(
            "true|NaN|123456789012345678901234.56||2026-03-04|null",
            "false|100.0|1.50|00|null|1969-12-31T23:59:59.999999Z");
  }

  private FileFixture.Outcome readCsvValue(String type, String text, String option)
      throws IOException {
    FileFixture files = new FileFixture(directory, "id int64", "value " + type);
    if (option != null) {
      String[] parts = option.split("=", 2);
      files.setOption(parts[0], parts[1]);
    }
    return files.writeFile("a.csv", "id,value\n1,\"" + text.replace("\"", "\"\"") + "\"").readAll();
  }

  @Test
  void parsesPlainValuesAsTheStandardLibraryDoes() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    StringBuilder text = new StringBuilder("id,narrow,wide,exact\n");
    List<String> expectedRows = new ArrayList<>();
    for (int row = 0; row < 20_000; row++) {
      UUID id = new UUID(random.nextLong(), random.nextLong());
      BigDecimal value =
          BigDecimal.valueOf(random.nextLong() >> random.nextInt(64), random.nextInt(10));
      String number = value.toPlainString();
      text.append("%1$s,%2$s,%2$s,%2$s\n".formatted(id, number));
      expectedRows.add(
          "%s|%s|%s|%s"
              .formatted(
                  id, Float.parseFloat(number), Double.parseDouble(number), value.setScale(9)));
    }
    FileFixture files =
        new FileFixture(
            directory, "id uuid", "narrow float32", "wide float64", "exact decimal(28,9)");
    assertThat(files.writeFile("a.csv", text.toString()).readAll().rows()).isEqualTo(expectedRows);
  }
}
