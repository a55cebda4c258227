package io.epochlog.client.assignment;

import static io.epochlog.rpc.proto.Request.BodyCase.POLL_ASSIGNMENTS;
import static io.epochlog.rpc.proto.Request.BodyCase.POLL_LOG;
import static io.epochlog.rpc.proto.Request.BodyCase.POLL_WRITER;
import static io.epochlog.rpc.proto.Request.BodyCase.REPORT_PHASE;
import static io.epochlog.rpc.proto.Request.BodyCase.REPORT_SINK_TASKS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.core.id.NodeId;
import io.epochlog.core.runtime.GuardedLoop;
import io.epochlog.fake.FakeCluster;
import io.epochlog.fake.FakeNode;
import io.epochlog.rpc.CoordinatorCaller;
import io.epochlog.rpc.CoordinatorClient;
import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.Reply;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.config.ClusterConfig;
import io.epochlog.rpc.config.CoordinatorAddress;
import io.epochlog.rpc.exchange.ExchangeClient;
import io.epochlog.rpc.exchange.ExchangeServer;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.PhaseKind;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.SinkTaskState;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Runs both ends of the exchange. The test answers each call in place of a leader. */
class ExchangeTest {
  private static final String ADDRESS = "coordinator:1";
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final Response EMPTY = Response.getDefaultInstance();

  private final FakeCluster cluster = new FakeCluster(1);
  private final FakeNode coordinatorNode = cluster.createNode("coordinator");
  private final Endpoint leader = coordinatorNode.createEndpoint("server");
  private final Map<Request.BodyCase, CompletableFuture<Reply>> heldCalls =
      new EnumMap<>(Request.BodyCase.class);
  private final List<Request> sentRequests = new ArrayList<>();
  private final ExchangeServer.Host host = new ScriptedHost();
  private ExchangeServer server = new ExchangeServer(leader.getLoop(), host, this::holdCall);
  private CoordinatorCaller caller;
  private boolean acceptsExchanges = true;
  private boolean dropsReplies;
  private int replyCount;

  @BeforeEach
  void connectWorker() {
    leader.listen(ADDRESS, (request, payload) -> server.handleRequest(request, payload));
    cluster
        .getNetwork()
        .setInterceptor(
            message -> {
              if (!message.isReply()) {
                sentRequests.add(message.request());
                return Duration.ZERO;
              }
              replyCount++;
              return dropsReplies ? null : Duration.ZERO;
            });
    Endpoint endpoint = cluster.createNode("worker").createEndpoint("control");
    ClusterConfig config =
        new ClusterConfig(
            "cluster", List.of(new CoordinatorAddress(new NodeId("coordinator"), ADDRESS)), null);
    CoordinatorClient client = new CoordinatorClient(endpoint, config, cluster.createRandom());
    GuardedLoop loop =
        new GuardedLoop(
            endpoint.getLoop(),
            failure -> {
              throw new AssertionError(failure);
            });
    caller = new ExchangeClient(loop, client, 1).createCaller(loop, client);
  }

  @Test
  void sendsAndAnswersTheCallsOfACheckpointInOneMessage() {
    announceSecondBarrier();

    List<CompletableFuture<Response>> calls =
        List.of(
            sendCall(createHeartbeat()),
            sendCall(createWriterPoll(2)),
            sendCall(createLogPoll(1)),
            sendCall(createSinkTaskReport()),
            sendCall(createReport(2)));
    answerCall(REPORT_PHASE, EMPTY);
    answerCall(REPORT_SINK_TASKS, EMPTY);
    assertThat(replyCount).isZero();
    heldCalls.values().forEach(call -> call.complete(new Reply(EMPTY)));
    runFor(5);

    assertThat(sentRequests).hasSize(1);
    assertThat(replyCount).isEqualTo(1);
    assertThat(calls).allMatch(CompletableFuture::isDone);
  }

  @Test
  void sendsALogPollAtOnceIfTheNextReportHasLeft() {
    announceSecondBarrier();
    sendCall(createReport(2));

    sendCall(createLogPoll(1));

    assertThat(heldCalls).containsKey(POLL_LOG);
  }

  @Test
  void sendsDelayedCallsOnceTheReportIsLate() {
    announceSecondBarrier();

    sendCall(createLogPoll(1));
    runFor(120);
    assertThat(heldCalls).doesNotContainKey(POLL_LOG);
    runFor(30);

    assertThat(heldCalls).containsKey(POLL_LOG);
  }

  @Test
  void sendsThePollOfABackpressuredWriterAtOnce() {
    announceSecondBarrier();
    Request.Builder poll = createWriterPoll(2);
    poll.getPollWriterBuilder().setBackpressured(true);

    sendCall(poll);

    assertThat(heldCalls).containsKey(POLL_WRITER);
  }

  @Test
  void announcesABarrierWhileASinkTaskHasNoAnswer() {
    startExchanges();
    CompletableFuture<Response> sinkTaskReport = sendCall(createSinkTaskReport());
    CompletableFuture<Response> poll = sendCall(createWriterPoll(0));

    answerCall(POLL_WRITER, createBarrier(1));

    assertThat(poll).isCompleted();
    assertThat(sinkTaskReport).isNotDone();
  }

  @Test
  void subtractsTheAgeOfAnAnswerFromItsBarrierDelay() {
    startExchanges();
    CompletableFuture<Response> poll = sendCall(createWriterPoll(0));
    heldCalls.get(POLL_WRITER).complete(new Reply(createBarrier(1)));
    coordinatorNode.freeze();
    runFor(30);
    coordinatorNode.resume();
    runFor(5);

    assertThat(poll.join().getPollWriter().getBarrierDelayUs()).isBetween(65_000L, 70_000L);
  }

