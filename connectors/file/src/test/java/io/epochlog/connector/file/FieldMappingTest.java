package io.epochlog.connector.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.client.connector.InvalidOptionException;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FieldMappingTest {
  @TempDir Path directory;

  @Test
  void mapsNestedPathsElementsAndWholeValues() throws IOException {
    FileFixture files =
        new FileFixture(
                directory,
                "id int64",
                "token string",
                "sku string",
                "card json",
                "dotted int32",
                "copy int64")
            .setOption("fields.token", "card.token")
            .setOption("fields.sku", "$.items[1].sku")
            .setOption("fields.dotted", "\"a.b\".c")
            .setOption("fields.copy", "id")
            .setOption("ignore_fields", "items")
            .writeFile(
                "a.jsonl",
                """
                {"id":1,"card":{"Token":"t","bin":4},"items":[7,{"sku":"s","n":2},8],"a.b":{"c":5}}
                {"card":null,"items":[],"id":2}
                """);
    assertThat(files.readWithRestarts(1))
        .containsExactly("1|t|s|{\"Token\":\"t\",\"bin\":4}|5|1", "2|null|null|null|null|2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      textBlock =
          """
          {"id":1,"card":{"token":"t","pan":"4111"}} @ in "card": unknown field at position 2
          {"id":1,"card":{"4111":1}}                 @ whose name may be data
          {"id":1,"token":"4111"}                    @ set ignore_fields
          {"id":1,"card":"4111"}                     @ expected an object, but got a string
          {"id":1,"card":["4111"]}                   @ expected an object, but got an array
          {"id":1,"card":{"token":4111}}             @ field "token" (string)
          {"id":1,"card":{},"card":{"token":"4111"}} @ twice
          {"id":1,"debug":[4111,]}                   @ invalid JSON
          """)
  void stopsWithoutRevealingValues(String line, String expectedError) throws IOException {
    FileFixture files =
        new FileFixture(directory, "id int64", "token string")
            .setOption("fields.token", "card.token")
            .setOption("ignore_fields", "debug")
            .writeFile("a.jsonl", line + "\n");
    assertThat(files.readAll().getErrorMessage().replace(directory.toString(), ""))
        .contains(expectedError)
        .doesNotContain("4111");
  }

  @ParameterizedTest
  @CsvSource({"unknown_fields, ignore", "ignore_fields, pan note"})
  void ignoresDeclaredFieldsInBothFormats(String key, String values) throws IOException {
    FileFixture files =
        new FileFixture(directory, "id string")
            .setOption("fields.id", "order.number")
            .setOption(key, values.split(" ", -1))
            .writeFile("a.csv", "pan,Order.Number,note\n41,a,x\npan,Order.Number,note\n42,b,y\n")
            .writeFile(
                "b.jsonl", "{\"pan\":{\"x\":[1]},\"order\":{\"number\":\"c\"},\"note\":NaN}\n");
    assertThat(files.readWithRestarts(1)).containsExactlyInAnyOrder("a", "b", "c");
  }

  @Test
  void stopsAtAnotherHeaderAmongIgnoredFields() throws IOException {
    FileFixture files =
        new FileFixture(directory, "id string")
            .setOption("unknown_fields", "ignore")
            .writeFile("a.csv", "pan,id,note\n41,a,x\nid,note,pan\nb,y,42\n");
    assertThat(files.readAll().getErrorMessage()).contains("line 3", "header that differs");
  }

  @ParameterizedTest
  @CsvSource({
    "2026-03-31T14:30:00.123456789Z, 2026-03-31T14:30:00.123456Z",
    "2026-03-31 16:30:00.1234560001 +02:00, 2026-03-31T14:30:00.123456Z",
    "1774967400123456789, 2026-03-31T14:30:00.123456Z",
    "-1, 1969-12-31T23:59:59.999999Z"
  })
  void truncatesNanosecondsOnlyIfStated(String text, String expected) throws IOException {
    FileFixture files =
        new FileFixture(directory, "id int64", "at timestamp")
            .setOption("timestamp_unit.at", "nanoseconds")
            .writeFile("a.csv", "id,at\n1," + text + "\n");
    assertThat(files.readAll().getErrorMessage()).contains("truncate_nanoseconds");
    assertThat(files.setOption("truncate_nanoseconds", "true").readAll().rows())
        .containsExactly("1|" + expected);
  }

  @ParameterizedTest
  @CsvSource({
    "fields.idd, a, did you mean",
    "fields.id, a..b, expected a path",
    "fields.id, $offset, unknown root",
    "ignore_fields, id, a column takes"
  })
  void refusesInvalidMapping(String key, String value, String expectedError) {
    assertThatThrownBy(new FileFixture(directory, "id int64").setOption(key, value)::createSource)
        .isInstanceOf(InvalidOptionException.class)
        .hasMessageContaining(expectedError);
  }
}
