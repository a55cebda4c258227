package io.epochlog.cli.status;

import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.rpc.StageTimer;
import io.epochlog.rpc.proto.CheckpointRecord;
import io.epochlog.rpc.proto.ClusterEvent;
import io.epochlog.rpc.proto.DeadLetterCount;
import io.epochlog.rpc.proto.DurationSummary;
import io.epochlog.rpc.proto.GetStatusResponse;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.NodeStatus;
import io.epochlog.rpc.proto.ShardTiming;
import io.epochlog.rpc.proto.SinkStatus;
import io.epochlog.rpc.proto.SplitStatus;
import io.epochlog.rpc.proto.StageTime;
import java.io.StringWriter;
import java.util.List;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/**
 * The JSON output of {@code status} and {@code job history}. Scripts depend on the property names,
 * so they are listed here and not derived from the protocol messages.
 */
public final class StatusJson {
  private static final JsonFactory FACTORY = new JsonFactory();

  private final JsonGenerator json;

  private final boolean hasTiming;

  private StatusJson(JsonGenerator json, boolean hasTiming) {
    this.json = json;
    this.hasTiming = hasTiming;
  }

  /** Returns the status as one JSON object on one line. */
  public static String formatStatus(GetStatusResponse status) {
    return formatStatus(status, /* hasTiming= */ false);
  }

  /** Like the other overload. {@code hasTiming} adds the stages and shards. */
  public static String formatStatus(GetStatusResponse status, boolean hasTiming) {
    return formatObject(hasTiming, writer -> writer.writeCluster(status));
  }

  /** Returns the checkpoint as one JSON object on one line. */
  public static String formatCheckpoint(CheckpointRecord checkpoint) {
    return formatObject(/* hasTiming= */ false, writer -> writer.writeCheckpoint(checkpoint));
  }

  private static String formatObject(boolean hasTiming, Consumer<StatusJson> writeProperties) {
    StringWriter text = new StringWriter();
    try (JsonGenerator json = FACTORY.createGenerator(ObjectWriteContext.empty(), text)) {
      json.writeStartObject();
      writeProperties.accept(new StatusJson(json, hasTiming));
      json.writeEndObject();
    }
    return text.toString();
  }

  private void writeCluster(GetStatusResponse status) {
    writeOptionalString("leader", status.getLeader());
    json.writeStringProperty(
        "feature_level", FeatureLevel.fromNumber(status.getFeatureLevel()).toString());
    json.writeNumberProperty("under_replicated_blobs", status.getUnderReplicatedBlobs());
    json.writeNumberProperty("unavailable_blobs", status.getUnavailableBlobs());
    json.writeNumberProperty("reduced_spread_blobs", status.getReducedSpreadBlobs());
    writeOptionalString("spread_warning", status.getSpreadWarning());
    json.writeNumberProperty("blob_count", status.getBlobCount());
    writeOptionalString("repair_error", status.getRepairError());
    json.writeNumberProperty("disk_capacity_bytes", status.getDiskCapacityBytes());
    writeOptionalString("disk_warning", status.getDiskWarning());
    json.writeNumberProperty("metadata_used_bytes", status.getMetadataUsedBytes());
    json.writeNumberProperty("metadata_limit_bytes", status.getMetadataLimitBytes());
    writeOptionalNumber(
        "seconds_to_metadata_limit",
        status.hasSecondsToMetadataLimit(),
        status.getSecondsToMetadataLimit());
    json.writeNumberProperty("historical_read_budget", status.getHistoricalReadBudget());
    writeStages(status.getStagesList());
    writeObjects("nodes", status.getNodesList(), this::writeNode);
    writeObjects("jobs", status.getJobsList(), this::writeJob);
    writeObjects("events", status.getEventsList(), this::writeEvent);
  }

  private void writeNode(NodeStatus node) {
    json.writeStringProperty("id", node.getId());
    json.writeStringProperty("role", node.getRole());
    json.writeStringProperty("state", node.getState());
    writeOptionalString("version", node.getVersion().getRelease());
    writeOptionalString("health", node.getHealth());
    writeOptionalString("evidence", node.getEvidence());
    writeOptionalString("failure_domain", node.getFailureDomain());
    writeOptionalString("address", node.getAddress());
    json.writeNumberProperty("used_bytes", node.getUsedBytes());
    json.writeNumberProperty("free_bytes", node.getFreeBytes());
    json.writeNumberProperty("actor_count", node.getActorCount());
    writeOptionalString("error", node.getError());
    writeOptionalNumber(
        "certificate_expires_at_ms",
        node.getVersion().hasCertificate(),
        node.getVersion().getCertificate().getExpiresAtMs());
  }

