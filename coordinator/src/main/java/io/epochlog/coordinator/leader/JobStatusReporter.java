package io.epochlog.coordinator.leader;

import io.epochlog.coordinator.blobs.BlobNodeRegistry;
import io.epochlog.coordinator.blobs.BlobService;
import io.epochlog.coordinator.phase.PhasePlan;
import io.epochlog.coordinator.proto.ActorGroup;
import io.epochlog.coordinator.proto.BlobRecord;
import io.epochlog.coordinator.proto.Plan;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.coordinator.term.Term;
import io.epochlog.coordinator.term.WorkerRegistry;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.core.id.Epoch;
import io.epochlog.rpc.KeyOrderChecks;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.CheckpointRecord;
import io.epochlog.rpc.proto.DeadLetterCount;
import io.epochlog.rpc.proto.GetStatusRequest;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.RangeOwner;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.SinkStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedCollection;

/** Describes a job for the status. */
final class JobStatusReporter {
  private static final Duration DEAD_LETTER_WARNING_DURATION = Duration.ofMinutes(10);

  private final Term term;
  private final JobController job;
  private final LogState log;

  JobStatusReporter(Term term, JobController job) {
    this.term = term;
    this.job = job;
    log = job.getLog();
  }

  JobStatus describeJob(WorkerRegistry workers, BlobService blobs, GetStatusRequest request) {
    boolean detailed = log.getSpec().getName().equals(request.getDetailedJobName());
    BlobNodeRegistry blobNodes = blobs.getNodes();
    Plan plan = log.getWriters().getPlan();
    JobStatus.Builder status =
        JobStatus.newBuilder()
            .setName(log.getSpec().getName())
            .setLogId(log.getId().toString())
            .setSpec(log.getSpec())
            .setState(getJobState())
            .setGeneration(log.getWriters().getGeneration().value())
            .setParallelism(
                plan.getGroupsCount() == 0 ? log.getSpec().getParallelism() : plan.getParallelism())
            .setIdleWriterCount(
                Math.max(0, plan.getParallelism() - log.getSplits().getRangeCount()))
            .setCommittedEpoch(log.getCommittedEpoch().value())
            .setSavedRows(log.getSaved().getTotalRows())
            .setSavedBytes(log.getSaved().getTotalBytes())
            .setBacklogRows(log.getBacklogRows())
            .setBacklogBytes(log.getBacklogBytes())
            .setRetainedBytes(log.getRetainedBytes())
            .setRejectedReports(job.getRejectedReportCount())
            .setSavedRowsPerSecond(job.getSavedRowsPerSecond());
    job.getWriters().describeWriters(status);
    status.setBackpressured(status.getBackpressured() && !log.isPaused());
    if ((blobs.hasMetadataLoss() || (!log.hasInputEnded() && !status.getInputRejected()))
        && !blobNodes.getPlacementError().isEmpty()) {
      status.setLastError(blobNodes.getPlacementError());
    }
    if (workers.getAvailableWorkers().isEmpty() && !isFinished()) {
      status.setLastError("no worker is up; start one");
    }
    FeatureLevel level = term.getState().getFeatureLevel();
    if (!level.canRunJobs() && !blobs.hasMetadataLoss()) {
      status.setLastError(level.describeHeldJobs());
    }
    SequencedCollection<CheckpointRecord> history = log.getHistory().getRecordsAfter(new Epoch(0));
    if (!history.isEmpty()) {
      status.setLastCheckpoint(job.getWriters().addCompletion(history.getLast()));
    }
    blobs.getDisks().describeJob(log, status);
    addWarnings(status);
    job.getSplits().describeSplits(status);
    log.getSinks().forEach(sink -> status.addSinks(describeSink(sink, blobs, detailed)));
    if (!log.hasInputEnded()) {
      addTimeToCap(status, blobs);
    }
    addDeadLetterWarning(status, "the source", status.getDeadLetters());
    for (SinkStatus sink : status.getSinksList()) {
      addDeadLetterWarning(status, "sink " + sink.getName(), sink.getDeadLetters());
    }
    if (detailed) {
      status.addAllNextSequences(log.getSaved().getSequences(log.getAllVnodes()));
      status.addAllWriters(listOwners(plan));
    }
    if (request.getTiming() && (detailed || request.getDetailedJobName().isEmpty())) {
      new TimingReporter(term.getStageTimes(), job, log, this::computeLagMillis).addTiming(status);
    }
    return status.build();
  }

  private static List<RangeOwner> listOwners(Plan plan) {
    List<RangeOwner> owners = new ArrayList<>();
    for (ActorGroup group : plan.getGroupsList()) {
      RangeOwner.Builder owner = RangeOwner.newBuilder().setWorker(group.getWorker().getNodeId());
      owner.setVnodes(VnodeRanges.toMessage(PhasePlan.getGroupRange(group)));
      owners.add(owner.build());
    }
    return owners;
  }

  /** While a sink has an unreachable host, the effective cap falls by every saved byte. */
  private void addTimeToCap(JobStatus.Builder status, BlobService blobs) {
    double seconds = Double.POSITIVE_INFINITY;
    double growth = job.getBacklogGrowthPerSecond();
    if (growth > 0) {
      seconds = (status.getEffectiveCapBytes() - log.getBacklogBytes()) / growth;
    }
    if (job.getSavedBytesPerSecond() > 0
        && status.getSinksList().stream().anyMatch(SinkStatus::getHostUnreachable)) {
      OptionalLong roomBytes = blobs.getDisks().findRoomBytes(log);
      if (roomBytes.isPresent()) {
        seconds = Math.min(seconds, roomBytes.getAsLong() / job.getSavedBytesPerSecond());
      }
    }
    if (Double.isFinite(seconds)) {
      status.setSecondsToCap(Math.max(0, Math.round(seconds)));
    }
  }

