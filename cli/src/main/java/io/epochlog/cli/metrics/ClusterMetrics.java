package io.epochlog.cli.metrics;

import com.google.common.base.Splitter;
import io.epochlog.rpc.proto.CertificateStatus;
import io.epochlog.rpc.proto.GetStatusResponse;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.NodeStatus;
import io.epochlog.rpc.proto.SinkStatus;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.List;
import java.util.stream.Stream;

/** Converts the leader's status to metrics. Prometheus reserves the label {@code job}. */
final class ClusterMetrics {
  private static final List<String> NODE_STATES = List.of("up", "down", "draining", "drained");
  private static final List<String> HEALTH_STATES =
      List.of("healthy", "degraded", "excluded", "probing");
  private static final List<String> JOB_STATES =
      List.of("starting", "running", "recovering", "paused", "idle", "draining", "finished");
  private static final List<String> SINK_STATES =
      List.of("starting", "running", "retrying", "paused", "stopped", "finished");

  private final MetricSet metrics;

  ClusterMetrics(MetricSet metrics) {
    this.metrics = metrics;
  }

  void addCluster(GetStatusResponse status) {
    Labels labels = Labels.EMPTY;
    metrics.addGauge("blobs", "Blobs in the metadata.", labels, (double) status.getBlobCount());
    metrics.addGauge(
        "under_replicated_blobs",
        "Blobs with fewer than three complete replicas on nodes that are up.",
        labels,
        (double) status.getUnderReplicatedBlobs());
    metrics.addGauge(
        "reduced_spread_blobs",
        "Blobs whose three replicas lie in only two failure domains.",
        labels,
        (double) status.getReducedSpreadBlobs());
    metrics.addGauge(
        "spread_reduced",
        "1 if new blobs go to only two failure domains.",
        labels,
        status.getSpreadWarning().isEmpty() ? 0 : 1);
    metrics.addGauge(
        "unavailable_blobs",
        "Blobs with saved rows and no complete replica on a node that is up.",
        labels,
        (double) status.getUnavailableBlobs());
    metrics.addGauge(
        "historical_read_budget_bytes_per_second",
        "The sum of the jobs' historical read limits, and of the default one if a job uses it.",
        labels,
        (double) status.getHistoricalReadBudget());
    metrics.addGauge(
        "disk_capacity_bytes",
        "Disk space, for one replica, that is divided among the jobs.",
        labels,
        (double) status.getDiskCapacityBytes());
    addMetadata(status);
    TimingMetrics.addStages(metrics, "leader", labels, status.getStagesList());
    metrics.addFlag(
        "repair_blocked",
        "1 while full disks or failed copies prevent a new replica.",
        labels,
        !status.getRepairError().isEmpty());
    for (NodeStatus node : status.getNodesList()) {
      addState(
          "node_state",
          Labels.of("node", node.getId(), "role", node.getRole()),
          NODE_STATES,
          node.getState());
      addState(
          "node_health",
          Labels.of("node", node.getId(), "role", node.getRole()),
          HEALTH_STATES,
          node.getHealth());
      // The later parts change with each probe, and each value would be a series of its own.
      String verdict = Splitter.on("; ").splitToList(node.getEvidence()).getFirst();
      metrics.addGauge(
          "node_evidence",
          "1 for a node that is not healthy, with the reason as a label.",
          Labels.of("node", node.getId(), "evidence", verdict),
          verdict.isEmpty() ? 0 : 1);
      if (node.getVersion().hasCertificate()) {
        addCertificate(Labels.of("node", node.getId()), node.getVersion().getCertificate());
      }
    }
    status.getJobsList().forEach(this::addJob);
  }

  private void addCertificate(Labels labels, CertificateStatus certificate) {
    metrics.addGauge(
        "node_certificate_expiry_timestamp_seconds",
        "When the certificate that the node presents on new connections expires.",
        labels,
        certificate.getExpiresAtMs() / 1e3);
    metrics.addFlag(
        "node_certificate_expiring",
        "1 in the last quarter of that certificate's validity, for at most 30 days, and after it.",
        labels,
        certificate.getExpiring());
  }

  private void addJob(JobStatus job) {
    Labels labels = Labels.of("job_name", job.getName());
    addState("job_state", labels, JOB_STATES, job.getState());
    addJobCounters(labels, job);
    metrics.addGauge(
        "job_generation",
        "Increases with each recovery and rescale.",
        labels,
        (double) job.getGeneration());
    metrics.addGauge(
        "job_committed_epoch",
        "The epoch of the last checkpoint.",
        labels,
        (double) job.getCommittedEpoch());
    metrics.addGauge(
        "job_backlog_rows",
        "Saved rows that some sink has not committed.",
        labels,
        (double) job.getBacklogRows());
    metrics.addGauge(
        "job_backlog_bytes",
        "Stored bytes that count toward the cap.",
        labels,
        (double) job.getBacklogBytes());
    metrics.addGauge(
        "job_retained_bytes",
        "Stored bytes that every sink has committed, kept for a rewind.",
        labels,
        (double) job.getRetainedBytes());
    metrics.addGauge(
        "job_backlog_cap_bytes",
        "The backlog at which the source is throttled.",
        labels,
        (double) job.getSpec().getBacklogCapBytes());
    metrics.addGauge(
        "job_checkpoint_interval_seconds",
        "The time between barriers.",
        labels,
        job.getSpec().getCheckpointIntervalMs() / 1e3);
    metrics.addFlag(
        "job_backpressured",
        "1 while the cap or a full disk throttles the source.",
        labels,
        job.getBackpressured());
    metrics.addFlag(
        "job_input_rejected",
        "1 while invalid input stops a split.",
        labels,
        job.getInputRejected());
    if (job.hasSecondsToCap()) {
      metrics.addGauge(
          "job_time_to_cap_seconds",
          "Present while the backlog grows.",
          labels,
          (double) job.getSecondsToCap());
    }
    if (job.hasLastCheckpoint()) {
      metrics.addGauge(
          "job_last_checkpoint_timestamp_seconds",
          "When the last completed checkpoint was due.",
          labels,
          job.getLastCheckpoint().getDueAtMs() / 1e3);
    }
    addDiskUsage(labels, job);
    TimingMetrics.addStages(metrics, "job", labels, job.getStagesList());
    SplitMetrics.addSplits(metrics, labels, job.getSplitsList());
    job.getSinksList().forEach(sink -> addSink(labels.add("sink", sink.getName()), sink));
  }

