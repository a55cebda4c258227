package io.epochlog.coordinator.state;

import static io.epochlog.coordinator.state.Refusals.require;
import static io.epochlog.rpc.KeyOrderChecks.requiresFixedVnodes;

import com.google.common.collect.Iterables;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.coordinator.state.sink.StartingPoints;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.GroupSharding;
import io.epochlog.rpc.KeyOrderChecks;
import io.epochlog.rpc.proto.CheckpointRecord;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.TruncationPoints;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Keeps the order of a key that the source moves to another split. An order barrier is an epoch
 * after which that may happen. A sink reads past it only once all its vnodes have committed it.
 */
public final class OrderBarriers {

  /** See {@code SourceFactory.ORDER_BARRIER_KEY}. */
  private static final String BARRIER_OPTION = "order_barrier_offsets";

  private OrderBarriers() {}

  /** Returns the last epoch that the sink tasks of {@code sink} may read now. */
  public static long getLastReadableEpoch(LogState log, SinkState sink) {
    // Where the vnode offsets begin, a key changes its vnode within its split, which concerns every
    // sink.
    List<Long> barriers =
        followsMovedKeys(sink.getSpec())
            ? log.getSpec().getOrderBarrierEpochsList()
            : List.of(log.getSpec().getVnodeOffsetEpoch());
    long headEpoch = log.getCommittedEpoch().value();
    if (barriers.isEmpty()
        || barriers.getLast() == 0
        || sink.getSpec().getCoordinated()
        || GroupSharding.isEnabled(sink.getSpec())
        || hasSingleReader(sink)
        || ignoresBarriers(log, sink.getSpec())) {
      return headEpoch;
    }
    VnodeRange vnodes = log.getAllVnodes();
    // A vnode that is not verified may still rewind as far as its released point.
    long heldEpoch =
        sink.getClaims().isVerified(vnodes)
            ? getAwaitedEpoch(sink, vnodes)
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
        || !dependsOnKeyOrder(sink.getSpec())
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

  /** Returns the barriers of {@code log}, from the last one before its retained rows. */
  public static List<Long> listBarriers(LogState log) {
    JobSpec spec = log.getSpec();
    return Stream.concat(
            Stream.of(spec.getReleasedBarrierEpoch()), spec.getOrderBarrierEpochsList().stream())
        .filter(epoch -> epoch > 0)
        .toList();
  }

  /**
   * Starts to record what the sinks' checks of key order need. From feature level 0.4 on, it
   * follows each change of a job's sinks.
   */
  @StateMachineOnly
  public static void prepareChecks(LogState log) {
    // Also without a keyed sink, because one may be added at the retained rows.
    if (!log.getSpec().hasReleasedBarrierEpoch()) {
      log.setSpec(log.getSpec().toBuilder().setReleasedBarrierEpoch(0).build());
    }
    VnodeOffsets.enableIfNeeded(log);
  }

  static void appendBarrier(LogState log, JobSpec.Builder spec) {
    long releasedEpoch = log.getReleasedEpoch(log.getAllVnodes()).value();
    if (spec.hasReleasedBarrierEpoch()) {
      // The rows before the new barrier still follow the dropped one.
      spec.getOrderBarrierEpochsList().stream()
          .filter(epoch -> epoch <= releasedEpoch)
          .max(Long::compare)
          .ifPresent(spec::setReleasedBarrierEpoch);
    }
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
      log.getChains().getKeyMappings().checkFixedVnodes(log, start, sink);
      return;
    }
    log.getChains().getKeyMappings().checkProvenStart(log, start, sink);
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

  /**
   * A sharded sink waits only if its result depends on the order, because one unavailable shard
   * then stalls all.
   */
  private static boolean followsMovedKeys(SinkSpec sink) {
    return sink.getShardCount() <= 1 || dependsOnKeyOrder(sink);
  }

  private static boolean dependsOnKeyOrder(SinkSpec sink) {
    return waitsAtBarriers(sink)
        || (!sink.getCoordinated() && (keepsLatestValues(sink) || mayApplyOutdatedDelete(sink)));
  }

  /** A consumer's reader of all vnodes gets the epochs in order, even if it commits none. */
  private static boolean hasSingleReader(SinkState sink) {
    return sink.getSpec().getConsumer() && sink.getReaders().getPlan().getGroupsCount() == 1;
  }

  /** A sink that was stored without its requirements may require key order. */
  public static boolean waitsAtBarriers(SinkSpec sink) {
    return !sink.getCoordinated()
        && (sink.getInputRequirementsCount() == 0 || KeyOrderChecks.requiresKeyOrder(sink));
  }

  /**
   * An outside engine's barrier marks each start without state, at which keys rarely move. A sink
   * that could not follow them gains nothing from it.
   */
  private static boolean ignoresBarriers(LogState log, SinkSpec sink) {
    return !log.getSpec().hasSource() && requiresFixedVnodes(sink);
  }

  /**
   * Mode increment needs no key order, but keeps the latest value of a column that it does not sum.
   */
  private static boolean keepsLatestValues(SinkSpec sink) {
    return KeyOrderChecks.hasMode(sink, "increment");
  }

  /**
   * Versions select a key's row in any order. But an outdated delete that overtakes a newer row
   * removes the table's other columns and its child rows.
   */
  private static boolean mayApplyOutdatedDelete(SinkSpec sink) {
    return KeyOrderChecks.hasVersionColumn(sink);
  }

  /**
   * A vnode at the end of a replayed version moves only after the others have reached theirs. If
   * that end precedes a barrier and another follows it, the sink has passed that barrier before.
   */
  private static long getAwaitedEpoch(SinkState sink, VnodeRange vnodes) {
    IntStream replaying =
        sink.getSpec().getShardCount() > 1
            ? IntStream.empty()
            : sink.getOptionHistory().streamReplayingVnodes(vnodes);
    return replaying
        .mapToLong(vnode -> sink.getTruncatedEpoch(new VnodeRange(vnode, vnode + 1)).value())
        .min()
        .orElseGet(() -> sink.getTruncatedEpoch(vnodes).value());
  }
}
