package io.epochlog.worker;

import io.epochlog.client.assignment.AssignmentPoller;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.memory.ConnectionMemory;
import io.epochlog.client.stream.SegmentSchedule;
import io.epochlog.client.writer.WriterContext;
import io.epochlog.core.runtime.GuardedLoop;
import io.epochlog.rpc.CoordinatorCaller;
import io.epochlog.rpc.CoordinatorClient;
import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.NodeRuntime;
import io.epochlog.rpc.config.NodeConfig;
import io.epochlog.rpc.exchange.ExchangeClient;
import io.epochlog.rpc.proto.NodeStatus;
import io.epochlog.rpc.proto.PollAssignmentsRequest;
import io.epochlog.rpc.proto.PollAssignmentsResponse;
import io.epochlog.rpc.proto.ProbeResult;
import io.epochlog.rpc.proto.ProbeTask;
import io.epochlog.rpc.proto.ReaderAssignment;
import io.epochlog.rpc.proto.VariableNames;
import io.epochlog.rpc.proto.WorkerIdentity;
import io.epochlog.rpc.proto.WriterAssignment;
import io.epochlog.worker.probe.ProbeRunner;
import io.epochlog.worker.shuffle.DirectTransport;
import io.epochlog.worker.sink.ReaderHost;
import io.epochlog.worker.source.WriterHost;
import io.epochlog.worker.source.WriterWarmUp;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the writers and sink tasks that the coordinator assigns to one process. Heartbeats, writers
 * and readers each have their own endpoint, so none of them can delay another. The heartbeats' loop
 * also carries their small, periodic calls to the leader. Thread-safe.
 */
public final class Worker {
  private static final Logger LOG = LoggerFactory.getLogger(Worker.class);

  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private final WorkerIdentity identity;
  private final GuardedLoop controlLoop;
  private final GuardedLoop writeLoop;
  private final WriterHost writers;
  private final WriterWarmUp warmUp;
  private final ReaderHost readers;
  private final AssignmentPoller poller;
  private int actorCount;

  private Worker(
      NodeRuntime runtime, NodeConfig config, ConnectorRegistry connectors, WorkerOptions options) {
    identity =
        WorkerIdentity.newBuilder()
            .setNodeId(config.nodeId().value())
            .setIncarnation(runtime.createRandom().nextLong())
            .build();
    Endpoint controlEndpoint = runtime.createEndpoint("control");
    controlLoop = new GuardedLoop(controlEndpoint.getLoop(), this::handleFailure);
    Endpoint writeEndpoint = runtime.createEndpoint("writer");
    CoordinatorClient controlClient =
        new CoordinatorClient(controlEndpoint, config.cluster(), runtime.createRandom());
    ExchangeClient exchange =
        new ExchangeClient(controlLoop, controlClient, identity.getIncarnation());
    Function<Endpoint, CoordinatorClient> clientFactory =
        endpoint ->
            new CoordinatorClient(
                endpoint,
                config.cluster(),
                runtime.createRandom(),
                CoordinatorClient.Options.FOLLOWER);
    Function<Endpoint, CoordinatorCaller> callerFactory =
        endpoint -> {
          CoordinatorClient client = clientFactory.apply(endpoint);
          controlClient.addFollower(client);
          return exchange.createCaller(endpoint.getLoop(), client);
        };
    SegmentSchedule segments = new SegmentSchedule();
    BiFunction<Endpoint, CoordinatorCaller, WriterHost> hostFactory =
        (endpoint, caller) ->
            new WriterHost(
                runtime,
                createWriterContext(runtime, endpoint, caller, options),
                connectors,
                options,
                segments);
    writeLoop = new GuardedLoop(writeEndpoint.getLoop(), this::handleFailure);
    writers = hostFactory.apply(writeEndpoint, callerFactory.apply(writeEndpoint));
    warmUp =
        new WriterWarmUp(
            writeEndpoint,
            endpoint -> hostFactory.apply(endpoint, clientFactory.apply(endpoint)),
            this::handleFailure);
    readers =
        new ReaderHost(
            runtime,
            callerFactory,
            identity,
            options.readers(),
            connectors,
            segments,
            endpoint ->
                new DirectTransport(endpoint, config.listenAddress(), config.advertisedAddress()),
            this::handleFailure);
    PollAssignmentsRequest registration = createRegistration(runtime, config, options, identity);
    poller =
        new AssignmentPoller(
            controlLoop,
            exchange.createCaller(controlLoop, controlClient),
            registration,
            this::applyAssignments);
    poller.setVersionSupplier(runtime::describeNode);
    writers.setClosedWriterListener(
        closed -> controlLoop.execute(() -> poller.setClosedWriters(closed)));
    ProbeRunner probes =
        new ProbeRunner(
            runtime,
            connectors,
            controlLoop,
            controlClient,
            warmUp::runWriters,
            this::handleFailure);
    poller.setProbeHandler(task -> advanceProbe(probes, task, writeEndpoint));
    // A worker that takes over after a failure should not also wait for TLS handshakes.
    writeLoop.execute(
        () ->
            config
                .cluster()
                .coordinators()
                .forEach(node -> writeEndpoint.connect(node.rpcAddress())));
  }

