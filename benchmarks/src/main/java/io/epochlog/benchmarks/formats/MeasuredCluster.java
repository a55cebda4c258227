package io.epochlog.benchmarks.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import io.epochlog.connector.digest.DigestTable;
import io.epochlog.connector.digest.VnodeDigest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;

/** A local cluster that is driven only through its launcher, which may be of another version. */
final class MeasuredCluster implements AutoCloseable {
  private final Path directory;
  private final String launcher;
  private final String jvmOptions;
  private int jobCount;

  /** What one job cost, and the rows of its digest table. */
  record Result(Duration cpuTime, Map<Integer, VnodeDigest> digests) {
    long countRows() {
      return digests.values().stream().mapToLong(VnodeDigest::rowCount).sum();
    }
  }

  /** {@code candidate} is the launcher's path, which JVM options may follow after a space. */
  MeasuredCluster(Path directory, String candidate) throws IOException {
    this.directory = Files.createDirectories(directory);
    String[] parts = (candidate + " ").split(" ", 2);
    launcher = parts[0];
    jvmOptions = parts[1];
  }

  void startNodes(int basePort) throws IOException, InterruptedException {
    runCommand(
        "cluster",
        "up",
        "--dir",
        directory.resolve("nodes").toString(),
        "--base-port",
        Integer.toString(basePort));
  }

  /** Runs the job whose schema and source {@code yaml} has, into a digest sink. */
  Result runJob(String yaml) throws IOException, InterruptedException, SQLException {
    String name = "job-" + jobCount++;
    String url = "jdbc:sqlite:" + directory.resolve(name + ".db");
    Path file =
        Files.writeString(
            directory.resolve(name + ".yaml"),
            "name: %s%nbacklog_cap: 2GiB%nparallelism: %d%nsinks: [{name: check, type: digest, url: '%s', table: %s}]%n%s"
                .formatted(name, FormatsCommand.SPLIT_COUNT, url, DigestTable.DEFAULT_NAME, yaml));
    Duration before = measureCpuTime();
    runCommand("job", "submit", file.toString());
    runCommand("job", "wait", name);
    Duration cpuTime = measureCpuTime().minus(before);
    runCommand("job", "drop", name, "--discard-undelivered");
    try (Connection connection = DriverManager.getConnection(url)) {
      return new Result(cpuTime, DigestTable.readDigests(connection, DigestTable.DEFAULT_NAME));
    }
  }

  @Override
  public void close() throws IOException, InterruptedException {
    runCommand("cluster", "down", "--dir", directory.resolve("nodes").toString());
  }

  private Duration measureCpuTime() throws IOException {
    Duration total = Duration.ZERO;
    for (Path node : MoreFiles.listFiles(directory.resolve("nodes"))) {
      if (Files.exists(node.resolve("pid"))) {
        long pid = Long.parseLong(Files.readString(node.resolve("pid")).strip());
        total =
            total.plus(ProcessHandle.of(pid).orElseThrow().info().totalCpuDuration().orElseThrow());
      }
    }
    return total;
  }

  private void runCommand(String... arguments) throws IOException, InterruptedException {
    ProcessBuilder builder =
        new ProcessBuilder(Lists.asList(launcher, arguments)).redirectErrorStream(true);
    builder.environment().put("EPOCHLOG_JAVA_OPTS", jvmOptions);
    builder.environment().put("EPOCHLOG_CONFIG", directory.resolve("nodes/client.yaml").toString());
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException(builder.command() + " failed: " + output);
    }
  }
}
