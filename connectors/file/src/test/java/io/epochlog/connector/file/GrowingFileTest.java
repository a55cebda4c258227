package io.epochlog.connector.file;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.epochlog.client.connector.SourceReader;
import io.epochlog.connector.file.FileFixture.Outcome;
import io.epochlog.testing.ExpectedFailure;
import java.io.IOException;
import java.io.Writer;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
final class GrowingFileTest {
  private static final String PARTIAL_TEXT = "id,amount\n1,5\n2,12";
  private static final String LONG_TEXT =
      "id,amount\n" + "1,5\n".repeat(2000) + "2,7\n" + "1,5\n".repeat(2000);

  @TempDir Path directory;
  private FileFixture files;

  @BeforeEach
  void createFixture() {
    files = new FileFixture(directory, "id int64", "amount int64");
  }

  @Test
  void takesSeveralStepsOfAScanInOnePoll() throws IOException {
    FileFixture dates = new FileFixture(directory, "day date").setOption("path", "a.csv");
    int stepCount = 100;
    dates.writeFile("a.csv", "day\n" + "01/03/2026\n".repeat(2000 * stepCount) + "13/03/2026\n");
    try (SourceReader reader = dates.createReader(Map.of())) {
      int pollCount = 1;
      while (pollCount < stepCount && dates.pollOnce(reader) == 0) {
        pollCount++;
      }

      assertThat(pollCount).isLessThan(stepCount);
    }
  }

  @Test
  void namesTheDefaultsByWhichAnEarlierReleaseReadTheSavedRows() throws IOException {
    FileFixture files = new FileFixture(directory, "id int64", "name string");
    files.setOption("path", "a.csv");
    files.writeFile("a.csv", "\"id\",\"name\"\n\"1\",\"a\"\n\"2\",\"\"\n");
    byte[] offset =
        files.readRows(Map.of(), 1).offsets().get("a.csv").substring(0, 32).toByteArray();
    offset[0] = 2;

    Outcome stopped = files.readRows(Map.of("a.csv", ByteString.copyFrom(offset)), 9);

    assertThat(stopped.errors().getFirst().message()).contains("quoted_nulls: false");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      value = {
        "a.csv   @ id,amount~1,5~2,12 @ 34",
        "a.jsonl @ {\"id\":1}~~{\"id\":2,\"amount\":12 @ 34}"
      })
  void stopsAtARowThatWasBeingWritten(String name, String text, String rest) throws IOException {
    Path file = Files.writeString(directory.resolve(name), text.replace('~', '\n'));
    Outcome stopped;
    try (SourceReader reader = files.resolveOptions().createReader(Map.of())) {
      assertThat(files.pollOnce(reader)).isEqualTo(1);
      assertThat(reader.getErrors()).isEmpty();
      Files.writeString(file, rest + "\n", APPEND);
      stopped = files.pollRows(reader, 9);
    }
    assertThat(stopped.rows()).isEmpty();
    assertThat(stopped.getErrorMessage()).contains("line 3", "may be partial", "job update");
    assertThat(files.readRows(stopped.offsets(), 9).errors()).isEqualTo(stopped.errors());
    assertThat(files.resolveOptions().readRows(stopped.offsets(), 1).rows())
        .containsExactly("2|1234");
  }

  @Test
  void stopsAtAFileThatChangedBeforeItWasOpened() throws IOException {
    files.writeFile("a.csv", PARTIAL_TEXT).resolveOptions();
    for (String text : new String[] {PARTIAL_TEXT + "3", "id,amount\n1,5"}) {
      Outcome outcome = files.writeFile("a.csv", text).readAll();
      assertThat(outcome.rows()).isEmpty();
      assertThat(outcome.getErrorMessage()).contains("may be partial");
    }
  }

  @Test
  void stopsAtAFileThatGrowsWhileItIsOpen() throws IOException {
    files.writeFile("a.csv", "id,amount\n" + "1,5\n".repeat(100_000) + "2,12").resolveOptions();
    try (SourceReader reader = files.createReader(Map.of())) {
      files.pollRows(reader, 1);
      Files.writeString(directory.resolve("a.csv"), "3", APPEND);
      assertThat(files.pollRows(reader, 200_000).getErrorMessage())
          .contains("line 100002", "may be partial");
    }
  }

