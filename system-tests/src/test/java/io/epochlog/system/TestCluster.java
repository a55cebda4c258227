package io.epochlog.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.epochlog.cli.Main;
import io.epochlog.cli.bench.CheckpointHistory;
import io.epochlog.cli.bench.Latencies;
import io.epochlog.cli.cluster.LocalCluster;
import io.epochlog.cli.cluster.LocalClusterOptions;
import io.epochlog.cli.cluster.LocalNode;
import io.epochlog.cli.verify.TemporaryCluster;
import io.epochlog.client.admin.AdminClient;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.BlobNodeCounters;
import io.epochlog.rpc.proto.CheckpointRecord;
import io.epochlog.rpc.proto.GetStatusResponse;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.NodeStatus;
import io.epochlog.rpc.tls.Role;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** A cluster of real processes. A failed test keeps its logs. */
public final class TestCluster implements BeforeEachCallback, AfterEachCallback {
  /** The name of the job that the status methods describe. */
  public static final String JOB_NAME = "events";

  /** The longest checkpoint that the project promises. */
  public static final long MAX_CHECKPOINT_MILLIS = 3_000;

  private static final Duration WAIT_TIMEOUT = Duration.ofMinutes(5);

  /** What a command printed and returned. */
  public record CommandResult(int exitCode, String output, String errors) {}

  private final LocalClusterOptions options;
  private TemporaryCluster temporary;
  private LocalCluster cluster;
  private AdminClient admin;

  /** Uses the default layout and TLS. */
  public TestCluster() {
    this(new LocalClusterOptions());
  }

  /** Uses the given layout. */
  public TestCluster(LocalClusterOptions options) {
    this.options = options;
  }

  @Override
  public void beforeEach(ExtensionContext context) throws IOException {
    temporary = new TemporaryCluster(null, "epochlog-test-", System.err::println);
    cluster = temporary.startCluster(options);
    admin = cluster.createAdminClient();
  }

  @Override
  public void afterEach(ExtensionContext context) {
    if (admin != null) {
      admin.close();
    }
    if (context.getExecutionException().isEmpty()) {
      temporary.markSucceeded();
    }
    temporary.close();
  }

  /** Returns a layout with the fewest coordinators and blob nodes that run a job. */
  public static LocalClusterOptions createMinimalLayout(int workerCount) {
    return new LocalClusterOptions()
        .setNodeCount(Role.COORDINATOR, 1)
        .setNodeCount(Role.BLOB, 3)
        .setNodeCount(Role.WORKER, workerCount);
  }

  /** Runs a command in this JVM, with no cluster configured. */
  public static CommandResult runStandaloneCommand(String... arguments) {
    StringWriter output = new StringWriter();
    StringWriter errors = new StringWriter();
    int exitCode =
        Main.runCommand(new PrintWriter(output, true), new PrintWriter(errors, true), arguments);
    return new CommandResult(exitCode, output.toString(), errors.toString());
  }

  public LocalCluster getCluster() {
    return cluster;
  }

  public AdminClient getAdmin() {
    return admin;
  }

  /** Returns a directory for the test's own files. */
  public Path getDirectory() {
    return temporary.getDirectory();
  }

  /** Runs a client command against this cluster. */
  public CommandResult tryCommand(String... arguments) {
    return runStandaloneCommand(
        Stream.concat(
                Stream.of(arguments),
                Stream.of("--config", cluster.getClientConfigFile().toString()))
            .toArray(String[]::new));
  }

  /** Runs a client command that must succeed, and returns its output. */
  public String runCommand(String... arguments) {
    CommandResult result = tryCommand(arguments);
    assertThat(result.exitCode()).as("%s: %s", List.of(arguments), result).isZero();
    return result.output();
  }

  /** Writes a job file into the test's directory and submits it. */
  public void submitJob(String yaml) throws IOException {
    runCommand(
        "job", "submit", Files.writeString(getDirectory().resolve("job.yaml"), yaml).toString());
  }

  public JobStatus getJob() {
    return admin.getJobStatus(JOB_NAME);
  }

  /** Polls the job, through changes of leader, and returns the first status that matches. */
  public JobStatus waitForJob(String description, Predicate<JobStatus> condition) {
    return waitForValue(description, this::getJob, condition);
  }

