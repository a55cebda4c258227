package io.epochlog.connector.file;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.connector.file.FileFixture.Outcome;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A file whose byte order mark contradicts the job's encoding. */
final class ByteOrderMarkTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"name,id\né,1\n", "Export\nid,name\n1,é\n"})
  void stopsBeforeTheFirstRowAndReadsTheConvertedFile(String text) throws IOException {
    FileFixture files =
        new FileFixture(directory, "id int64", "name string")
            .setOption("encoding", "windows-1252")
            .setOption("unknown_fields", "ignore")
            .writeFile("a.csv", "\uFEFF" + text);

    Outcome stopped = files.readAll();

    assertThat(stopped.rows()).isEmpty();
    assertThat(stopped.getErrorMessage())
        .contains("a.csv", "byte order mark of UTF-8", "encoding is windows-1252");

    Files.writeString(directory.resolve("a.csv"), text, Charset.forName("windows-1252"));
    assertThat(files.readRows(stopped.offsets(), 9).rows()).containsExactly("1|é");

    files.writeFile("a.csv", "\uFEFF" + text).setOption("encoding", "UTF-8");
    assertThat(files.readRows(stopped.offsets(), 9).rows()).containsExactly("1|é");
  }
}
