package io.epochlog.client.assignment;

import io.epochlog.core.runtime.GuardedLoop;
import io.epochlog.rpc.AssignmentAssembler;
import io.epochlog.rpc.CoordinatorCaller;
import io.epochlog.rpc.NodeVersions;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.NodeVersion;
import io.epochlog.rpc.proto.PollAssignmentsRequest;
import io.epochlog.rpc.proto.PollAssignmentsResponse;
import io.epochlog.rpc.proto.ProbeResult;
import io.epochlog.rpc.proto.ProbeTask;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.VariableNames;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Polls a worker's assignments, which is also its heartbeat. Confined to its loop. */
public final class AssignmentPoller {
  private static final Logger LOG = LoggerFactory.getLogger(AssignmentPoller.class);
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration LEAVE_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);

  private final GuardedLoop loop;
  private final CoordinatorCaller coordinator;
  private final PollAssignmentsRequest.Builder request;
  private final VariableNames variableNames;
  private final Consumer<PollAssignmentsResponse> listener;
  private final AssignmentAssembler assembler = new AssignmentAssembler();
  private Function<ProbeTask, Optional<ProbeResult>> probeHandler =
      task -> Optional.of(ProbeResult.newBuilder().setProbeId(task.getProbeId()).build());
  private Supplier<NodeVersion> versionSupplier = () -> NodeVersions.CURRENT;
  private String lastError = "";
  private boolean answered;

  /**
   * Creates a poller.
   *
   * @param registration the worker's identity, failure domain and processor count
   * @param listener receives the complete assignments whenever they change; it must not block
   */
  public AssignmentPoller(
      GuardedLoop loop,
      CoordinatorCaller coordinator,
      PollAssignmentsRequest registration,
      Consumer<PollAssignmentsResponse> listener) {
    this.loop = loop;
    this.coordinator = coordinator;
    this.request = registration.toBuilder().setReceived(assembler.describeReceived());
    this.variableNames = registration.getVariableNames();
    this.listener = listener;
  }

  /**
   * Sets what gets each repetition of a probe's task, until it returns the result. Without one,
   * every probe passes.
   */
  public void setProbeHandler(Function<ProbeTask, Optional<ProbeResult>> handler) {
    probeHandler = handler;
  }

  /** Sets the source of what each poll advertises, which changes with a renewed certificate. */
  public void setVersionSupplier(Supplier<NodeVersion> supplier) {
    versionSupplier = supplier;
  }

  /** Sets the part of the machine's processor time that other processes take. */
  public void setForeignCpuPercent(int percent) {
    request.setForeignCpuPercent(percent);
  }

  /** Sets the median time by which recent tasks have started late. */
  public void setTaskDelayMillis(int delayMillis) {
    request.setTaskDelayMs(delayMillis);
  }

  /** Sets the generations, by log id, of the assigned writers that do not run. */
  public void setClosedWriters(Map<String, Long> generationsByLogId) {
    request.clearClosedWriterGenerations().putAllClosedWriterGenerations(generationsByLogId);
  }

  /** Polls until {@link #leaveCluster} is called or the loop is closed. */
  public void pollAssignments() {
    if (!request.getLeaving()) {
      loop.handleOutcome(
          coordinator.poll(buildRequest(), POLL_TIMEOUT),
          response -> handleResponse(response.getPollAssignments()),
          this::handleFailure);
    }
  }

  /**
   * Stops polling and asks the coordinator to move this worker's actors now.
   *
   * @return a future that completes normally even without a reply, because the missing heartbeats
   *     have the same effect a little later
   */
  public CompletableFuture<?> leaveCluster() {
    request.setLeaving(true);
    return coordinator.call(buildRequest(), LEAVE_TIMEOUT).handle((response, failure) -> true);
  }

  /** Returns why the last heartbeat was not answered, or an empty string if it was. */
  public String getProblem() {
    return answered || !lastError.isEmpty() ? lastError : "no heartbeat has been answered yet";
  }

  private Request buildRequest() {
    return Request.newBuilder()
        .setPollAssignments(request.setNodeVersion(versionSupplier.get()))
        .build();
  }

  private void handleResponse(PollAssignmentsResponse response) {
    if (!lastError.isEmpty()) {
      LOG.info("The coordinator answers heartbeats again");
      lastError = "";
    }
    answered = true;
    Optional<PollAssignmentsResponse> changed = Optional.empty();
    if (response.hasIndex()) {
      changed = Optional.of(assembler.addPage(response));
      request.setReceived(assembler.describeReceived());
    }
    request
        .setVersion(response.getVersion())
        .clearVariableNames()
        .clearProbeResult()
        .clearNewProcess();
    if (response.hasProbe()) {
      probeHandler.apply(response.getProbe()).ifPresent(request::setProbeResult);
    }
    if (response.getNeedsVariableNames()) {
      request.setVariableNames(variableNames);
    }
    pollAssignments();
    if (!request.getLeaving()) {
      changed.ifPresent(listener);
    }
  }

  private void handleFailure(Throwable failure) {
    String error = RpcException.convertFailure(failure).getError().getMessage();
    if (!error.equals(lastError)) {
      LOG.warn("Heartbeat failed and is retried: {}", error);
      lastError = error;
    }
    loop.schedule(RETRY_DELAY, this::pollAssignments);
  }
}
