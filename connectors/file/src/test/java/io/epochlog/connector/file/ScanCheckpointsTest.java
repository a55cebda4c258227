package io.epochlog.connector.file;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.epochlog.client.connector.MemoryAccount;
import io.epochlog.client.connector.Split;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A file whose first row needs two scans of ten steps each. */
class ScanCheckpointsTest {
  private static final String HEADER = "day;amount\n01/03/2026;1.500\n";
  private static final String FILLER = "01/03/2026;1\n".repeat(10_000);
  private static final String DAY_FIRST_LINE = "13/03/2026;0,25\n";

  @TempDir Path directory;
  private FileFixture files;
  private ByteString offset = ByteString.EMPTY;

  @BeforeEach
  void writeFile() throws IOException {
    files = new FileFixture(directory, "day date", "amount float64").setOption("path", "a.csv");
    files.writeFile("a.csv", HEADER + FILLER + DAY_FIRST_LINE + FILLER);
  }

  @Test
  void finishesScansThatARecoveryInterruptsAfterEveryThirdStep() {
    RowBatch rows = runSteps(3);
    for (int recovery = 0; recovery < 30 && rows.isEmpty(); recovery++) {
      rows = runSteps(3);
    }

    assertThat(rows.getRowCount()).isOne();
    assertThat(rows.getColumn(0).getObject(0)).hasToString("2026-03-01");
    assertThat(rows.getColumn(1).getObject(0)).isEqualTo(1500.0);
    assertThat(offset.size()).isEqualTo(FileOffset.ENCODED_BYTES + Long.BYTES);
  }

  @Test
  void keepsWhatAnInterruptedScanHasFound() throws IOException {
    files.writeFile("a.csv", HEADER + DAY_FIRST_LINE + FILLER + "03/13/2026;1\n");
    runSteps(3);

    assertThat(files.readRows(Map.of("a.csv", offset), 1).errors())
        .singleElement()
        .matches(error -> error.message().contains("line 3 is written with"));
  }

  @Test
  void scansAModifiedFileFromItsStart() throws IOException {
    runSteps(8);
    files.writeFile("a.csv", HEADER + FILLER + "03/13/2026;0,25\n" + FILLER);
    Files.setLastModifiedTime(directory.resolve("a.csv"), FileTime.fromMillis(1000));

    assertThat(files.readRows(Map.of("a.csv", offset), 1).rows())
        .containsExactly("2026-01-03|1500.0");
  }

  @Test
  void scansFromTheStartWithOtherOptions() throws IOException {
    runSteps(8);
    files.setOption("null_values", "13/03/2026");

    assertThat(files.readRows(Map.of("a.csv", offset), 1).rows()).isEmpty();
  }

  @Test
  void finishesAVerificationThatARecoveryInterruptsAfterEveryStep() throws IOException {
    String text = saveLargeFile();
    files.writeFile("a.csv", text);
    Files.setLastModifiedTime(directory.resolve("a.csv"), FileTime.fromMillis(1000));

    assertThat(runSteps(1).isEmpty()).isTrue();
    assertThat(runSteps(1).isEmpty()).isTrue();
    assertThat(runSteps(1).getRowCount()).isOne();
    assertThat(offset.size()).isEqualTo(FileOffset.ENCODED_BYTES + Long.BYTES);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noticesAnEditInThePartThatAnInterruptedVerificationHasRead(boolean isEditedFirst)
      throws IOException {
    String text = saveLargeFile();
    String edited = text.substring(0, 1 << 20) + text.substring(1 << 20).replaceFirst(";", ":");
    files.writeFile("a.csv", isEditedFirst ? edited : text);
    Files.setLastModifiedTime(directory.resolve("a.csv"), FileTime.fromMillis(1000));
    runSteps(1);
    if (!isEditedFirst) {
      files.writeFile("a.csv", edited);
    }

    assertThat(files.readRows(Map.of("a.csv", offset), 1).getErrorMessage())
        .contains("was changed after");
  }

  /** Saves all rows but the last of a file whose verification has three steps. */
  private String saveLargeFile() throws IOException {
    String text = "day;amount\n" + ("2026-03-01;" + " ".repeat(900) + "1\n").repeat(20_001);
    offset = files.writeFile("a.csv", text).readRows(Map.of(), 20_000).offsets().get("a.csv");
    return text;
  }

  /** Runs a new reader until it has one row, and keeps its offset. */
  private RowBatch runSteps(int maxStepCount) {
    SplitReader reader =
        new SplitReader(
            new Split("a.csv", new VnodeRange(4, 8), offset),
            FileOptions.parse(files.getOptions()),
            files.getSchema(),
            new ReaderMemory(MemoryAccount.UNLIMITED));
    RowBatch rows = new RowBatch(files.getSchema());
    for (int step = 0; step < maxStepCount && rows.isEmpty(); step++) {
      reader.readRows(rows, 1, 1 << 20);
      assertThat(reader.getError()).isNull();
    }
    reader.closeFile();
    offset = reader.getOffset();
    return rows;
  }
}
