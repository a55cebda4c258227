package io.epochlog.fake.write;

import io.epochlog.core.id.NodeId;
import io.epochlog.fake.FakeCluster;
import io.epochlog.rpc.AssignmentPager;
import io.epochlog.rpc.Reply;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.config.ClusterConfig;
import io.epochlog.rpc.config.CoordinatorAddress;
import io.epochlog.rpc.proto.BlobConstraint;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.PollAssignmentsRequest;
import io.epochlog.rpc.proto.PollAssignmentsResponse;
import io.epochlog.rpc.proto.PollWriterRequest;
import io.epochlog.rpc.proto.PollWriterResponse;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.WriterAssignment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A coordinator without logic: a test sets its answers and inspects its requests. */
public final class ScriptedCoordinator {
  private static final String ADDRESS = "coordinator";
  private static final Duration LONG_POLL_DURATION = Duration.ofMillis(200);

  private final FakeCluster cluster;
  private final MemoryBlobNodes blobNodes;
  private final List<Request> requests = new ArrayList<>();
  private final List<Runnable> waitingPolls = new ArrayList<>();
  private final PollWriterResponse.Builder writerState = PollWriterResponse.newBuilder();
  private PollAssignmentsResponse assignments = PollAssignmentsResponse.getDefaultInstance();
  private long barrierDueNanos;
  private long minGeneration;
  private ErrorCode refusalCode = ErrorCode.FENCED;

  /** Starts a coordinator that grants unlimited credit. */
  public ScriptedCoordinator(FakeCluster cluster, MemoryBlobNodes blobNodes) {
    this.cluster = cluster;
    this.blobNodes = blobNodes;
    writerState.setCreditLimitBytes(Long.MAX_VALUE);
    cluster
        .createNode(ADDRESS)
        .createEndpoint(ADDRESS)
        .listen(ADDRESS, (request, payload) -> handleRequest(request).thenApply(Reply::new));
  }

  public ClusterConfig getClusterConfig() {
    return new ClusterConfig(
        "test", List.of(new CoordinatorAddress(new NodeId(ADDRESS), ADDRESS)), null);
  }

  /** Changes the answer to writers' polls, and answers those that are waiting. */
  public void updateWriters(Consumer<PollWriterResponse.Builder> change) {
    change.accept(writerState);
    answerPolls();
  }

  /** Tells writers that a barrier is due after {@code delay}, without issuing it. */
  public void announceBarrier(Duration delay) {
    barrierDueNanos = cluster.getNanoTime() + delay.toNanos();
    answerPolls();
  }

  /** Issues a barrier, and returns its report or fails after {@code timeout}. */
  public ReportPhaseRequest completeCheckpoint(long epoch, Duration timeout) {
    updateWriters(state -> state.setBarrierEpoch(epoch));
    if (!cluster.runUntil(() -> !getCheckpointReports(epoch).isEmpty(), timeout)) {
      throw new AssertionError("epoch " + epoch + " was not reported within " + timeout);
    }
    return getCheckpointReports(epoch).get(0);
  }

  /** Replaces the assignments, and withdraws the last barrier. */
  public void assignWriters(WriterAssignment... writers) {
    assignments =
        PollAssignmentsResponse.newBuilder()
            .setVersion(assignments.getVersion() + 1)
            .addAllWriters(List.of(writers))
            .build();
    updateWriters(PollWriterResponse.Builder::clearBarrierEpoch);
  }

  /** Refuses the polls of writers whose generation is below {@code generation}. */
  public void fenceWritersBefore(long generation) {
    minGeneration = generation;
    answerPolls();
  }

  /** Refuses the polls of all writers with {@code code}. */
  public void refuseWriters(ErrorCode code) {
    refusalCode = code;
    fenceWritersBefore(Long.MAX_VALUE);
  }

  /** Returns the requests of one type, in the order of their arrival. */
  public List<Request> getRequests(Request.BodyCase type) {
    return requests.stream().filter(request -> request.getBodyCase() == type).toList();
  }

  public PollWriterRequest getLastWriterPoll() {
    List<Request> polls = getRequests(Request.BodyCase.POLL_WRITER);
    return polls.get(polls.size() - 1).getPollWriter();
  }

  /** Returns every checkpoint report for {@code epoch}, repetitions included. */
  public List<ReportPhaseRequest> getCheckpointReports(long epoch) {
    return getRequests(Request.BodyCase.REPORT_PHASE).stream()
        .map(Request::getReportPhase)
        .filter(report -> report.hasSegment() && report.getPhase().getEpoch() == epoch)
        .toList();
  }

  private CompletableFuture<Response> handleRequest(Request request) {
    requests.add(request);
    Response.Builder response = Response.newBuilder();
    if (request.hasPollAssignments()) {
      PollAssignmentsRequest poll = request.getPollAssignments();
      boolean changed =
          poll.getVersion() != assignments.getVersion() || poll.getReceived().getIncomplete();
      return waitForChange(changed || poll.getLeaving())
          .thenApply(
              ignored ->
                  response
                      .setPollAssignments(
                          AssignmentPager.createPage(
                                  poll,
                                  assignments.getWritersList(),
                                  List.of(),
                                  assignments.getVersion())
                              .setVersion(assignments.getVersion()))
                      .build());
    }
    if (request.hasPollWriter()) {
      PollWriterRequest poll = request.getPollWriter();
      boolean changed =
          poll.getPollNumber() == 1 || poll.getBarrierEpoch() < writerState.getBarrierEpoch();
      return waitForChange(changed)
          .thenApply(ignored -> response.setPollWriter(answerWriter(poll)).build());
    }
    for (BlobConstraint constraint : request.getAllocateBlobs().getConstraintsList()) {
      blobNodes.placeBlob(constraint).ifPresent(response.getAllocateBlobsBuilder()::addBlobs);
    }
    return CompletableFuture.completedFuture(response.build());
  }

  private PollWriterResponse answerWriter(PollWriterRequest poll) {
    if (poll.getWriter().getGeneration() < minGeneration) {
      throw new RpcException(refusalCode, "the generation is over");
    }
    long remainingMillis = Duration.ofNanos(barrierDueNanos - cluster.getNanoTime()).toMillis();
    return writerState.setNextBarrierInMs(remainingMillis).build();
  }

  private CompletableFuture<Boolean> waitForChange(boolean changed) {
    CompletableFuture<Boolean> future = new CompletableFuture<>();
    Runnable answer = () -> future.complete(true);
    waitingPolls.add(answer);
    cluster.schedule(changed ? Duration.ZERO : LONG_POLL_DURATION, answer);
    return future;
  }

  private void answerPolls() {
    List<Runnable> answers = List.copyOf(waitingPolls);
    waitingPolls.clear();
    answers.forEach(Runnable::run);
  }
}
