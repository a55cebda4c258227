package io.epochlog.system.faults;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import io.epochlog.cli.bench.CheckpointHistory;
import io.epochlog.cli.cluster.LocalCluster;
import io.epochlog.cli.cluster.LocalClusterOptions;
import io.epochlog.cli.cluster.LocalNode;
import io.epochlog.cli.verify.TemporaryCluster;
import io.epochlog.client.admin.AdminClient;
import io.epochlog.jobs.common.Polling;
import io.epochlog.rpc.proto.GetStatusResponse;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.NodeStatus;
import io.epochlog.rpc.tls.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Measures the longest checkpoint around the failure of one node, under the benchmark's load. */
@Command(
    name = "failover",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Measure the longest checkpoint when one node is killed or frozen.")
final class FailoverCommand implements Callable<Integer> {
  private static final Duration OUTAGE = Duration.ofSeconds(5);
  private static final Duration SETTLING_TIME = Duration.ofSeconds(5);
  private static final ImmutableMap<Role, Long> TARGET_MILLIS =
      ImmutableMap.of(Role.BLOB, 500L, Role.WORKER, 1_500L, Role.COORDINATOR, 1_500L);

  private enum Fault {
    KILLED,
    FROZEN,
    STOPPED
  }

  @Option(names = "--rate", description = "Rows per second. Without it the source has no limit.")
  private @Nullable Long rowsPerSecond;

  @Option(names = "--repeats", description = "Measurements of each fault; 0 measures no fault.")
  private int repeatCount = 5;

  @Option(names = "--roles", split = ",", description = "Among BLOB, WORKER and COORDINATOR.")
  private List<Role> roles = TARGET_MILLIS.keySet().asList();

  @Option(names = "--faults", split = ",", description = "Among ${COMPLETION-CANDIDATES}.")
  private List<Fault> faults = List.of(Fault.KILLED, Fault.FROZEN);

  @Option(
      names = "--offset-ms",
      description =
          "From a barrier to each fault. By default the repeats spread over the interval.")
  private @Nullable Long offsetMillis;

  @Option(names = "--keep-logs", description = "Keep the nodes' logs after a successful run too.")
  private boolean keepsLogs;

  @Option(names = "--dir", description = "The parent of the cluster's directory.")
  private @Nullable Path directory;

  /** Returns 1 if a checkpoint misses its target. */
  @Override
  public Integer call() throws Exception {
    try (TemporaryCluster temporary =
        new TemporaryCluster(directory, "epochlog-failover-", RecordedJob::printEvent)) {
      LocalCluster cluster = temporary.startCluster(new LocalClusterOptions());
      try (AdminClient admin =
          AdminClient.create(cluster.readClientConfig(), JobControl.PROGRESS_TIMEOUT)) {
        DigestJob job =
            DigestJob.submitJob(
                admin,
                temporary.getDirectory(),
                rowsPerSecond == null ? Map.of() : Map.of("rows_per_second", rowsPerSecond));
        JobControl control = job.control();
        Polling.sleepFor(SETTLING_TIME.multipliedBy(3));
        measureHealthyCluster(control);
        boolean meetsTargets = true;
        for (Role role : repeatCount == 0 ? List.<Role>of() : roles) {
          for (Fault fault : faults) {
            meetsTargets &= measureFault(cluster, control, role, fault);
          }
        }
        if (!job.drainAndCheck() || !meetsTargets) {
          return 1;
        }
      }
      if (!keepsLogs) {
        temporary.markSucceeded();
      }
      return 0;
    }
  }

  /** Prints the saved rate, which is the peak rate if the source has no limit. */
  private static void measureHealthyCluster(JobControl job) {
    JobStatus first = job.getStatus();
    Polling.sleepFor(SETTLING_TIME.multipliedBy(2));
    JobStatus last = job.getStatus();
    long startMillis = first.getLastCheckpoint().getDueAtMs();
    long endMillis = last.getLastCheckpoint().getDueAtMs();
    System.out.printf(
        "no fault: %d rows/s saved; backlog %d rows; longest checkpoint %d ms%n",
        (last.getSavedRows() - first.getSavedRows()) * 1_000 / Math.max(1, endMillis - startMillis),
        last.getBacklogRows(),
        computeMaximum(readHistory(job), startMillis, endMillis + 1));
  }

  private static CheckpointHistory readHistory(JobControl job) {
    CheckpointHistory history = new CheckpointHistory();
    history.addCheckpoints(job.admin().getHistory(job.jobName(), 0));
    return history;
  }

  private boolean measureFault(LocalCluster cluster, JobControl job, Role role, Fault fault)
      throws IOException {
    List<Long> outageMillis = new ArrayList<>();
    List<Long> returnMillis = new ArrayList<>();
    for (int repeat = 0; repeat < repeatCount; repeat++) {
      LocalNode node = selectNode(cluster, job.admin(), role, repeat);
      // The repeats spread evenly over the interval, because the cost depends on the offset.
      long barrierMillis = job.getStatus().getLastCheckpoint().getDueAtMs();
      long faultMillis =
          barrierMillis
              + requireNonNullElse(
                  offsetMillis, DigestJob.CHECKPOINT_INTERVAL.toMillis() * repeat / repeatCount);
      Polling.sleepFor(
          Duration.ofMillis(
              Math.floorMod(
                  faultMillis - System.currentTimeMillis(),
                  DigestJob.CHECKPOINT_INTERVAL.toMillis())));
      long startMillis = System.currentTimeMillis() - DigestJob.CHECKPOINT_INTERVAL.toMillis();
      RecordedJob.printEvent(node.getId() + " is " + Ascii.toLowerCase(fault.name()));
      switch (fault) {
        case KILLED -> node.killProcess();
        case FROZEN -> node.freezeProcess();
        case STOPPED -> node.stopProcess();
      }
      Polling.sleepFor(OUTAGE);
      long restartMillis = System.currentTimeMillis();
      node.resumeProcess();
      node.startProcess();
      job.waitForFullReplication();
      Polling.sleepFor(SETTLING_TIME);
      long endMillis = System.currentTimeMillis();
      job.waitForSavedRows();
      CheckpointHistory history = readHistory(job);
      outageMillis.add(computeMaximum(history, startMillis, restartMillis));
      returnMillis.add(computeMaximum(history, restartMillis, endMillis));
    }
    long targetMillis = requireNonNull(TARGET_MILLIS.get(role));
    System.out.printf(
        "%s %s: longest checkpoint in ms %s, and after its return %s; target %s%n",
        role.getName(), Ascii.toLowerCase(fault.name()), outageMillis, returnMillis, targetMillis);
    return Math.max(Collections.max(outageMillis), Collections.max(returnMillis)) <= targetMillis;
  }

  private static long computeMaximum(CheckpointHistory history, long fromMillis, long toMillis) {
    return history
        .computeLatencies(fromMillis, toMillis, DigestJob.CHECKPOINT_INTERVAL)
        .computeSummary()
        .max();
  }

  /** Selects the leader, the next worker, or the blob node that takes the most appends. */
  private static LocalNode selectNode(
      LocalCluster cluster, AdminClient admin, Role role, int repeat) {
    GetStatusResponse before = admin.getStatus();
    if (role == Role.COORDINATOR) {
      return cluster.getNode(before.getLeader());
    }
    if (role == Role.WORKER) {
      return cluster.getNodes(role).get(repeat % cluster.getNodes(role).size());
    }
    Polling.sleepFor(DigestJob.CHECKPOINT_INTERVAL);
    Map<String, Long> growth = new HashMap<>();
    for (NodeStatus node : admin.getStatus().getNodesList()) {
      growth.put(node.getId(), node.getCounters().getAppendedBytes());
    }
    for (NodeStatus node : before.getNodesList()) {
      growth.merge(node.getId(), -node.getCounters().getAppendedBytes(), Long::sum);
    }
    return cluster.getNode(
        Collections.max(growth.entrySet(), Map.Entry.comparingByValue()).getKey());
  }
}
