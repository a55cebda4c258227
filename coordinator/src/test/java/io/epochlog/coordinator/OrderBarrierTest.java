package io.epochlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.OrderBarriers;
import io.epochlog.coordinator.state.VnodeCounters;
import io.epochlog.coordinator.state.sink.ClaimReview;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.SinkTaskMessages;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.ClaimReport;
import io.epochlog.rpc.proto.OpenReaderRequest;
import io.epochlog.rpc.proto.PollLogRequest;
import io.epochlog.rpc.proto.PollLogResponse;
import io.epochlog.rpc.proto.ReaderAssignment;
import io.epochlog.rpc.proto.ReportReaderRequest;
import io.epochlog.rpc.proto.ReportSinkTaskRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.SinkTaskId;
import io.epochlog.rpc.proto.TruncationPoints;
import io.epochlog.rpc.proto.WorkerIdentity;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The log has an order barrier after epoch 1, and has one later checkpoint. */
class OrderBarrierTest {
  private ScriptedCoordinator coordinator;
  private long headEpoch;

  @Test
  void unshardedSinkWithoutKeyOrderWaits() {
    createLog(sink -> sink);

    assertThat(getLastReadableEpoch()).isEqualTo(1);
  }

  @Test
  void shardedSinkWithoutKeyOrderDoesNotWait() {
    createLog(sink -> sink.setShardCount(2));

    assertThat(getLastReadableEpoch()).isEqualTo(headEpoch);
  }

  @Test
  void readerOfAllVnodesDoesNotWait() {
    createLog(sink -> sink.setConsumer(true));

    assertThat(pollLog(openReader(0, 8), 0).getThroughEpoch()).isEqualTo(headEpoch);
    assertThat(coordinator.getJob().getSinks(0).getWaitingForList()).isEmpty();
  }

  @Test
  void parallelReadersWaitUntilAllHaveCommitted() {
    createLog(sink -> sink.setConsumer(true));
    SinkTaskId first = openReader(0, 4);
    SinkTaskId second = openReader(4, 8);

    commitFirstEpoch(first);

    assertThat(pollLog(first, 0).getLastReadableEpoch()).isEqualTo(1);
    assertThat(coordinator.getJob().getSinks(0).getWaitingForList())
        .singleElement()
        .asString()
        .contains("[4, 8)", "commit epoch 1");

    commitFirstEpoch(second);

    assertThat(pollLog(first, 0).getLastReadableEpoch()).isEqualTo(headEpoch);
  }

  @Test
  void sinkTasksPassTheBarrierWithoutWaitingForATimer() {
    createLog(sink -> sink);
    List<CompletableFuture<Response>> polls = new ArrayList<>();
    for (String workerId : List.of("worker-0", "worker-1")) {
      for (ReaderAssignment task : coordinator.getAssignments(workerId).getReadersList()) {
        SinkTaskId id = ScriptedCoordinator.getSinkTaskId(workerId, task);
        polls.add(
            coordinator.sendRequest(
                Request.newBuilder()
                    .setPollLog(PollLogRequest.newBuilder().setSinkTask(id).setAfterEpoch(1))));
        coordinator.sendRequest(
            SinkTaskMessages.createReportRequest(
                ReportSinkTaskRequest.newBuilder()
                    .setSinkTask(id)
                    .setTruncation(
                        createFirstPoints(
                            VnodeRanges.fromMessage(task.getTruncation().getVnodes())))));
      }
    }

    coordinator.runFor(Duration.ofMillis(5));

    assertThat(polls)
        .isNotEmpty()
        .allMatch(poll -> poll.isDone() && poll.join().getPollLog().getThroughEpoch() == headEpoch);
  }

  /** Its predecessor had all vnodes, and has stored a position without committing it. */
  @Test
  void parallelReaderLocatesAStoredPositionBehindTheBarrier() {
    createLog(sink -> sink.setConsumer(true));

    assertThat(pollLog(openReader(0, 4), headEpoch).getThroughEpoch()).isEqualTo(headEpoch);
  }

