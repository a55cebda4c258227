package io.epochlog.system.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import io.epochlog.cli.cluster.LocalClusterOptions;
import io.epochlog.cli.cluster.LocalNode;
import io.epochlog.cli.verify.SinkDatabase;
import io.epochlog.client.admin.ReplicaChecker;
import io.epochlog.client.connector.SinkFactory;
import io.epochlog.core.frame.Frames;
import io.epochlog.jobs.common.Plugins;
import io.epochlog.rpc.proto.BlobLocation;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.tls.Role;
import io.epochlog.system.Programs;
import io.epochlog.system.TestCluster;
import io.epochlog.system.TestCluster.CommandResult;
import io.epochlog.testing.PostgresServer;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.stream.IntStream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Node and sink maintenance during a backlog, on a cluster without TLS. */
class MaintenanceIT {
  private static final int ROW_COUNT = 50_000;

  @RegisterExtension
  final TestCluster cluster =
      new TestCluster(
          new LocalClusterOptions()
              .setPlaintext(true)
              .setNodeCount(Role.COORDINATOR, 1)
              .setNodeCount(Role.WORKER, 2));

  @AutoClose private final PostgresServer postgres = PostgresServer.startNew();
  private final List<Process> foregroundNodes = new ArrayList<>();

  MaintenanceIT() throws IOException {}

  @AfterEach
  void killForegroundNodes() {
    foregroundNodes.forEach(node -> node.destroyForcibly().onExit().join());
  }

  @Test
  void keepsABacklogThroughRepairDrainAndRemoval() throws Exception {
    Files.write(
        cluster.getDirectory().resolve("input.jsonl"),
        IntStream.range(0, ROW_COUNT).mapToObj("{\"id\": %d}"::formatted).toList());
    postgres.stopImmediately();
    cluster.submitJob(
        """
        name: events
        parallelism: 2
        vnodes: 16
        backlog_cap: 1GiB
        schema: {key: [id], columns: [{name: id, type: int64}]}
        source: {type: file, path: input.jsonl}
        sinks:
          - {name: first, type: postgres, url: "%1$s", table: events}
          - {name: second, type: postgres, url: "%1$s", table: copy}
        """
            .formatted(postgres.getUrl()));
    cluster.waitForJob("the end of the input", job -> job.getState().equals("draining"));
    assertThat(cluster.runCommand("log", "rows", "events", "--vnode", "3-4", "--limit", "7"))
        .hasLineCount(7)
        .contains("\"_vnode\":3,\"_seq\":0");

    verifyDuringAMove();
    LocalNode blobNode = repairDamagedReplica();
    replaceBlobNode(blobNode);
    replaceWorkersAndSinks();

    cluster.runCommand("job", "wait", "events", "--timeout", "2m");
    SinkDatabase database = SinkDatabase.createSqlite(cluster.getDirectory().resolve("plugin.db"));
    try (Connection connection = database.openConnection(database.urls().getFirst());
        Statement statement = connection.createStatement();
        ResultSet counts =
            statement.executeQuery("SELECT count(*), count(DISTINCT id) FROM events")) {
      assertThat(List.of(counts.getInt(1), counts.getInt(2))).containsOnly(ROW_COUNT);
    }
    for (Process node : foregroundNodes) {
      node.destroy();
      assertThat(node.waitFor()).as("the exit code after SIGTERM").isZero();
    }
  }

  /** The node is listed with a replica and cannot show it, and has none when the checks end. */
  private void verifyDuringAMove() throws IOException {
    JobStatus job = cluster.getJob();
    String nodeId =
        cluster.getAdmin().listBlobs(job).values().iterator().next().getReplicas(0).getNodeId();
    cluster.getCluster().getNode(nodeId).killProcess();

    ReplicaChecker.Summary summary =
        new ReplicaChecker(cluster.getAdmin())
            .checkReplicas(
                job, (_, _) -> cluster.runCommand("node", "drain", nodeId, "--timeout", "2m"));

    assertThat(summary.problems()).isEmpty();
    cluster.runCommand("node", "drain", nodeId, "--cancel");
    cluster.getCluster().getNode(nodeId).startProcess();
    cluster.waitForNodeState(nodeId, "up");
  }

  /** Returns the node whose replica was damaged. */
  private LocalNode repairDamagedReplica() throws IOException {
    cluster.runCommand("log", "verify");
    // A file alone proves nothing: a writer that switches blobs leaves an uncommitted copy behind.
    BlobLocation blob =
        Collections.max(
            cluster.getAdmin().listBlobs(cluster.getJob()).values(),
            Comparator.comparingLong(BlobLocation::getCommittedLength));
    LocalNode node = cluster.getCluster().getNode(blob.getReplicas(0).getNodeId());
    flipByte(
        node.getDataDirectory().resolve("blobs/" + blob.getBlobId() + ".blob"),
        Frames.HEADER_BYTES);
    CommandResult result = cluster.tryCommand("log", "verify", "events");
    assertThat(result.exitCode()).isOne();
    assertThat(result.output()).contains(" on " + node.getId() + ": only the first 0 of");
    await("the repair")
        .atMost(Duration.ofMinutes(1))
        .until(() -> cluster.tryCommand("log", "verify").exitCode() == 0);
    return node;
  }

