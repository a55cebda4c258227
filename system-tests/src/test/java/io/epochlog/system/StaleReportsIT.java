package io.epochlog.system;

import static io.epochlog.coordinator.term.CoordinatorOptions.DEFAULTS;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.epochlog.cli.verify.GeneratorJob;
import io.epochlog.client.admin.AdminClient;
import io.epochlog.coordinator.CoordinatorNode;
import io.epochlog.coordinator.consensus.RaftOptions;
import io.epochlog.coordinator.term.CoordinatorOptions;
import io.epochlog.core.id.NodeId;
import io.epochlog.rpc.CoordinatorClient;
import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.NodeVersions;
import io.epochlog.rpc.SinkTaskMessages;
import io.epochlog.rpc.config.ClusterConfig;
import io.epochlog.rpc.config.CoordinatorAddress;
import io.epochlog.rpc.config.LocalPorts;
import io.epochlog.rpc.config.NodeConfig;
import io.epochlog.rpc.netty.NettyRuntime;
import io.epochlog.rpc.proto.Actor;
import io.epochlog.rpc.proto.CommitTask;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.PhaseId;
import io.epochlog.rpc.proto.PhaseKind;
import io.epochlog.rpc.proto.PollAssignmentsRequest;
import io.epochlog.rpc.proto.PollAssignmentsResponse;
import io.epochlog.rpc.proto.PollCommitTaskRequest;
import io.epochlog.rpc.proto.PollWriterRequest;
import io.epochlog.rpc.proto.ReaderAssignment;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.ReportSinkTaskRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.SegmentReport;
import io.epochlog.rpc.proto.SinkTaskId;
import io.epochlog.rpc.proto.TruncationPoints;
import io.epochlog.rpc.proto.UpdateJobRequest;
import io.epochlog.rpc.proto.UpdateSinkRequest;
import io.epochlog.rpc.proto.VnodeRangeMessage;
import io.epochlog.rpc.proto.WorkerIdentity;
import io.epochlog.rpc.proto.WriterAssignment;
import io.epochlog.rpc.proto.WriterId;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A scripted worker sends a real coordinator the wrong 400 reports, for each kind of phase. */
@Tag("wall-clock")
class StaleReportsIT {
  private static final int ACTOR_COUNT = 400;
  private static final int WRONG_REPORT_COUNT = 4;
  private static final WorkerIdentity WORKER =
      WorkerIdentity.newBuilder().setNodeId("worker-0").setIncarnation(2).build();

  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  /** No timeout replaces a generation, however long the scripted worker is stalled. */
  private static final CoordinatorOptions OPTIONS =
      new CoordinatorOptions(
          DEFAULTS.tickInterval(),
          DEFAULTS.pollTimeouts(),
          DEFAULTS.readerPollTimeout(),
          /* workerTimeout= */ TIMEOUT,
          DEFAULTS.blobNodeTimeout(),
          /* sessionTimeout= */ TIMEOUT,
          /* phaseTimeout= */ TIMEOUT,
          DEFAULTS.rebalanceDelay(),
          DEFAULTS.repairDelay(),
          DEFAULTS.tailWindow(),
          DEFAULTS.metadataLimitBytes());

  @TempDir private Path directory;
  @AutoClose private AdminClient admin;
  private final AtomicLong pollNumber = new AtomicLong();
  private Endpoint endpoint;
  private CoordinatorClient coordinator;
  private volatile PollAssignmentsResponse assignments =
      PollAssignmentsResponse.getDefaultInstance();
  private volatile long barrierEpoch;

  @Test
  void keepsEachPhaseOpenUntilItsLastPlannedActorReports() throws Exception {
    NodeId nodeId = new NodeId("coordinator-0");
    String address = LocalPorts.findFreeAddress();
    ClusterConfig cluster =
        new ClusterConfig("test", List.of(new CoordinatorAddress(nodeId, address)), null);
    NodeConfig config =
        new NodeConfig(
            nodeId, nodeId.value(), address, address, directory.resolve("data"), null, cluster);
    try (CoordinatorNode _ = CoordinatorNode.start(config, OPTIONS, RaftOptions.DEFAULTS);
        NettyRuntime runtime = new NettyRuntime(cluster)) {
      admin = AdminClient.create(cluster, TIMEOUT);
      endpoint = runtime.createEndpoint("scripted-worker");
      coordinator = new CoordinatorClient(endpoint, cluster, runtime.createRandom());
      endpoint.getLoop().execute(this::sendHeartbeats);
      submitJob(ACTOR_COUNT);

      runStartPhases(PhaseKind.RECOVERY, ACTOR_COUNT);
      runCheckpoint(ACTOR_COUNT, _ -> false);
      runSinkCommit();
      // Sink tasks restart only if their number changes.
      admin.updateSink(
          UpdateSinkRequest.newBuilder()
              .setJobName(TestCluster.JOB_NAME)
              .setSinkName("lake")
              .setParallelism(1)
              .build());
      await().atMost(TIMEOUT).until(() -> getReaderActors().size() == 1);
      admin.updateJob(
          UpdateJobRequest.newBuilder()
              .setJobName(TestCluster.JOB_NAME)
              .setParallelism(ACTOR_COUNT + 1)
              .build());
      runCheckpoint(ACTOR_COUNT, _ -> false);
      runStartPhases(PhaseKind.RESCALE, ACTOR_COUNT + 1);

      // The wrong reports claim that the last actor's input has ended too.
      runCheckpoint(ACTOR_COUNT + 1, id -> id < ACTOR_COUNT);
      assertThat(getJob().getState()).isEqualTo("running");
      runCheckpoint(ACTOR_COUNT + 1, _ -> true);
      assertThat(getJob().getState()).isEqualTo("draining");
    }
  }

