package io.epochlog.coordinator.leader;

import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.MetadataSize;
import io.epochlog.coordinator.term.MetadataBudget;
import io.epochlog.coordinator.term.Term;
import io.epochlog.rpc.proto.ChangeJobRequest;
import io.epochlog.rpc.proto.JobUpdate;
import io.epochlog.rpc.proto.NewSink;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.SubmitJobRequest;
import io.epochlog.rpc.proto.UpdateJobRequest;

/**
 * Refuses new jobs, sinks, splits and long retentions beyond the {@link MetadataBudget}. The
 * repetition of a request that was applied adds nothing, and passes.
 */
record MetadataQuota(Term term) {
  void checkRequest(Request request) {
    long addedBytes =
        switch (request.getBodyCase()) {
          case SUBMIT_JOB -> estimateAddedBytes(request.getSubmitJob());
          case ADD_SINK ->
              estimateAddedBytes(request.getAddSink().getJobName(), request.getAddSink().getSink());
          case UPDATE_JOB -> estimateAddedBytes(request.getUpdateJob());
          case CHANGE_JOB -> estimateAddedBytes(request.getChangeJob());
          default -> 0;
        };
    if (addedBytes > 0) {
      new MetadataBudget(term).checkAddition(addedBytes);
    }
  }

  private long estimateAddedBytes(ChangeJobRequest change) {
    return switch (change.getChangeCase()) {
      case SUBMIT_JOB -> estimateAddedBytes(change.getSubmitJob());
      case ADD_SINK ->
          estimateAddedBytes(change.getAddSink().getJobName(), change.getAddSink().getSink());
      case UPDATE_JOB ->
          estimateAddedBytes(change.getUpdateJob())
              + estimateAddedBytes(change.getUpdateJob().getSettings());
      default -> 0;
    };
  }

  private long estimateAddedBytes(SubmitJobRequest submission) {
    return term.getState().findLog(submission.getLogId()) == null
        ? MetadataSize.estimateJobBytes(submission)
        : 0;
  }

  private long estimateAddedBytes(String jobName, NewSink sink) {
    return term.getState()
        .findJob(jobName)
        .filter(log -> log.findSink(sink.getSinkId()) == null)
        .map(log -> MetadataSize.estimateSinkBytes(log.getSpec(), sink.getSpec()))
        .orElse(0L);
  }

  private long estimateAddedBytes(UpdateJobRequest settings) {
    return term.getState()
        .findJob(settings.getJobName())
        .filter(_ -> settings.hasRetentionMs())
        .map(log -> MetadataSize.estimateRetentionBytes(log, settings.getRetentionMs()))
        .orElse(0L);
  }

  private long estimateAddedBytes(JobUpdate update) {
    return term.getState()
        .findJob(update.getSettings().getJobName())
        .map(LogState::getSplits)
        .map(
            splits ->
                MetadataSize.estimateSplitBytes(
                    update.getAddedSplitIdsList().stream()
                        .filter(id -> !splits.containsSplit(id))
                        .toList()))
        .orElse(0L);
  }
}
