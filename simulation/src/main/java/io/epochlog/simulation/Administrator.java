package io.epochlog.simulation;

import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.core.runtime.EventLoop;
import io.epochlog.fake.FakeNode;
import io.epochlog.rpc.CommandSender;
import io.epochlog.rpc.CoordinatorClient;
import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.config.ClusterConfig;
import io.epochlog.rpc.proto.DrainNodeRequest;
import io.epochlog.rpc.proto.GetStatusRequest;
import io.epochlog.rpc.proto.GetStatusResponse;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.RewindSinkRequest;
import io.epochlog.rpc.proto.UpdateJobRequest;
import io.epochlog.rpc.proto.UpdateSinkRequest;
import io.epochlog.simulation.model.SimulatedJob;
import io.epochlog.simulation.model.SimulatedSink;
import io.epochlog.simulation.model.World;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Sends administrative requests over the faulty network. Their effect shows in the metadata. */
final class Administrator {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

  private final World world;
  private final EventLoop loop;
  private final CoordinatorClient client;
  private final CommandSender commands;

  Administrator(World world, ClusterConfig config) {
    this.world = world;
    FakeNode node = world.getCluster().createNode("administrator");
    Endpoint endpoint = node.createEndpoint("admin");
    loop = endpoint.getLoop();
    client = new CoordinatorClient(endpoint, config, node.createRandom());
    commands = new CommandSender(loop, client, node.createRandom());
  }

  long getWallTimeMillis() {
    return loop.getWallTimeMillis();
  }

  CompletableFuture<Response> sendRequest(Request.Builder request) {
    return request.hasGetStatus()
        ? client.call(request.build(), CALL_TIMEOUT)
        : commands.sendCommand(request.build(), CALL_TIMEOUT, CommandSender.RetentionWait.NONE);
  }

  void updateJob(SimulatedJob job, Consumer<UpdateJobRequest.Builder> change) {
    Request.Builder request = Request.newBuilder();
    change.accept(request.getUpdateJobBuilder().setJobName(job.getName()));
    sendRequest(request);
  }

  void updateSink(SimulatedSink sink, Consumer<UpdateSinkRequest.Builder> change) {
    Request.Builder request = Request.newBuilder();
    change.accept(
        request
            .getUpdateSinkBuilder()
            .setJobName(sink.getJob().getName())
            .setSinkName(sink.getName()));
    sendRequest(request);
  }

  /** Requests a rewind, unless the sink's rows and progress are from different times. */
  void rewindSink(SimulatedSink sink) {
    LogState log = world.getMetadata().findLog(sink.getJob().getLogId());
    SinkState state = log == null ? null : log.findSink(sink.getId());
    if (state != null && sink.getReplicas().isConsistent()) {
      boolean lacksProgress = sink.getReplicas().lacksProgress();
      if (lacksProgress) {
        sink.getReplicas().stopFormerPrimary();
      }
      sendRequest(
          Request.newBuilder()
              .setRewindSink(
                  RewindSinkRequest.newBuilder()
                      .setJobName(sink.getJob().getName())
                      .setSinkName(sink.getName())
                      .setRewindNumber(state.getClaims().getRewindCount() + 1)
                      .setAcceptGap(sink.getReplicas().mayHaveGap())
                      .setTrustTarget(lacksProgress)));
    }
  }

  void setDraining(SimulatedHost host, boolean draining) {
    sendRequest(
        Request.newBuilder()
            .setDrainNode(
                DrainNodeRequest.newBuilder().setNodeId(host.getName()).setDraining(draining)));
  }

  CompletableFuture<GetStatusResponse> fetchStatus() {
    return sendRequest(Request.newBuilder().setGetStatus(GetStatusRequest.getDefaultInstance()))
        .thenApply(Response::getGetStatus);
  }
}
