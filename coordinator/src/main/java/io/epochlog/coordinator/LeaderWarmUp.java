package io.epochlog.coordinator;

import io.epochlog.coordinator.leader.Leader;
import io.epochlog.coordinator.state.MetadataStateMachine;
import io.epochlog.coordinator.term.CoordinatorOptions;
import io.epochlog.coordinator.term.Term;
import io.epochlog.core.id.NodeId;
import io.epochlog.core.runtime.EventLoop;
import io.epochlog.rpc.proto.AllocateBlobsRequest;
import io.epochlog.rpc.proto.BlobConstraint;
import io.epochlog.rpc.proto.BlobHeartbeatRequest;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.NewSink;
import io.epochlog.rpc.proto.PollAssignmentsRequest;
import io.epochlog.rpc.proto.PollWriterRequest;
import io.epochlog.rpc.proto.Replica;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.SourceSpec;
import io.epochlog.rpc.proto.SubmitJobRequest;
import io.epochlog.rpc.proto.WorkerIdentity;
import io.epochlog.rpc.proto.WriterAssignment;
import io.epochlog.rpc.proto.WriterId;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.slf4j.helpers.NOPLogger;

/**
 * Runs the start of one term on private, in-memory metadata, and discards it. A follower has never
 * run the leader's code, and would otherwise load its classes and link its lambdas during a
 * failover; see journal/failover-under-load.md. Confined to its loop.
 */
final class LeaderWarmUp {
  private static final String NAME = "warm-up";
  private static final String LOG_ID = new UUID(0, 1).toString();
  private static final WorkerIdentity WORKER = WorkerIdentity.newBuilder().setNodeId(NAME).build();
  private static final int BLOB_NODE_COUNT = 3;

  /** Lets the leader's ticks act on one request before the next. */
  private static final Duration STEP_DELAY = Duration.ofMillis(100);

  private final EventLoop loop;
  private final Leader leader;

  LeaderWarmUp(EventLoop loop, RandomGenerator random) {
    this.loop = loop;
    MetadataStateMachine stateMachine = new MetadataStateMachine();
    leader =
        new Leader(
            new NodeId(NAME),
            new Term(
                loop,
                random,
                new InMemoryLog(loop, stateMachine::applyBatch),
                CoordinatorOptions.DEFAULTS,
                stateMachine,
                NOPLogger.NOP_LOGGER));
  }

  /** Completes with the allocation of a writer's first blob. A failure has no consequence. */
  CompletableFuture<Response> runTerm() {
    leader.start();
    CompletableFuture<Response> step = sendRequest(createAssignmentPoll());
    for (int index = 0; index < BLOB_NODE_COUNT; index++) {
      Request.Builder heartbeat = createBlobHeartbeat("blob-" + index);
      step = step.thenCompose(_ -> sendRequest(heartbeat));
    }
    return step.thenCompose(_ -> sendRequest(createSubmission()))
        .thenCompose(_ -> sendRequest(createAssignmentPoll()))
        .thenCompose(response -> startWriter(response.getPollAssignments().getWriters(0)))
        .whenComplete((_, _) -> leader.stop());
  }

  private CompletableFuture<Response> startWriter(WriterAssignment assignment) {
    WriterId.Builder writer =
        WriterId.newBuilder()
            .setLogId(LOG_ID)
            .setGeneration(assignment.getStartPhase().getGeneration())
            .setWorker(WORKER);
    ReportPhaseRequest.Builder report =
        ReportPhaseRequest.newBuilder()
            .setPhase(assignment.getStartPhase())
            .setWorker(WORKER)
            .addAllActors(assignment.getActorsList());
    PollWriterRequest.Builder poll =
        PollWriterRequest.newBuilder()
            .setWriter(writer)
            .setPollNumber(1)
            .setUnfinishedSplitCount(1);
    AllocateBlobsRequest.Builder allocation =
        AllocateBlobsRequest.newBuilder()
            .setWriter(writer)
            .addConstraints(BlobConstraint.getDefaultInstance());
    return sendRequest(Request.newBuilder().setReportPhase(report))
        .thenCompose(_ -> sendRequest(Request.newBuilder().setPollWriter(poll)))
        .thenCompose(_ -> sendRequest(Request.newBuilder().setAllocateBlobs(allocation)));
  }

  private CompletableFuture<Response> sendRequest(Request.Builder request) {
    CompletableFuture<Request> delayed = new CompletableFuture<>();
    loop.schedule(STEP_DELAY, () -> delayed.complete(request.build()));
    return delayed.thenCompose(leader::handleRequest).thenApply(Response.Builder::build);
  }

  private static Request.Builder createAssignmentPoll() {
    return Request.newBuilder()
        .setPollAssignments(PollAssignmentsRequest.newBuilder().setWorker(WORKER));
  }

  private static Request.Builder createBlobHeartbeat(String nodeId) {
    return Request.newBuilder()
        .setBlobHeartbeat(
            BlobHeartbeatRequest.newBuilder()
                .setNode(Replica.newBuilder().setNodeId(nodeId))
                .setFailureDomain(nodeId)
                .setHeartbeatNumber(1)
                .setFreeBytes(1L << 40)
                .setFullInventory(true));
  }

  private static Request.Builder createSubmission() {
    JobSpec.Builder job =
        JobSpec.newBuilder()
            .setName(NAME)
            .setParallelism(2)
            .setVnodeCount(2)
            .setCheckpointIntervalMs(STEP_DELAY.toMillis())
            .setBacklogCapBytes(1 << 30)
            .setSource(SourceSpec.getDefaultInstance());
    NewSink.Builder sink =
        NewSink.newBuilder()
            .setSinkId(new UUID(0, 2).toString())
            .setSpec(SinkSpec.newBuilder().setName(NAME).setShardCount(1).setMaxConnections(1));
    return Request.newBuilder()
        .setSubmitJob(
            SubmitJobRequest.newBuilder()
                .setLogId(LOG_ID)
                .setJob(job)
                .addSplitIds(NAME)
                .addSinks(sink));
  }
}