  @Test
  void repeatsTheCallsWhoseAnswersAreLost() {
    startExchanges();
    CompletableFuture<Response> poll = sendCall(createWriterPoll(0));
    dropsReplies = true;
    answerCall(POLL_WRITER, createBarrier(1));
    dropsReplies = false;

    runFor(1100);
    answerCall(POLL_WRITER, createBarrier(1));

    assertThat(poll).isCompleted();
  }

  @Test
  void repeatsOnlyTheOpenCallsForALeaderWithoutTheSession() {
    announceSecondBarrier();
    server = new ExchangeServer(leader.getLoop(), host, this::holdCall);
    heldCalls.clear();

    sendCall(createReport(2));
    runFor(5);

    assertThat(heldCalls).containsOnlyKeys(REPORT_PHASE);
  }

  @Test
  void passesTheErrorOfOneCallOnlyToItsCaller() {
    startExchanges();
    CompletableFuture<Response> heartbeat = sendCall(createHeartbeat());
    CompletableFuture<Response> poll = sendCall(createLogPoll(1));

    heldCalls.get(POLL_LOG).completeExceptionally(new RpcException(ErrorCode.FENCED, "removed"));
    runFor(5);
    answerCall(POLL_ASSIGNMENTS, EMPTY);

    assertThatThrownBy(poll::join).hasRootCauseMessage("removed");
    assertThat(heartbeat).isCompleted();
  }

  @Test
  void sendsCallsSinglyUntilEveryCoordinatorAcceptsExchanges() {
    acceptsExchanges = false;
    startExchanges();

    sendCall(createWriterPoll(0));

    assertThat(sentRequests).hasSize(2).noneMatch(Request::hasExchange);
  }

  @Test
  void refusesAnExchangeWithAnAdministrativeCommand() {
    Request.Builder request = Request.newBuilder();
    request.getExchangeBuilder().addCallsBuilder().getRequestBuilder().getDropJobBuilder();

    assertThatThrownBy(() -> server.handleRequest(request.build(), Unpooled.EMPTY_BUFFER))
        .hasMessage("an exchange may not carry this DROP_JOB request");
    assertThat(heldCalls).isEmpty();
  }

  private void startExchanges() {
    sendCall(createHeartbeat());
    answerCall(POLL_ASSIGNMENTS, EMPTY);
  }

  /** Leaves the worker after the commit of epoch 1, with an exchange held, as in a steady state. */
  private void announceSecondBarrier() {
    startExchanges();
    sendCall(createWriterPoll(0));
    answerCall(POLL_WRITER, createBarrier(1));
    sendCall(createReport(1));
    sendCall(createWriterPoll(1));
    answerCall(REPORT_PHASE, EMPTY);
    answerCall(POLL_WRITER, createBarrier(2));
    sentRequests.clear();
    replyCount = 0;
  }

  private CompletableFuture<Response> sendCall(Request.Builder request) {
    CompletableFuture<Response> result = caller.poll(request.build(), TIMEOUT);
    runFor(3);
    return result;
  }

  private void answerCall(Request.BodyCase body, Response response) {
    Objects.requireNonNull(heldCalls.remove(body)).complete(new Reply(response));
    runFor(3);
  }

  private void runFor(long millis) {
    cluster.runFor(Duration.ofMillis(millis));
  }

  private CompletableFuture<Reply> holdCall(Request request, ByteBuf payload) {
    payload.release();
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    heldCalls.put(request.getBodyCase(), reply);
    return reply;
  }

  private static Request.Builder createHeartbeat() {
    Request.Builder request = Request.newBuilder();
    request.getPollAssignmentsBuilder().getWorkerBuilder().setNodeId("worker");
    return request;
  }

  private static Request.Builder createWriterPoll(long barrierEpoch) {
    Request.Builder request = Request.newBuilder();
    request.getPollWriterBuilder().setBarrierEpoch(barrierEpoch);
    return request;
  }

  private static Request.Builder createLogPoll(long afterEpoch) {
    Request.Builder request = Request.newBuilder();
    request.getPollLogBuilder().setAfterEpoch(afterEpoch).setShared(true);
    return request;
  }

  private static Request.Builder createSinkTaskReport() {
    Request.Builder request = Request.newBuilder();
    request
        .getReportSinkTasksBuilder()
        .addSinkTasksBuilder()
        .setState(SinkTaskState.SINK_TASK_RUNNING);
    return request;
  }

  private static Request.Builder createReport(long epoch) {
    Request.Builder request = Request.newBuilder();
    request.getReportPhaseBuilder().getPhaseBuilder().setKind(PhaseKind.CHECKPOINT).setEpoch(epoch);
    return request;
  }

  private static Response createBarrier(long epoch) {
    Response.Builder response = Response.newBuilder();
    response
        .getPollWriterBuilder()
        .setBarrierEpoch(epoch)
        .setBarrierDelayUs(100_000)
        .setNextBarrierInMs(200);
    return response.build();
  }

  private final class ScriptedHost implements ExchangeServer.Host {
    @Override
    public boolean acceptsExchanges() {
      return acceptsExchanges;
    }

    @Override
    public void requireLeadership() {}

    @Override
    public void recordExchange(String workerId) {}

    @Override
    public void releaseHeartbeatEarly(String workerId) {}

    @Override
    public Response.Builder addRelay(int nodeHash, Response.Builder response) {
      return response;
    }

    @Override
    public Duration getMaxCallDelay() {
      return Duration.ofMillis(150);
    }
  }
}
