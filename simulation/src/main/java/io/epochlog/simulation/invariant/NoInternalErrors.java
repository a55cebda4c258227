package io.epochlog.simulation.invariant;

import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.CommandResult;
import io.epochlog.fake.FakeNode;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.ReportSinkTaskRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.RpcError;
import io.epochlog.rpc.proto.SinkTaskId;
import io.epochlog.rpc.proto.SinkTaskState;
import io.epochlog.simulation.model.SimulatedSource;
import io.epochlog.simulation.model.World;

/**
 * No defensive check fires. Such a check keeps the data right at the cost of a retry or a stop, so
 * it would otherwise hide the bug that triggered it.
 */
public final class NoInternalErrors extends Invariant {
  /** Creates the invariant. */
  public NoInternalErrors(World world) {
    super(world);
  }

  @Override
  public void observeRefusedCommand(Command command, CommandResult result) {
    checkError(command.getBodyCase().name(), result.getError());
  }

  @Override
  public void observeResponse(FakeNode server, Request request, Response response) {
    if (response.hasError()) {
      checkError(request.getBodyCase().name(), response.getError());
    }
    for (ReportSinkTaskRequest report : request.getReportSinkTasks().getSinkTasksList()) {
      require(
          report.getState() != SinkTaskState.SINK_TASK_STOPPED
              || report.getError().contains(SimulatedSource.INJECTED_FAULT)
              || report.getError().startsWith("waiting for a replica")
              || (report.getError().contains("sink rewind")
                  && mayNeedOperator(report.getSinkTask())),
          "a sink task stopped: %s",
          report.getError());
    }
    String writerError = request.getPollWriter().getError();
    require(
        !writerError.contains("Exception")
            || writerError.contains(SimulatedSource.INJECTED_FAULT)
            || writerError.contains(SimulatedSource.InjectedPollException.class.getSimpleName()),
        "a writer failed: %s",
        writerError);
  }

  private boolean mayNeedOperator(SinkTaskId sinkTask) {
    return world
        .getJob(sinkTask.getLogId())
        .getSink(sinkTask.getSinkId())
        .getReplicas()
        .mayNeedOperator();
  }

  private void checkError(String operation, RpcError error) {
    require(
        (error.getCode() != ErrorCode.INTERNAL && error.getCode() != ErrorCode.INVALID_ARGUMENT)
            || error.getMessage().contains(SimulatedSource.INJECTED_FAULT),
        "%s failed with %s: %s",
        operation,
        error.getCode(),
        error.getMessage());
  }
}
