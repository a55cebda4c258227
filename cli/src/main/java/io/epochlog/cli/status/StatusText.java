package io.epochlog.cli.status;

import static io.epochlog.jobs.common.Formats.formatBytes;
import static io.epochlog.jobs.common.Formats.formatCount;
import static io.epochlog.jobs.common.Formats.formatDuration;
import static io.epochlog.jobs.common.Formats.formatSingleLine;
import static io.epochlog.jobs.common.Formats.formatTime;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import io.epochlog.cli.common.TextTable;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.rpc.proto.CheckpointRecord;
import io.epochlog.rpc.proto.ClusterEvent;
import io.epochlog.rpc.proto.DeadLetterCount;
import io.epochlog.rpc.proto.GetStatusResponse;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.NodeStatus;
import io.epochlog.rpc.proto.SinkStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The status for an engineer on call. It answers, in this order: is any data at risk, how long
 * until the cap, what is the job waiting for, and when will each sink have caught up.
 */
public final class StatusText {
  private static final String INDENT = "  ";
  private static final String NO_VALUE = "-";
  private static final int MAX_LISTED_ACTORS = 5;
  private static final int MAX_LISTED_EVENTS = 5;

  private StatusText() {}

  /** Returns the cluster's summary, the nodes that need attention, the jobs and recent events. */
  public static String formatStatus(GetStatusResponse status) {
    StringBuilder text = new StringBuilder(formatCluster(status));
    List<NodeStatus> unhealthyNodes =
        status.getNodesList().stream()
            .filter(node -> !isUp(node) || !node.getError().isEmpty())
            .toList();
    if (!unhealthyNodes.isEmpty()) {
      text.append('\n').append(createNodeTable(unhealthyNodes).formatRows(INDENT));
    }
    String verdicts =
        status.getNodesList().stream()
            .filter(node -> !node.getEvidence().isEmpty() && !node.getState().equals("down"))
            .map(
                node ->
                    INDENT
                        + node.getId()
                        + " is "
                        + node.getHealth()
                        + ": "
                        + node.getEvidence()
                        + "\n")
            .collect(joining());
    if (!verdicts.isEmpty()) {
      text.append('\n').append(verdicts);
    }
    if (status.getJobsCount() == 0) {
      text.append("\nNo jobs.\n");
    }
    status.getJobsList().forEach(job -> text.append('\n').append(formatJob(job)));
    return text.append(formatEvents(status.getEventsList())).toString();
  }

  /** Returns a table with one row for each node. */
  public static TextTable createNodeTable(List<NodeStatus> nodes) {
    TextTable table = new TextTable();
    table.addRow(
        "NODE", "STATE", "VERSION", "DOMAIN", "ADDRESS", "ACTORS", "USED", "FREE", "ERROR");
    for (NodeStatus node : nodes) {
      boolean isBlobNode = node.getRole().equals("blob");
      table.addRow(
          node.getId(),
          node.getState(),
          formatOptional(node.getVersion().getRelease()),
          formatOptional(node.getFailureDomain()),
          formatOptional(node.getAddress()),
          node.getRole().equals("worker") ? node.getActorCount() : NO_VALUE,
          isBlobNode ? formatBytes(node.getUsedBytes()) : NO_VALUE,
          isBlobNode ? formatBytes(node.getFreeBytes()) : NO_VALUE,
          formatOptional(node.getError()));
    }
    return table;
  }

  /** Returns the time from a checkpoint's due time to its completion. */
  public static String formatLatency(CheckpointRecord checkpoint) {
    return checkpoint.hasCompletedAtMs()
        ? (checkpoint.getCompletedAtMs() - checkpoint.getDueAtMs()) + "ms"
        : "unknown";
  }

  private static String formatCluster(GetStatusResponse status) {
    String nodeCounts =
        Stream.of("coordinator", "blob", "worker")
            .map(role -> formatNodeCount(status.getNodesList(), role))
            .collect(joining(", "));
    TextTable facts =
        new TextTable()
            .addRow("nodes up", nodeCounts)
            .addRow("replication", formatReplication(status))
            .addRow("version", formatVersions(status));
    if (status.getMetadataLimitBytes() > 0) {
      facts.addRow("metadata", formatMetadata(status));
    }
    addProblems(facts, "repair ", List.of(), status.getRepairError());
    Stream.of(status.getSpreadWarning(), status.getDiskWarning())
        .filter(warning -> !warning.isEmpty())
        .forEach(warning -> facts.addRow("warning", warning));
    addCertificateWarning(facts, status.getNodesList());
    return "Cluster: leader %s\n".formatted(status.getLeader()) + facts.formatRows(INDENT);
  }