  private boolean isFinished() {
    return log.getSinks().stream()
        .allMatch(sink -> log.isDelivered(sink) && !job.getSinkEntry(sink).readers().isStopped());
  }

  private String getJobState() {
    if (log.hasInputEnded()) {
      return isFinished() ? "finished" : "draining";
    }
    if (log.isPaused()) {
      return "paused";
    }
    return job.getWriters().getStateName();
  }

  private void addWarnings(JobStatus.Builder status) {
    JobSpec spec = log.getSpec();
    job.describeShortenedRetention().ifPresent(status::addWarnings);
    if (status.getIdleWriterCount() > 0) {
      status.addWarnings(
          "the source has splits for only %d of the %d writers; the rest are idle"
              .formatted(
                  log.getSplits().getRangeCount(),
                  log.getSplits().getRangeCount() + status.getIdleWriterCount()));
    }
    if (spec.hasHistoricalReadLimit()
        && spec.getHistoricalReadLimit() < job.getSavedBytesPerSecond()) {
      status.addWarnings(
          "historical_read_limit ("
              + spec.getHistoricalReadLimit()
              + " bytes/s) is below the ingest ("
              + Math.round(job.getSavedBytesPerSecond())
              + " bytes/s), so a lagging sink cannot catch up");
    }
  }

  private static void addDeadLetterWarning(
      JobStatus.Builder status, String connectorName, DeadLetterCount letters) {
    if (letters.getCount() > 0 && letters.getAgeMs() < DEAD_LETTER_WARNING_DURATION.toMillis()) {
      status.addWarnings(
          "%s has written %d dead letters, the last one %d s ago: %s"
              .formatted(
                  connectorName,
                  letters.getCount(),
                  Duration.ofMillis(letters.getAgeMs()).toSeconds(),
                  letters.getLastReason()));
    }
  }

  private SinkStatus describeSink(SinkState sink, BlobService blobs, boolean detailed) {
    JobController.SinkEntry entry = job.getSinkEntry(sink);
    Plan plan = sink.getReaders().getPlan();
    Epoch truncatedEpoch = sink.getTruncatedEpoch(log.getAllVnodes());
    SinkStatus.Builder status =
        SinkStatus.newBuilder()
            .setName(sink.getSpec().getName())
            .setSinkId(sink.getId().toString())
            .setGeneration(sink.getReaders().getGeneration().value())
            .setParallelism(
                plan.getGroupsCount() == 0 || log.isDelivered(sink) || sink.getSpec().getConsumer()
                    ? sink.getParallelism()
                    : plan.getParallelism())
            .setTruncatedEpoch(truncatedEpoch.value())
            .setCommittedRows(sink.getCommittedRowCount())
            .setHighestCommittedRows(
                Math.max(sink.getCommittedRowCount(), entry.committedRows().getHighestTotal()))
            .setShardCount(sink.getSpec().getShardCount())
            .setRetainedRows(sink.getRetention().getRetainedRowCount())
            .setRewindCount(sink.getClaims().getRewindCount())
            .setUnverified(!sink.getClaims().isVerified(log.getAllVnodes()))
            .setBacklogRows(log.getBacklogRows(sink))
            .setBacklogBytes(log.getBacklogBytes(sink))
            .setLagMs(log.getBacklogRows(sink) == 0 ? 0 : computeLagMillis(truncatedEpoch))
            .setCommittedRowsPerSecond(entry.committedRows().getRatePerSecond());
    entry.readers().describeSinkTasks(status);
    if (status.getLastError().isEmpty()
        && !sink.getSpec().getConsumer()
        && !log.isDelivered(sink)) {
      blobs.describeSinkTaskWait().ifPresent(status::setLastError);
    }
    describeKeyOrderCheck(sink.getSpec(), status);
    if (status.getBacklogRows() > 0
        && status.getState().equals("running")
        && status.getLagMs() > 2 * log.getSpec().getCheckpointIntervalMs()) {
      entry.catchUp().estimateSeconds().ifPresent(status::setCatchUpEstimateSeconds);
    }
    if (detailed) {
      status.setTruncation(sink.getTruncationPoints(log.getAllVnodes()));
      status.setReleased(sink.getReleasedPoints(log.getAllVnodes()));
      status.setConnector(sink.getSpec().getConnector());
      status.addAllSinkTasks(listOwners(sink.getReaders().getPlan()));
    }
    return status.build();
  }

  private void describeKeyOrderCheck(SinkSpec sink, SinkStatus.Builder status) {
    status.setKeyOrderCheck(
        KeyOrderChecks.selectCheck(log.getSpec(), sink).name().toLowerCase(Locale.ROOT));
  }

  /** Past the end of the history, the age of the oldest waiting blob stands in for the epoch's. */
  private long computeLagMillis(Epoch truncatedEpoch) {
    Optional<Long> dueAtMillis =
        log.getHistory().isEvictedAfter(truncatedEpoch)
            ? term.getState()
                .getBlobs()
                .getLogBlobs(log)
                .findFirstBlobAfter(truncatedEpoch)
                .map(BlobRecord::getFirstDueAtMs)
            : log.getHistory().getRecordsAfter(truncatedEpoch).stream()
                .filter(checkpoint -> checkpoint.getRowCount() > 0)
                .findFirst()
                .map(CheckpointRecord::getDueAtMs);
    return dueAtMillis.map(due -> Math.max(0, term.getLoop().getWallTimeMillis() - due)).orElse(0L);
  }
}
