package io.epochlog.benchmarks.headroom;

import io.epochlog.rpc.proto.ReaderAssignment;
import io.epochlog.rpc.proto.ReportSinkTaskRequest;
import io.epochlog.rpc.proto.ReportSinkTaskResponse;
import io.epochlog.rpc.proto.SinkTaskId;
import io.epochlog.rpc.proto.SinkTaskState;
import io.epochlog.rpc.proto.TruncationPoints;
import io.epochlog.rpc.proto.VnodeRangeMessage;
import io.epochlog.worker.sink.SinkTaskReporter;
import java.util.Collections;

/** Reports the epochs of its {@link LightSink} as committed. */
final class LightSinkTask implements SinkTaskReporter.Member {
  private final SinkTaskId id;
  private final VnodeRangeMessage vnodes;
  private final SinkTaskState state;
  private long epoch;
  private long truncatedEpochSum = Long.MAX_VALUE;

  LightSinkTask(SinkTaskId id, ReaderAssignment assignment, boolean sinkAvailable) {
    this.id = id;
    vnodes = assignment.getTruncation().getVnodes();
    state = sinkAvailable ? SinkTaskState.SINK_TASK_RUNNING : SinkTaskState.SINK_TASK_RETRYING;
    epoch = Collections.max(assignment.getTruncation().getEpochsList());
  }

  long getEpoch() {
    return epoch;
  }

  void commitThrough(long throughEpoch) {
    epoch = Math.max(epoch, throughEpoch);
  }

  @Override
  public ReportSinkTaskRequest createReport() {
    ReportSinkTaskRequest.Builder report =
        ReportSinkTaskRequest.newBuilder().setSinkTask(id).setState(state);
    if (epoch * (vnodes.getEnd() - vnodes.getStart()) > truncatedEpochSum) {
      TruncationPoints.Builder points = report.getTruncationBuilder().setVnodes(vnodes);
      for (int vnode = vnodes.getStart(); vnode < vnodes.getEnd(); vnode++) {
        points
            .addEpochs(epoch)
            .addNextSequences(LightLog.computeSequence(vnode, epoch))
            .addStoredBytes(LightLog.computeStoredBytes(vnode, epoch));
      }
    }
    return report.build();
  }

  @Override
  public void handleResponse(ReportSinkTaskRequest report, ReportSinkTaskResponse response) {
    truncatedEpochSum = response.getTruncatedEpochSum();
  }

  /** Does nothing, because the next assignments end the sink task. */
  @Override
  public void handleFencing() {}

  @Override
  public void handleMissingCheckpoint() {
    throw new IllegalStateException("a light sink task reports no observed checkpoint");
  }
}
