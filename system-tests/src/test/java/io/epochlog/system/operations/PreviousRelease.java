package io.epochlog.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.epochlog.system.Programs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;

/** Runs the programs of the previous release on the local cluster in {@code clusterDirectory}. */
record PreviousRelease(Path releaseDirectory, Path clusterDirectory) {
  /** Builds the release, unless an earlier build is cached. */
  static PreviousRelease buildRelease(Path clusterDirectory) {
    String script = Programs.CHECKOUT.resolve("system-tests/build-previous-release").toString();
    return new PreviousRelease(
        Path.of(runProcess(new ProcessBuilder(script)).strip()), clusterDirectory);
  }

  /** Runs a command that must succeed, and returns its output. */
  String runCommand(String... arguments) {
    ProcessBuilder builder =
        new ProcessBuilder(
            Lists.asList(releaseDirectory.resolve("bin/epochlog").toString(), arguments));
    builder.environment().put("EPOCHLOG_CONFIG", clusterDirectory.toString());
    return runProcess(builder);
  }

  void startNode(String nodeId) {
    runCommand("cluster", "start-node", "--dir", clusterDirectory.toString(), nodeId);
  }

  /** Runs a coordinator as a child process, whose output goes to {@code logFile}. */
  Process startCoordinator(String nodeId, Path logFile) throws IOException {
    return new ProcessBuilder(
            releaseDirectory.resolve("bin/epochlog").toString(),
            "coordinator",
            "--config",
            clusterDirectory.resolve("nodes", nodeId, "node.yaml").toString())
        .redirectErrorStream(true)
        .redirectOutput(logFile.toFile())
        .start();
  }

  /** Compiles {@link NumberWriter} against the release, and runs it on the job {@code embedded}. */
  Process startEmbeddedWriter() throws IOException {
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "@" + releaseDirectory.resolve("jvm/common.options"),
            "-Xmx256m",
            "-cp",
            releaseDirectory + "/lib/*",
            "src/test/java/" + NumberWriter.class.getName().replace('.', '/') + ".java",
            clusterDirectory.resolve("writer.yaml").toString(),
            "embedded")
        .redirectErrorStream(true)
        .redirectOutput(clusterDirectory.resolve("embedded.log").toFile())
        .start();
  }

  private static String runProcess(ProcessBuilder builder) {
    try {
      Process process = builder.redirectError(Redirect.INHERIT).start();
      String output = process.inputReader().readAllAsString();
      assertThat(process.onExit().join().exitValue())
          .as("%s: %s", builder.command(), output)
          .isZero();
      return output;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
