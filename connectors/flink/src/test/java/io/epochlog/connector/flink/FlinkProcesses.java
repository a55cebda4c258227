package io.epochlog.connector.flink;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.curator.test.InstanceSpec;
import org.apache.curator.test.TestingServer;

/**
 * A Flink session cluster with high availability: one job manager and task managers, each a process
 * whose class path has Flink and nothing of this project. They run on {@code -Dflink.java.home}, or
 * on this JVM's release.
 */
final class FlinkProcesses implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  private final Path directory;
  private final TestingServer zooKeeper;
  private final List<Process> processes = new ArrayList<>();

  FlinkProcesses(Path directory) throws Exception {
    this.directory = Files.createDirectories(directory);
    zooKeeper =
        new TestingServer(
            new InstanceSpec(
                directory.resolve("zookeeper").toFile(),
                -1,
                -1,
                -1,
                true,
                -1,
                500,
                -1,
                Map.of("clientPortAddress", "127.0.0.1"),
                "127.0.0.1"),
            true);
    Files.writeString(
        directory.resolve("config.yaml"),
        """
        jobmanager.rpc.address: localhost
        jobmanager.bind-host: localhost
        jobmanager.memory.process.size: 1g
        rest.address: localhost
        rest.bind-address: localhost
        rest.bind-port: 0
        taskmanager.host: localhost
        taskmanager.bind-host: localhost
        taskmanager.numberOfTaskSlots: 2
        taskmanager.cpu.cores: 1
        taskmanager.memory.task.heap.size: 256m
        taskmanager.memory.managed.size: 0
        taskmanager.memory.network.min: 64m
        taskmanager.memory.network.max: 64m
        taskmanager.memory.jvm-overhead.min: 192m
        taskmanager.memory.jvm-overhead.max: 192m
        taskmanager.memory.jvm-metaspace.size: 256m
        taskmanager.memory.task.off-heap.size: 128m
        taskmanager.memory.framework.heap.size: 128m
        taskmanager.memory.framework.off-heap.size: 128m
        heartbeat.interval: 1s
        heartbeat.timeout: 20s
        high-availability.type: zookeeper
        high-availability.zookeeper.quorum: %1$s
        high-availability.zookeeper.client.session-timeout: 5s
        high-availability.storageDir: %2$shigh-availability
        execution.checkpointing.interval: 300ms
        execution.checkpointing.dir: %2$scheckpoints
        execution.checkpointing.savepoint-dir: %2$ssavepoints
        restart-strategy.type: fixed-delay
        restart-strategy.fixed-delay.attempts: 1000
        io.tmp.dirs: %3$s
        """
            .formatted(zooKeeper.getConnectString(), directory.toUri(), directory));
  }

  Process startJobManager() throws IOException {
    return startProcess(
        "org.apache.flink.runtime.entrypoint.StandaloneSessionClusterEntrypoint",
        "--configDir",
        directory.toString());
  }

  Process startTaskManager() throws IOException {
    return startProcess(
        "org.apache.flink.runtime.taskexecutor.TaskManagerRunner",
        "--configDir",
        directory.toString());
  }

  /** Runs Flink's command line, and returns the first group of {@code pattern} in its output. */
  String runCommand(String pattern, String... arguments) throws Exception {
    Process process = startProcess("org.apache.flink.client.cli.CliFrontend", arguments);
    assertThat(process.waitFor(TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isTrue();
    String output = readLog(process);
    Matcher matcher = Pattern.compile(pattern).matcher(output);
    assertThat(matcher.find()).as(output).isTrue();
    return matcher.group(1);
  }

  String readLog(Process process) throws IOException {
    return Files.readString(getLogFile(processes.indexOf(process)));
  }

  @Override
  public void close() throws IOException {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
    zooKeeper.close();
  }

  private Process startProcess(String mainClass, String... arguments) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(
                        System.getProperty("flink.java.home", System.getProperty("java.home")),
                        "bin",
                        "java")
                    .toString(),
                "-Xmx512m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-Djava.io.tmpdir=" + directory,
                "--add-opens=java.base/java.util=ALL-UNNAMED",
                "--add-opens=java.base/java.lang=ALL-UNNAMED",
                mainClass));
    command.addAll(List.of(arguments));
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(getLogFile(processes.size()).toFile());
    builder.environment().put("FLINK_CONF_DIR", directory.toString());
    builder
        .environment()
        .put(
            "CLASSPATH",
            Files.readString(Path.of("target", "flink-classpath.txt"))
                + File.pathSeparator
                + Path.of("src", "test", "resources").toAbsolutePath());
    processes.add(builder.start());
    return Iterables.getLast(processes);
  }

  private Path getLogFile(int processIndex) {
    return Path.of("target", "flink-process-" + processIndex + ".log");
  }
}