  private void submitJob(int parallelism) throws IOException {
    Map<String, Object> job =
        Map.of(
            "name",
            TestCluster.JOB_NAME,
            "parallelism",
            parallelism,
            "backlog_cap",
            "1GiB",
            "source",
            Map.of("type", "generator"),
            "sinks",
            List.of(
                Map.of(
                    "name",
                    "lake",
                    "type",
                    "iceberg",
                    "uri",
                    "jdbc:sqlite:catalog.db",
                    "warehouse",
                    "lake",
                    "table",
                    "lake.events")));
    admin.submitUncheckedJob(GeneratorJob.create(directory.resolve("job.yaml"), job).request());
  }

  private void runStartPhases(PhaseKind kind, int actorCount) {
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                assignments.getWritersCount() == 1
                    && assignments.getWriters(0).getActorsCount() == actorCount
                    && getReaderActors().size() == actorCount);
    WriterAssignment writer = assignments.getWriters(0);
    assertThat(List.of(writer.getStartPhase(), assignments.getReaders(0).getStartPhase()))
        .allMatch(phase -> phase.getKind() == kind);
    sendWrongThenRightReports(
        createReports(assignments.getReaders(0).getStartPhase(), getReaderActors()),
        job -> job.getSinks(0).getWaitingForCount());
    // A rescale keeps the open range, for which the new actors have yet to stage rows.
    assertThat(getJob().getSinks(0).getWaitingForList())
        .hasSize(kind == PhaseKind.RESCALE ? actorCount : 0);
    sendWrongThenRightReports(
        createReports(writer.getStartPhase(), writer.getActorsList()),
        JobStatus::getWaitingForCount);
    assertThat(getJob().getState()).isEqualTo("running");
  }

  private void runCheckpoint(int actorCount, Predicate<Integer> hasEnded) {
    long previousEpoch = getJob().getCommittedEpoch();
    await().atMost(TIMEOUT).until(() -> barrierEpoch > previousEpoch);
    long epoch = barrierEpoch;
    WriterAssignment writer = assignments.getWriters(0);
    List<ReportPhaseRequest.Builder> reports =
        createReports(
            writer.getStartPhase().toBuilder()
                .setKind(PhaseKind.CHECKPOINT)
                .setEpoch(epoch)
                .build(),
            writer.getActorsList());
    for (int id = 0; id < actorCount; id++) {
      reports
          .get(id)
          .setSegment(SegmentReport.newBuilder().setSegmentNumber(epoch))
          .addAllEndedActorIds(hasEnded.test(id) ? List.of(id) : List.of());
    }
    sendWrongThenRightReports(
        reports, job -> job.getCommittedEpoch() == previousEpoch ? job.getWaitingForCount() : -1);
    await("the checkpoint")
        .atMost(TIMEOUT)
        .until(this::getJob, job -> job.getCommittedEpoch() == epoch);
  }

  private void runSinkCommit() {
    ReaderAssignment committer = assignments.getReaders(0);
    PollCommitTaskRequest.Builder poll =
        PollCommitTaskRequest.newBuilder().setSinkTask(getSinkTaskId(committer));
    poll.setFinishedTaskId(waitForTask(poll, CommitTask::hasReadProgress).getTaskId());
    CommitTask task = waitForTask(poll, CommitTask::hasStage);
    PhaseId phase = task.getStage().getPhase();
    assertThat(phase.getKind()).isEqualTo(PhaseKind.SINK_COMMIT);
    List<ReportPhaseRequest.Builder> reports = createReports(phase, getReaderActors());
    for (ReportPhaseRequest.Builder report : reports) {
      VnodeRangeMessage vnodes = report.getActors(0).getVnodes();
      TruncationPoints.Builder end =
          report.getStagedBuilder().setTaskId(task.getTaskId()).getEndBuilder().setVnodes(vnodes);
      for (int vnode = vnodes.getStart(); vnode < vnodes.getEnd(); vnode++) {
        end.addEpochs(phase.getEpoch()).addNextSequences(0).addStoredBytes(0);
      }
    }
    ReportPhaseRequest.Builder ofEarlierTask = reports.getLast().clone();
    ofEarlierTask.getStagedBuilder().setTaskId(task.getTaskId() - 1);
    assertThat(sendReports(List.of(ofEarlierTask))).containsExactly("WRONG_TASK");

    sendWrongThenRightReports(
        reports,
        job ->
            job.getSinks(0).getTruncatedEpoch() == 0 ? job.getSinks(0).getWaitingForCount() : -1);
    await("the truncation")
        .atMost(TIMEOUT)
        .until(this::getJob, job -> job.getSinks(0).getTruncatedEpoch() == phase.getEpoch());
  }

  private CommitTask waitForTask(
      PollCommitTaskRequest.Builder poll, Predicate<CommitTask> condition) {
    return await()
        .atMost(TIMEOUT)
        .until(
            () -> call(Request.newBuilder().setPollCommitTask(poll)).join().getPollCommitTask(),
            condition);
  }

  private static SinkTaskId getSinkTaskId(ReaderAssignment sinkTask) {
    return SinkTaskMessages.createSinkTaskId(sinkTask, WORKER);
  }

  /** Sends as many reports as there are actors, of which the last four are wrong. */
  private void sendWrongThenRightReports(
      List<ReportPhaseRequest.Builder> reports, Function<JobStatus, Integer> countMissingActors) {
    int rightCount = reports.size() - WRONG_REPORT_COUNT;
    long rejectedBefore = getJob().getRejectedReports();
    List<ReportPhaseRequest.Builder> wrong =
        Stream.generate(() -> reports.getLast().clone().addEndedActorIds(reports.size() - 1))
            .limit(WRONG_REPORT_COUNT - 1)
            .toList();
    wrong.get(0).getPhaseBuilder().setGeneration(wrong.get(0).getPhase().getGeneration() - 1);
    wrong.get(1).getWorkerBuilder().setIncarnation(WORKER.getIncarnation() - 1);
    wrong.get(2).getActorsBuilder(0).setActorId(reports.size());

    assertThat(sendReports(reports.subList(0, rightCount))).containsOnly("");
    assertThat(sendReports(reports.subList(0, 1))).containsExactly("");
    assertThat(sendReports(wrong))
        .containsExactly("WRONG_GENERATION", "WRONG_INCARNATION", "UNPLANNED_ACTOR");
    assertThat(getJob().getRejectedReports()).isEqualTo(rejectedBefore + wrong.size());
    for (int id = rightCount; id < reports.size(); id++) {
      assertThat(countMissingActors.apply(getJob())).isEqualTo(reports.size() - id);
      assertThat(sendReports(reports.subList(id, id + 1))).containsExactly("");
    }
  }

  private JobStatus getJob() {
    return admin.getJobStatus(TestCluster.JOB_NAME);
  }

  private List<Actor> getReaderActors() {
    return assignments.getReadersList().stream()
        .flatMap(sinkTask -> sinkTask.getActorsList().stream())
        .toList();
  }

  private static List<ReportPhaseRequest.Builder> createReports(PhaseId phase, List<Actor> actors) {
    return actors.stream()
        .map(
            actor ->
                ReportPhaseRequest.newBuilder().setPhase(phase).setWorker(WORKER).addActors(actor))
        .toList();
  }

  private List<String> sendReports(List<ReportPhaseRequest.Builder> reports) {
    List<CompletableFuture<Response>> replies =
        reports.stream().map(report -> call(Request.newBuilder().setReportPhase(report))).toList();
    return replies.stream()
        .map(reply -> reply.join().getReportPhase().getRejectionReason())
        .toList();
  }

  private void sendHeartbeats() {
    endpoint.getLoop().schedule(Duration.ofMillis(100), this::sendHeartbeats);
    call(Request.newBuilder()
            .setPollAssignments(
                PollAssignmentsRequest.newBuilder()
                    .setNodeVersion(NodeVersions.CURRENT)
                    .setWorker(WORKER)))
        .thenAccept(reply -> assignments = reply.getPollAssignments());
    for (WriterAssignment writer : assignments.getWritersList()) {
      WriterId.Builder id =
          WriterId.newBuilder()
              .setLogId(writer.getStartPhase().getLogId())
              .setGeneration(writer.getStartPhase().getGeneration())
              .setWorker(WORKER);
      call(Request.newBuilder()
              .setPollWriter(
                  PollWriterRequest.newBuilder()
                      .setWriter(id)
                      .setPollNumber(pollNumber.incrementAndGet())
                      .setUnfinishedSplitCount(1)))
          .thenAccept(reply -> barrierEpoch = reply.getPollWriter().getBarrierEpoch());
    }
    for (ReaderAssignment sinkTask : assignments.getReadersList()) {
      call(
          SinkTaskMessages.createReportRequest(
              ReportSinkTaskRequest.newBuilder().setSinkTask(getSinkTaskId(sinkTask))));
    }
  }

  private CompletableFuture<Response> call(Request.Builder request) {
    return completedFuture(request.build())
        .thenComposeAsync(built -> coordinator.call(built, TIMEOUT), endpoint.getLoop());
  }
}
