package io.epochlog.worker.probe;

import com.google.common.base.Suppliers;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.isolation.ConnectorThreads;
import io.epochlog.core.runtime.GuardedLoop;
import io.epochlog.rpc.CoordinatorClient;
import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.NodeRuntime;
import io.epochlog.rpc.proto.Empty;
import io.epochlog.rpc.proto.ProbeResult;
import io.epochlog.rpc.proto.ProbeTask;
import io.epochlog.rpc.proto.Request;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs each probe that the coordinator orders once. Probes have an endpoint of their own, so that
 * no heartbeat or append queues behind one. Confined to the control loop.
 */
public final class ProbeRunner {
  private final NodeRuntime runtime;
  private final ConnectorRegistry connectors;
  private final GuardedLoop controlLoop;
  private final CoordinatorClient coordinator;
  private final Consumer<Throwable> failureHandler;
  private final Function<ProbeTask, CompletableFuture<?>> writerWarmUp;
  private final ConnectorThreads threads;
  private final Supplier<Endpoint> endpoint;
  private long probeId;
  private @Nullable ProbeResult result;

  /** Creates a runner that starts no thread before its first probe. */
  public ProbeRunner(
      NodeRuntime runtime,
      ConnectorRegistry connectors,
      GuardedLoop controlLoop,
      CoordinatorClient coordinator,
      Function<ProbeTask, CompletableFuture<?>> writerWarmUp,
      Consumer<Throwable> failureHandler) {
    this.runtime = runtime;
    this.connectors = connectors;
    this.controlLoop = controlLoop;
    this.coordinator = coordinator;
    this.writerWarmUp = writerWarmUp;
    this.failureHandler = failureHandler;
    threads = new ConnectorThreads(controlLoop);
    endpoint = Suppliers.memoize(() -> runtime.createEndpoint("probe"));
  }

  /** Starts {@code task} unless it has been started, and returns its result once it has ended. */
  public Optional<ProbeResult> advanceProbe(ProbeTask task) {
    if (task.getProbeId() != probeId) {
      probeId = task.getProbeId();
      result = null;
      GuardedLoop loop = new GuardedLoop(endpoint.get().getLoop(), failureHandler);
      loop.execute(
          () ->
              loop.handleOutcome(
                  runTask(task, loop),
                  outcome -> controlLoop.execute(() -> recordResult(task, outcome)),
                  failureHandler));
    }
    return Optional.ofNullable(result);
  }

  private CompletableFuture<ProbeResult.Builder> runTask(ProbeTask task, GuardedLoop loop) {
    CompletableFuture<?> warmUp =
        task.getWarmUpWritersCount() > 0
            ? writerWarmUp.apply(task)
            : CompletableFuture.completedFuture(true);
    return warmUp
        .thenComposeAsync(
            _ -> new ConnectorProbe(loop, runtime, threads, connectors, task).checkConnectors(),
            loop)
        .thenCompose(
            error ->
                task.hasLoad()
                    ? new LoadProbe(
                            loop, runtime, endpoint.get(), () -> pingLeader(loop), task.getLoad())
                        .runRounds()
                    : CompletableFuture.completedFuture(ProbeResult.newBuilder().setError(error)));
  }

  private CompletableFuture<?> pingLeader(GuardedLoop loop) {
    Request request = Request.newBuilder().setPingLeader(Empty.getDefaultInstance()).build();
    return CompletableFuture.supplyAsync(
            () -> coordinator.call(request, LoadProbe.CALL_TIMEOUT), controlLoop)
        .thenCompose(Function.identity())
        .whenCompleteAsync((_, _) -> {}, loop);
  }

  private void recordResult(ProbeTask task, ProbeResult.Builder outcome) {
    if (task.getProbeId() == probeId) {
      result = outcome.setProbeId(probeId).build();
    }
  }
}
