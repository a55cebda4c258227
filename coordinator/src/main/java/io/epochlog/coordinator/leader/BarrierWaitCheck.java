package io.epochlog.coordinator.leader;

import static io.epochlog.coordinator.state.Refusals.require;

import io.epochlog.coordinator.state.ClusterState;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.NewSink;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.SinkAddition;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.SubmitJobRequest;
import io.epochlog.rpc.proto.UpdateJobRequest;
import java.util.List;
import java.util.stream.Stream;

/** Refuses a {@code max_barrier_wait} in a job whose epochs must have the rows of all writers. */
record BarrierWaitCheck(ClusterState state) {
  /** An unknown job is left to the state machine. */
  void checkRequest(Request request) {
    checkSubmission(request.getSubmitJob());
    checkSubmission(request.getChangeJob().getSubmitJob());
    checkUpdate(request.getUpdateJob().getJobName(), request.getUpdateJob(), Stream.of());
    checkUpdate(
        request.getAddSink().getJobName(),
        UpdateJobRequest.getDefaultInstance(),
        Stream.of(request.getAddSink().getSink().getSpec()));
    UpdateJobRequest settings = request.getChangeJob().getUpdateJob().getSettings();
    checkUpdate(settings.getJobName(), settings, Stream.of());
    SinkAddition addition = request.getChangeJob().getAddSink();
    checkUpdate(
        addition.getJobName(),
        UpdateJobRequest.getDefaultInstance(),
        Stream.of(addition.getSink().getSpec()));
  }

  private void checkSubmission(SubmitJobRequest submission) {
    if (submission.getJob().hasMaxBarrierWaitMs()) {
      checkLimit(
          submission.getJob(),
          submission.getJob().getMaxBarrierWaitMs(),
          submission.getSinksList().stream().map(NewSink::getSpec));
    }
  }

  private void checkUpdate(String jobName, UpdateJobRequest update, Stream<SinkSpec> addedSinks) {
    LogState log = state.findJob(jobName).orElse(null);
    if (log != null && (update.hasMaxBarrierWaitMs() || log.getSpec().hasMaxBarrierWaitMs())) {
      long waitMillis =
          update.hasMaxBarrierWaitMs()
              ? update.getMaxBarrierWaitMs()
              : log.getSpec().getMaxBarrierWaitMs();
      if (waitMillis >= 0) {
        checkLimit(
            log.getSpec(),
            waitMillis,
            Stream.concat(log.getSinks().stream().map(SinkState::getSpec), addedSinks));
      }
    }
  }

  private void checkLimit(JobSpec job, long waitMillis, Stream<SinkSpec> sinks) {
    state.requireFeatureLevel(FeatureLevel.V0_6, "max_barrier_wait");
    require(
        waitMillis >= 0,
        ErrorCode.INVALID_ARGUMENT,
        "max_barrier_wait is %d ms; expected at least 0",
        waitMillis);
    require(
        job.hasSource(),
        ErrorCode.INVALID_ARGUMENT,
        "max_barrier_wait must be unlimited in the external job %s, because its engine decides on checkpoints",
        job.getName());
    List<String> consumerNames =
        sinks.filter(SinkSpec::getConsumer).map(SinkSpec::getName).toList();
    require(
        consumerNames.isEmpty(),
        ErrorCode.INVALID_ARGUMENT,
        "max_barrier_wait must be unlimited in job %s, because its consumers %s may advance a watermark after each epoch, and a late writer's rows would then be late",
        job.getName(),
        consumerNames);
  }
}