  private static void addCertificateWarning(TextTable facts, List<NodeStatus> nodes) {
    List<NodeStatus> expiring =
        nodes.stream()
            .filter(node -> node.getVersion().getCertificate().getExpiring())
            .sorted(comparingLong(node -> node.getVersion().getCertificate().getExpiresAtMs()))
            .toList();
    if (!expiring.isEmpty()) {
      facts.addRow(
          "warning",
          "the certificate of %s expires at %s%s; replace certificate_file, which needs no restart"
              .formatted(
                  expiring.getFirst().getId(),
                  formatTime(expiring.getFirst().getVersion().getCertificate().getExpiresAtMs()),
                  expiring.size() > 1
                      ? ", and %d more expire soon".formatted(expiring.size() - 1)
                      : ""));
    }
  }

  private static String formatMetadata(GetStatusResponse status) {
    String usage =
        formatBytes(status.getMetadataUsedBytes())
            + " of "
            + formatBytes(status.getMetadataLimitBytes());
    return status.hasSecondsToMetadataLimit()
        ? "%s; lasts %s if every sink stops"
            .formatted(
                usage, formatDuration(Duration.ofSeconds(status.getSecondsToMetadataLimit())))
        : usage;
  }

  private static String formatVersions(GetStatusResponse status) {
    Map<String, Long> nodeCountsByRelease =
        status.getNodesList().stream()
            .collect(
                groupingBy(
                    node -> node.hasVersion() ? node.getVersion().getRelease() : "unknown",
                    TreeMap::new,
                    counting()));
    String releases =
        nodeCountsByRelease.entrySet().stream()
            .map(
                entry ->
                    "%s on %s/%s"
                        .formatted(entry.getKey(), entry.getValue(), status.getNodesCount()))
            .collect(joining(", "));
    FeatureLevel level = FeatureLevel.fromNumber(status.getFeatureLevel());
    return "%s nodes; feature level %s%s"
        .formatted(
            releases,
            level,
            level.isAtLeast(FeatureLevel.LATEST)
                ? ""
                : ", until 'epochlog cluster finalize-upgrade'");
  }

  private static String formatNodeCount(List<NodeStatus> nodes, String role) {
    List<NodeStatus> members = nodes.stream().filter(node -> node.getRole().equals(role)).toList();
    return "%s %s/%s"
        .formatted(role, members.stream().filter(StatusText::isUp).count(), members.size());
  }

  private static boolean isUp(NodeStatus node) {
    return node.getState().equals("up");
  }

  private static String formatReplication(GetStatusResponse status) {
    String blobCount = formatCount(status.getBlobCount());
    if (status.getUnavailableBlobs() > 0) {
      return "UNAVAILABLE: %s of %s blobs have no complete replica on a node that is up; start the blob nodes, or restore a disk"
          .formatted(formatCount(status.getUnavailableBlobs()), blobCount);
    }
    if (status.getUnderReplicatedBlobs() > 0) {
      return "DEGRADED: %s of %s blobs are under-replicated; all saved rows are readable"
          .formatted(formatCount(status.getUnderReplicatedBlobs()), blobCount);
    }
    if (status.getReducedSpreadBlobs() > 0) {
      return "REDUCED SPREAD: %s of %s blobs have 3 replicas in only 2 failure domains"
          .formatted(formatCount(status.getReducedSpreadBlobs()), blobCount);
    }
    return "healthy: %s blobs, none under-replicated".formatted(blobCount);
  }

  private static String formatJob(JobStatus job) {
    TextTable facts = new TextTable();
    facts.addRow(
        "saved",
        "%s rows through epoch %s, %s rows/s"
            .formatted(
                formatCount(job.getSavedRows()),
                job.getCommittedEpoch(),
                formatCount(Math.round(job.getSavedRowsPerSecond()))));
    if (job.hasLastCheckpoint()) {
      CheckpointRecord checkpoint = job.getLastCheckpoint();
      facts.addRow(
          "last checkpoint",
          "due " + formatTime(checkpoint.getDueAtMs()) + ", latency " + formatLatency(checkpoint));
    }
    facts.addRow("backlog", formatBacklog(job));
    if (job.getStagedRows() > 0) {
      facts.addRow(
          "staged",
          formatCount(job.getStagedRows()) + " rows, " + formatBytes(job.getStagedBytes()));
    }
    facts.addRow("cap", formatCap(job));
    if (job.getDiskShareBytes() > 0) {
      facts.addRow(
          "disk",
          "%s used, %s guaranteed"
              .formatted(
                  formatBytes(job.getDiskUsedBytes()), formatBytes(job.getDiskShareBytes())));
    }
    if (job.getRejectedReports() > 0) {
      facts.addRow("rejected reports", formatCount(job.getRejectedReports()));
    }
    addRowCount(facts, "dead letters", job.getDeadLetters());
    for (SinkStatus sink : job.getSinksList()) {
      addRowCount(facts, sink.getName() + " dead letters", sink.getDeadLetters());
      addRowCount(facts, sink.getName() + " expired rows", sink.getExpiredRows());
      addRowCount(facts, sink.getName() + " future rows", sink.getFutureRows());
    }
    SplitText.addSplits(facts, job.getSplitsList());
    addProblems(facts, "", job.getWaitingForList(), job.getLastError());
    job.getWarningsList().forEach(warning -> facts.addRow("warning", warning));
    for (SinkStatus sink : job.getSinksList()) {
      addProblems(facts, sink.getName() + " ", sink.getWaitingForList(), sink.getLastError());
      if (sink.getFailoverSuspected()) {
        facts.addRow(
            sink.getName() + " warning",
            sink.getHostUnreachable()
                ? "committed rows stay in the log, and throttle the job once they fill its disk space, because a host of its URL does not answer and may have been promoted; the workers' logs name it; if it is gone, remove it with sink update"
                : "no retained row is released for up to 60 s, because a host of its URL does not answer and may have been promoted");
      }
    }
    return "Job %s: %s, generation %s, parallelism %s\n%s\n%s"
        .formatted(
            formatSingleLine(job.getName()),
            job.getState(),
            job.getGeneration(),
            job.getParallelism(),
            facts.formatRows(INDENT),
            createSinkTable(job.getSinksList()).formatRows(INDENT));
  }

