package io.epochlog.connector.file;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.client.connector.SourceState;
import io.epochlog.client.connector.SourceUpdate;
import io.epochlog.client.connector.Split;
import io.epochlog.connector.file.FileFixture.Outcome;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class FileUpdateTest {
  private static final String TEXT = "id,name\n1,é\n2,b\n";

  private final FileSourceFactory factory = new FileSourceFactory();
  @TempDir Path directory;
  private FileFixture files;

  @BeforeEach
  void createFixture() throws IOException {
    files = new FileFixture(directory, "id int64", "name string").writeFile("a.csv", TEXT);
    files.setOption("path", "*.csv").resolveOptions();
  }

  @Test
  void changesNothingForAJobFileInAnotherDirectory() throws IOException {
    SourceState state = createState(files.readRows(Map.of(), 1), true);
    Files.delete(directory.resolve("a.csv"));
    SourceUpdate update =
        factory.resolveUpdate(
            state,
            ConnectorOptions.create("file", directory.resolve("jobs")).withOption("path", "*.csv"));
    assertThat(update.options().toSpec()).isEqualTo(state.options().toSpec());
    assertThat(update.addedSplitIds()).isEmpty();
  }

  @Test
  void addsOnlyTheNewFilesOfAChangedPath() throws IOException {
    SourceState state = createState(files.readRows(Map.of(), 1), true);
    files.writeFile("more/b.csv", "id,name\n3,c\n");
    ConnectorOptions requested =
        ConnectorOptions.create("file", directory.resolve("more"))
            .withOption("path", "../a.csv", "b.csv");
    assertThat(factory.resolveUpdate(state, requested).addedSplitIds())
        .containsExactly("more/b.csv");
  }

  @Test
  void addsTheNewFilesBesideAMovedJobFile() throws IOException {
    SourceState state = createState(files.readAll(), true);
    files.writeFile("b.csv", "name,id\nc,3\n").writeFile("jobs/c.csv", "id,name\n4,d\n");
    assertThat(updateFrom("jobs", state).addedSplitIds()).containsExactly("jobs/c.csv");
  }

  @Test
  void addsAFileBesideAMovedJobFileThatOnlyHasAKnownName() throws IOException {
    SourceState state = createState(files.readAll(), true);
    files.writeFile("april/a.csv", TEXT.replace('2', '3'));
    assertThat(updateFrom("april", state).addedSplitIds()).containsExactly("april/a.csv");
  }

  @ParameterizedTest
  @CsvSource({"0", "1", "9"})
  void skipsTheFilesThatWereCopiedWithTheJobFile(int readRowCount) throws IOException {
    SourceState state = createState(files.readRows(Map.of(), readRowCount), true);
    files.writeFile("copy/a.csv", TEXT).writeFile("copy/b.csv", "name,id\nc,3\n");
    assertThat(updateFrom("copy", state).addedSplitIds()).containsExactly("copy/b.csv");
  }

  @Test
  void addsNoFileAgainThatWasAddedFromAnotherCopyOfTheProject() throws IOException {
    SourceState first = createState(files.readAll(), true);
    files.writeFile("b.csv", "name,id\nc,3\n").writeFile("copy/b.csv", "name,id\nc,3\n");
    List<Split> splits = new ArrayList<>(first.splits());
    splits.add(new Split("copy/b.csv", new VnodeRange(0, 1), ByteString.EMPTY));
    SourceState state = new SourceState(files.getOptions(), splits, true, files.getSchema(), false);

    assertThat(updateFrom("", state).addedSplitIds()).isEmpty();
  }

  @Test
  void recognizesAFinishedFileThatWasReadInAnEarlierEncoding() throws IOException {
    Outcome finished = files.readAll();
    files.setOption("encoding", "windows-1252");
    Files.setLastModifiedTime(directory.resolve("a.csv"), FileTime.fromMillis(1000));

    assertThat(factory.findChangedInput(createState(finished, true))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "UTF-8, windows-1252",
    "windows-1252, UTF-8",
    "x-MacRoman, UTF-8",
    "ISO-8859-1, ISO-8859-2"
  })
  void keepsAFinishedFileFinishedAfterAChangeOfEncoding(String before, String after)
      throws IOException {
    String filler = "1,a\n".repeat(1000);
    Path file =
        Files.writeString(
            directory.resolve("a.csv"),
            "id,name\n" + filler + "2,ñ\n" + filler,
            Charset.forName(before));
    Outcome finished = files.setOption("encoding", before).resolveOptions().readAll();
    SourceState first = createState(finished, true);
    ConnectorOptions updated =
        factory.resolveUpdate(first, first.options().withOption("encoding", after)).options();
    updated
        .getValuesByKey()
        .forEach((key, values) -> files.setOption(key, values.toArray(String[]::new)));
    SourceState second = createState(finished, true);

    assertThat(files.readRows(finished.offsets(), 9))
        .matches(again -> again.rows().isEmpty() && again.errors().isEmpty());
    Files.setLastModifiedTime(file, FileTime.fromMillis(1000));
    assertThat(files.readRows(finished.offsets(), 9).errors()).isEmpty();

    Files.move(file, Files.createDirectory(directory.resolve("moved")).resolve("a.csv"));
    assertThat(updateFrom("moved", second).addedSplitIds()).isEmpty();
    assertThat(factory.findReplayedInput(second, updated, List.of("moved/a.csv"))).isPresent();
  }

  @Test
  void refusesAJobFileThatHasMovedAwayFromNewInput() throws IOException {
    SourceState state = createState(files.readAll(), true);
    files.writeFile("b.csv", "name,id\nc,3\n");
    assertThatThrownBy(() -> updateFrom("jobs", state)).hasMessageContaining("matches no file");
  }

  @Test
  void refusesToAddAnUnreadFileAgainAfterItHasMoved() throws IOException {
    SourceState state = createState(files.readRows(Map.of(), 0), true);
    Files.delete(directory.resolve("a.csv"));
    files.writeFile("moved/a.csv", TEXT);
    assertThatThrownBy(() -> updateFrom("moved", state)).hasMessageContaining("must still match");
  }

  @ParameterizedTest
  @CsvSource({"0", "1000"})
  void reportsAFinishedFileThatIsReplacedWithTheSameSize(int fillerRowCount) throws IOException {
    String text =
        "id,name\n" + "1,a\n".repeat(fillerRowCount) + "2,b\n" + "1,a\n".repeat(fillerRowCount);
    SourceState state =
        createState(files.writeFile("a.csv", text).resolveOptions().readAll(), true);
    files.writeFile("a.csv", text);
    assertThat(factory.findChangedInput(state)).isEmpty();
    assertThat(updateFrom("", state).addedSplitIds()).isEmpty();

    files.writeFile("a.csv", text.replace("2,b", "3,c"));
    assertThat(factory.findChangedInput(state)).get().asString().contains("other content");
    assertThatThrownBy(() -> updateFrom("", state)).hasMessageContaining("other content");

    Files.delete(directory.resolve("a.csv"));
    files.writeFile("b.csv", "id,name\n3,c\n");
    assertThat(updateFrom("", state).addedSplitIds()).containsExactly("b.csv");
  }

  @ParameterizedTest
  @ValueSource(strings = {"id,name\n3,c\n4,d\n5,e\n", "id,name\n3,c\n", "id,name\n1,é\n", ""})
  void reportsAFinishedFileThatIsReplacedWithAnotherSize(String newText) throws IOException {
    SourceState state = createState(files.readAll(), true);
    files.writeFile("a.csv", newText);

    assertThat(factory.findChangedInput(state)).get().asString().contains("other content");
    assertThatThrownBy(() -> updateFrom("", state)).hasMessageContaining("other content");

    Files.delete(directory.resolve("a.csv"));
    assertThat(factory.findChangedInput(state)).isEmpty();
  }

  @Test
  void reportsAFinishedFileThatIsReplacedWithTheSameSizeAndTime() throws IOException {
    SourceState state = createState(files.readAll(), true);
    Path file = directory.resolve("a.csv");
    FileTime modifiedAt = Files.getLastModifiedTime(file);
    Files.setLastModifiedTime(Files.writeString(file, TEXT.replace('2', '3')), modifiedAt);

    assertThat(factory.findChangedInput(state)).get().asString().contains("other content");
  }

  @Test
  void reportsAnEditInTheMiddleOfAFinishedFileThatRestoresItsTime() throws IOException {
    String text = TEXT + "3,c\n".repeat(1000) + "4,d\n" + "3,c\n".repeat(1000);
    SourceState state =
        createState(files.writeFile("a.csv", text).resolveOptions().readAll(), true);

    files.rewriteFile("a.csv", text);
    assertThat(factory.findChangedInput(state)).isEmpty();
    files.rewriteFile("a.csv", text.replace("4,d", "5,d"));
    assertThat(factory.findChangedInput(state)).get().asString().contains("other content");
  }

  @Test
  void recordsMissingFingerprintsWithTheNextAddedFile() throws IOException {
    Outcome ended = files.readAll();
    files.setOption("file_fingerprints");
    files.writeFile("b.csv", "id,name\n7,g\n");

    SourceUpdate update = updateFrom("", createState(ended, true));

    assertThat(FileOptions.parse(update.options()).fileFingerprints())
        .containsKeys("a.csv", "b.csv");
  }

  /** The command's machine is not one of the job's, and uses the path for another file. */
  @Test
  void passesAnUnrelatedFileAtThePathOfAFinishedOne() throws IOException {
    SourceState state = createState(files.readAll(), true);
    files.writeFile("a.csv", "unrelated\n");

    ExpectedFailure.assertFailsWith(
        "now has other content", () -> assertThat(factory.findChangedInput(state)).isEmpty());
  }

  @Test
  void reportsAndAcceptsTheGrowthOfAFinishedFile() throws IOException {
    SourceState state = createState(files.readAll(), true);
    files.writeFile("a.csv", TEXT + "3,c\n");

    assertThat(factory.findChangedInput(state)).get().asString().contains("it grew");
    assertThat(updateFrom("", state).addedSplitIds()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "format, jsonl, would read differently",
    "encoding, latin1, would read differently",
    "skip_lines, 2, would read differently",
    "path, copy/a.csv, must still match",
    "path, **/a.csv, has the lines read from"
  })
  void refusesAChangeThatWouldMisreadOrRepeatRows(String key, String value, String cause)
      throws IOException {
    SourceState state = createState(files.readRows(Map.of(), 1), true);
    files.writeFile("copy/a.csv", TEXT);
    assertThatThrownBy(() -> factory.resolveUpdate(state, state.options().withOption(key, value)))
        .isInstanceOf(InvalidOptionException.class)
        .hasMessageContaining(cause);
  }

  @Test
  void changesTheEncodingAfterLinesThatReadAlikeInBoth() throws IOException {
    Files.writeString(directory.resolve("a.csv"), "id,name\n1,a\n2,é\n", ISO_8859_1);
    Outcome stopped = files.resolveOptions().readAll();
    assertThat(stopped.rows()).containsExactly("1|a");
    SourceState state = createState(stopped, true);
    factory.resolveUpdate(state, files.setOption("encoding", "latin1").getOptions());
    assertThat(files.readRows(stopped.offsets(), 1).rows()).containsExactly("2|é");
  }

  @Test
  void recognizesReadInputByPathOrContent() throws IOException {
    files.writeFile("unread.csv", "id,name\nx,y\n");
    Outcome outcome = files.readAll();
    files.writeFile("a.csv", TEXT.replace("é", "edited"));
    files.writeFile("extended.csv", TEXT + "3,c\n").writeFile("other.csv", TEXT.replace('2', '3'));
    assertThat(listReplayedFiles(createState(outcome, false)))
        .containsExactly("a.csv", "extended.csv");
    assertThat(listReplayedFiles(createState(outcome, true)))
        .containsExactly("a.csv", "extended.csv", "unread.csv");
  }

  @Test
  void findsACopyOfAFileWhoseRecordedOffsetIsEmpty() throws IOException {
    files.writeFile("a.csv", TEXT).resolveOptions();
    List<Split> splits = List.of(new Split("a.csv", new VnodeRange(0, 1), ByteString.EMPTY));
    SourceState recorded =
        new SourceState(files.getOptions(), splits, true, files.getSchema(), false);
    Files.delete(directory.resolve("a.csv"));
    files.writeFile("copy.csv", TEXT).writeFile("extended.csv", TEXT + "3,c\n");
    files.writeFile("other.csv", TEXT.replace('2', '3'));

    assertThat(listReplayedFiles(recorded))
        .contains("copy.csv", "extended.csv")
        .doesNotContain("other.csv");
  }

  @Test
  void takesNoFileForACopyOfOneWithOnlyAHeader() throws IOException {
    String header = TEXT.substring(0, TEXT.indexOf('\n') + 1);
    files.writeFile("a.csv", header).resolveOptions();
    List<Split> splits = List.of(new Split("a.csv", new VnodeRange(0, 1), ByteString.EMPTY));
    SourceState recorded =
        new SourceState(files.getOptions(), splits, true, files.getSchema(), false);
    files.writeFile("empty.csv", header).writeFile("other.csv", TEXT);

    assertThat(listReplayedFiles(recorded)).containsExactly("a.csv");
  }

  @Test
  void comparesTheKeysOfSplitsThatThePathDoesNotMatch() throws IOException {
    files.writeFile("a.csv", TEXT).writeFile("moved/b.csv", TEXT).setOption("path", "*.csv");

    assertThat(files.createSource().findSharedKey(List.of("a.csv", "moved/b.csv")).orElseThrow())
        .contains("have rows of the same key");
  }

  @Test
  void refusesOnlyTheSharedKeysOfAnAddedFile() throws IOException {
    files
        .writeFile("a.csv", TEXT)
        .writeFile("b.csv", TEXT)
        .writeFile("new.csv", "id,name\n900,x\n")
        .writeFile("shared.csv", TEXT)
        .setOption("partitioned_by_key", "true");
    List<String> previousIds = List.of("a.csv", "b.csv");

    files.createSource().checkAddedSplits(previousIds, List.of("new.csv"));
    assertThatThrownBy(
            () -> files.createSource().checkAddedSplits(previousIds, List.of("shared.csv")))
        .hasMessageContaining("shared.csv have rows of the same key");
  }

  @Test
  void provesNoKeysOfAFileThatHasAnError() throws IOException {
    files.writeFile("a.csv", TEXT).writeFile("b.csv", "id,name\n8,x\n9x,y\n1,z\n");

    assertThat(files.createSource().findSharedKey(List.of("a.csv", "b.csv")).orElseThrow())
        .contains("cannot be read to its end", "b.csv");
  }

  private SourceUpdate updateFrom(String jobDirectory, SourceState state) throws IOException {
    return factory.resolveUpdate(
        state,
        ConnectorOptions.create("file", directory.resolve(jobDirectory))
            .withOption("path", "*.csv"));
  }

  private List<String> listReplayedFiles(SourceState other) throws IOException {
    List<String> replayedIds = new ArrayList<>();
    for (String id : files.createSource().discoverSplits()) {
      if (factory.findReplayedInput(other, files.getOptions(), List.of(id)).isPresent()) {
        replayedIds.add(id);
      }
    }
    return replayedIds;
  }

  private SourceState createState(Outcome outcome, boolean active) {
    List<Split> splits =
        outcome.offsets().entrySet().stream()
            .map(entry -> new Split(entry.getKey(), new VnodeRange(0, 1), entry.getValue()))
            .toList();
    return new SourceState(files.getOptions(), splits, active, files.getSchema(), false);
  }
}