  private WriterContext createWriterContext(
      NodeRuntime runtime, Endpoint endpoint, CoordinatorCaller caller, WorkerOptions options) {
    return new WriterContext(
        endpoint,
        caller,
        identity,
        runtime.createRandom(),
        options.buffers(),
        options.uploads(),
        this::handleFailure);
  }

  private static PollAssignmentsRequest createRegistration(
      NodeRuntime runtime, NodeConfig config, WorkerOptions options, WorkerIdentity identity) {
    return PollAssignmentsRequest.newBuilder()
        .setWorker(identity)
        .setNewProcess(true)
        .setVariableNames(VariableNames.newBuilder().addAllNames(runtime.getVariableNames()))
        .setFailureDomain(config.failureDomain())
        .setProcessorCount(runtime.getProcessorCount())
        .setSinkTaskMemoryBytes(
            ConnectionMemory.computeTargetBytes(options.readers().memory().connectionBytes()))
        .build();
  }

  /** Starts a worker on {@code runtime}, which the caller closes after {@link #stop}. */
  public static Worker start(
      NodeRuntime runtime, NodeConfig config, ConnectorRegistry connectors, WorkerOptions options) {
    Worker worker = new Worker(runtime, config, connectors, options);
    worker.controlLoop.execute(worker.poller::pollAssignments);
    TaskDelayMeter delayMeter =
        new TaskDelayMeter(
            worker.controlLoop,
            runtime.createExecutor("task-delay", 1),
            worker.poller::setTaskDelayMillis);
    worker.controlLoop.execute(delayMeter::scheduleSample);
    return worker;
  }

  /**
   * Returns a future that completes with a bug or an {@link OutOfMemoryError} that has stopped this
   * worker. Its heartbeats have ended by then, so its actors move, and the process should exit.
   */
  public CompletableFuture<Throwable> getFailure() {
    return failure.copy();
  }

  /**
   * Stops all actors and asks the coordinator to move them now.
   *
   * @return a future that completes once that is done and the sink connections are closed
   */
  public CompletableFuture<?> stop() {
    CompletableFuture<Boolean> stopped = new CompletableFuture<>();
    failure.thenRun(() -> stopped.complete(false));
    controlLoop.execute(
        () -> {
          writeLoop.execute(() -> writers.applyAssignments(List.of()));
          CompletableFuture.allOf(poller.leaveCluster(), readers.stopReaders())
              .thenRun(() -> stopped.complete(true));
        });
    return stopped;
  }

  /** Puts a new result of {@code meter} into the heartbeats each second. */
  void reportForeignCpuPercent(IntSupplier meter) {
    controlLoop.schedule(
        Duration.ofSeconds(1),
        () -> {
          poller.setForeignCpuPercent(meter.getAsInt());
          reportForeignCpuPercent(meter);
        });
  }

  /** Describes this worker. The error is empty if a leader answers its heartbeats. */
  public CompletableFuture<NodeStatus> describeNode() {
    return CompletableFuture.supplyAsync(
        () ->
            NodeStatus.newBuilder().setActorCount(actorCount).setError(poller.getProblem()).build(),
        controlLoop);
  }

  /** A probe says nothing about the connections that writers used during a fault, so they end. */
  private Optional<ProbeResult> advanceProbe(
      ProbeRunner probes, ProbeTask task, Endpoint writeEndpoint) {
    if (task.hasLoad() && actorCount == 0 && task.getWarmUpWritersCount() == 0) {
      writeLoop.execute(writeEndpoint::closeUploadConnections);
    }
    return probes.advanceProbe(task);
  }

  private void applyAssignments(PollAssignmentsResponse assignments) {
    // Every later leader refuses this worker instead.
    if (assignments.getWritersList().stream().anyMatch(writer -> writer.getFeatureLevel() == 0)
        || assignments.getReadersList().stream()
            .anyMatch(reader -> reader.getFeatureLevel() == 0)) {
      LOG.error(
          "The leader runs release 0.3.0, so this worker runs no job; upgrade the coordinators");
      return;
    }
    actorCount =
        assignments.getWritersList().stream().mapToInt(WriterAssignment::getActorsCount).sum()
            + assignments.getReadersList().stream()
                .mapToInt(ReaderAssignment::getActorsCount)
                .sum();
    if (assignments.getWritersCount() > 0) {
      writeLoop.execute(warmUp::stopWriters);
    }
    writeLoop.execute(() -> writers.applyAssignments(assignments.getWritersList()));
    readers.applyAssignments(assignments.getReadersList());
  }

  /** The heartbeat ends first, because the rest may fail for lack of memory. */
  private void handleFailure(Throwable cause) {
    controlLoop.close();
    try {
      LOG.error("The worker has failed and sends no more heartbeats", cause);
    } finally {
      failure.complete(cause);
    }
  }
}
