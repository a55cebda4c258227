package io.epochlog.simulation.invariant;

import io.epochlog.coordinator.proto.BlobRecord;
import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.fake.FakeNode;
import io.epochlog.rpc.proto.ReadBlobRequest;
import io.epochlog.rpc.proto.ReadPriority;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.simulation.model.World;
import java.util.HashMap;
import java.util.Map;

/** Blob nodes serve no more historical bytes than were granted, and grants obey a job's ceiling. */
public final class HistoricalReadsObeyBudget extends Invariant {
  /** Unused budget of this age may still be granted. */
  private static final double BURST_SECONDS = 0.11;

  /**
   * The grants since a job's settings last changed, and the largest at the time of the last one.
   */
  private record Window(long startNanos, long grantedBytes, long lastNanos, long largestBytes) {
    static Window createEmpty(long nowNanos) {
      return new Window(nowNanos, 0, nowNanos, 0);
    }

    Window addGrant(long byteCount, long nowNanos) {
      return new Window(
          startNanos,
          grantedBytes + byteCount,
          nowNanos,
          Math.max(byteCount, lastNanos == nowNanos ? largestBytes : 0));
    }

    double getSeconds() {
      return (lastNanos - startNanos) / 1e9;
    }

    /**
     * A grant is never split, so the limit applies to the bytes before the last one. Grants of one
     * instant are answered in any order, so the largest of them counts as the last.
     */
    boolean obeysLimit(long bytesPerSecond) {
      return grantedBytes - largestBytes <= bytesPerSecond * (getSeconds() + BURST_SECONDS);
    }
  }

  private Map<String, Window> windowsByLogId = new HashMap<>();
  private Map<String, Window> previousWindowsByLogId = new HashMap<>();
  private final Map<String, Long> previousLimitsByLogId = new HashMap<>();
  private final Map<String, Long> unspentBytesByLogId = new HashMap<>();

  /** A grant that is answered at this instant may have been decided before the update. */
  private long lastUpdateNanos = Long.MIN_VALUE;

  /** Creates the invariant, for a simulation in which no read is repeated or hedged. */
  public HistoricalReadsObeyBudget(World world) {
    super(world);
  }

  @Override
  public void observeBeforeCommand(Command command) {
    if (command.hasUpdateJob() && world.getCluster().getNanoTime() != lastUpdateNanos) {
      previousLimitsByLogId.clear();
      for (LogState log : world.getMetadata().getLogs()) {
        if (log.getSpec().hasHistoricalReadLimit()) {
          previousLimitsByLogId.put(log.getId().toString(), log.getSpec().getHistoricalReadLimit());
        }
      }
    }
  }

  @Override
  public void observeAppliedCommand(Command command) {
    if (command.hasUpdateJob()) {
      previousWindowsByLogId = windowsByLogId;
      windowsByLogId = new HashMap<>();
      lastUpdateNanos = world.getCluster().getNanoTime();
    }
  }

  @Override
  public void observeResponse(FakeNode server, Request request, Response response) {
    long grantedBytes = response.getAcquireReadBudget().getGrantedBytes();
    if (grantedBytes > 0) {
      String logId = request.getAcquireReadBudget().getSinkTask().getLogId();
      unspentBytesByLogId.merge(logId, grantedBytes, Long::sum);
      checkCeiling(logId, grantedBytes);
    }
    if (request.hasReadBlob()
        && !response.hasError()
        && request.getReadBlob().getPriority() == ReadPriority.HISTORICAL) {
      checkRead(request.getReadBlob());
    }
  }

  /** A read of a blob that the metadata has just deleted has no known job. */
  private void checkRead(ReadBlobRequest read) {
    BlobRecord blob = world.getMetadata().getBlobs().findBlob(read.getBlobId());
    if (blob != null) {
      long readBytes = read.getLengthsList().stream().mapToLong(Integer::longValue).sum();
      long unspentBytes = unspentBytesByLogId.merge(blob.getLogId(), -readBytes, Long::sum);
      require(unspentBytes >= 0, "%d historical bytes were read without budget", -unspentBytes);
    }
  }

  private void checkCeiling(String logId, long grantedBytes) {
    LogState log = world.getMetadata().findLog(logId);
    long nowNanos = world.getCluster().getNanoTime();
    if (log == null
        || !log.getSpec().hasHistoricalReadLimit()
        || (nowNanos == lastUpdateNanos && tryChargePreviousCeiling(logId, grantedBytes))) {
      return;
    }
    Window window =
        windowsByLogId
            .getOrDefault(logId, Window.createEmpty(nowNanos))
            .addGrant(grantedBytes, nowNanos);
    long limit = log.getSpec().getHistoricalReadLimit();
    require(
        window.obeysLimit(limit),
        "%d bytes were granted in %.3f s; the ceiling is %d bytes per second",
        window.grantedBytes - window.largestBytes,
        window.getSeconds(),
        limit);
    windowsByLogId.put(logId, window);
  }

  /** Returns whether the settings from before the last update allow the grant. */
  private boolean tryChargePreviousCeiling(String logId, long grantedBytes) {
    Window window =
        previousWindowsByLogId
            .getOrDefault(logId, Window.createEmpty(lastUpdateNanos))
            .addGrant(grantedBytes, lastUpdateNanos);
    boolean isAllowed =
        window.obeysLimit(previousLimitsByLogId.getOrDefault(logId, Long.MAX_VALUE));
    if (isAllowed) {
      previousWindowsByLogId.put(logId, window);
    }
    return isAllowed;
  }
}
