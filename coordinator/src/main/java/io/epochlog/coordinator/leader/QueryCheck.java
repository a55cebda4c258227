package io.epochlog.coordinator.leader;

import io.epochlog.coordinator.state.ClusterState;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.rpc.GroupSharding;
import io.epochlog.rpc.NodeVersions;
import io.epochlog.rpc.QueryPlans;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ChangeJobRequest;
import io.epochlog.rpc.proto.ColumnMessage;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.JobUpdate;
import io.epochlog.rpc.proto.NewSink;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.SinkAddition;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.SubmitJobRequest;
import io.epochlog.rpc.proto.UpdateSinkRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Refuses a sink's query below its feature level, a change of a stored query, and a column that a
 * query cannot take. An unknown job or sink is left to the state machine.
 */
record QueryCheck(ClusterState state) {
  void checkRequest(Request request) {
    ChangeJobRequest change = request.getChangeJob();
    SubmitJobRequest submission =
        change.hasSubmitJob() ? change.getSubmitJob() : request.getSubmitJob();
    submission.getSinksList().forEach(sink -> checkPlan(submission.getJob(), sink.getSpec()));
    checkAddition(request.getAddSink().getJobName(), request.getAddSink().getSink());
    checkAddition(change.getAddSink().getJobName(), change.getAddSink().getSink());
    checkInheritance(change.getAddSink());
    UpdateSinkRequest update =
        change.hasUpdateSink() ? change.getUpdateSink() : request.getUpdateSink();
    if (update.hasSpec()) {
      state.findJob(update.getJobName()).ifPresent(log -> checkUpdate(log, update.getSpec()));
    }
    checkJobUpdate(
        change.hasUpdateJob()
            ? change.getUpdateJob()
            : JobUpdate.newBuilder().setSettings(request.getUpdateJob()).build());
  }

  private void checkAddition(String jobName, NewSink sink) {
    state.findJob(jobName).ifPresent(log -> checkPlan(log.getSpec(), sink.getSpec()));
  }

  /** The command line of release 0.3.0 asks to inherit progress without knowing of queries. */
  private void checkInheritance(SinkAddition addition) {
    Optional<LogState> log = state.findJob(addition.getJobName());
    if (addition.getInheritsProgress()
        && log.isPresent()
        && findSinkWithOtherQuery(
                log.get(), addition.getOtherSinkName(), addition.getSink().getSpec())
            .isPresent()) {
      throw new RpcException(
          ErrorCode.FAILED_PRECONDITION,
          "sink %s has another query than its replacement, which a rewind would apply to its rows; replace it with the command line of release %s"
              .formatted(addition.getOtherSinkName(), NodeVersions.CURRENT.getRelease()));
    }
  }

  private void checkJobUpdate(JobUpdate update) {
    Optional<LogState> log = state.findJob(update.getSettings().getJobName());
    if (log.isEmpty()) {
      return;
    }
    update.getSinksList().forEach(sink -> checkUpdate(log.get(), sink));
    JobSpec.Builder widened = log.get().getSpec().toBuilder();
    List<ColumnMessage> addedColumns = new ArrayList<>(update.getAddedColumnsList());
    if (update.getSettings().hasAddedColumn()) {
      addedColumns.add(update.getSettings().getAddedColumn());
    }
    for (ColumnMessage added : addedColumns) {
      if (widened.getSchema().getColumnsList().stream()
          .noneMatch(column -> column.getName().equals(added.getName()))) {
        widened.getSchemaBuilder().addColumns(added);
        log.get().getSinks().forEach(sink -> checkPlan(widened.build(), sink.getSpec()));
      }
    }
  }

  private static void checkUpdate(LogState log, SinkSpec next) {
    Optional<SinkSpec> current = findSinkWithOtherQuery(log, next.getName(), next);
    if (current.isPresent()) {
      throw new RpcException(
          ErrorCode.FAILED_PRECONDITION, QueryPlans.describeChange(current.get(), next));
    }
  }

  private static Optional<SinkSpec> findSinkWithOtherQuery(
      LogState log, String sinkName, SinkSpec next) {
    return log.getSinks().stream()
        .map(SinkState::getSpec)
        .filter(
            current ->
                current.getName().equals(sinkName)
                    && !QueryPlans.haveSameQuery(
                        log.getSpec(), current.getConnector(), next.getConnector()))
        .findFirst();
  }

  private void checkPlan(JobSpec job, SinkSpec sink) {
    if (!sink.getConnector().hasQuery()) {
      return;
    }

    if (sink.getConnector().getQuery().getGrouping().getWindowsCount() > 0
        && !state.getFeatureLevel().isAtLeast(FeatureLevel.V0_6)) {
      throw new RpcException(
          ErrorCode.FAILED_PRECONDITION,
          "the windows of sink %s need feature level 0.6".formatted(sink.getName()));
    }
    if (GroupSharding.isEnabled(sink)) {
      state.requireFeatureLevel(FeatureLevel.V0_6, "shard_by: group_key");
    }
    QueryPlans.findLevel06Feature(sink.getConnector().getQuery())
        .ifPresent(feature -> state.requireFeatureLevel(FeatureLevel.V0_6, feature));
    try {
      QueryPlans.getOutputSchema(job, sink.getConnector());
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw new RpcException(
          ErrorCode.INVALID_ARGUMENT,
          "the query of sink %s does not fit the schema: %s"
              .formatted(sink.getName(), e.getMessage()));
    }
  }
}
