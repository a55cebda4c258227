package io.epochlog.worker.sink;

import io.epochlog.client.connector.ExpiryContext;
import io.epochlog.client.isolation.DeadLetterCounter;
import io.epochlog.rpc.proto.LogTime;
import io.epochlog.rpc.proto.ReportSinkTaskRequest;
import io.epochlog.rpc.proto.TruncationPoints;
import java.time.Instant;
import java.util.Collections;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ExpiryContext} of a sink task. It learns the barrier times of head epochs only, so
 * behind a backlog the committed time advances in steps of the lag.
 */
final class TaskExpiry implements ExpiryContext {
  private final DeadLetterCounter expiredRows;
  private final DeadLetterCounter futureRows;
  private volatile Instant coordinatorTime = Instant.EPOCH;
  private volatile Instant committedTime = Instant.EPOCH;

  /** The time that the sink has to reach next. Confined to the reader loop. */
  private @Nullable LogTime pendingTime;

  TaskExpiry(LongSupplier nanoClock) {
    expiredRows = new DeadLetterCounter(nanoClock);
    futureRows = new DeadLetterCounter(nanoClock);
  }

  /** Records a response's time. {@code committed} is null before the first progress. */
  void recordTime(LogTime time, @Nullable TruncationPoints committed) {
    coordinatorTime = Instant.ofEpochMilli(time.getTimeMs());
    if (pendingTime == null) {
      pendingTime = time;
    } else if (committed != null
        && Collections.min(committed.getEpochsList()) >= pendingTime.getHeadEpoch()) {
      committedTime = Instant.ofEpochMilli(pendingTime.getBarrierTimeMs());
      pendingTime = time;
    }
  }

  void completeReport(ReportSinkTaskRequest.Builder report) {
    expiredRows.findCount().ifPresent(report::setExpiredRows);
    futureRows.findCount().ifPresent(report::setFutureRows);
  }

  @Override
  public Instant getCoordinatorTime() {
    return coordinatorTime;
  }

  @Override
  public Instant getCommittedTime() {
    return committedTime;
  }

  @Override
  public void recordUntimelyRows(long expiredRowCount, long futureRowCount) {
    if (expiredRowCount > 0) {
      expiredRows.recordLetters(expiredRowCount, "");
    }
    if (futureRowCount > 0) {
      futureRows.recordLetters(futureRowCount, "");
    }
  }
}
