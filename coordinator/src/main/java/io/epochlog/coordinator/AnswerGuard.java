package io.epochlog.coordinator;

import io.epochlog.coordinator.term.Term;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.ReportSinkTaskResponse;
import io.epochlog.rpc.proto.ReportSinkTasksRequest;
import io.epochlog.rpc.proto.ReportSinkTasksResponse;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.SinkTaskState;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Holds each answer that could undo a later leader's until a majority has confirmed this one. A
 * deposed leader answers {@code NOT_LEADER} instead, and the caller asks its successor. The answers
 * of a steady checkpoint need no confirmation.
 */
final class AnswerGuard {
  private static final Set<ErrorCode> RETRIED_CODES =
      EnumSet.of(ErrorCode.NOT_LEADER, ErrorCode.UNAVAILABLE, ErrorCode.OVERLOADED);

  private final Term term;

  AnswerGuard(Term term) {
    this.term = term;
  }

  /** Completes like {@code answer}, or with {@code NOT_LEADER}. */
  CompletableFuture<Response> guardAnswer(Request request, CompletableFuture<Response> answer) {
    return answer
        .handle(
            (response, failure) -> {
              boolean needsConfirmation =
                  failure == null
                      ? mayUndoLaterAnswer(request, response)
                      : !RETRIED_CODES.contains(RpcException.convertFailure(failure).getCode());
              return needsConfirmation ? confirmAnswer(request, answer) : answer;
            })
        .thenCompose(Function.identity());
  }

  private CompletableFuture<Response> confirmAnswer(
      Request request, CompletableFuture<Response> answer) {
    CompletableFuture<Response> confirmed =
        term.readLinearizably(() -> answer).thenCompose(Function.identity());
    if (request.hasPollAssignments() && !answer.isCompletedExceptionally()) {
      term.withholdHeartbeat(request.getPollAssignments().getWorker().getNodeId(), confirmed);
    }
    return confirmed;
  }

  private boolean mayUndoLaterAnswer(Request request, Response response) {
    return switch (request.getBodyCase()) {
      case POLL_ASSIGNMENTS ->
          term.isVersionOfOtherTerm(
              request.getPollAssignments().getWorker().getNodeId(),
              request.getPollAssignments().getVersion());
      case REPORT_PHASE -> !response.getReportPhase().getRejectionReason().isEmpty();
      case REPORT_SPLITS -> !request.getReportSplits().hasMeasurement();
      case REPORT_SINK_TASKS ->
          fencesOrResumesSinkTask(request.getReportSinkTasks(), response.getReportSinkTasks());
      default -> false;
    };
  }

  private static boolean fencesOrResumesSinkTask(
      ReportSinkTasksRequest request, ReportSinkTasksResponse response) {
    for (int index = 0; index < response.getSinkTasksCount(); index++) {
      ReportSinkTaskResponse sinkTask = response.getSinkTasks(index);
      if (sinkTask.getFenced()
          || (request.getSinkTasks(index).getState() == SinkTaskState.SINK_TASK_PAUSED
              && !sinkTask.getPaused())) {
        return true;
      }
    }
    return false;
  }
}
