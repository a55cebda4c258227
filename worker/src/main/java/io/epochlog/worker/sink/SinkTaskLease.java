package io.epochlog.worker.sink;

import io.epochlog.client.connector.MemoryDemand;
import io.epochlog.client.memory.ConnectionMemory;
import io.epochlog.client.memory.ConnectionMemory.Lease;
import io.epochlog.client.stream.ReadMemory;
import io.epochlog.client.stream.SinkTaskFailure;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The memory of one connected sink task: the lease for its sink's buffers, and its shares in {@link
 * ReadMemory}. Confined to the reader loop, except for {@link #getLimitBytes}.
 */
final class SinkTaskLease {
  private final SinkTask sinkTask;
  private final TaskSink sink;
  private final ReadMemory memory;
  private @Nullable Lease lease;
  private long requestNanos;
  private boolean granted;
  private boolean leaked;
  private volatile long limitBytes;

  SinkTaskLease(SinkTask sinkTask, TaskSink sink) {
    this.sink = sink;
    this.sinkTask = sinkTask;
    this.memory = sinkTask.context().memory();
  }

  /** Returns a future that completes with the grant, and never after {@link #cancelRequest}. */
  CompletableFuture<Void> requestLease(MemoryDemand demand) {
    ConnectionMemory connections = memory.getConnections();
    if (demand.minBytes() > connections.getMaxDemandBytes()) {
      throw SinkTaskFailure.createStopped(
          "a connection of the sink needs %d bytes of heap, and this worker allows %d; raise -Xmx"
              .formatted(demand.minBytes(), connections.getMaxDemandBytes()));
    }
    CompletableFuture<Void> grant = new CompletableFuture<>();
    sink.recordDemand(demand);
    limitBytes = demand.minBytes();
    requestNanos = sinkTask.getLoop().getNanoTime();
    lease =
        connections.requestLease(
            sinkTask.getSinkId(),
            demand,
            () -> {
              granted = true;
              memory.addSinkTask(sinkTask.getSinkId());
              grant.complete(null);
            });
    return grant;
  }

  /** Withdraws a request that is still waiting. */
  void cancelRequest() {
    if (lease != null && !granted) {
      lease.close();
      lease = null;
    }
  }

  long getLimitBytes() {
    return limitBytes;
  }

  void raiseLimit() {
    Lease current = Objects.requireNonNull(lease);
    current.raiseLimit();
    limitBytes = current.getLimitBytes();
  }

  boolean tryYield() {
    return Objects.requireNonNull(lease).tryYield();
  }

  /** Describes the wait for the grant, once it is longer than a usual turn. */
  @Nullable SinkTaskFailure getWaitFailure() {
    long waitNanos = lease == null || granted ? 0 : sinkTask.getLoop().getNanoTime() - requestNanos;
    return waitNanos < sinkTask.getOptions().idleTransactionTimeout().toNanos()
        ? null
        : SinkTaskFailure.createRetrying(
            "waiting for memory on %s, which other sink tasks or hung sink calls hold; add a worker"
                .formatted(sinkTask.id().getWorker().getNodeId()));
  }

  /** Describes a wait for the grant that lasts until a hung call returns. */
  @Nullable SinkTaskFailure getLeakFailure() {
    return lease == null || granted || !lease.isBlockedByLeaks()
        ? null
        : SinkTaskFailure.createRetrying(
            "cannot connect on %s, because hung sink calls hold its memory; restart that worker"
                .formatted(sinkTask.id().getWorker().getNodeId()));
  }

  /** Keeps only what an abandoned call holds: the sink's buffers and {@code batchBytes} of rows. */
  void markLeaked(long batchBytes) {
    if (granted) {
      leaked = true;
      // A larger batch has a reservation of its own.
      Objects.requireNonNull(lease)
          .markLeaked(Math.min(batchBytes, 2 * memory.getDecodeLimitBytes()));
      memory.releaseShares();
    }
  }

  void close() {
    if (granted && !leaked) {
      memory.releaseShares();
    }
    if (granted) {
      memory.removeLease(sinkTask.getSinkId());
    }
    if (lease != null) {
      lease.close();
    }
  }
}