  private static void addRowCount(TextTable facts, String label, DeadLetterCount letters) {
    if (letters.getCount() > 0) {
      facts.addRow(
          label,
          "%s, the last one %s ago"
              .formatted(
                  formatCount(letters.getCount()),
                  formatDuration(Duration.ofMillis(letters.getAgeMs()))));
    }
  }

  private static void addProblems(
      TextTable facts, String labelPrefix, List<String> missingActors, String lastError) {
    if (!missingActors.isEmpty()) {
      String actors = missingActors.stream().limit(MAX_LISTED_ACTORS).collect(joining(", "));
      int omittedCount = missingActors.size() - MAX_LISTED_ACTORS;
      facts.addRow(
          labelPrefix + "waiting for",
          omittedCount > 0 ? actors + " and " + omittedCount + " more" : actors);
    }
    if (!lastError.isEmpty()) {
      facts.addRow(labelPrefix + "error", lastError);
    }
  }

  private static String formatBacklog(JobStatus job) {
    long ageMs = job.getSinksList().stream().mapToLong(SinkStatus::getLagMs).max().orElse(0);
    return "%s rows, %s, age %s"
        .formatted(
            formatCount(job.getBacklogRows()),
            formatBytes(job.getBacklogBytes()),
            formatDuration(Duration.ofMillis(ageMs)));
  }

  private static String formatCap(JobStatus job) {
    long capBytes = job.getEffectiveCapBytes();
    String usage =
        "%s%% of %s%s"
            .formatted(
                Math.round(100.0 * job.getBacklogBytes() / Math.max(capBytes, 1)),
                formatBytes(capBytes),
                job.getDiskHolder().isEmpty() ? "" : " (limited by disk space)");
    if (job.getBackpressured()) {
      return usage + "; BACKPRESSURED: the source is throttled and no row is dropped";
    }
    return job.hasSecondsToCap()
        ? usage + "; reached in " + formatDuration(Duration.ofSeconds(job.getSecondsToCap()))
        : usage;
  }

  private static TextTable createSinkTable(List<SinkStatus> sinks) {
    TextTable table = new TextTable();
    table.addRow("SINK", "STATE", "EPOCH", "COMMITTED", "BACKLOG", "LAG", "ROWS/S", "CATCH-UP");
    for (SinkStatus sink : sinks) {
      table.addRow(
          sink.getName(),
          sink.getState(),
          sink.getTruncatedEpoch(),
          formatCount(sink.getCommittedRows()),
          formatCount(sink.getBacklogRows()),
          formatDuration(Duration.ofMillis(sink.getLagMs())),
          formatCount(Math.round(sink.getCommittedRowsPerSecond())),
          sink.hasCatchUpEstimateSeconds()
              ? "in " + formatDuration(Duration.ofSeconds(sink.getCatchUpEstimateSeconds()))
              : NO_VALUE);
    }
    return table;
  }

  private static String formatEvents(List<ClusterEvent> events) {
    if (events.isEmpty()) {
      return "";
    }
    TextTable table = new TextTable();
    events.stream()
        .skip(Math.max(0, events.size() - MAX_LISTED_EVENTS))
        .forEach(event -> table.addRow(formatTime(event.getTimeMs()), event.getMessage()));
    return "\nRecent events\n" + table.formatRows(INDENT);
  }

  private static String formatOptional(String value) {
    return value.isEmpty() ? NO_VALUE : value;
  }
}
