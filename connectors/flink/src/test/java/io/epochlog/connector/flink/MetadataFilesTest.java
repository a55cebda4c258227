package io.epochlog.connector.flink;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MetadataFilesTest {
  /** {@code visibleEntry} is all that the task manager has. A directory ends with a slash. */
  @ParameterizedTest
  @CsvSource({
    "other-job/taskowned/, false",
    "job/chk-7/task-state, false",
    "job/taskowned/task-state, false",
    "job/chk-7/_metadata, false",
    "job/chk-6/_metadata, true",
    "job/taskowned/, true"
  })
  void provesAbsenceOnlyInTheDirectoryOfTheJobManager(
      String visibleEntry, boolean expected, @TempDir Path root) throws IOException {
    Path entry = root.resolve(visibleEntry);
    Files.createDirectories(visibleEntry.endsWith("/") ? entry : entry.getParent());
    if (!Files.exists(entry)) {
      Files.createFile(entry);
    }

    assertThat(MetadataFiles.isAbsent("file:" + root.resolve("job/chk-7/_metadata")))
        .isEqualTo(expected);
  }
}
