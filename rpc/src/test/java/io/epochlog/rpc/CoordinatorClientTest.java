package io.epochlog.rpc;

import static io.epochlog.rpc.LoopbackNetwork.PLAINTEXT;
import static io.epochlog.rpc.LoopbackNetwork.TIMEOUT;
import static io.epochlog.rpc.LoopbackNetwork.awaitFailure;
import static io.epochlog.rpc.LoopbackNetwork.runOnLoop;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.epochlog.core.id.NodeId;
import io.epochlog.rpc.config.ClusterConfig;
import io.epochlog.rpc.config.CoordinatorAddress;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.GetHistoryRequest;
import io.epochlog.rpc.proto.GetStatusRequest;
import io.epochlog.rpc.proto.GetStatusResponse;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.RpcError;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CoordinatorClientTest {
  private static final Request STATUS =
      Request.newBuilder().setGetStatus(GetStatusRequest.getDefaultInstance()).build();

  /** Differs from an earlier call's request, whose abandoned attempt may arrive at any time. */
  private static final Request COUNTED =
      Request.newBuilder().setGetHistory(GetHistoryRequest.getDefaultInstance()).build();

  /** No attempt times out during a test, so only probes can find a new leader. */
  private static final CoordinatorClient.Options OPTIONS =
      new CoordinatorClient.Options(
          Duration.ofMinutes(5),
          Duration.ofMillis(50),
          Duration.ofMillis(50),
          Duration.ofMillis(10),
          Duration.ZERO,
          Duration.ofMillis(1),
          Duration.ofMillis(10));

  @AutoClose private final LoopbackNetwork network = new LoopbackNetwork();
  private final Endpoint endpoint = network.createEndpoint(PLAINTEXT);
  private final List<Endpoint> servers = new ArrayList<>();
  private final Queue<ErrorCode> leaderErrors = new ConcurrentLinkedQueue<>();
  private final AtomicInteger countedRequestCount = new AtomicInteger();
  private final AtomicInteger probeCount = new AtomicInteger();
  private final Map<String, CompletableFuture<Reply>> heldProbes = new ConcurrentHashMap<>();
  private volatile String leaderId = "c2";
  private volatile String frozenId = "";
  private volatile CompletableFuture<Void> longPoll = CompletableFuture.completedFuture(null);
  private ClusterConfig cluster;
  private CoordinatorClient client;

  @BeforeEach
  void startCoordinators() throws IOException {
    List<CoordinatorAddress> addresses = new ArrayList<>();
    for (String id : List.of("c0", "c1", "c2")) {
      Endpoint server = network.createEndpoint(PLAINTEXT);
      servers.add(server);
      String address =
          LoopbackNetwork.startServer(server, (request, payload) -> serve(id, request));
      addresses.add(new CoordinatorAddress(new NodeId(id), address));
    }
    cluster = new ClusterConfig("cluster-a", addresses, null);
    client = new CoordinatorClient(endpoint, cluster, new SplittableRandom(1), OPTIONS);
  }

  @Test
  void followsHintAndThenStaysWithLeader() {
    assertThat(callForLeader(TIMEOUT).join()).isEqualTo("c2");

    assertThat(callForLeader(COUNTED, TIMEOUT).join()).isEqualTo("c2");
    assertThat(countedRequestCount).hasValue(1);
  }

  @Test
  void movesCallsOfFollowerThatDoesNotProbe() {
    Duration never = OPTIONS.attemptTimeout();
    CoordinatorClient follower =
        new CoordinatorClient(
            endpoint,
            cluster,
            new SplittableRandom(2),
            new CoordinatorClient.Options(never, never, never, never, Duration.ZERO, never, never));
    client.addFollower(follower);
    callForLeader(TIMEOUT).join();
    frozenId = "c2";
    CompletableFuture<Response> call =
        CompletableFuture.supplyAsync(() -> follower.call(STATUS, TIMEOUT), endpoint.getLoop())
            .thenCompose(response -> response);
    CompletableFuture<String> probingCall = callForLeader(TIMEOUT);
    leaderId = "c0";

    assertThat(probingCall.join()).isEqualTo("c0");
    assertThat(call.join().getGetStatus().getLeader()).isEqualTo("c0");
  }

  @Test
  void movesEveryOpenCallFromFrozenLeader() {
    callForLeader(TIMEOUT).join();
    frozenId = "c2";
    List<CompletableFuture<String>> calls = List.of(callForLeader(TIMEOUT), callForLeader(TIMEOUT));
    awaitProbes();

    leaderId = "c1";

    assertThat(calls).allSatisfy(call -> assertThat(call.join()).isEqualTo("c1"));
  }

  @Test
  void passesFrozenFollowerOnFirstCall() {
    frozenId = "c0";

    assertThat(callForLeader(TIMEOUT).join()).isEqualTo("c2");
  }

  @Test
  void waitsOutElectionAfterLeaderStops() {
    callForLeader(TIMEOUT).join();
    servers.get(2).close();
    CompletableFuture<String> call = callForLeader(TIMEOUT);
    awaitProbes();

    leaderId = "c0";

    assertThat(call.join()).isEqualTo("c0");
  }

  @Test
  void findsSuccessorThroughHeldProbeWithoutRetry() {
    Duration never = OPTIONS.attemptTimeout();
    leaderId = "c0";
    client =
        new CoordinatorClient(
            endpoint,
            cluster,
            new SplittableRandom(2),
            new CoordinatorClient.Options(never, never, never, never, never, never, never));
    callForLeader(TIMEOUT).join();
    leaderId = "";
    CompletableFuture<String> call = callForLeader(TIMEOUT);
    await().atMost(TIMEOUT).until(() -> heldProbes.size() == 3);

    leaderId = "c2";
    heldProbes.get("c2").complete(new Reply(LoopbackNetwork.EMPTY));

    assertThat(call.join()).isEqualTo("c2");
  }

  @Test
  void doesNotRepeatLongPollToHealthyLeader() {
    callForLeader(TIMEOUT).join();
    longPoll = new CompletableFuture<>();
    CompletableFuture<String> call = callForLeader(COUNTED, TIMEOUT);
    awaitProbes();

    longPoll.complete(null);

    assertThat(call.join()).isEqualTo("c2");
    assertThat(countedRequestCount).hasValue(1);
  }

  @Test
  void acceptsLateReplyToPollWithoutRepeatingIt() {
    Duration timeout = Duration.ofMillis(10);
    client =
        new CoordinatorClient(
            endpoint,
            cluster,
            new SplittableRandom(2),
            new CoordinatorClient.Options(
                timeout, timeout, timeout, timeout, Duration.ZERO, timeout, timeout));
    callForLeader(TIMEOUT).join();
    longPoll = new CompletableFuture<>();
    CompletableFuture<Response> poll = runOnLoop(endpoint, () -> client.poll(COUNTED, timeout));
    awaitProbes();
    awaitProbes();

    longPoll.complete(null);

    assertThat(poll.join().getGetStatus().getLeader()).isEqualTo("c2");
    assertThat(countedRequestCount).hasValue(1);
  }

  @Test
  void retriesOverloadButNotLeaderError() {
    leaderErrors.addAll(List.of(ErrorCode.OVERLOADED, ErrorCode.FENCED));

    assertThat(awaitFailure(callForLeader(TIMEOUT)).getCode()).isEqualTo(ErrorCode.FENCED);
  }

  @Test
  void namesAddressesAtDeadline() {
    leaderId = "";

    RpcException failure = awaitFailure(callForLeader(Duration.ofMillis(300)));

    assertThat(failure.getCode()).isEqualTo(ErrorCode.TIMEOUT);
    assertThat(failure).hasMessageContainingAll("within 300 ms", "127.0.0.1:", "last error");
  }

  @Test
  void failsOpenCallsOnClose() {
    leaderId = "";
    CompletableFuture<String> call = callForLeader(TIMEOUT);

    endpoint.getLoop().execute(client::close);

    assertThat(awaitFailure(call).getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  private void awaitProbes() {
    probeCount.set(0);
    await().atMost(TIMEOUT).until(() -> probeCount.get() >= 6);
  }

  private CompletableFuture<String> callForLeader(Duration timeout) {
    return callForLeader(STATUS, timeout);
  }

  private CompletableFuture<String> callForLeader(Request request, Duration timeout) {
    return runOnLoop(endpoint, () -> client.call(request, timeout))
        .thenApply(response -> response.getGetStatus().getLeader());
  }

  private CompletableFuture<Reply> serve(String id, Request request) {
    probeCount.addAndGet(request.hasProbeLeader() ? 1 : 0);
    countedRequestCount.addAndGet(request.equals(COUNTED) ? 1 : 0);
    if (id.equals(frozenId)) {
      return new CompletableFuture<>();
    }
    if (!id.equals(leaderId)) {
      if (request.getProbeLeader().getHoldMs() > 0) {
        return heldProbes.computeIfAbsent(id, key -> new CompletableFuture<>());
      }
      throw new RpcException(
          RpcError.newBuilder().setCode(ErrorCode.NOT_LEADER).setLeaderId(leaderId).build());
    }
    if (request.hasProbeLeader()) {
      return CompletableFuture.completedFuture(new Reply(LoopbackNetwork.EMPTY));
    }
    ErrorCode error = leaderErrors.poll();
    if (error != null) {
      throw new RpcException(error, "scripted");
    }
    GetStatusResponse status = GetStatusResponse.newBuilder().setLeader(id).build();
    return longPoll.thenApply(
        done -> new Reply(Response.newBuilder().setGetStatus(status).build()));
  }
}
