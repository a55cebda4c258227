package io.epochlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.rpc.SinkTaskMessages;
import io.epochlog.rpc.proto.PollLogRequest;
import io.epochlog.rpc.proto.ReaderAssignment;
import io.epochlog.rpc.proto.ReportSinkTaskRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.RewindSinkRequest;
import io.epochlog.rpc.proto.SinkTaskId;
import io.epochlog.rpc.proto.VnodeRangeMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One vnode has one row in each of the epochs 1 and 2, with an order barrier between them. */
class OrderBarrierRewindTest {
  private static final int ROW_BYTES = 100;

  private record SinkTask(SinkTaskId id, VnodeRangeMessage vnodes) {}

  private ScriptedCoordinator coordinator;

  @Test
  void holdsAKeyedSinkUntilAllVnodesHaveCommittedTheBarrierAlsoAfterARewind() {
    saveRows("KEY_ORDER");
    List<SinkTask> sinkTasks = listSinkTasks();
    sinkTasks.forEach(this::claimEmptyStore);
    sinkTasks.subList(1, sinkTasks.size()).forEach(sinkTask -> reportCommit(sinkTask, 1));
    assertThat(pollLog(sinkTasks.getLast(), 1)).isEqualTo(1);
    reportCommit(sinkTasks.getFirst(), 1);
    assertThat(pollLog(sinkTasks.getLast(), 1)).isEqualTo(2);

    coordinator.call(
        Request.newBuilder()
            .setRewindSink(
                RewindSinkRequest.newBuilder()
                    .setJobName("job")
                    .setSinkName("sink")
                    .setRewindNumber(1)));
    sinkTasks = listSinkTasks();
    sinkTasks.subList(1, sinkTasks.size()).forEach(this::claimEmptyStore);
    assertThat(pollLog(sinkTasks.getLast(), 1))
        .as("before the first sink task has rewound")
        .isEqualTo(1);
    claimEmptyStore(sinkTasks.getFirst());
    assertThat(pollLog(sinkTasks.getFirst(), 0)).isEqualTo(1);
    assertThat(pollLog(sinkTasks.getLast(), 1)).isEqualTo(1);
    reportCommit(sinkTasks.getFirst(), 1);
    assertThat(pollLog(sinkTasks.getLast(), 1)).isEqualTo(2);
  }

  private void saveRows(String requirement) {
    coordinator =
        new ScriptedCoordinator(job -> job, sink -> sink.addInputRequirements(requirement));
    coordinator.commitBlob(ROW_BYTES);
    Request.Builder update = Request.newBuilder();
    update
        .getChangeJobBuilder()
        .getUpdateJobBuilder()
        .setOrderBarrier(true)
        .getSettingsBuilder()
        .setJobName("job");
    coordinator.call(update);
    coordinator.commitBlob(ROW_BYTES);
  }

  private boolean hasRows(int vnode) {
    return coordinator.getState().getJob("job").getSaved().getSequence(vnode) > 0;
  }

  /** Returns the sink task with rows first. */
  private List<SinkTask> listSinkTasks() {
    coordinator.runFor(Duration.ofMillis(300));
    List<SinkTask> sinkTasks = new ArrayList<>();
    for (String nodeId : List.of("worker-0", "worker-1")) {
      for (ReaderAssignment sinkTask : coordinator.getAssignments(nodeId).getReadersList()) {
        sinkTasks.add(
            new SinkTask(
                ScriptedCoordinator.getSinkTaskId(nodeId, sinkTask),
                sinkTask.getTruncation().getVnodes()));
      }
    }
    sinkTasks.sort(Comparator.comparing(sinkTask -> !hasRows(sinkTask.vnodes().getStart())));
    return sinkTasks;
  }

  private void claimEmptyStore(SinkTask sinkTask) {
    ReportSinkTaskRequest.Builder report =
        ReportSinkTaskRequest.newBuilder().setSinkTask(sinkTask.id());
    for (int vnode = sinkTask.vnodes().getStart(); vnode < sinkTask.vnodes().getEnd(); vnode++) {
      report.getClaimBuilder().addNextSequences(0);
    }
    coordinator.call(SinkTaskMessages.createReportRequest(report));
  }

  private void reportCommit(SinkTask sinkTask, long epoch) {
    ReportSinkTaskRequest.Builder report =
        ReportSinkTaskRequest.newBuilder().setSinkTask(sinkTask.id());
    for (int vnode = sinkTask.vnodes().getStart(); vnode < sinkTask.vnodes().getEnd(); vnode++) {
      long rowCount = hasRows(vnode) ? epoch : 0;
      report
          .getTruncationBuilder()
          .setVnodes(sinkTask.vnodes())
          .addEpochs(epoch)
          .addNextSequences(rowCount)
          .addStoredBytes(rowCount * ROW_BYTES);
    }
    coordinator.call(SinkTaskMessages.createReportRequest(report));
    coordinator.runFor(Duration.ofMillis(600));
  }

  private long pollLog(SinkTask sinkTask, long afterEpoch) {
    PollLogRequest.Builder poll =
        PollLogRequest.newBuilder().setSinkTask(sinkTask.id()).setAfterEpoch(afterEpoch);
    return coordinator.call(Request.newBuilder().setPollLog(poll)).getPollLog().getThroughEpoch();
  }
}
