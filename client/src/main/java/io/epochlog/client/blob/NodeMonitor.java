package io.epochlog.client.blob;

import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.Reply;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.ReadBlobRequest;
import io.epochlog.rpc.proto.Request;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends reads to one blob node and tracks its health. A busy node answers a probe at once and a
 * frozen one does not, so only a frozen node causes a second read of bytes that {@link HedgePolicy}
 * does not cover.
 */
final class NodeMonitor {
  /** A read without ranges bypasses the node's queues and disk. */
  private static final Request PROBE =
      Request.newBuilder().setReadBlob(ReadBlobRequest.getDefaultInstance()).build();

  /** Lower latencies count as equal, so that noise does not concentrate the load on one node. */
  private static final long LATENCY_FLOOR_NANOS = Duration.ofMillis(20).toNanos();

  /** The least latency that is assumed of a node after one of its reads was hedged. */
  private static final long OVERDUE_LATENCY_NANOS = 5 * LATENCY_FLOOR_NANOS;

  private static final long UNRESPONSIVE_COST = Long.MAX_VALUE;
  private static final long RECENT_STALL_NANOS = Duration.ofSeconds(60).toNanos();

  private final Endpoint endpoint;
  private final String address;
  private final BlobClientOptions options;
  private final Set<Runnable> stallListeners = new LinkedHashSet<>();
  private int pendingReadCount;
  private long replyCount;
  private long latencyNanos;
  private long latencyMeasuredAtNanos;
  private long stallNanos;
  private boolean unresponsive;
  private boolean probeActive;

  NodeMonitor(Endpoint endpoint, String address, BlobClientOptions options) {
    this.endpoint = endpoint;
    this.address = address;
    this.options = options;
  }

  /** Returns a value that grows with the expected latency of one more read. */
  long estimateCost() {
    if (unresponsive) {
      return UNRESPONSIVE_COST;
    }
    long ageNanos = endpoint.getLoop().getNanoTime() - latencyMeasuredAtNanos;
    long recentNanos = ageNanos < options.penaltyDuration().toNanos() ? latencyNanos : 0;
    return (pendingReadCount + 1) * Math.max(recentNanos, LATENCY_FLOOR_NANOS);
  }

  /** Makes later reads prefer other nodes, without waiting for the reply that is overdue. */
  void recordOverdueRead() {
    latencyMeasuredAtNanos = endpoint.getLoop().getNanoTime();
    latencyNanos = Math.max(latencyNanos, OVERDUE_LATENCY_NANOS);
  }

  boolean isUnresponsive() {
    return unresponsive;
  }

  /** Returns whether the node became unresponsive after blob locations that may still be in use. */
  boolean hasRecentlyStalled() {
    return unresponsive && endpoint.getLoop().getNanoTime() - stallNanos < RECENT_STALL_NANOS;
  }

  /** Probes an unresponsive node in the background, so that no read waits to see it return. */
  void probeIfUnresponsive() {
    if (unresponsive) {
      scheduleProbe();
    }
  }

  /** Sends a read. {@code stallListener} runs at most once, if the node stops responding. */
  CompletableFuture<Reply> sendRead(Request request, Runnable stallListener) {
    long startNanos = endpoint.getLoop().getNanoTime();
    pendingReadCount++;
    stallListeners.add(stallListener);
    scheduleProbe();
    return endpoint
        .call(address, request, options.readTimeout())
        .whenComplete(
            (reply, failure) -> {
              pendingReadCount--;
              stallListeners.remove(stallListener);
              recordRead(startNanos, failure);
            });
  }

  private void recordRead(long startNanos, @Nullable Throwable failure) {
    ErrorCode code = failure == null ? null : RpcException.convertFailure(failure).getCode();
    if (code == ErrorCode.UNAVAILABLE) {
      markAsUnresponsive();
      return;
    }
    if (code != ErrorCode.TIMEOUT) {
      recordReply();
    }
    latencyMeasuredAtNanos = endpoint.getLoop().getNanoTime();
    latencyNanos = (latencyNanos + latencyMeasuredAtNanos - startNanos) / 2;
  }

  private void markAsUnresponsive() {
    if (!unresponsive) {
      unresponsive = true;
      stallNanos = endpoint.getLoop().getNanoTime();
    }
  }

  private void recordReply() {
    replyCount++;
    unresponsive = false;
  }

  private void scheduleProbe() {
    if (!probeActive) {
      probeActive = true;
      long earlierReplyCount = replyCount;
      endpoint.getLoop().schedule(options.probeDelay(), () -> probeIfSilent(earlierReplyCount));
    }
  }

  private void probeIfSilent(long earlierReplyCount) {
    if (!unresponsive && (pendingReadCount == 0 || replyCount != earlierReplyCount)) {
      finishProbe();
      return;
    }
    long replyCountAtProbe = replyCount;
    endpoint
        .call(address, PROBE, options.probeTimeout())
        .whenComplete(
            (reply, failure) -> {
              if (failure == null) {
                reply.payload().release();
                recordReply();
              } else if (replyCount == replyCountAtProbe) {
                reportStall();
              }
              finishProbe();
            });
  }

  private void reportStall() {
    markAsUnresponsive();
    List<Runnable> listeners = List.copyOf(stallListeners);
    stallListeners.clear();
    listeners.forEach(Runnable::run);
  }

  private void finishProbe() {
    probeActive = false;
    if (!stallListeners.isEmpty()) {
      scheduleProbe();
    }
  }
}