  private void writeJob(JobStatus job) {
    JobSpec spec = job.getSpec();
    json.writeStringProperty("name", job.getName());
    json.writeStringProperty("log_id", job.getLogId());
    json.writeStringProperty("state", job.getState());
    json.writeNumberProperty("generation", job.getGeneration());
    json.writeNumberProperty("parallelism", job.getParallelism());
    json.writeNumberProperty("idle_writer_count", job.getIdleWriterCount());
    json.writeNumberProperty("checkpoint_interval_ms", spec.getCheckpointIntervalMs());
    json.writeNumberProperty("committed_epoch", job.getCommittedEpoch());
    json.writeNumberProperty("saved_rows", job.getSavedRows());
    json.writeNumberProperty("saved_bytes", job.getSavedBytes());
    json.writeNumberProperty("saved_rows_per_second", Math.round(job.getSavedRowsPerSecond()));
    json.writeNumberProperty("backlog_rows", job.getBacklogRows());
    json.writeNumberProperty("backlog_bytes", job.getBacklogBytes());
    json.writeNumberProperty("backlog_cap_bytes", spec.getBacklogCapBytes());
    json.writeNumberProperty("retained_bytes", job.getRetainedBytes());
    json.writeNumberProperty("effective_cap_bytes", job.getEffectiveCapBytes());
    json.writeNumberProperty("disk_used_bytes", job.getDiskUsedBytes());
    json.writeNumberProperty("disk_share_bytes", job.getDiskShareBytes());
    writeOptionalString("disk_holder", job.getDiskHolder());
    json.writeNumberProperty("staged_rows", job.getStagedRows());
    json.writeNumberProperty("staged_bytes", job.getStagedBytes());
    writeOptionalNumber("seconds_to_cap", job.hasSecondsToCap(), job.getSecondsToCap());
    writeOptionalNumber(
        "historical_read_limit", spec.hasHistoricalReadLimit(), spec.getHistoricalReadLimit());
    json.writeBooleanProperty("backpressured", job.getBackpressured());
    json.writeNumberProperty("rejected_reports", job.getRejectedReports());
    writeStrings("waiting_for", job.getWaitingForList());
    writeOptionalString("last_error", job.getLastError());
    json.writeBooleanProperty("input_rejected", job.getInputRejected());
    writeDeadLetters(job.getDeadLetters());
    writeStrings("warnings", job.getWarningsList());
    writeStages(job.getStagesList());
    writeObjects("splits", job.getSplitsList(), this::writeSplit);
    writeObjects("sinks", job.getSinksList(), this::writeSink);
  }

  private void writeSplit(SplitStatus split) {
    json.writeStringProperty("name", split.getName());
    writeOptionalString("worker", split.getWorker());
    json.writeNumberProperty("offset", split.getOffset());
    writeOptionalNumber("lag", split.hasLag(), split.getLag().getRecordCount());
    writeOptionalNumber(
        "lag_ms", split.hasLag() && !split.getLag().getAgeUnknown(), split.getLag().getAgeMs());
    writeOptionalNumber(
        "retention_used_percent",
        split.hasLag() && !split.getLag().getRetentionUnknown(),
        (long) (100 * split.getLag().getRetentionUsed()));
  }

