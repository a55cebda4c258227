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
  private record Window(long startNanos, long grantedBytes, long lastNanos, long largestBytes) {}

  private final Map<String, Window> windowsByLogId = new HashMap<>();
  private final Map<String, Long> unspentBytesByLogId = new HashMap<>();

  /** A grant that is answered at this instant may have been decided before the update. */
  private long lastUpdateNanos = Long.MIN_VALUE;

  /** Creates the invariant, for a simulation in which no read is repeated or hedged. */
  public HistoricalReadsObeyBudget(World world) {
    super(world);
  }

  @Override
  public void observeAppliedCommand(Command command) {
    if (command.hasUpdateJob()) {
      windowsByLogId.clear();
      lastUpdateNanos = world.getCluster().getNanoTime();
    }
  }

  @Override
  public void observeResponse(FakeNode server, Request request, Response response) {
    long grantedBytes = response.getAcquireReadBudget().getGrantedBytes();
    if (grantedBytes > 0) {
      String logId = request.getAcquireReadBudget().getLane().getLogId();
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

  /**
   * A grant is never split, so the limit applies to the bytes before the last one. Grants of one
   * instant are answered in any order, so the largest of them counts as the last.
   */
  private void checkCeiling(String logId, long grantedBytes) {
    LogState log = world.getMetadata().findLog(logId);
    long nowNanos = world.getCluster().getNanoTime();
    if (log == null || !log.getSpec().hasHistoricalReadLimit() || nowNanos == lastUpdateNanos) {
      return;
    }
    Window window = windowsByLogId.getOrDefault(logId, new Window(nowNanos, 0, nowNanos, 0));
    long totalBytes = window.grantedBytes + grantedBytes;
    long largestBytes =
        Math.max(grantedBytes, window.lastNanos == nowNanos ? window.largestBytes : 0);
    double seconds = (nowNanos - window.startNanos) / 1e9;
    long limit = log.getSpec().getHistoricalReadLimit();
    require(
        totalBytes - largestBytes <= (double) limit * (seconds + BURST_SECONDS),
        "%d bytes were granted in %.3f s; the ceiling is %d bytes per second",
        totalBytes - largestBytes,
        seconds,
        limit);
    windowsByLogId.put(logId, new Window(window.startNanos, totalBytes, nowNanos, largestBytes));
  }
}
