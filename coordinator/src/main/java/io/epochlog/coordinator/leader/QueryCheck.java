package io.epochlog.coordinator.leader;

import io.epochlog.coordinator.state.ClusterState;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.rpc.QueryPlans;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ChangeJobRequest;
import io.epochlog.rpc.proto.ColumnMessage;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.JobUpdate;
import io.epochlog.rpc.proto.NewSink;
import io.epochlog.rpc.proto.Request;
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
    for (SinkState sink : log.getSinks()) {
      if (sink.getSpec().getName().equals(next.getName())
          && !QueryPlans.haveSameQuery(
              log.getSpec(), sink.getSpec().getConnector(), next.getConnector())) {
        throw new RpcException(
            ErrorCode.FAILED_PRECONDITION, QueryPlans.describeChange(next.getName()));
      }
    }
  }

  private void checkPlan(JobSpec job, SinkSpec sink) {
    if (!sink.getConnector().hasQuery()) {
      return;
    }
    state.requireFeatureLevel(FeatureLevel.V0_4, "the query of sink " + sink.getName());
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
