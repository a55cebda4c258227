package io.epochlog.coordinator;

import io.epochlog.coordinator.consensus.LocalNetwork;
import io.epochlog.coordinator.proto.BlobRecord;
import io.epochlog.coordinator.state.ClusterState;
import io.epochlog.coordinator.state.blob.BlobTable;
import io.epochlog.coordinator.term.CoordinatorOptions;
import io.epochlog.core.id.NodeId;
import io.epochlog.core.runtime.EventLoop;
import io.epochlog.core.runtime.GuardedLoop;
import io.epochlog.rpc.CoordinatorClient;
import io.epochlog.rpc.NodeRuntime;
import io.epochlog.rpc.NodeVersions;
import io.epochlog.rpc.Reply;
import io.epochlog.rpc.config.ClusterConfig;
import io.epochlog.rpc.config.CoordinatorAddress;
import io.epochlog.rpc.exchange.ExchangeClient;
import io.epochlog.rpc.exchange.ExchangeServer;
import io.epochlog.rpc.proto.BlobHeartbeatRequest;
import io.epochlog.rpc.proto.BlobNodeCounters;
import io.epochlog.rpc.proto.GetHistoryRequest;
import io.epochlog.rpc.proto.GetStatusRequest;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.NewSink;
import io.epochlog.rpc.proto.ProbeLeaderRequest;
import io.epochlog.rpc.proto.Replica;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.SourceSpec;
import io.epochlog.rpc.proto.SubmitJobRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.slf4j.helpers.NOPLogger;

/**
 * Runs a private coordinator with imitated nodes through checkpoints and takeovers, and discards
 * it. A follower has never run the leader's code, and would otherwise load, interpret and compile
 * it during a failover; see journal/decisions/leader-overload.md. Confined to its loop.
 */
final class LeaderWarmUp {
  static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

  private static final String NAME = "warm-up";
  private static final int VNODES_PER_WORKER = 32;

  /** Exceeds the invocations after which a coordinator's JVM compiles a method. */
  private static final int EPOCH_COUNT = 20;

  private static final int EPOCHS_PER_TERM = 5;
  private static final int MAX_ROUND_COUNT = 100;

  /** The interval of checkpoints and of the blob nodes' heartbeats. */
  private static final Duration ROUND_INTERVAL = Duration.ofMillis(100);

  private final CompletableFuture<ClusterState> result = new CompletableFuture<>();
  private final GuardedLoop loop;
  private final int jobCount;
  private final LocalNetwork network;
  private final Coordinator coordinator;
  private final List<WarmUpWorker> workers = new ArrayList<>();
  private final List<BlobHeartbeatRequest.Builder> blobHeartbeats = new ArrayList<>();
  private long nextTermEpoch = EPOCHS_PER_TERM;

  LeaderWarmUp(NodeRuntime runtime, EventLoop sharedLoop, int workerCount, int jobCount) {
    this.jobCount = jobCount;
    loop = new GuardedLoop(sharedLoop, result::completeExceptionally);
    network = new LocalNetwork(runtime, loop, new HashMap<>());
    coordinator =
        new Coordinator(
            new NodeId(NAME),
            loop,
            runtime.createRandom(),
            new InMemoryLog(loop, this::applyCommand),
            CoordinatorOptions.DEFAULTS,
            NOPLogger.NOP_LOGGER);
    network.listen(NAME, new ExchangeServer(loop, coordinator, coordinator));
    ClusterConfig cluster =
        new ClusterConfig(NAME, List.of(new CoordinatorAddress(new NodeId(NAME), NAME)), null);
    for (int index = 0; index < workerCount; index++) {
      CoordinatorClient client = new CoordinatorClient(network, cluster, runtime.createRandom());
      workers.add(
          new WarmUpWorker(
              "worker-" + index,
              loop,
              new ExchangeClient(loop, client, index).createCaller(loop, client)));
    }
    for (int index = 0; index < Math.max(BlobTable.REPLICA_COUNT, workerCount); index++) {
      blobHeartbeats.add(
          BlobHeartbeatRequest.newBuilder()
              .setNodeVersion(NodeVersions.CURRENT)
              .setNode(Replica.newBuilder().setNodeId("blob-" + index))
              .setFailureDomain("blob-" + index)
              .setCounters(BlobNodeCounters.getDefaultInstance())
              .setNoDamagedReplica(true)
              .setFreeBytes(1L << 40));
    }
  }

