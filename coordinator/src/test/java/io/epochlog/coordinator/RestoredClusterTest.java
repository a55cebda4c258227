package io.epochlog.coordinator;

import io.epochlog.rpc.proto.OpenReaderResponse;
import java.util.Map;
import java.util.List;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.rpc.SinkTaskMessages;
import io.epochlog.rpc.proto.ObservedCheckpoint;
import io.epochlog.rpc.proto.PollLogRequest;
import io.epochlog.rpc.proto.ReportSinkTaskRequest;
import io.epochlog.rpc.proto.ReportSinkTaskResponse;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.SinkTaskId;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new leader adopts a sink task that has read rows under the previous one. */
class RestoredClusterTest {
  private final ScriptedCoordinator coordinator = new ScriptedCoordinator(job -> job);
  private SinkTaskId sinkTask;
  private ObservedCheckpoint observed;

  @BeforeEach
  void readLogAndChangeLeader() {
    coordinator.commitBlob(100);
    sinkTask = getFirstSinkTask();
    observed =
        coordinator
            .call(
                Request.newBuilder().setPollLog(PollLogRequest.newBuilder().setSinkTask(sinkTask)))
            .getPollLog()
            .getHeadCheckpoint();
    coordinator.restartLeadership();
    coordinator.runFor(Duration.ofMillis(500));
  }

  @Test
  void keepsTheSinkTaskIfTheLogHasItsCheckpoint() {
    assertThat(observed.getEpoch()).isOne();
    assertThat(reportCheckpoint(observed).getFenced()).isFalse();
    assertThat(getFirstSinkTask()).isEqualTo(sinkTask);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void replacesTheSinkTaskIfItsCheckpointDiffersOrIsBeyondTheLog(long epoch) {
    ReportSinkTaskResponse response =
        reportCheckpoint(
            observed.toBuilder()
                .setEpoch(epoch)
                .setFingerprint(observed.getFingerprint() + 1)
                .build());

    assertThat(response.getFenced()).isTrue();
    assertThat(response.getCheckpointMissing()).isTrue();
    assertThat(getFirstSinkTask()).isNotEqualTo(sinkTask);
  }

  @Test
  void givesAConsumerTheFingerprintsOfItsEpochsAndOfItsPositions() {
    ScriptedCoordinator leader = new ScriptedCoordinator(job -> job, sink -> sink.setConsumer(true));
    leader.commitBlob(100);
    leader.commitBlob(100);
    Request.Builder open = Request.newBuilder();
    open.getOpenReaderBuilder()
        .setLogId(ScriptedCoordinator.LOG_ID)
        .setSinkId(ScriptedCoordinator.SINK_ID)
        .setReader(ScriptedCoordinator.getWorker("external"))
        .addAllPositionEpochs(List.of(1L, 3L))
        .getVnodesBuilder()
        .setEnd(8);
    OpenReaderResponse opened = leader.call(open).getOpenReader();
    Request.Builder poll = Request.newBuilder();
    poll.getPollLogBuilder()
        .getSinkTaskBuilder()
        .setLogId(ScriptedCoordinator.LOG_ID)
        .setSinkId(ScriptedCoordinator.SINK_ID)
        .setGeneration(opened.getGeneration())
        .setWorker(open.getOpenReader().getReader());

    Map<Long, Long> polled = leader.call(poll).getPollLog().getFingerprintsByEpochMap();

    assertThat(polled).containsOnlyKeys(1L, 2L).doesNotContainValue(0L);
    assertThat(opened.getFingerprintsByEpochMap()).containsEntry(1L, polled.get(1L)).doesNotContainKey(3L);
  }

  private ReportSinkTaskResponse reportCheckpoint(ObservedCheckpoint checkpoint) {
    ReportSinkTaskRequest.Builder report =
        ReportSinkTaskRequest.newBuilder().setSinkTask(sinkTask).addObservedCheckpoints(checkpoint);
    ReportSinkTaskResponse response =
        coordinator
            .call(SinkTaskMessages.createReportRequest(report))
            .getReportSinkTasks()
            .getSinkTasks(0);
    coordinator.runFor(Duration.ofMillis(500));
    return response;
  }

  private SinkTaskId getFirstSinkTask() {
    return ScriptedCoordinator.getSinkTaskId(
        "worker-0", coordinator.getAssignments("worker-0").getReaders(0));
  }
}
