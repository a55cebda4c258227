package io.epochlog.coordinator.consensus.ratis;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.epochlog.coordinator.consensus.LocalNetwork;
import io.epochlog.coordinator.consensus.RaftOptions;
import io.epochlog.coordinator.consensus.ReplicatedStateMachine;
import io.epochlog.core.id.NodeId;
import io.epochlog.rpc.NodeRuntime;
import io.epochlog.rpc.Reply;
import io.epochlog.rpc.proto.PollAssignmentsRequest;
import io.epochlog.rpc.proto.ProbeLeaderRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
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

  private static final CompletableFuture<Reply> NODE_REPLY =
      CompletableFuture.completedFuture(new Reply(Response.getDefaultInstance()));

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
        network.listen(id.value(), log.routeRequests((_, _) -> NODE_REPLY));
        log.start(new Committer(log, () -> sendNodeRequests(network, id), result));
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

  /** Runs the code with which a member observes the nodes' requests. */
  private static void sendNodeRequests(LocalNetwork network, NodeId member) {
    for (Request.Builder request :
        List.of(
            Request.newBuilder().setPollAssignments(PollAssignmentsRequest.getDefaultInstance()),
            Request.newBuilder()
                .setProbeLeader(
                    ProbeLeaderRequest.newBuilder().setWorkerId("").setPreviousAnswered(true)))) {
      network.call(member.value(), request.build(), TIMEOUT);
    }
  }

  private record Committer(RatisLog log, Runnable afterCommit, CompletableFuture<Boolean> result)
      implements ReplicatedStateMachine {
    @Override
    public void startLeading() {
      CompletableFuture<?> step = log.confirmLeadership();
      for (int count = 0; count < COMMAND_COUNT; count++) {
        step = step.thenCompose(_ -> log.appendCommand(new byte[1])).thenRun(afterCommit);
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
}