  private static void flipByte(Path file, long offset) throws IOException {
    try (RandomAccessFile bytes = new RandomAccessFile(file.toFile(), "rw")) {
      bytes.seek(offset);
      int value = bytes.read();
      bytes.seek(offset);
      bytes.write(~value);
    }
  }

  private void replaceBlobNode(LocalNode node) throws IOException {
    String nodeId = node.getId().value();
    assertThat(cluster.tryCommand("node", "remove", nodeId).errors()).contains("is up");
    cluster.runCommand("node", "drain", nodeId, "--timeout", "2m");
    removeNode(node);
    cluster.runCommand("log", "verify");

    MoreFiles.deleteRecursively(node.getDataDirectory());
    startForegroundNode(node, "--capacity", "64MiB");
    cluster.waitForStatus(
        "the capacity as free space",
        status ->
            status.getNodesList().stream()
                .anyMatch(
                    other ->
                        other.getId().equals(nodeId)
                            && other.getState().equals("up")
                            && other.getFreeBytes() == 64 << 20));
  }

  private void removeNode(LocalNode node) throws IOException {
    node.stopProcess();
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> cluster.tryCommand("node", "remove", node.getId().value()).exitCode() == 0);
    assertThat(cluster.runCommand("node", "list")).doesNotContain(node.getId().value());
  }

  private void replaceWorkersAndSinks() throws Exception {
    writePlugin();
    removeNode(cluster.getCluster().getNode("worker-0"));
    cluster.getCluster().getNode("worker-1").stopProcess();
    startForegroundNode(cluster.getCluster().getNode("worker-1"));

    String sinkFile =
        Files.writeString(
                cluster.getDirectory().resolve("sink.yaml"),
                "{name: third, type: plugin, path: plugin.db, table: events}")
            .toString();
    assertThat(cluster.tryCommand("sink", "add", "events", sinkFile).errors())
        .contains("unknown sink type");
    Programs.runProcess(
        createProcessWithPlugin(
            "sink",
            "add",
            "events",
            sinkFile,
            "--config",
            cluster.getCluster().getClientConfigFile().toString()),
        "");

    assertThat(cluster.tryCommand("sink", "remove", "events", "first").errors())
        .contains("undelivered rows", "--discard-undelivered");
    cluster.runCommand("sink", "remove", "events", "first", "--discard-undelivered");
    cluster.runCommand("sink", "remove", "events", "second", "--discard-undelivered");
    assertThat(
            cluster
                .tryCommand("sink", "remove", "events", "third", "--discard-undelivered")
                .exitCode())
        .isOne();
  }

  private void startForegroundNode(LocalNode node, String... options) throws IOException {
    Path configFile =
        cluster
            .getCluster()
            .getClientConfigFile()
            .resolveSibling("nodes/" + node.getId() + "/node.yaml");
    ProcessBuilder builder =
        createProcessWithPlugin(node.getRole().getName(), "--config", configFile.toString());
    builder.command().addAll(List.of(options));
    foregroundNodes.add(
        builder
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(node.getLogFile().toFile()))
            .start());
  }

  private ProcessBuilder createProcessWithPlugin(String... arguments) {
    ProcessBuilder builder = Programs.createCommandProcess(arguments);
    builder
        .environment()
        .put(Plugins.DIRECTORY_VARIABLE, cluster.getDirectory().resolve("plugins").toString());
    return builder;
  }

  /** Compiles the plug-in here, so that no class path has it. */
  private void writePlugin() throws IOException {
    Path source =
        Files.writeString(
            cluster.getDirectory().resolve("PluginSinkFactory.java"),
            """
        import io.epochlog.client.connector.*;
        public class PluginSinkFactory implements SinkFactory {
          public String getType() { return "plugin"; }
          public Sink createSink(ConnectorOptions options, io.epochlog.core.schema.Schema schema) {
            return ConnectorRegistry.load().getSinkFactory("sqlite").createSink(options, schema);
          }
        }
        """);
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, source.toString()))
        .isZero();
    Path jar =
        Files.createDirectory(cluster.getDirectory().resolve("plugins")).resolve("plugin.jar");
    try (JarOutputStream output = new JarOutputStream(Files.newOutputStream(jar))) {
      output.putNextEntry(new JarEntry("PluginSinkFactory.class"));
      Files.copy(source.resolveSibling("PluginSinkFactory.class"), output);
      output.putNextEntry(new JarEntry("META-INF/services/" + SinkFactory.class.getName()));
      output.write("PluginSinkFactory\n".getBytes(UTF_8));
    }
  }
}
