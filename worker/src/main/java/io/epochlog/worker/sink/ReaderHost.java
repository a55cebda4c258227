package io.epochlog.worker.sink;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.epochlog.client.assignment.JobSinks;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.isolation.ConnectorThreads;
import io.epochlog.client.stream.ReaderContext;
import io.epochlog.client.stream.ReaderOptions;
import io.epochlog.client.stream.SegmentSchedule;
import io.epochlog.client.stream.SinkTaskClient;
import io.epochlog.core.runtime.GuardedLoop;
import io.epochlog.rpc.CoordinatorCaller;
import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.NodeRuntime;
import io.epochlog.rpc.SinkTaskMessages;
import io.epochlog.rpc.proto.ReaderAssignment;
import io.epochlog.rpc.proto.SinkTaskId;
import io.epochlog.rpc.proto.WorkerIdentity;
import io.epochlog.worker.shuffle.ShuffleTransport;
import io.epochlog.worker.sink.backlog.CombinerPool;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Keeps a worker's running sink tasks equal to the assigned ones, on a loop of its own.
 * Thread-safe; no method blocks.
 */
public final class ReaderHost {
  private static final long SHARED_FRAME_BYTES = 24 << 20;

  /**
   * What the sink tasks of one sink share, so that the coordinator's load grows with workers and
   * not with sink tasks.
   */
  private record SinkClients(SinkTaskReporter reporter, SinkTaskClient.SharedPolls polls) {}

  private final NodeRuntime runtime;
  private final WorkerIdentity worker;
  private final ConnectorRegistry connectors;
  private final ReaderContext context;
  private final ConnectorThreads threads;
  private final CombinerPool combiners;
  private final ShuffleTransport transport;
  private final Map<SinkTaskId, SinkTaskController> sinkTasksById = new LinkedHashMap<>();
  private final Map<String, SinkClients> clientsBySinkId = new HashMap<>();

  /**
   * Creates the read side's endpoint, which {@code runtime} closes, and its coordinator client with
   * {@code clientFactory}.
   *
   * @param failureHandler receives a bug or an {@link OutOfMemoryError} on the reader loop, which
   *     has stopped every sink task
   */
  public ReaderHost(
      NodeRuntime runtime,
      Function<Endpoint, CoordinatorCaller> clientFactory,
      WorkerIdentity worker,
      ReaderOptions options,
      ConnectorRegistry connectors,
      SegmentSchedule segments,
      Function<Endpoint, ShuffleTransport> transportFactory,
      Consumer<Throwable> failureHandler) {
    this.runtime = runtime;
    this.worker = worker;
    this.connectors = connectors;
    Endpoint endpoint = runtime.createEndpoint("reader");
    GuardedLoop loop = new GuardedLoop(endpoint.getLoop(), failureHandler);
    context =
        ReaderContext.create(
            runtime,
            endpoint,
            loop,
            clientFactory.apply(endpoint),
            options,
            segments,
            SHARED_FRAME_BYTES);
    threads = new ConnectorThreads(loop);
    combiners = new CombinerPool(context, runtime);
    transport = transportFactory.apply(endpoint);
  }

  /**
   * Closes the sink tasks that are not in {@code assignments}, starts the new ones, and leaves the
   * others alone.
   */
  public void applyAssignments(List<ReaderAssignment> assignments) {
    context.loop().execute(() -> updateSinkTasks(assignments));
  }

  /**
   * Closes all sink tasks, and returns a future that completes once every sink connection is
   * closed.
   */
  public CompletableFuture<Void> stopReaders() {
    return CompletableFuture.supplyAsync(() -> updateSinkTasks(List.of()), context.loop())
        .thenCompose(Function.identity());
  }

  ConnectorThreads getThreads() {
    return threads;
  }

  /** Called on the reader loop. */
  SinkTaskController startSinkTask(
      ReaderAssignment assignment, Function<SinkTask, Sink> sinkCreator) {
    SinkClients clients =
        clientsBySinkId.computeIfAbsent(
            assignment.getStartPhase().getSinkId(),
            _ ->
                new SinkClients(
                    new SinkTaskReporter(
                        context.loop(), context::sendRequest, context.options().reportInterval()),
                    new SinkTaskClient.SharedPolls()));
    SinkTask sinkTask = SinkTask.create(context, worker, assignment, clients.polls());
    SinkTaskController controller =
        new SinkTaskController(
            sinkTask,
            new TaskSink(sinkTask, () -> sinkCreator.apply(sinkTask), connectors, runtime, threads),
            clients.reporter(),
            combiners,
            transport);
    controller.startSinkTask();
    return controller;
  }

  /** Returns the termination of the closed sink tasks. */
  private CompletableFuture<Void> updateSinkTasks(List<ReaderAssignment> assignments) {
    Map<SinkTaskId, ReaderAssignment> assignmentsById =
        Maps.uniqueIndex(
            assignments, assignment -> SinkTaskMessages.createSinkTaskId(assignment, worker));
    List<CompletableFuture<Void>> terminations = new ArrayList<>();
    // Old sink tasks close first, because they hold the locks and connections that new ones need.
    for (SinkTaskId id :
        List.copyOf(Sets.difference(sinkTasksById.keySet(), assignmentsById.keySet()))) {
      SinkTaskController sinkTask = requireNonNull(sinkTasksById.remove(id));
      sinkTask.closeSinkTask();
      terminations.add(sinkTask.getTermination());
    }
    clientsBySinkId
        .entrySet()
        .removeIf(
            entry ->
                !entry.getValue().reporter().hasMembers()
                    && !combiners.mayHaveTables(entry.getKey()));
    assignmentsById.forEach(
        (id, assignment) ->
            sinkTasksById.computeIfAbsent(id, _ -> startSinkTask(assignment, this::createSink)));
    return CompletableFuture.allOf(terminations.toArray(CompletableFuture<?>[]::new));
  }

  private Sink createSink(SinkTask sinkTask) {
    return JobSinks.createSink(connectors, sinkTask.assignment());
  }
}
