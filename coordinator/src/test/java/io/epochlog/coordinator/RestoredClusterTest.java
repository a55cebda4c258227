package io.epochlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.SinkTaskMessages;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.ObservedCheckpoint;
import io.epochlog.rpc.proto.OpenReaderResponse;
import io.epochlog.rpc.proto.PollLogRequest;
import io.epochlog.rpc.proto.PollLogResponse;
import io.epochlog.rpc.proto.ReportSinkTaskRequest;
import io.epochlog.rpc.proto.ReportSinkTaskResponse;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.SinkTaskId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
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
    ScriptedCoordinator leader = createConsumerJob();
    OpenReaderResponse opened = openReader(leader, List.of(1L, 3L));

    Map<Long, Long> polled =
        pollLog(leader, createReaderId(opened), List.of()).getFingerprintsByEpochMap();

    assertThat(polled).containsOnlyKeys(1L, 2L).doesNotContainValue(0L);
    assertThat(opened.getFingerprintsByEpochMap())
        .containsEntry(1L, polled.get(1L))
        .doesNotContainKey(3L);
  }

  @Test
  void fencesAReaderWhoseCheckpointTheLogLacks() {
    ScriptedCoordinator leader = createConsumerJob();
    SinkTaskId reader = createReaderId(openReader(leader, List.of()));
    ObservedCheckpoint kept = pollLog(leader, reader, List.of()).getHeadCheckpoint();
    ObservedCheckpoint lost = kept.toBuilder().setFingerprint(kept.getFingerprint() + 1).build();
    Request.Builder report = Request.newBuilder();
    report.getReportReaderBuilder().setSinkTask(reader).addObservedCheckpoints(kept);
    leader.restartLeadership();
    leader.runFor(Duration.ofMillis(500));

    leader.call(report);
    assertThat(pollLog(leader, reader, List.of(kept)).getThroughEpoch()).isEqualTo(2);
    report.getReportReaderBuilder().addObservedCheckpoints(lost);
    assertThatThrownBy(() -> leader.call(report)).hasMessageContaining("lacks");
    assertThatThrownBy(() -> pollLog(leader, reader, List.of(lost))).hasMessageContaining("lacks");
  }

  /** The log has had no checkpoint since the backup, so only the generation shows the restore. */
  @Test
  void fencesAReaderThatWasOpenedAfterTheBackup() {
    ScriptedCoordinator leader = createConsumerJob();
    SinkTaskId.Builder reader = createReaderId(openReader(leader, List.of())).toBuilder();
    Request.Builder report = Request.newBuilder();
    report.getReportReaderBuilder().setSinkTask(reader.setGeneration(reader.getGeneration() + 1));

    assertThatThrownBy(() -> leader.call(report))
        .cause()
        .isInstanceOfSatisfying(
            RpcException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.FENCED));
  }

  private static ScriptedCoordinator createConsumerJob() {
    ScriptedCoordinator leader =
        new ScriptedCoordinator(job -> job, sink -> sink.setConsumer(true));
    leader.commitBlob(100);
    leader.commitBlob(100);
    return leader;
  }

  private static OpenReaderResponse openReader(
      ScriptedCoordinator leader, List<Long> positionEpochs) {
    Request.Builder open = Request.newBuilder();
    open.getOpenReaderBuilder()
        .setLogId(ScriptedCoordinator.LOG_ID)
        .setSinkId(ScriptedCoordinator.SINK_ID)
        .setReader(ScriptedCoordinator.getWorker("external"))
        .addAllPositionEpochs(positionEpochs)
        .getVnodesBuilder()
        .setEnd(8);
    return leader.call(open).getOpenReader();
  }

  private static SinkTaskId createReaderId(OpenReaderResponse opened) {
    return SinkTaskId.newBuilder()
        .setLogId(ScriptedCoordinator.LOG_ID)
        .setSinkId(ScriptedCoordinator.SINK_ID)
        .setGeneration(opened.getGeneration())
        .setWorker(ScriptedCoordinator.getWorker("external"))
        .build();
  }

  private static PollLogResponse pollLog(
      ScriptedCoordinator leader, SinkTaskId reader, List<ObservedCheckpoint> observed) {
    Request.Builder poll = Request.newBuilder();
    poll.getPollLogBuilder().setSinkTask(reader).addAllObservedCheckpoints(observed);
    return leader.call(poll).getPollLog();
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
