package io.epochlog.coordinator.state;

import static io.epochlog.coordinator.state.Refusals.require;

import com.google.common.collect.Iterables;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.coordinator.state.sink.StartingPoints;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.proto.CheckpointRecord;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.TruncationPoints;
import java.util.List;

/**
 * Keeps the order of a key that the source moves to another split. An order barrier is an epoch
 * after which that may happen. A sink that requires key order reads past it only once all its
 * vnodes have committed it.
 */
public final class OrderBarriers {
  private static final String KEY_ORDER = "KEY_ORDER";

  /** See {@code SourceFactory.ORDER_BARRIER_KEY}. */
  private static final String BARRIER_OPTION = "order_barrier_offsets";

  private OrderBarriers() {}

  /** Returns the last epoch that the sink tasks of {@code sink} may read now. */
  public static long getLastReadableEpoch(LogState log, SinkState sink) {
    List<Long> barriers = log.getSpec().getOrderBarrierEpochsList();
    long headEpoch = log.getCommittedEpoch().value();
    if (barriers.isEmpty()
        || !waitsAtBarriers(sink.getSpec())
        || ignoresBarriers(log, sink.getSpec())) {
      return headEpoch;
    }
    VnodeRange vnodes = log.getAllVnodes();
    // A vnode that is not verified may still rewind as far as its released point.
    long heldEpoch =
        sink.getClaims().isVerified(vnodes)
            ? sink.getTruncatedEpoch(vnodes).value()
            : sink.getReleasedEpoch(vnodes).value();
    return barriers.stream().filter(epoch -> epoch > heldEpoch).findFirst().orElse(headEpoch);
  }

  /**
   * Returns the sum of sequences below which a store lacks rows before a retained barrier that the
   * sink tasks of {@code sink} may have read past, or 0 without such a barrier.
   */
  public static long computeMinSequenceSum(LogState log, SinkState sink) {
    List<Long> barriers = log.getSpec().getOrderBarrierEpochsList();
    if (barriers.isEmpty()
        || !waitsAtBarriers(sink.getSpec())
        || sink.getSpec().getShardCount() > 1) {
      return 0;
    }
    long releasedEpoch = sink.getReleasedEpoch(log.getAllVnodes()).value();
    long truncatedEpoch = sink.getTruncatedEpoch(log.getAllVnodes()).value();
    long rowCount =
        barriers.stream()
            .filter(epoch -> epoch > releasedEpoch && epoch <= truncatedEpoch)
            .max(Long::compare)
            .map(epoch -> countRowsThrough(log, new Epoch(epoch)))
            .orElse(0L);
    return Math.min(rowCount, sink.getTruncated().getTotalRows());
  }

  /** The result is too high if the history has evicted checkpoints after {@code epoch}. */
  private static long countRowsThrough(LogState log, Epoch epoch) {
    return log.getSaved().getTotalRows()
        - log.getHistory().getRecordsAfter(epoch).stream()
            .mapToLong(CheckpointRecord::getRowCount)
            .sum();
  }

  /** Adds the last checkpoint of {@code log} to the barriers in {@code spec}. */
  @StateMachineOnly
  public static void addBarrier(LogState log, JobSpec.Builder spec, List<SinkSpec> updatedSinks) {
    for (SinkSpec sink :
        Iterables.concat(Iterables.transform(log.getSinks(), SinkState::getSpec), updatedSinks)) {
      require(
          !requiresFixedVnodes(sink),
          ErrorCode.FAILED_PRECONDITION,
          "keys would move between splits, which sink %s cannot follow because it is sharded or coordinated; replace it first with a sink of one shard, using sink add --replace",
          sink.getName());
    }
    appendBarrier(log, spec);
  }

  /**
   * Adds the last checkpoint of {@code log} to its barriers, before the first epoch of an outside
   * engine that may map keys to other vnodes than its predecessor.
   */
  @StateMachineOnly
  public static void addExternalBarrier(LogState log) {
    if (log.getCommittedEpoch().value() > 0) {
      JobSpec.Builder spec = log.getSpec().toBuilder();
      appendBarrier(log, spec);
      log.setSpec(spec.build());
    }
  }

  /** If the source's splits have ended only to request a barrier, adds it and reopens the input. */
  static void passRequestedBarrier(LogState log) {
    JobSpec.Builder spec = log.getSpec().toBuilder();
    int optionIndex =
        Iterables.indexOf(
            spec.getSource().getConnector().getOptionsList(),
            option -> option.getKey().equals(BARRIER_OPTION) && option.getValuesCount() > 0);
    if (optionIndex < 0) {
      return;
    }
    spec.getSourceBuilder().getConnectorBuilder().removeOptions(optionIndex);
    if (spec.getOrderBarrierEpochsCount() == 0) {
      spec.setHistoryEndEpoch(log.getCommittedEpoch().value());
    }
    appendBarrier(log, spec);
    log.setSpec(spec.build());
    log.reopenInput();
  }

  private static void appendBarrier(LogState log, JobSpec.Builder spec) {
    long releasedEpoch = log.getReleasedEpoch(log.getAllVnodes()).value();
    List<Long> retained =
        spec.getOrderBarrierEpochsList().stream().filter(epoch -> epoch > releasedEpoch).toList();
    spec.clearOrderBarrierEpochs()
        .addAllOrderBarrierEpochs(retained)
        .addOrderBarrierEpochs(log.getCommittedEpoch().value());
  }

  /** Refuses a new sink that would start before a barrier that it cannot pass. */
  @StateMachineOnly
  public static void checkStart(LogState log, TruncationPoints start, SinkSpec sink) {
    if (ignoresBarriers(log, sink)) {
      return;
    }
    for (long epoch : log.getSpec().getOrderBarrierEpochsList()) {
      require(
          !requiresFixedVnodes(sink)
              || epoch == log.getSpec().getHistoryEndEpoch()
              || !StartingPoints.mayPrecedeRows(log, start, epoch),
          ErrorCode.FAILED_PRECONDITION,
          "sink %s needs each key in one split, but keys moved between splits after epoch %d; choose a later position with sink add --from",
          sink.getName(),
          epoch);
    }
  }

  /** Refuses an update after which {@code current} could not pass a barrier that it retains. */
  @StateMachineOnly
  public static void checkUpdate(LogState log, SinkState current, SinkSpec next) {
    if (current.getSpec().getInputRequirementsCount() > 0
        && !requiresFixedVnodes(current.getSpec())) {
      checkStart(log, current.getReleasedPoints(log.getAllVnodes()), next);
    }
  }

  /** A sink that was stored without its requirements may require key order. */
  private static boolean waitsAtBarriers(SinkSpec sink) {
    List<String> requirements = sink.getInputRequirementsList();
    return !sink.getCoordinated() && (requirements.isEmpty() || requirements.contains(KEY_ORDER));
  }

  /**
   * An outside engine's barrier marks each start without state, at which keys rarely move. A sink
   * that could not follow them gains nothing from it.
   */
  private static boolean ignoresBarriers(LogState log, SinkSpec sink) {
    return !log.getSpec().hasSource() && requiresFixedVnodes(sink);
  }

  /** A moved key would be in two shards, or twice in one unordered coordinated commit. */
  private static boolean requiresFixedVnodes(SinkSpec sink) {
    return sink.getInputRequirementsList().contains(KEY_ORDER)
        && (sink.getShardCount() > 1 || sink.getCoordinated());
  }
}