  /** The store lacks the row before the barrier, which is in a vnode of another sink task. */
  @ParameterizedTest
  @CsvSource({"mode, increment", "version_column, version"})
  void restoredSinkWhoseResultDependsOnTheOrderWritesNoLaterRow(String option, String value) {
    createLog(
        sink -> {
          sink.getConnectorBuilder().addOptionsBuilder().setKey(option).addValues(value);
          return sink;
        });
    coordinator.startDelivery();
    coordinator.runFor(Duration.ofSeconds(1));
    LogState log = coordinator.getState().getJob("job");
    SinkState sink = log.getSinks().iterator().next();
    ClaimReport claim = ClaimReport.newBuilder().addNextSequences(0).setSequenceSum(0).build();

    assertThat(OrderBarriers.computeMinSequenceSum(log, sink)).isOne();
    assertThat(
            new ClaimReview(log, sink, new VnodeRange(7, 8), claim).getVerdict().getRetryReason())
        .contains("lost commits of other vnodes");
  }

  private void createLog(UnaryOperator<SinkSpec.Builder> customizeSink) {
    coordinator =
        new ScriptedCoordinator(
            job -> job, sink -> customizeSink.apply(sink.addInputRequirements("EVERY_RECORD")));
    coordinator.commitBlob(100);
    Request.Builder update = Request.newBuilder();
    update
        .getChangeJobBuilder()
        .getUpdateJobBuilder()
        .setOrderBarrier(true)
        .getSettingsBuilder()
        .setJobName("job");
    coordinator.call(update);
    coordinator.runFor(Duration.ofMillis(500));
    coordinator.reportStart();
    commitEpoch();
    headEpoch = coordinator.getJob().getCommittedEpoch();
  }

  private void commitEpoch() {
    coordinator.sendReport(coordinator.awaitBarrier("worker-0"));
    coordinator.sendReport(coordinator.awaitBarrier("worker-1"));
  }

  private long getLastReadableEpoch() {
    LogState log = coordinator.getState().getJob("job");
    return OrderBarriers.getLastReadableEpoch(log, log.getSinks().iterator().next());
  }

  private SinkTaskId openReader(int startVnode, int endVnode) {
    WorkerIdentity reader = ScriptedCoordinator.getWorker("reader-" + startVnode);
    OpenReaderRequest.Builder request =
        OpenReaderRequest.newBuilder()
            .setLogId(ScriptedCoordinator.LOG_ID)
            .setSinkId(ScriptedCoordinator.SINK_ID)
            .setReader(reader)
            .setVnodes(VnodeRanges.toMessage(new VnodeRange(startVnode, endVnode)));
    return SinkTaskId.newBuilder()
        .setLogId(ScriptedCoordinator.LOG_ID)
        .setSinkId(ScriptedCoordinator.SINK_ID)
        .setWorker(reader)
        .setFirstVnode(startVnode)
        .setGeneration(
            coordinator
                .call(Request.newBuilder().setOpenReader(request))
                .getOpenReader()
                .getGeneration())
        .build();
  }

  private PollLogResponse pollLog(SinkTaskId reader, long skippedEpoch) {
    PollLogRequest.Builder poll =
        PollLogRequest.newBuilder()
            .setSinkTask(reader)
            .setAfterEpoch(1)
            .setSkippedEpoch(skippedEpoch);
    return coordinator.call(Request.newBuilder().setPollLog(poll)).getPollLog();
  }

  private TruncationPoints.Builder createFirstPoints(VnodeRange vnodes) {
    VnodeCounters saved = coordinator.getState().getJob("job").getSaved();
    return TruncationPoints.newBuilder()
        .setVnodes(VnodeRanges.toMessage(vnodes))
        .addAllEpochs(Collections.nCopies(vnodes.getSize(), 1L))
        .addAllNextSequences(saved.getSequences(vnodes))
        .addAllStoredBytes(saved.getStoredByteCounts(vnodes));
  }

  private void commitFirstEpoch(SinkTaskId reader) {
    TruncationPoints.Builder points =
        createFirstPoints(new VnodeRange(reader.getFirstVnode(), reader.getFirstVnode() + 4));
    coordinator.call(
        Request.newBuilder()
            .setReportReader(
                ReportReaderRequest.newBuilder().setSinkTask(reader).setCommit(points)));
  }
}
