package io.epochlog.system.faults;

import com.google.common.collect.ImmutableMap;
import com.google.common.io.Closer;
import io.epochlog.cli.cluster.LocalClusterOptions;
import io.epochlog.cli.cluster.LocalNode;
import io.epochlog.cli.report.Annotation;
import io.epochlog.cli.report.HealthPeriod;
import io.epochlog.cli.verify.TemporaryCluster;
import io.epochlog.client.admin.AdminClient;
import io.epochlog.jobs.common.Polling;
import io.epochlog.rpc.proto.UpdateSinkRequest;
import io.epochlog.rpc.tls.Role;
import io.epochlog.system.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A recorded job on a cluster in three zones behind a proxy, to which lasting faults are applied.
 */
final class DegradedRun implements AutoCloseable {
  /** The time within which a repaired node must be back in use. */
  static final Duration RETURN_TIMEOUT = Duration.ofMinutes(2);

  private static final int ZONE_COUNT = 3;
  private static final Duration SETTLING_TIME = Duration.ofSeconds(5);

  private final Closer closer = Closer.create();
  private final TemporaryCluster temporary;
  private final ProxiedCluster cluster;
  private final DigestJob job;
  private final Path recordingDirectory;

  DegradedRun(
      @Nullable Path parentDirectory,
      @Nullable Integer basePort,
      int nodeCount,
      Map<String, ?> sourceOptions)
      throws IOException {
    try {
      temporary =
          new TemporaryCluster(parentDirectory, "epochlog-degraded-", RecordedJob::printEvent);
      closer.register(temporary::close);
      cluster =
          ProxiedCluster.startCluster(
              temporary,
              ImmutableMap.of(
                  Role.COORDINATOR, ZONE_COUNT, Role.BLOB, nodeCount, Role.WORKER, nodeCount),
              basePort,
              new LocalClusterOptions().setZoneCount(ZONE_COUNT));
      closer.register(cluster.proxy()::close);
      AdminClient admin =
          AdminClient.create(cluster.cluster().readClientConfig(), JobControl.PROGRESS_TIMEOUT);
      closer.register(admin::close);
      job = DigestJob.submitJob(admin, temporary.getDirectory(), sourceOptions);
      recordingDirectory = Files.createDirectory(temporary.getDirectory().resolve("recording"));
      closer.register(startRecorder()::interrupt);
    } catch (IOException | RuntimeException e) {
      closer.close();
      throw e;
    }
  }

  void endWarmUp() throws IOException {
    Annotation.appendAnnotation(recordingDirectory, Annotation.Kind.START, "end of warm-up");
  }

  List<LocalNode> getNodes(Role role) {
    return cluster.cluster().getNodes(role);
  }

  LocalNode getLeader() {
    return cluster.cluster().getNode(job.control().admin().getStatus().getLeader());
  }

  /** Applies {@code degradation} to all of {@code nodes} for {@code duration}. */
  HealthPeriod degradeNodes(
      String label, List<LocalNode> nodes, Degradation degradation, Duration duration)
      throws IOException {
    Annotation.appendAnnotation(recordingDirectory, Annotation.Kind.DEGRADE, label);
    try (Closer repairs = Closer.create()) {
      for (LocalNode node : nodes) {
        repairs.register(degradation.applyTo(node, cluster)::close);
      }
      Polling.sleepFor(duration);
    }
    return waitForReturn(label);
  }

  /** Builds a backlog, and cuts the leader's zone off for {@code duration}. */
  HealthPeriod loseZone(Duration duration) throws IOException {
    job.control().updateSink(UpdateSinkRequest.newBuilder().setPaused(true));
    Polling.sleepFor(SETTLING_TIME.multipliedBy(4));
    String zone = getLeader().readConfig().failureDomain();
    Set<String> nodeIds =
        cluster.cluster().getNodes().stream()
            .filter(node -> node.readConfig().failureDomain().equals(zone))
            .map(node -> node.getId().value())
            .collect(Collectors.toSet());
    String label = zone + " lost";
    Annotation.appendAnnotation(recordingDirectory, Annotation.Kind.DEGRADE, label);
    try (FaultProxy.Removal _ =
        cluster
            .proxy()
            .blockTraffic(
                route -> nodeIds.contains(route.from()) != nodeIds.contains(route.to()))) {
      Polling.sleepFor(duration);
    }
    HealthPeriod period = waitForReturn(label);
    job.control().updateSink(UpdateSinkRequest.newBuilder().setPaused(false));
    return period;
  }

  /** Returns the time without a fault, and then each fault so far. */
  List<HealthPeriod> readPeriods() throws IOException {
    return HealthPeriod.readPeriods(recordingDirectory, DigestJob.CHECKPOINT_INTERVAL);
  }

  /** Stops the source, and returns whether the sink has every row once and in order. */
  boolean drainAndCheck() throws SQLException {
    return job.drainAndCheck();
  }

  /** Lets {@link #close} delete the logs and the recording. */
  void markSucceeded() {
    temporary.markSucceeded();
  }

  @Override
  public void close() throws IOException {
    closer.close();
  }

  private HealthPeriod waitForReturn(String label) throws IOException {
    Annotation.appendAnnotation(recordingDirectory, Annotation.Kind.REPAIR, label);
    Polling.waitUntil(
        RETURN_TIMEOUT,
        Duration.ofMillis(500),
        () ->
            job.control().admin().getStatus().getNodesList().stream()
                .allMatch(
                    node ->
                        HealthPeriod.isHealthy(node)
                            && (!node.getRole().equals(Role.WORKER.getName())
                                || node.getActorCount() > 0)));
    Polling.sleepFor(SETTLING_TIME);
    return readPeriods().getLast();
  }

  private Thread startRecorder() {
    return Thread.ofPlatform()
        .daemon()
        .start(
            () ->
                TestCluster.runStandaloneCommand(
                    "record",
                    DigestJob.NAME,
                    "--output",
                    recordingDirectory.toString(),
                    "--config",
                    cluster.cluster().getClientConfigFile().toString()));
  }
}