  private void addJobCounters(Labels labels, JobStatus job) {
    metrics.addCounter(
        "job_saved_rows", "Rows in completed checkpoints.", labels, job.getSavedRows());
    metrics.addCounter(
        "job_saved_bytes",
        "Stored bytes of one replica in completed checkpoints.",
        labels,
        job.getSavedBytes());
    metrics.addCounter(
        "job_rejected_reports",
        "Stale or misdirected reports that this leader has rejected.",
        labels,
        job.getRejectedReports());
    metrics.addCounter(
        "job_dead_letters",
        "Input records that have become dead letters, as reported to this leader.",
        labels,
        job.getDeadLetters().getCount());
  }

  private void addDiskUsage(Labels labels, JobStatus job) {
    metrics.addGauge(
        "job_effective_cap_bytes",
        "The backlog cap, or the lower limit that disk space sets.",
        labels,
        (double) job.getEffectiveCapBytes());
    metrics.addGauge(
        "job_disk_used_bytes",
        "Bytes of one replica in the job's blobs.",
        labels,
        (double) job.getDiskUsedBytes());
    metrics.addGauge(
        "job_disk_share_bytes",
        "Disk space, for one replica, that is guaranteed to the job.",
        labels,
        (double) job.getDiskShareBytes());
    if (!job.getDiskHolder().isEmpty()) {
      metrics.addFlag(
          "job_disk_limited",
          "Present while disk space lowers the cap. The job named by holder has the space.",
          labels.add("holder", job.getDiskHolder()),
          true);
    }
  }

  private void addSink(Labels labels, SinkStatus sink) {
    addState("sink_state", labels, SINK_STATES, sink.getState());
    TimingMetrics.addStages(metrics, "sink", labels, sink.getStagesList());
    TimingMetrics.addShards(metrics, labels, sink.getShardsList());
    metrics.addCounter(
        "sink_committed_rows",
        "Rows that the sink has committed. Those that a rewind delivers again count once.",
        labels,
        Math.max(sink.getCommittedRows(), sink.getHighestCommittedRows()));
    metrics.addCounter(
        "sink_dead_letters",
        "Rows that have become dead letters, as reported to this leader.",
        labels,
        sink.getDeadLetters().getCount());
    metrics.addCounter(
        "sink_expired_rows",
        "Rows that were too old for the sink's windows or expiry, or had no time.",
        labels,
        sink.getExpiredRows().getCount());
    metrics.addCounter(
        "sink_future_rows",
        "Rows whose time was far in the future, in a sink with windows or expiry.",
        labels,
        sink.getFutureRows().getCount());
    metrics.addGauge(
        "sink_host_unreachable",
        "1 if the log keeps the sink's committed rows, because a host of its store does not answer.",
        labels,
        sink.getHostUnreachable() ? 1 : 0);
    metrics.addGauge(
        "sink_truncated_epoch",
        "The last epoch that the sink has committed in every vnode.",
        labels,
        (double) sink.getTruncatedEpoch());
    metrics.addGauge(
        "sink_backlog_rows",
        "Saved rows that the sink has not committed.",
        labels,
        (double) sink.getBacklogRows());
    metrics.addGauge(
        "sink_backlog_bytes",
        "Stored bytes that the sink has not committed.",
        labels,
        (double) sink.getBacklogBytes());
    metrics.addGauge(
        "sink_lag_seconds",
        "The age of the oldest checkpoint that the sink has not committed.",
        labels,
        sink.getLagMs() / 1e3);
    if (sink.hasCatchUpEstimateSeconds()) {
      metrics.addGauge(
          "sink_catch_up_seconds",
          "Present while the backlog shrinks.",
          labels,
          (double) sink.getCatchUpEstimateSeconds());
    }
  }

  private void addState(String name, Labels labels, List<String> usualStates, String currentState) {
    Stream.concat(usualStates.stream(), Stream.of(currentState))
        .distinct()
        .forEach(
            state ->
                metrics.addFlag(
                    name,
                    "1 for the current state and 0 for the others.",
                    labels.add("state", state),
                    state.equals(currentState)));
  }

  private void addMetadata(GetStatusResponse status) {
    metrics.addGauge(
        "metadata_used_bytes",
        "The estimated heap that the metadata takes on the leader.",
        Labels.EMPTY,
        (double) status.getMetadataUsedBytes());
    metrics.addGauge(
        "metadata_limit_bytes",
        "The heap that the metadata may take.",
        Labels.EMPTY,
        (double) status.getMetadataLimitBytes());
    if (status.hasSecondsToMetadataLimit()) {
      metrics.addGauge(
          "metadata_time_to_limit_seconds",
          "The time until the metadata limit throttles jobs, if every sink stopped now.",
          Labels.EMPTY,
          (double) status.getSecondsToMetadataLimit());
    }
  }
}
