package io.epochlog.simulation;

import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.RecordClaim;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.fake.FakeNode;
import io.epochlog.rpc.proto.ClaimVerdict;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.ReportSinkTaskResponse;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.SinkStatus;
import io.epochlog.rpc.proto.SinkTaskId;
import io.epochlog.simulation.model.Coverage;
import io.epochlog.simulation.model.Observer;
import io.epochlog.simulation.model.SimulatedSink;
import io.epochlog.simulation.model.World;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs the rewind that a stopped sink asks for, but only after a loss that needs an operator. */
final class RewindOperator implements Observer {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

  private final World world;
  private final Administrator admin;
  private long truncatedRowCount;

  RewindOperator(World world, Administrator admin) {
    this.world = world;
    this.admin = admin;
    world.getCluster().schedule(POLL_INTERVAL, this::pollStatus);
  }

  @Override
  public void observeBeforeCommand(Command command) {
    SinkState sink = findSink(command.getRecordClaim());
    if (sink != null) {
      truncatedRowCount = sink.getTruncated().getTotalRows();
    }
  }

  @Override
  public void observeAppliedCommand(Command command) {
    RecordClaim claim = command.getRecordClaim();
    SinkState state = findSink(claim);
    if (state == null) {
      return;
    }
    SimulatedSink sink = world.getJob(claim.getLogId()).getSink(claim.getSinkId());
    if (state.getTruncated().getTotalRows() < truncatedRowCount) {
      Coverage cause =
          state.getClaims().getRewindCount() == 0
              ? Coverage.SINK_REWOUND_AFTER_FAILOVER
              : Coverage.SINK_REWOUND_BY_OPERATOR;
      world.recordCoverage(sink.isCoordinated() ? Coverage.TABLE_REWOUND : cause);
    }
  }

  @Override
  public void observeResponse(FakeNode server, Request request, Response response) {
    List<ReportSinkTaskResponse> responses = response.getReportSinkTasks().getSinkTasksList();
    for (int index = 0; index < responses.size(); index++) {
      recordVerdict(
          request.getReportSinkTasks().getSinkTasks(index).getSinkTask(),
          responses.get(index).getClaimVerdict());
    }
  }

  private void recordVerdict(SinkTaskId task, ClaimVerdict verdict) {
    if (verdict.hasSkipTo()) {
      world
          .getJob(task.getLogId())
          .getSink(task.getSinkId())
          .recordAcceptedGap(task.getGeneration(), verdict.getSkipTo());
    }
    if (verdict.getRetryReason().contains("a standby has replaced it")) {
      world.recordCoverage(Coverage.FORMER_PRIMARY_REFUSED);
    }
    if (verdict.getStopReason().contains("the progress table was replaced")) {
      world.recordCoverage(Coverage.REPLACED_PROGRESS_REFUSED);
    }
  }

  private @Nullable SinkState findSink(RecordClaim claim) {
    return world.findSink(claim.getLogId(), claim.getSinkId());
  }

  private void pollStatus() {
    world.getCluster().schedule(POLL_INTERVAL, this::pollStatus);
    admin
        .fetchStatus()
        .thenAccept(status -> status.getJobsList().forEach(this::rewindStoppedSinks));
  }

  private void rewindStoppedSinks(JobStatus job) {
    for (SinkStatus status : job.getSinksList()) {
      SimulatedSink sink = world.getJob(job.getLogId()).getSink(status.getSinkId());
      boolean asksForRewind =
          status.getState().equals("stopped") && status.getLastError().contains("sink rewind");
      // A finished sink has no readers once its rows are released, so it cannot ask.
      boolean hasUnseenGap =
          status.getState().equals("finished")
              && sink.getReplicas().mayHaveGap()
              && IntStream.range(0, sink.getJob().getVnodeCount())
                  .anyMatch(vnode -> sink.getRowEnd(vnode) < sink.getHighestRowEnd(vnode));
      if (hasUnseenGap || (asksForRewind && sink.getReplicas().mayNeedOperator())) {
        admin.rewindSink(sink);
      }
    }
  }
}