  private byte[] applyCommand(byte[] command) {
    return coordinator.applyCommand(command);
  }

  /** Completes with the private metadata. A failed request has no consequence. */
  CompletableFuture<ClusterState> runTerms() {
    coordinator.startLeading();
    workers.forEach(WarmUpWorker::pollAssignments);
    runRound(1);
    return result;
  }

  private void runRound(int roundNumber) {
    long epoch =
        coordinator.getState().getLogs().stream()
            .mapToLong(log -> log.getCommittedEpoch().value())
            .min()
            .orElse(0);
    if (epoch >= EPOCH_COUNT || roundNumber > MAX_ROUND_COUNT) {
      coordinator.stopLeading();
      loop.close();
      result.complete(coordinator.getState());
      return;
    }
    loop.schedule(ROUND_INTERVAL, () -> runRound(roundNumber + 1));
    if (epoch >= nextTermEpoch) {
      nextTermEpoch = epoch + EPOCHS_PER_TERM;
      changeLeader();
      return;
    }
    blobHeartbeats.forEach(this::sendBlobHeartbeat);
    if (roundNumber == 2) {
      IntStream.range(0, jobCount).forEach(index -> sendRequest(createSubmission(index)));
    }
    sendRequest(Request.newBuilder().setGetStatus(GetStatusRequest.getDefaultInstance()));
    sendRequest(
        Request.newBuilder().setGetHistory(GetHistoryRequest.newBuilder().setJobName(NAME + 0)));
  }

  private void changeLeader() {
    coordinator.stopLeading();
    ProbeLeaderRequest.Builder probe =
        ProbeLeaderRequest.newBuilder().setHoldMs(1).setWorkerId(NAME);
    workers.forEach(_ -> sendRequest(Request.newBuilder().setProbeLeader(probe)));
    // The entries of the old term are applied first.
    loop.execute(coordinator::startLeading);
  }

  private CompletableFuture<Response> sendRequest(Request.Builder request) {
    return network.call(NAME, request.build(), CALL_TIMEOUT).thenApply(Reply::response);
  }

  private void sendBlobHeartbeat(BlobHeartbeatRequest.Builder heartbeat) {
    heartbeat.setHeartbeatNumber(heartbeat.getHeartbeatNumber() + 1).clearReplicas();
    for (BlobRecord blob : coordinator.getState().getBlobs().getBlobsAfter(0)) {
      if (blob.getNodeIdsList().contains(heartbeat.getNode().getNodeId())) {
        heartbeat
            .addReplicasBuilder()
            .setBlobId(blob.getBlobId())
            .setLength(blob.getCommittedLength() + 1);
      }
    }
    sendRequest(Request.newBuilder().setBlobHeartbeat(heartbeat))
        .thenApply(Response::getBlobHeartbeat)
        .thenAccept(
            response -> {
              heartbeat
                  .setMetadataId(response.getMetadataId())
                  .setFullInventory(response.getSendFullInventory())
                  .setInventoryToken(response.getInventoryToken())
                  .setCheckpointWatermark(response.getCheckpointWatermark());
              if (response.hasFirstNewBlobId()) {
                heartbeat.setFirstNewBlobId(response.getFirstNewBlobId());
              }
            });
  }

  private Request.Builder createSubmission(int jobIndex) {
    int vnodeCount = (jobCount > 1 ? VNODES_PER_WORKER / 2 : VNODES_PER_WORKER) * workers.size();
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