  private static <T> T waitForValue(String description, Callable<T> query, Predicate<T> condition) {
    return await(description)
        .atMost(WAIT_TIMEOUT)
        .pollInterval(Duration.ofMillis(50))
        .pollInSameThread()
        .ignoreExceptionsInstanceOf(RpcException.class)
        .until(query, condition);
  }

  /** Polls the cluster, through changes of leader, and returns the first status that matches. */
  public GetStatusResponse waitForStatus(
      String description, Predicate<GetStatusResponse> condition) {
    return waitForValue(description, admin::getStatus, condition);
  }

  /** Waits until the leader lists {@code nodeId} with {@code state}. */
  public void waitForNodeState(String nodeId, String state) {
    waitForStatus(
        nodeId + " is " + state,
        status ->
            status.getNodesList().stream()
                .anyMatch(node -> node.getId().equals(nodeId) && node.getState().equals(state)));
  }

  /** Waits for every task of the first sink, because one can commit before the others claim. */
  public void waitForClaims() {
    waitForJob("a claim of each sink task", job -> !job.getSinks(0).getState().equals("starting"));
  }

  /** Waits until {@code count} more checkpoints have completed. */
  public JobStatus waitForCheckpoints(int count) {
    JobStatus job = waitForJob("a status", _ -> true);
    for (int i = 0; i < count; i++) {
      long epoch = job.getCommittedEpoch();
      job =
          waitForJob("a checkpoint after epoch " + epoch, next -> next.getCommittedEpoch() > epoch);
    }
    return job;
  }

  /** Kills a node, and starts it again once the job has made progress without it. */
  public void killAndRestartNode(String nodeId) throws IOException {
    LocalNode node = cluster.getNode(nodeId);
    node.killProcess();
    waitForCheckpoints(3);
    node.startProcess();
    waitForCheckpoints(2);
  }

  /** Returns the latencies of the barriers that were due in a period of wall-clock time. */
  public Latencies.Summary getCheckpointLatencies(long fromMillis, long toMillis) {
    return computeLatencies(admin.getHistory(JOB_NAME, 0), fromMillis, toMillis);
  }

  /** Like {@link #getCheckpointLatencies}, for any job with an interval of 1 s. */
  public static Latencies.Summary computeLatencies(
      List<CheckpointRecord> checkpoints, long fromMillis, long toMillis) {
    CheckpointHistory history = new CheckpointHistory();
    history.addCheckpoints(checkpoints);
    Latencies latencies = history.computeLatencies(fromMillis, toMillis, Duration.ofSeconds(1));
    assertThat(latencies.isEmpty()).as("no barrier was due in the period").isFalse();
    return latencies.computeSummary();
  }

  /** Checks that no checkpoint since {@code fromMillis} took longer than promised. */
  public void assertCheckpointsWithinBound(String period, long fromMillis) {
    long toMillis = System.currentTimeMillis();
    waitForCheckpoints(1);
    assertCheckpointsWithinBound(period, getCheckpointLatencies(fromMillis, toMillis));
  }

  /** Checks that none of {@code latencies} is longer than promised. */
  public static void assertCheckpointsWithinBound(String period, Latencies.Summary latencies) {
    System.out.println("checkpoint milliseconds " + period + ": " + latencies);
    assertThat(latencies.max())
        .as("longest checkpoint %s", period)
        .isLessThan(MAX_CHECKPOINT_MILLIS);
  }

  /** Returns the sum of a counter over the blob nodes, as of their last heartbeats. */
  public long sumBlobCounters(ToLongFunction<BlobNodeCounters> counter) {
    return admin.getStatus().getNodesList().stream()
        .map(NodeStatus::getCounters)
        .mapToLong(counter)
        .sum();
  }

  /** Waits until no blob node has a blob file. */
  public void waitForEmptyBlobDisks() {
    await("empty blob disks")
        .atMost(WAIT_TIMEOUT)
        .ignoreExceptionsInstanceOf(UncheckedIOException.class)
        .untilAsserted(
            () -> {
              for (LocalNode node : cluster.getNodes(Role.BLOB)) {
                try (Stream<Path> files = Files.walk(node.getDataDirectory())) {
                  assertThat(files.filter(file -> file.toString().endsWith(".blob"))).isEmpty();
                }
              }
            });
  }

  /** Drops a job whose rows are all delivered, without the wait for its retention. */
  public void dropDeliveredJob(String jobName) {
    runCommand("job", "set", jobName, "--retention", "0s");
    runCommand("job", "drop", jobName);
  }
}