  @Test
  void namesASavedRowWhoseFileGrowsAfterItsEnd() throws IOException {
    Map<String, ByteString> offsets =
        files.writeFile("a.csv", PARTIAL_TEXT).resolveOptions().readAll().offsets();
    files.writeFile("a.csv", PARTIAL_TEXT + "34\n");
    assertThat(files.readRows(offsets, 9).getErrorMessage()).contains("line 3", "saved row");
    assertThat(files.resolveOptions().readRows(offsets, 9).getErrorMessage())
        .contains("line 3", "saved while it was partial");

    files.writeFile("a.csv", PARTIAL_TEXT + "\r\n3,7\nx,1\n").resolveOptions();
    Outcome resumed = files.readRows(offsets, 9);
    assertThat(resumed.rows()).containsExactly("3|7");
    assertThat(resumed.getErrorMessage()).contains("line 5");
  }

  @Test
  void stopsAtAFinishedFileThatIsRewrittenButNotAtOneThatIsTouched() throws IOException {
    for (String text : new String[] {"id,amount\n1,5\n", "id,amount\n1,5\n2,34", PARTIAL_TEXT}) {
      files.writeFile("a.csv", PARTIAL_TEXT).resolveOptions();
      try (SourceReader reader = files.createReader(Map.of())) {
        assertThat(files.pollRows(reader, 9).rows()).hasSize(2);
        files.writeFile("a.csv", text);
        assertThat(files.pollOnce(reader)).isZero();
        assertThat(reader.getErrors()).as(text).hasSize(text.equals(PARTIAL_TEXT) ? 0 : 1);
        assertThat(reader.getUnfinishedSplitCount()).isEqualTo(reader.getErrors().size());
      }
    }
  }

  @Test
  void acceptsACorrectionThatIsMadeWhileNoReaderRuns() throws IOException {
    Outcome stopped = files.writeFile("a.csv", "id\n1\nx\n3\n").resolveOptions().readAll();
    Outcome resumed = files.writeFile("a.csv", "id\n1\n222\n3\n").readRows(stopped.offsets(), 1);
    assertThat(resumed.rows()).containsExactly("222|null");
    assertThat(files.readRows(resumed.offsets(), 9).rows()).containsExactly("3|null");
  }

  @Test
  void finishesAFileWhoseModificationTimeIsAhead() throws IOException {
    Path file = Files.writeString(directory.resolve("a.csv"), "id\n1\n");
    Files.setLastModifiedTime(file, FileTime.from(Instant.now().plusSeconds(3600)));
    assertThat(files.readWithRestarts(9)).containsExactly("1|null");
  }

  @Test
  void resumesFromAnOffsetOfFormatVersion1() throws IOException {
    CRC32C checksum = new CRC32C();
    checksum.update("id\n1\n".repeat(2).getBytes(StandardCharsets.UTF_8));
    ByteBuffer offset = ByteBuffer.allocate(22).put((byte) 1).putLong(5).putLong(2);
    offset.putInt((int) checksum.getValue()).put((byte) 0).flip();
    files.writeFile("a.csv", "id\n1\n2\n");
    assertThat(files.readRows(Map.of("a.csv", ByteString.copyFrom(offset)), 9).rows())
        .containsExactly("2|null");
  }

  @Test
  void resumesFromAnOffsetOfFormatVersion2() throws IOException {
    files.writeFile("a.csv", LONG_TEXT);
    byte[] offset =
        files.readRows(Map.of(), 1000).offsets().get("a.csv").substring(0, 32).toByteArray();
    offset[0] = 2;
    Outcome resumed = files.readRows(Map.of("a.csv", ByteString.copyFrom(offset)), 1000);
    assertThat(files.writeFile("a.csv", LONG_TEXT).readRows(resumed.offsets(), 9000).rows())
        .hasSize(2001);
  }

