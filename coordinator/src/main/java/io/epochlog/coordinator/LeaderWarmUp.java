package io.epochlog.coordinator;

import com.google.protobuf.InvalidProtocolBufferException;
import io.epochlog.coordinator.leader.Leader;
import io.epochlog.coordinator.proto.BlobRecord;
import io.epochlog.coordinator.state.ClusterState;
import io.epochlog.coordinator.state.MetadataStateMachine;
import io.epochlog.coordinator.state.blob.BlobTable;
import io.epochlog.coordinator.term.CoordinatorOptions;
import io.epochlog.coordinator.term.Term;
import io.epochlog.core.id.NodeId;
import io.epochlog.core.runtime.EventLoop;
import io.epochlog.rpc.NodeVersions;
import io.epochlog.rpc.proto.BlobHeartbeatRequest;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.NewSink;
import io.epochlog.rpc.proto.Replica;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.SourceSpec;
import io.epochlog.rpc.proto.SubmitJobRequest;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.slf4j.helpers.NOPLogger;

/**
 * Runs a short term with imitated nodes on private, in-memory metadata, and discards it. A follower
 * has never run the leader's code, and would otherwise load, interpret and compile it during a
 * failover; see journal/decisions/degraded-coordinators.md. Confined to its loop.
 */
final class LeaderWarmUp {
  private static final String NAME = "warm-up";
  private static final int VNODES_PER_WORKER = 64;
  private static final int ROUND_COUNT = 16;

  /** Lets the leader's ticks act on one round of requests before the next. */
  private static final Duration ROUND_INTERVAL = Duration.ofMillis(100);

  /** With several jobs, a new leader adopts their writers after this many rounds. */
  private static final int ROUNDS_PER_TERM = 6;

  private final EventLoop loop;
  private final RandomGenerator random;
  private final int jobCount;
  private final MetadataStateMachine stateMachine = new MetadataStateMachine();
  private final List<WarmUpWorker> workers = new ArrayList<>();
  private final CompletableFuture<ClusterState> result = new CompletableFuture<>();
  private Leader leader;

  LeaderWarmUp(EventLoop loop, RandomGenerator random, int workerCount, int jobCount) {
    this.loop = loop;
    this.random = random;
    this.jobCount = jobCount;
    leader = createLeader();
    for (int index = 0; index < workerCount; index++) {
      workers.add(new WarmUpWorker("worker-" + index, this));
    }
  }

  private Leader createLeader() {
    return new Leader(
        new NodeId(NAME),
        new Term(
            loop,
            random,
            new InMemoryLog(loop, stateMachine::applyBatch),
            CoordinatorOptions.DEFAULTS,
            stateMachine,
            NOPLogger.NOP_LOGGER));
  }

  /** Completes with the private metadata. A failed request has no consequence. */
  CompletableFuture<ClusterState> runTerm() {
    leader.start();
    runRound(1);
    return result;
  }

  private void runRound(int roundNumber) {
    if (roundNumber > ROUND_COUNT) {
      leader.stop();
      result.complete(stateMachine.getState());
      return;
    }
    if (jobCount > 1 && roundNumber % ROUNDS_PER_TERM == 0) {
      leader.stop();
      // The entries of the old term are applied first.
      loop.execute(
          () -> {
            leader = createLeader();
            leader.start();
            sendRound(roundNumber);
          });
    } else {
      sendRound(roundNumber);
    }
  }

  private void sendRound(int roundNumber) {
    for (int index = 0; index < Math.max(BlobTable.REPLICA_COUNT, workers.size()); index++) {
      sendRequest(createBlobHeartbeat("blob-" + index, roundNumber));
    }
    if (roundNumber == 2) {
      IntStream.range(0, jobCount).forEach(index -> sendRequest(createSubmission(index)));
    }
    workers.forEach(WarmUpWorker::sendPolls);
    loop.schedule(ROUND_INTERVAL, () -> runRound(roundNumber + 1));
  }

  /** Includes the parsing and serialization that the transport would do. */
  CompletableFuture<Response> sendRequest(Request.Builder request) {
    return CompletableFuture.supplyAsync(() -> parseRequest(request.build().toByteArray()), loop)
        .thenCompose(leader::handleRequest)
        .thenApply(
            builder -> {
              Response response = builder.build();
              var _ = response.toByteArray();
              return response;
            });
  }

  private static Request parseRequest(byte[] bytes) {
    try {
      return Request.parseFrom(bytes);
    } catch (InvalidProtocolBufferException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private Request.Builder createBlobHeartbeat(String nodeId, int number) {
    BlobHeartbeatRequest.Builder heartbeat =
        BlobHeartbeatRequest.newBuilder()
            .setNodeVersion(NodeVersions.CURRENT)
            .setNode(Replica.newBuilder().setNodeId(nodeId))
            .setFailureDomain(nodeId)
            .setHeartbeatNumber(number)
            .setFreeBytes(1L << 40)
            .setFullInventory(true);
    for (BlobRecord blob : stateMachine.getState().getBlobs().getBlobsAfter(0)) {
      if (blob.getNodeIdsList().contains(nodeId)) {
        heartbeat.addReplicasBuilder().setBlobId(blob.getBlobId()).setLength(ROUND_COUNT);
      }
    }
    return Request.newBuilder().setBlobHeartbeat(heartbeat);
  }

  private Request.Builder createSubmission(int jobIndex) {
    int vnodeCount = (jobCount > 1 ? VNODES_PER_WORKER / 4 : VNODES_PER_WORKER) * workers.size();
    JobSpec.Builder job =
        JobSpec.newBuilder()
            .setName(NAME + jobIndex)
            .setParallelism(3 * workers.size())
            .setVnodeCount(vnodeCount)
            .setCheckpointIntervalMs(ROUND_INTERVAL.toMillis())
            .setBacklogCapBytes(1 << 30)
            .setSource(SourceSpec.getDefaultInstance());
    NewSink.Builder sink =
        NewSink.newBuilder()
            .setSinkId(new UUID(jobIndex, 2).toString())
            .setSpec(
                SinkSpec.newBuilder()
                    .setName(NAME)
                    .setShardCount(1)
                    .setMaxConnections(workers.size()));
    return Request.newBuilder()
        .setSubmitJob(
            SubmitJobRequest.newBuilder()
                .setLogId(new UUID(jobIndex, 1).toString())
                .setJob(job)
                .addAllSplitIds(IntStream.range(0, vnodeCount).mapToObj(Integer::toString).toList())
                .addSinks(sink));
  }
}
