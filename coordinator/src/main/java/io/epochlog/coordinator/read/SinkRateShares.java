package io.epochlog.coordinator.read;

import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.coordinator.term.DemandShares;
import io.epochlog.coordinator.term.RateShares;
import io.epochlog.coordinator.term.Term;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.proto.SinkTaskState;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Divides a sink's {@code rows_per_second} among its sink tasks. */
final class SinkRateShares {
  private final LogState log;
  private final SinkState sink;
  private final Supplier<List<SinkTaskSession>> sinkTasks;
  private final RateShares<SinkTaskSession> rateShares;

  SinkRateShares(
      Term term, LogState log, SinkState sink, Supplier<List<SinkTaskSession>> sinkTasks) {
    this.log = log;
    this.sink = sink;
    this.sinkTasks = sinkTasks;
    rateShares = new RateShares<>(term, sinkTasks, this::describeDemand);
  }

  double grantRateLimit(SinkTaskSession sinkTask) {
    double rowsPerSecond = (double) sink.getSpec().getRowsPerSecond();
    return rowsPerSecond == 0
        ? 0
        : rowsPerSecond * rateShares.grantFraction(sinkTask, rowsPerSecond);
  }

  /**
   * Weighs a sink task by the rows that it can deliver, so that all catch up together. A second of
   * the rate is shared by sink task, so that the shares are steady at the head.
   */
  private DemandShares.Holder describeDemand(SinkTaskSession sinkTask) {
    VnodeRange range = sinkTask.getRange();
    long backlogRows =
        sinkTask.isWaitingForSink() || sinkTask.getState() == SinkTaskState.SINK_TASK_STOPPED
            ? 0
            : IntStream.range(range.start(), range.end())
                .mapToLong(
                    vnode ->
                        log.getSaved().getSequence(vnode) - sink.getTruncated().getSequence(vnode))
                .sum();
    return new DemandShares.Holder(
        backlogRows + (double) sink.getSpec().getRowsPerSecond() / sinkTasks.get().size(),
        sinkTask.getDemandedRowsPerSecond());
  }
}