  private void writeSink(SinkStatus sink) {
    json.writeStringProperty("name", sink.getName());
    json.writeStringProperty("sink_id", sink.getSinkId());
    json.writeStringProperty("state", sink.getState());
    json.writeNumberProperty("generation", sink.getGeneration());
    json.writeNumberProperty("parallelism", sink.getParallelism());
    json.writeNumberProperty("truncated_epoch", sink.getTruncatedEpoch());
    json.writeNumberProperty("committed_rows", sink.getCommittedRows());
    json.writeNumberProperty(
        "committed_rows_per_second", Math.round(sink.getCommittedRowsPerSecond()));
    json.writeNumberProperty("backlog_rows", sink.getBacklogRows());
    json.writeNumberProperty("backlog_bytes", sink.getBacklogBytes());
    json.writeNumberProperty("retained_rows", sink.getRetainedRows());
    json.writeBooleanProperty("failover_suspected", sink.getFailoverSuspected());
    json.writeStringProperty("key_order_check", sink.getKeyOrderCheck());
    json.writeNumberProperty("lag_ms", sink.getLagMs());
    writeOptionalNumber(
        "catch_up_estimate_seconds",
        sink.hasCatchUpEstimateSeconds(),
        sink.getCatchUpEstimateSeconds());
    writeStrings("waiting_for", sink.getWaitingForList());
    writeOptionalString("last_error", sink.getLastError());
    writeDeadLetters(sink.getDeadLetters());
    json.writeNumberProperty("expired_row_count", sink.getExpiredRows().getCount());
    json.writeNumberProperty("future_row_count", sink.getFutureRows().getCount());
    writeStages(sink.getStagesList());
    if (hasTiming) {
      writeObjects("shards", sink.getShardsList(), this::writeShard);
    }
  }

  private void writeShard(ShardTiming shard) {
    json.writeNumberProperty("shard", shard.getShardIndex());
    json.writeNumberProperty("lag_ms", shard.getLagMs());
    json.writeNumberProperty("backlog_rows", shard.getBacklogRows());
    writeStrings("workers", shard.getWorkersList());
    writeStages(shard.getStagesList());
  }

  private void writeStages(List<StageTime> stages) {
    if (hasTiming) {
      writeObjects("stages", stages, this::writeStage);
    }
  }

  private void writeStage(StageTime stage) {
    json.writeStringProperty("name", StageTimer.getStageName(stage.getStage()));
    writeDurations(stage.getDurations());
    writeObjects(
        "slowest_workers",
        stage.getSlowestWorkersList(),
        worker -> {
          json.writeStringProperty("worker", worker.getWorker());
          writeDurations(worker.getDurations());
        });
  }

  private void writeDurations(DurationSummary durations) {
    json.writeNumberProperty("count", durations.getCount());
    json.writeNumberProperty("mean_ms", Math.round(StageTimer.computeMeanMicros(durations)) / 1e3);
    json.writeNumberProperty("max_ms", durations.getMaxMicros() / 1e3);
  }

  private void writeDeadLetters(DeadLetterCount letters) {
    json.writeNumberProperty("dead_letter_count", letters.getCount());
    writeOptionalString("last_dead_letter_reason", letters.getLastReason());
  }

  private void writeEvent(ClusterEvent event) {
    json.writeNumberProperty("time_ms", event.getTimeMs());
    json.writeStringProperty("message", event.getMessage());
  }

  private void writeCheckpoint(CheckpointRecord checkpoint) {
    json.writeNumberProperty("epoch", checkpoint.getEpoch());
    json.writeNumberProperty("generation", checkpoint.getGeneration());
    json.writeNumberProperty("due_at_ms", checkpoint.getDueAtMs());
    writeOptionalNumber(
        "completed_at_ms", checkpoint.hasCompletedAtMs(), checkpoint.getCompletedAtMs());
    json.writeNumberProperty("row_count", checkpoint.getRowCount());
    json.writeNumberProperty("stored_bytes", checkpoint.getStoredBytes());
  }

  private <T> void writeObjects(String name, List<T> values, Consumer<T> writeProperties) {
    json.writeArrayPropertyStart(name);
    for (T value : values) {
      json.writeStartObject();
      writeProperties.accept(value);
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private void writeStrings(String name, List<String> values) {
    json.writeArrayPropertyStart(name);
    values.forEach(json::writeString);
    json.writeEndArray();
  }

  private void writeOptionalString(String name, String value) {
    if (value.isEmpty()) {
      json.writeNullProperty(name);
    } else {
      json.writeStringProperty(name, value);
    }
  }

  private void writeOptionalNumber(String name, boolean isPresent, long value) {
    if (isPresent) {
      json.writeNumberProperty(name, value);
    } else {
      json.writeNullProperty(name);
    }
  }
}
