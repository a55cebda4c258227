package io.epochlog.rpc;

import io.epochlog.core.runtime.EventLoop;
import io.epochlog.rpc.config.CoordinatorAddress;
import io.epochlog.rpc.proto.ProbeLeaderRequest;
import io.epochlog.rpc.proto.Request;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;

/**
 * Asks every coordinator whether it leads, with at most one open probe for each, for as long as a
 * {@link CoordinatorClient} searches for the leader. Confined to the endpoint's loop.
 */
final class LeaderProber {
  private final Endpoint endpoint;
  private final EventLoop loop;
  private final List<CoordinatorAddress> coordinators;
  private final CoordinatorClient.Options options;
  private final BooleanSupplier searching;
  private final IntConsumer onLeader;

  /** By coordinator index, whether a probe is open or its interval has not passed. */
  private final boolean[] active;

  /** {@code onLeader} receives the index of a coordinator that answers during the search. */
  LeaderProber(
      Endpoint endpoint,
      List<CoordinatorAddress> coordinators,
      CoordinatorClient.Options options,
      BooleanSupplier searching,
      IntConsumer onLeader) {
    this.endpoint = endpoint;
    this.loop = endpoint.getLoop();
    this.coordinators = coordinators;
    this.options = options;
    this.searching = searching;
    this.onLeader = onLeader;
    this.active = new boolean[coordinators.size()];
  }

  /** Probes the coordinators until {@code searching} returns false. */
  void startProbes() {
    for (int index = 0; index < active.length; index++) {
      if (!active[index]) {
        probeIfSearching(index);
      }
    }
  }

  private void probeIfSearching(int index) {
    active[index] = searching.getAsBoolean();
    if (!active[index]) {
      return;
    }
    long nextProbeNanos = loop.getNanoTime() + options.probeInterval().toNanos();
    int holdMillis = (int) options.probeHoldDuration().toMillis();
    Request probe =
        Request.newBuilder()
            .setProbeLeader(ProbeLeaderRequest.newBuilder().setHoldMs(holdMillis))
            .build();
    endpoint
        .call(coordinators.get(index).rpcAddress(), probe, options.attemptTimeout())
        .whenComplete(
            (reply, failure) -> {
              if (failure == null) {
                reply.payload().release();
                if (searching.getAsBoolean()) {
                  onLeader.accept(index);
                }
              }
              loop.schedule(
                  Duration.ofNanos(Math.max(0, nextProbeNanos - loop.getNanoTime())),
                  () -> probeIfSearching(index));
            });
  }
}
