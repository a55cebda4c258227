package io.epochlog.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.MoreCollectors;
import com.google.common.io.MoreFiles;
import io.epochlog.cli.cluster.LocalNode;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Starts a worker from a copy of the checkout's build, which is laid out like the archive. */
@Timeout(600)
class AotCacheIT {
  private static final Map<String, String> SOURCES_BY_DIRECTORY =
      Map.of("bin", "bin", "jvm", "cli/src/main/jvm", "lib", "cli/target/lib");

  @RegisterExtension
  final TestCluster cluster = new TestCluster(TestCluster.createMinimalLayout(1));

  @Test
  void startsFromTheCacheUnlessItIsMissingDamagedOrOutdated() throws Exception {
    Path home = copyInstallation();
    cluster.getCluster().getNode("worker-0").killProcess();
    assertThat(listMappedFiles(home)).doesNotContain(".aot");

    Programs.runProcess(new ProcessBuilder(home + "/bin/epochlog", "--create-cache"), "");
    Path cache =
        MoreFiles.listFiles(home.resolve("lib")).stream()
            .filter(file -> file.toString().endsWith(".aot"))
            .collect(MoreCollectors.onlyElement());
    assertThat(listMappedFiles(home)).contains(cache.toString());

    Path jar = home.resolve("lib/epochlog-cli.jar");
    Path originalJar = Files.move(jar, home.resolve("original.jar"));
    try (FileSystem entries = FileSystems.newFileSystem(Files.copy(originalJar, jar))) {
      Files.writeString(entries.getPath("patch"), "another release");
    }
    assertThat(listMappedFiles(home)).doesNotContain(".aot");
    Files.move(originalJar, jar, StandardCopyOption.REPLACE_EXISTING);

    Path movedHome = Files.move(home, home.resolveSibling("moved"));
    assertThat(listMappedFiles(movedHome)).doesNotContain(".aot");
    Files.move(movedHome, home);
    assertThat(listMappedFiles(home)).contains(cache.toString());

    try (RandomAccessFile file = new RandomAccessFile(cache.toFile(), "rw")) {
      file.seek(file.length() / 8);
      file.write(new byte[1 << 20]);
    }
    assertThat(listMappedFiles(home)).doesNotContain(".aot");
  }

  private Path copyInstallation() throws IOException {
    Path home = cluster.getDirectory().toRealPath().resolve("home");
    for (Map.Entry<String, String> entry : SOURCES_BY_DIRECTORY.entrySet()) {
      Path directory = Files.createDirectories(home.resolve(entry.getKey()));
      for (Path file : MoreFiles.listFiles(Programs.CHECKOUT.resolve(entry.getValue()))) {
        if (Files.isRegularFile(file) && !file.toString().endsWith(".aot")) {
          Files.copy(
              file, directory.resolve(file.getFileName()), StandardCopyOption.COPY_ATTRIBUTES);
        }
      }
    }
    return home;
  }

  /** Runs the worker until it has started, which must print nothing to standard output. */
  private String listMappedFiles(Path home) throws IOException {
    LocalNode worker = cluster.getCluster().getNode("worker-0");
    Path readyFile = home.resolve("ready");
    Path outputFile = home.resolve("output");
    Path configFile = worker.getLogFile().getParent().resolveSibling("nodes/worker-0/node.yaml");
    Files.deleteIfExists(readyFile);
    Process process =
        new ProcessBuilder(
                home + "/bin/epochlog",
                "worker",
                "--config=" + configFile,
                "--ready-file=" + readyFile)
            .redirectOutput(outputFile.toFile())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    try {
      await().atMost(Duration.ofMinutes(1)).until(() -> Files.exists(readyFile));
      assertThat(outputFile).isEmptyFile();
      return Files.readString(Path.of("/proc/" + process.pid() + "/maps"));
    } finally {
      process.destroyForcibly().onExit().join();
    }
  }
}
