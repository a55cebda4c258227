package io.epochlog.connector.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.epochlog.client.connector.SourceReader;
import io.epochlog.connector.file.FileFixture.Outcome;
import io.epochlog.core.row.RowBatch;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryMXBean;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
@Tag("slow")
final class FileSourceTest {
  @TempDir Path directory;
  private FileFixture files;

  @BeforeEach
  void createFixture() {
    files = new FileFixture(directory, "id int64", "full_name string");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,full_name\n1,a\n2,é\n",
        "\uFEFFid,full_name\r\n1,a\r\n\r\n2,é",
        "id,full_name\r1,a\r2,é\r",
        "Full Name;ID\na;1\n;\né;2\n",
        "id\tfull_name\t\n1\ta\t\n2\té\t\n",
        "id, full_name\r1, \"a\" \r2, é\r",
        "\"id\"|\"full_name\"\n\"1\"|\"a\"\n\"2\"|\"é\"\n",
        "Export of \"id\n\nid,full_name\n1,a\n\uFEFFid,full_name\n2,é\n",
        "{\"id\":1,\"full_name\":\"a\"}\n{\"fullName\":\"\\u00e9\",\"id\":2}",
        "\uFEFF{\"id\":1,\"full_name\":\"a\"}\r\n \r\n{\"id\":2.0,\"full_name\":\"é\"}\r\n"
      })
  void readsOrdinaryVariationsAlike(String text) throws IOException {
    files.writeFile(text.contains("{") ? "a.jsonl" : "a.CSV", text);
    assertThat(files.readAll().rows()).containsExactly("1|a", "2|é");
    assertThat(files.readWithRestarts(1)).containsExactly("1|a", "2|é");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16", "windows-1252"})
  void resumesAnywhereInMultiLineRecords(String encoding) throws IOException {
    StringBuilder text = new StringBuilder("id,full_name\r\n");
    List<String> expected = new ArrayList<>();
    Random random = new Random(3);
    for (int id = 0; id < 3000; id++) {
      String name = "é\"\r\n,\r".repeat(random.nextInt(40));
      text.append(id).append(",\"").append(name.replace("\"", "\"\"")).append("\"\r\n");
      expected.add(id + "|" + name);
    }
    Files.writeString(directory.resolve("a.csv"), text, Charset.forName(encoding));
    files.setOption("encoding", encoding);
    assertThat(files.readAll().rows()).isEqualTo(expected);
    assertThat(files.readWithRestarts(encoding.equals("UTF-8") ? 7 : 211)).isEqualTo(expected);
  }

  static Stream<Arguments> listFaults() {
    String json = "{\"id\":1}\n\n";
    String csv = "id,full_name\n1,\n";
    return Stream.of(
        Arguments.of(json + "{\"id\":2,\"ful_name\":1}", "did you mean \"full_name\""),
        Arguments.of(json + "{\"id\":\"2\"}", "field \"id\" (int64): got a string"),
        Arguments.of(json + "{\"id\":2,\"full_name\":7}", "field \"full_name\""),
        Arguments.of(json + "{\"id\":2,\"full_name\":\"\\ud800\"}", "\"full_name\""),
        Arguments.of(json + "{\"id\":2,\"id\":3}", "twice"),
        Arguments.of(json + "{\"full_name\":\"a\"}", "key column"),
        Arguments.of(json + "{\"id\":2}{\"id\":3}", "another value"),
        Arguments.of(json + "{\n\"id\":2}", "one whole object on each line"),
        Arguments.of(json + "[{\"id\":2}]", "an array"),
        Arguments.of(csv + "x,b\n", "field \"id\""),
        Arguments.of(csv + "2,b,c\n", "3 fields"),
        Arguments.of(csv + "Total,\n", "looks like totals"),
        Arguments.of(csv + "2\n", "1 fields"),
        Arguments.of(csv + "2,\"b\n3,c\n", "unclosed quote"),
        Arguments.of(csv + "2,\"b\"c\n", "closing quote"));
  }

  @ParameterizedTest
  @MethodSource("listFaults")
  void stopsAtFaultAndNamesIt(String text, String cause) throws IOException {
    String name = text.startsWith("{") ? "a.jsonl" : "a.csv";
    Outcome outcome = files.writeFile(name, text).readAll();
    assertThat(outcome.rows()).containsExactly("1|null");
    assertThat(outcome.getErrorMessage()).contains(name + ", line 3: ", cause);
    assertThat(files.readRows(outcome.offsets(), 9).errors()).isEqualTo(outcome.errors());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      value = {
        "Title/id,nane/1,a#line 2: unknown field \"nane\"",
        "1,a/2,b#found no header",
        "1,a/id,full_name/2,b#skip_lines: 1",
        "id,ID/1,2#twice"
      })
  void refusesAmbiguousHeader(String lines, String cause) throws IOException {
    assertThat(files.writeFile("a.csv", lines.replace('/', '\n')).readAll().getErrorMessage())
        .contains(cause);
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-16", "ISO-8859-1"})
  void namesTheEncodingOption(String encoding) throws IOException {
    Files.writeString(directory.resolve("a.csv"), "id,full_name\n1,é\n", Charset.forName(encoding));
    assertThat(files.readAll().getErrorMessage()).contains("not valid UTF-8", "encoding");
  }

  @Test
  void readsQuotedTextAsNullOnlyWithQuotedNulls() throws IOException {
    FileFixture quoted =
        new FileFixture(directory, "id int64", "name string")
            .writeFile("a.csv", "\"id\",\"name\"\n\"1\",\"\"\n\"2\",\"NA\"\n\"3\",\"c\"\n")
            .setOption("null_values", "NA");
    assertThat(quoted.readAll().getErrorMessage()).contains("line 2", "set quoted_nulls");
    assertThat(quoted.setOption("quoted_nulls", "false").readAll().rows())
        .containsExactly("1|", "2|NA", "3|c");
    assertThat(quoted.setOption("quoted_nulls", "true").readAll().rows())
        .containsExactly("1|null", "2|null", "3|c");
  }

  @Test
  void continuesOtherSplitsAndResumesAfterCorrection() throws IOException {
    files.writeFile("a.csv", "id\n1\nx\n3\n").writeFile("b.csv", "id\n4\n");
    try (SourceReader reader = files.createReader(Map.of())) {
      assertThat(files.pollRows(reader, 9).rows()).containsExactly("1|null", "4|null");
      files.writeFile("a.csv", "id\n1\n22\n3\n");
      await().until(() -> files.pollRows(reader, 9).rows(), List.of("22|null", "3|null")::equals);
      assertThat(reader.getErrors()).isEmpty();
      assertThat(reader.getUnfinishedSplitCount()).isZero();
    }
  }

  @Test
  void waitsForMissingFile() throws IOException {
    try (SourceReader reader = files.writeFile("a.csv", "").createReader(Map.of())) {
      Files.delete(directory.resolve("a.csv"));
      assertThat(files.pollRows(reader, 9).errors().getFirst().inputRejected()).isFalse();
      files.writeFile("a.csv", "id\n1\n");
      await().until(() -> files.pollRows(reader, 9).rows(), List.of("1|null")::equals);
    }
  }

  @Test
  void detectsChangeOfSavedLines() throws IOException {
    String text = "id\n" + "1\n".repeat(200_000);
    Map<String, ByteString> offsets =
        files.writeFile("a.csv", text).readRows(Map.of(), 5000).offsets();
    try (SourceReader open = files.createReader(offsets)) {
      files.pollRows(open, 1);
      files.writeFile("a.csv", "id\n1\n");
      assertThat(files.pollRows(open, 200_000).getErrorMessage()).contains("being modified");
      await()
          .untilAsserted(
              () -> assertThat(files.pollRows(open, 1).getErrorMessage()).contains("truncated"));
    }
    assertThat(files.readRows(offsets, 1).getErrorMessage()).contains("truncated", "5001 lines");
    files.writeFile("a.csv", text.replace('1', '2'));
    assertThat(files.readRows(offsets, 1).getErrorMessage()).contains("changed");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      value = {"a.jsonl#{\"id\":1,\"full_name\":\"%s\"}", "a.csv#id,full_name%n1,%s"})
  void limitsRowSize(String name, String template) throws IOException {
    int limit = RowBatch.MAX_ROW_BYTES;
    assertThat(files.writeFile(name, template.formatted("x".repeat(limit))).readAll().rows().size())
        .isEqualTo(1);
    for (int size : new int[] {limit + 1, 3 * limit}) {
      Outcome outcome = files.writeFile(name, template.formatted("x".repeat(size))).readAll();
      assertThat(outcome.getErrorMessage()).contains("limit");
    }
  }

  @Test
  void readsThousandsOfSplits() throws IOException {
    for (int id = 0; id < 2000; id++) {
      files.writeFile("part-" + id + ".jsonl", "{\"id\":" + id + "}\n");
    }
    files.writeFile("empty.csv", "").writeFile("header.csv", "id");
    assertThat(files.readWithRestarts(700)).hasSize(2000).doesNotHaveDuplicates();
  }

  @Test
  void expandsGlobs() throws IOException {
    for (String name : List.of("in/b.csv", "in/a.csv", "in/.c.csv", "in/x/d.csv", "e[1].txt")) {
      files.writeFile(name, "");
    }
    assertThat(files.setOption("path", "in/**/*.csv", "./in/a.csv").createSource().discoverSplits())
        .containsExactly("in/a.csv", "in/b.csv", "in/x/d.csv");
    assertThat(files.setOption("path", "in").createSource().discoverSplits()).hasSize(2);
    assertThatThrownBy(files.setOption("path", "e[1].txt").createSource()::discoverSplits)
        .hasMessageContaining("set format");
    assertThatThrownBy(files.setOption("path", "out/*").createSource()::discoverSplits)
        .hasMessageContaining("matches no file");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.csv", "a.jsonl"})
  void continuesAfterLargeRecordsAndKeepsNoneOfTheirBuffers(String fileName) throws IOException {
    boolean isCsv = fileName.endsWith("csv");
    String format = isCsv ? "%d,%s\r\n" : "{\"id\":%d,\"full_name\":\"%s\"}\r\n";
    String large = "x".repeat(3 << 20);
    List<String> names = List.of(large, "a", large, large, "b");
    StringBuilder text = new StringBuilder(isCsv ? "id,full_name\r\n" : "");
    List<String> expected = new ArrayList<>();
    for (int id = 0; id < names.size(); id++) {
      text.append(format.formatted(id, names.get(id)));
      expected.add(id + "|" + names.get(id));
    }
    files.writeFile(fileName, text.toString());

    assertThat(files.readAll().rows().equals(expected)).isTrue();
    assertThat(files.readWithRestarts(2).equals(expected)).isTrue();
    long heapBytesBefore = measureLiveHeapBytes();
    List<SourceReader> readers = new ArrayList<>();
    for (int count = 0; count < 30; count++) {
      readers.add(files.createReader(Map.of()));
      assertThat(files.pollRows(readers.getLast(), 1).rows()).hasSize(1);
    }
    assertThat(measureLiveHeapBytes() - heapBytesBefore).isLessThan(30L * large.length() / 2);
    readers.forEach(SourceReader::close);
  }

  private static long measureLiveHeapBytes() {
    MemoryMXBean memory = ManagementFactory.getMemoryMXBean();
    memory.gc();
    return memory.getHeapMemoryUsage().getUsed();
  }

  @ParameterizedTest
  @ValueSource(strings = {"{\"id\":1,\"Erika Mustermann\":2}", "{\"Erika Mustermann\":2,\"id\":1}"})
  void keepsUnknownJsonKeyOutOfTheError(String record) throws IOException {
    files.writeFile("a.jsonl", record);
    assertThat(files.readAll().errors().toString())
        .contains("unknown field at position")
        .doesNotContain("Erika");
  }
}
