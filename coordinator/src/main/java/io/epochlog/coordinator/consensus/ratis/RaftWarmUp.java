package io.epochlog.coordinator.consensus.ratis;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.epochlog.coordinator.consensus.RaftOptions;
import io.epochlog.coordinator.consensus.ReplicatedStateMachine;
import io.epochlog.core.id.NodeId;
import io.epochlog.core.runtime.EventLoop;
import io.epochlog.core.runtime.TaskExecutor;
import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.NodeRuntime;
import io.epochlog.rpc.Reply;
import io.epochlog.rpc.RequestHandler;
import io.epochlog.rpc.proto.Request;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Elects a leader and commits commands in a private group of two members without sockets. Ratis
 * would otherwise load its election and replication code during a follower's first election; see
 * journal/decisions/degraded-coordinators.md.
 */
public final class RaftWarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(RaftWarmUp.class);
  private static final ImmutableMap<NodeId, String> ADDRESSES =
      Maps.toMap(List.of(new NodeId("warm-up-0"), new NodeId("warm-up-1")), NodeId::value);
  private static final int COMMAND_COUNT = 30;
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  private RaftWarmUp() {}

  /**
   * Returns whether the commands were committed. Blocks, and leaves threads that end with {@code
   * runtime}.
   */
  public static boolean commitCommands(NodeRuntime runtime) {
    try (Closer closer = Closer.create()) {
      Path directory = Files.createTempDirectory("epochlog-warm-up-");
      closer.register(
          () -> MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE));
      LocalNetwork network =
          new LocalNetwork(
              runtime, runtime.createEndpoint("warm-up").getLoop(), new ConcurrentHashMap<>());
      CompletableFuture<Boolean> result = new CompletableFuture<>();
      List<RatisLog> logs = new ArrayList<>();
      for (NodeId id : ADDRESSES.keySet()) {
        RatisLog log =
            new RatisLog(
                id,
                ADDRESSES,
                directory.resolve(id.value()),
                network,
                network,
                RaftOptions.DEFAULTS);
        closer.register(log::close);
        network.listen(id.value(), log);
        log.start(new Committer(log, result));
        logs.add(log);
      }
      // This runs first, so that neither member reports the loss of the other.
      closer.register(() -> logs.forEach(RatisLog::requestStop));
      return result.completeOnTimeout(false, TIMEOUT.toMillis(), TimeUnit.MILLISECONDS).join();
    } catch (IOException failure) {
      LOG.info("Raft's code was not warmed up: {}", failure.toString());
      return false;
    }
  }

  private record Committer(RatisLog log, CompletableFuture<Boolean> result)
      implements ReplicatedStateMachine {
    @Override
    public void startLeading() {
      CompletableFuture<?> step = log.confirmLeadership();
      for (int count = 0; count < COMMAND_COUNT; count++) {
        step = step.thenCompose(_ -> log.appendCommand(new byte[1]));
      }
      step.thenRun(() -> result.complete(true));
    }

    @Override
    public byte[] applyCommand(byte[] command) {
      return command;
    }

    @Override
    public ReplicatedStateMachine.Snapshot captureSnapshot() {
      return _ -> {};
    }

    @Override
    public void restoreSnapshot(InputStream input) {}

    @Override
    public void stopLeading() {}
  }

  /** Every endpoint of both members. It passes each call to its handler, on one loop. */
  private record LocalNetwork(
      NodeRuntime runtime, EventLoop loop, Map<String, RequestHandler> handlers)
      implements NodeRuntime, Endpoint {
    @Override
    public CompletableFuture<Reply> call(
        String address, Request request, ByteBuf payload, Duration timeout) {
      return CompletableFuture.supplyAsync(
              () -> Objects.requireNonNull(handlers.get(address)), loop)
          .thenCompose(handler -> handler.handleRequest(request, payload));
    }

    @Override
    public void listen(String address, RequestHandler handler) {
      handlers.put(address, handler);
    }

    @Override
    public EventLoop getLoop() {
      return loop;
    }

    @Override
    public ByteBufAllocator getAllocator() {
      return createAllocator();
    }

    @Override
    public void connect(String address) {}

    @Override
    public long getSilenceNanos(String address) {
      return 0;
    }

    @Override
    public Endpoint createEndpoint(String name) {
      return this;
    }

    @Override
    public TaskExecutor createExecutor(String name, int threadCount) {
      return runtime.createExecutor(name, threadCount);
    }

    @Override
    public RandomGenerator createRandom() {
      return runtime.createRandom();
    }

    @Override
    public ByteBufAllocator createAllocator() {
      return runtime.createAllocator();
    }

    @Override
    public int getProcessorCount() {
      return runtime.getProcessorCount();
    }

    @Override
    public void close() {}
  }
}
