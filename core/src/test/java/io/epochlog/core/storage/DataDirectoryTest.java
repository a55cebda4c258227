package io.epochlog.core.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.core.id.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
  @TempDir Path path;

  @Test
  void keepsDiskIdUntilDirectoryIsEmptied() throws IOException {
    String diskId = readDiskId(path.resolve("a/data"));
    assertThat(readDiskId(path.resolve("a/data"))).isEqualTo(diskId);
    assertThat(readDiskId(path.resolve("b/data"))).isNotEqualTo(diskId);
  }

  @Test
  void formatsDirectoryForItsOwnerOnly() throws IOException {
    Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwxr-xr-x"));

    readDiskId(path);

    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
        .isEqualTo("rwx------");
  }

  @Test
  void refusesAnotherClusterOrNode() throws IOException {
    readDiskId(path);
    assertThatThrownBy(() -> DataDirectory.open(path, "other", new NodeId("blob-0")))
        .hasMessageContaining("belongs to cluster main, not to other");
    assertThatThrownBy(() -> DataDirectory.open(path, "main", new NodeId("blob-1")))
        .hasMessageContaining("belongs to node blob-0, not to blob-1");
  }

  @Test
  void refusesSecondOwnerInThisProcessAndInAnother() throws Exception {
    try (DataDirectory directory = DataDirectory.open(path, "main", new NodeId("blob-0"))) {
      assertThatThrownBy(() -> readDiskId(directory.getPath())).hasMessageContaining("in use");
      Process process =
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "-cp",
                  System.getProperty("java.class.path"),
                  SecondOwner.class.getName(),
                  path.toString())
              .redirectErrorStream(true)
              .start();
      assertThat(new String(process.getInputStream().readAllBytes(), UTF_8)).contains("in use");
      assertThat(process.waitFor()).isNotZero();
    }
  }

  @Test
  void restoresOneDamagedIdentityFileAndRefusesTwo() throws IOException {
    String diskId = readDiskId(path);
    damageFile("identity");
    assertThat(readDiskId(path)).isEqualTo(diskId);
    damageFile("identity.copy");
    assertThat(readDiskId(path)).isEqualTo(diskId);
    damageFile("identity");
    damageFile("identity.copy");
    assertThatThrownBy(() -> readDiskId(path)).hasMessageContaining("damaged");
  }

  @Test
  void refusesDirectoryWithUnrelatedFiles() throws IOException {
    Files.writeString(path.resolve("notes.txt"), "text");
    assertThatThrownBy(() -> readDiskId(path)).hasMessageContaining("not empty");
  }

  private void damageFile(String name) throws IOException {
    Path file = path.resolve(name);
    Files.writeString(file, Files.readString(file).replace("blob-0", "blob-1"));
  }

  private static String readDiskId(Path path) throws IOException {
    try (DataDirectory directory = DataDirectory.open(path, "main", new NodeId("blob-0"))) {
      return directory.getDiskId();
    }
  }

  static final class SecondOwner {
    private SecondOwner() {}

    public static void main(String[] arguments) throws IOException {
      readDiskId(Path.of(arguments[0]));
    }
  }
}