  @ParameterizedTest
  @CsvSource({"3000, UTF-8", "9000, UTF-8", "3000, latin1", "9000, latin1"})
  void stopsAtAnEditInTheMiddleOfTheSavedLines(int savedRowCount, String encoding)
      throws IOException {
    files.writeFile("a.csv", LONG_TEXT).setOption("encoding", encoding).resolveOptions();
    Outcome saved = files.readRows(files.readRows(Map.of(), 700).offsets(), savedRowCount);

    files.writeFile("a.csv", LONG_TEXT.replace("2,7", "2,8"));
    Outcome stopped = files.readRows(saved.offsets(), 9000);
    assertThat(stopped.rows()).isEmpty();
    assertThat(stopped.getErrorMessage()).contains("was changed after");

    Outcome restored = files.writeFile("a.csv", LONG_TEXT).readRows(stopped.offsets(), 9000);
    assertThat(restored.errors()).isEmpty();
    assertThat(700 + saved.rows().size() + restored.rows().size()).isEqualTo(4001);
  }

  @Test
  void stopsAtAnEditThatRestoresTheModificationTime() throws IOException {
    Outcome saved = files.writeFile("a.csv", LONG_TEXT).readRows(Map.of(), 3000);
    files.rewriteFile("a.csv", LONG_TEXT.replace("2,7", "2,8"));

    try (SourceReader reader = files.createReader(saved.offsets())) {
      Outcome stopped = files.pollRows(reader, 9000);
      assertThat(stopped.rows()).isEmpty();
      assertThat(stopped.getErrorMessage()).contains("was changed after");
      assertThat(files.readRows(stopped.offsets(), 9000).errors()).isEqualTo(stopped.errors());

      files.rewriteFile("a.csv", LONG_TEXT);
      await().pollInSameThread().forever().until(() -> files.pollOnce(reader) == 1000);
      assertThat(files.pollRows(reader, 9000).errors()).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({"7, 0", "8, 1"})
  void verifiesAnOpenFileWithANewChangeTimeAtItsEnd(int amount, int expectedErrorCount)
      throws IOException {
    try (SourceReader reader = files.writeFile("a.csv", LONG_TEXT).createReader(Map.of())) {
      files.pollRows(reader, 3000);
      files.rewriteFile("a.csv", LONG_TEXT.replace("2,7", "2," + amount));

      assertThat(files.pollRows(reader, 9000).errors()).hasSize(expectedErrorCount);
      assertThat(reader.getUnfinishedSplitCount()).isEqualTo(expectedErrorCount);
    }
  }

  /** A script may run chmod on the directory after each upload. */
  @Test
  void finishesAFileWhoseChangeTimeDiffersAtEveryPoll() throws IOException {
    Outcome saved = files.writeFile("a.csv", LONG_TEXT).readRows(Map.of(), 1);
    int rowCount = 1;

    try (SourceReader reader = files.createReader(saved.offsets())) {
      while (reader.getUnfinishedSplitCount() > 0) {
        files.rewriteFile("a.csv", LONG_TEXT);
        rowCount += files.pollOnce(reader);
        assertThat(reader.getErrors()).isEmpty();
      }
    }
    assertThat(rowCount).isEqualTo(4001);
  }

  @ParameterizedTest
  @CsvSource({"delimiter, ;", "format, jsonl", "skip_lines, 2"})
  void keepsATouchedFileFinishedUnderLaterOptions(String key, String value) throws IOException {
    Outcome ended = files.writeFile("a.csv", LONG_TEXT).readAll();
    Files.setLastModifiedTime(directory.resolve("a.csv"), FileTime.fromMillis(1000));

    Outcome verified = files.setOption(key, value).readRows(ended.offsets(), 9);

    assertThat(verified.errors()).isEmpty();
    assertThat(verified.rows()).isEmpty();
    assertThat(FileOffset.decode(verified.offsets().get("a.csv")).finished()).isTrue();
  }

  @Test
  void verifiesALargeTouchedFileOverSeveralPolls() throws IOException {
    String text = "id,amount\n" + ("1," + " ".repeat(900) + "5\n").repeat(20_000) + "2,7\n";
    Outcome saved = files.writeFile("a.csv", text).readRows(Map.of(), 20_000);
    assertThat(saved.errors()).isEmpty();
    try (SourceReader reader = files.writeFile("a.csv", text).createReader(saved.offsets())) {
      assertThat(files.pollOnce(reader)).isZero();
      Outcome resumed = files.pollRows(reader, 9);
      assertThat(resumed.errors()).isEmpty();
      assertThat(resumed.rows()).containsExactly("2|7");
    }
  }

  @Test
  void waitsForAPausedWriterThatHasTheFileOpen() throws IOException {
    Path file = directory.resolve("a.csv");
    files.writeFile("a.csv", PARTIAL_TEXT).resolveOptions();
    Outcome stopped;
    try (Writer writer = Files.newBufferedWriter(file, APPEND)) {
      stopped = files.readAll();
      writer.write("34\n");
    }

    assertThat(stopped.rows()).containsExactly("1|5");
    assertThat(stopped.getErrorMessage()).contains("line 3", "open for writing");
    assertThat(files.resolveOptions().readRows(stopped.offsets(), 1).rows())
        .containsExactly("2|1234");
  }

  @Test
  void readsTheLastRecordOnceItsWriterHasClosedTheFile() throws IOException {
    files.writeFile("a.csv", PARTIAL_TEXT).resolveOptions();
    try (SourceReader reader = files.createReader(Map.of())) {
      try (Writer _ = Files.newBufferedWriter(directory.resolve("a.csv"), APPEND)) {
        assertThat(files.pollRows(reader, 9).errors()).hasSize(1);
      }

      await().pollInSameThread().forever().until(() -> files.pollOnce(reader) == 1);

      assertThat(reader.getErrors()).isEmpty();
      assertThat(reader.getUnfinishedSplitCount()).isZero();
    }
  }

  @Test
  void finishesAnOpenFileThatEndsInALineBreak() throws IOException {
    files.writeFile("a.csv", PARTIAL_TEXT + "\n").resolveOptions();
    try (Writer _ = Files.newBufferedWriter(directory.resolve("a.csv"), APPEND)) {
      assertThat(files.readWithRestarts(9)).containsExactly("1|5", "2|12");
    }
  }

  @Test
  void savesNoPartialRowOfAWriterThatClosesTheFileWhileItPauses() throws IOException {
    Outcome ended = files.writeFile("a.csv", PARTIAL_TEXT).resolveOptions().readAll();
    files.writeFile("a.csv", PARTIAL_TEXT + "34\n");

    ExpectedFailure.assertFailsWith(
        "2|12", () -> assertThat(List.of("1|5", "2|1234")).containsAll(ended.rows()));
  }

  /** A closed file has the same bytes whether its writer has finished or has paused. */
  @Test
  void readsAClosedFileWithoutAFinalLineBreakAsComplete() throws IOException {
    Outcome ended = files.writeFile("a.csv", PARTIAL_TEXT).resolveOptions().readAll();
    assertThat(ended.rows()).endsWith("2|12");
    assertThat(ended.errors()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"UTF-8", "latin1"})
  void readsRowsAppendedToAFinishedFileWithAnOffsetOfFormatVersion1(String encoding)
      throws IOException {
    files.writeFile("a.csv", "id\n1\n").setOption("encoding", encoding);
    byte[] offset = files.readAll().offsets().get("a.csv").substring(0, 22).toByteArray();
    offset[0] = 1;
    Map<String, ByteString> offsets = Map.of("a.csv", ByteString.copyFrom(offset));
    Outcome unchanged = files.readRows(offsets, 9);
    assertThat(unchanged.errors()).isEmpty();
    assertThat(unchanged.rows()).isEmpty();

    files.writeFile("a.csv", "id\n1\n2\n").resolveOptions();

    assertThat(files.readRows(offsets, 9).rows()).containsExactly("2|null");
  }
}
