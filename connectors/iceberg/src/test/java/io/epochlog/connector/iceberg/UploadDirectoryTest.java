package io.epochlog.connector.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UploadDirectoryTest {
  @TempDir Path parent;

  @Test
  void deletesOnlyTheDirectoriesOfEndedProcesses() throws IOException {
    UploadDirectory running = new UploadDirectory(parent);
    running.createIfMissing();
    Path runningUpload = Files.createFile(running.getPath().resolve("s3fileio-1.tmp"));
    Path abandoned = Files.createDirectory(parent.resolve("epochlog-uploads-abandoned"));
    Files.createFile(abandoned.resolve("lock"));
    Files.createFile(abandoned.resolve("s3fileio-2.tmp"));

    new UploadDirectory(parent).createIfMissing();

    assertThat(abandoned).doesNotExist();
    assertThat(runningUpload).exists();
  }

  @Test
  void createsADeletedDirectoryAgainWithItsMode() throws IOException {
    UploadDirectory directory = new UploadDirectory(parent);
    directory.createIfMissing();
    Files.delete(directory.getPath().resolve("lock"));
    Files.delete(directory.getPath());

    directory.createIfMissing();

    assertThat(Files.getPosixFilePermissions(directory.getPath()))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
  }
}
