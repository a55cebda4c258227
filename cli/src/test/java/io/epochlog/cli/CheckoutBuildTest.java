package io.epochlog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code bin/build-checkout.bash} on a built checkout, with a function in place of Maven. */
class CheckoutBuildTest {
  private static final String SCRIPT =
      """
      set -euo pipefail
      root=$1 java_home=unused classpath_file=$1/cli/target/classpath
      mvn() { touch "$root/maven-ran" "$classpath_file"; }
      source ../bin/build-checkout.bash
      update_build cli
      """;
  private static final String PROTO = "rpc/src/main/proto/writer.proto";
  private static final String GENERATED = "rpc/target/generated-sources/protobuf/Removed.java";
  private static final String GENERATOR_CACHE = "rpc/target/protobuf-maven-plugin/cache.json";
  private static final String OTHER_CACHE = "coordinator/target/protobuf-maven-plugin/cache.json";
  private static final String CLASSPATH = "cli/target/classpath";

  @TempDir Path root;

  @BeforeEach
  void createBuiltCheckout() throws IOException {
    for (String name : List.of(PROTO, GENERATED, GENERATOR_CACHE, OTHER_CACHE, CLASSPATH)) {
      Files.createDirectories(root.resolve(name).getParent());
      Files.createFile(root.resolve(name));
    }
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.toList()) {
        Files.setLastModifiedTime(path, FileTime.fromMillis(0));
      }
    }
  }

  @Test
  void doesNotBuildUnchangedCheckout() throws Exception {
    updateBuild();

    assertThat(root.resolve("maven-ran")).doesNotExist();
  }

  @Test
  void deletesGeneratedSourcesOfChangedModuleOnly() throws Exception {
    Files.writeString(root.resolve(PROTO), "message Other {}");

    updateBuild();

    assertThat(root.resolve("maven-ran")).exists();
    assertThat(root.resolve(GENERATED)).doesNotExist();
    assertThat(root.resolve(GENERATOR_CACHE)).doesNotExist();
    assertThat(root.resolve(OTHER_CACHE)).exists();
  }

  @Test
  void buildsAfterDeletionOfSourceFile() throws Exception {
    Files.delete(root.resolve(PROTO));

    updateBuild();

    assertThat(root.resolve("maven-ran")).exists();
    assertThat(root.resolve(GENERATED)).doesNotExist();
  }

  @Test
  void deletesGeneratedSourcesAfterFailedBuild() throws Exception {
    Files.delete(root.resolve(CLASSPATH));

    updateBuild();

    assertThat(root.resolve(GENERATED)).doesNotExist();
  }

  private void updateBuild() throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder("bash", "-c", SCRIPT, "bash", root.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }
}
