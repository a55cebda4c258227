package io.epochlog.coordinator.state.external;

import static io.epochlog.coordinator.state.Refusals.require;

import com.google.protobuf.ByteString;
import io.epochlog.coordinator.proto.KeyMappingRecord;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.sink.StartingPoints;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.ExternalCheckpoint;
import io.epochlog.rpc.proto.KeyMapping;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.TruncationPoints;
import java.util.BitSet;

/**
 * Records how the writers of an outside engine map keys to vnodes.
 *
 * <p>A mapping is <i>proven</i> if it gives each key one vnode. Each change of the mapping needs an
 * order barrier, and sinks must check the key order of unproven epochs themselves. A sharded or
 * coordinated sink can do neither, so it needs one proven mapping, unless that is <i>trusted</i>.
 */
public final class KeyMappings {
  private static final String PROOF_ADVICE =
      "commit rows from an embedded application that takes its vnodes from LogClient.createVnodeMapper(), or from a Flink job that selects exactly the key columns or uses withUncheckedKeySelector()";

  private final KeyMappingRecord.Builder record;

  KeyMappings(KeyMappingRecord stored) {
    record = stored.toBuilder();
  }

  KeyMappingRecord toRecord() {
    return record.build();
  }

  long getLastUnprovenEpoch() {
    return record.getLastUnprovenEpoch();
  }

  /** Refuses a sharded or coordinated sink if a key may have two vnodes after {@code start}. */
  public void checkFixedVnodes(LogState log, TruncationPoints start, SinkSpec sink) {
    require(
        hasFixedMapping(log),
        ErrorCode.FAILED_PRECONDITION,
        "sink %s is sharded or coordinated and needs each key in one vnode, which the writers of job %s do not prove; use a sink with one shard, or first %s",
        sink.getName(),
        log.getSpec().getName(),
        PROOF_ADVICE);
    require(
        !StartingPoints.mayPrecedeRows(log, start, record.getLastEpochWithOtherVnodes()),
        ErrorCode.FAILED_PRECONDITION,
        "sink %s is sharded or coordinated and needs each key in one vnode, but keys may have other vnodes through epoch %d; add it with sink add --from latest",
        sink.getName(),
        record.getLastEpochWithOtherVnodes());
  }

  /** Returns the last epoch in which keys may have had other vnodes than in later ones, or 0. */
  public long getLastEpochWithOtherVnodes() {
    return record.getLastEpochWithOtherVnodes();
  }

  /** Refuses {@code checkpoint} if neither its writers nor {@code sink} check key order. */
  void checkProvenCheckpoint(ExternalCheckpoint checkpoint, SinkSpec sink) {
    require(
        !sink.getLacksKeyOrderCheck()
            || isExempt(checkpoint)
            || isFixed(checkpoint.getKeyMapping()),
        ErrorCode.FAILED_PRECONDITION,
        "sink %s needs key order and does not implement KeyOrderCheckingSink, but epoch %d may give a key two vnodes; restore the last checkpoint, and %s",
        sink.getName(),
        checkpoint.getId().getEpoch(),
        PROOF_ADVICE);
  }

  /** Refuses a sink that cannot check key order if an unproven epoch may follow {@code start}. */
  public void checkProvenStart(LogState log, TruncationPoints start, SinkSpec sink) {
    if (!sink.getLacksKeyOrderCheck()) {
      return;
    }
    // A trusted epoch raises only the first of these.
    long lastUncheckedEpoch =
        Math.min(record.getLastUnprovenEpoch(), record.getLastEpochWithOtherVnodes());
    require(
        hasFixedMapping(log) && !StartingPoints.mayPrecedeRows(log, start, lastUncheckedEpoch),
        ErrorCode.FAILED_PRECONDITION,
        "sink %s needs key order and does not implement KeyOrderCheckingSink, but the writers of job %s may have given a key two vnodes; %s, and then use sink add --from latest",
        sink.getName(),
        log.getSpec().getName(),
        PROOF_ADVICE);
  }

  /** Returns whether the last epoch and all prepared ones share a proven or trusted mapping. */
  private boolean hasFixedMapping(LogState log) {
    return record.getLastMovingEpoch() <= log.getCommittedEpoch().value()
        && (record.getIsExempt() || !record.hasMapping() || isFixed(record.getMapping()));
  }

  /** Returns whether a sharded or coordinated sink could not follow {@code checkpoint}. */
  boolean mayMoveKeys(ExternalCheckpoint checkpoint) {
    if (changesKeyGroupCount(checkpoint)) {
      return true;
    }
    KeyMapping current = record.getMapping();
    boolean hasFlinkFormula = areBothFromFlink(checkpoint) && !current.getFunctions().isEmpty();
    if (checkpoint.getKeyMapping().getIsTrusted() || (isExempt(checkpoint) && !hasFlinkFormula)) {
      return false;
    }
    return !isProven(
        isProven(current) && !current.getIsTrusted()
            ? intersectMappings(checkpoint)
            : checkpoint.getKeyMapping());
  }

  /**
   * Returns whether {@code checkpoint} only has other writer ranges, on which no key's vnode has
   * depended. A later unproven epoch changes the mapping, and so gets a barrier of its own.
   */
  boolean isProvenAcrossRanges(ExternalCheckpoint checkpoint) {
    return checkpoint.getHasOnlyNewRanges() && isProven(intersectMappings(checkpoint));
  }

  /** Returns the advice for a {@code checkpoint} that {@link #mayMoveKeys}. */
  String describeRemedy(ExternalCheckpoint checkpoint) {
    if (changesKeyGroupCount(checkpoint)) {
      return areBothFromFlink(checkpoint)
          ? "set the sink's maximum parallelism to %d, or submit a new job with new tables"
              .formatted(record.getMapping().getKeyGroupCount())
          : "a change between Flink and embedded writers needs a new job with new tables";
    }
    return checkpoint.getKeyMapping().getKeyGroupCount() == 0
        ? "restore the last checkpoint and write each row to the vnode that LogClient.createVnodeMapper() gives its key"
        : "keep the former key selector, or submit a new job with new tables. If it is unchanged, use withUncheckedKeySelector()";
  }

  void recordPrepared(ExternalCheckpoint checkpoint) {
    if (mayMoveKeys(checkpoint)) {
      record.setLastMovingEpoch(
          Math.max(record.getLastMovingEpoch(), checkpoint.getId().getEpoch()));
    }
  }

  boolean hasUnrecordedMapping() {
    return record.getIsExempt();
  }

  /** Exempts a log that has epochs from before its mappings were recorded. */
  void markExempt() {
    record.setIsExempt(true);
  }

  /**
   * Records the mapping of the next epoch, and returns whether an order barrier must precede it.
   *
   * @param requiresKeyOrder whether any sink does. The Flink sink of release 0.3.0 sends no
   *     mapping, and then checks its key selector.
   */
  boolean recordCommit(ExternalCheckpoint checkpoint, boolean hasRows, boolean requiresKeyOrder) {
    if (!hasRows && isProven(checkpoint.getKeyMapping())) {
      // Every function matches an epoch without rows, so its proof is no evidence.
      return false;
    }
    long epoch = checkpoint.getId().getEpoch();
    KeyMapping next =
        checkpoint.hasKeyMapping()
            ? checkpoint.getKeyMapping()
            : KeyMapping.newBuilder()
                .setHasComparedKeys(checkpoint.getRunId() != 0 && requiresKeyOrder)
                .build();
    if (mayMoveKeys(checkpoint)) {
      record.setLastEpochWithOtherVnodes(isProven(next) ? epoch - 1 : epoch);
    }
    if (!isProven(next)) {
      record.setLastUnprovenEpoch(epoch);
    }
    KeyMapping current = record.getMapping();
    KeyMapping common = intersectMappings(checkpoint);
    boolean staysUnproven = record.hasMapping() && !isProven(current) && !isProven(next);
    record.setIsExempt(isExempt(checkpoint));
    record.setMapping(isProven(common) ? common : next).setChainId(checkpoint.getChainId());
    return !isProven(common) && !staysUnproven;
  }

  /** A log that an earlier release has written may have a sharded sink beside any mapping. */
  private boolean isExempt(ExternalCheckpoint checkpoint) {
    return record.getIsExempt() || !checkpoint.hasKeyMapping();
  }

  /** Another count moves keys whatever the selector. In an exempt log, 0 may mean unknown. */
  private boolean changesKeyGroupCount(ExternalCheckpoint checkpoint) {
    return record.hasMapping()
        && record.getMapping().getKeyGroupCount() != checkpoint.getKeyMapping().getKeyGroupCount()
        && (!isExempt(checkpoint) || areBothFromFlink(checkpoint));
  }

  /** Returns whether the recorded mapping and that of {@code checkpoint} have key groups. */
  private boolean areBothFromFlink(ExternalCheckpoint checkpoint) {
    return record.getMapping().getKeyGroupCount() > 0
        && checkpoint.getKeyMapping().getKeyGroupCount() > 0;
  }

  /**
   * Returns the proofs that cover the recorded rows and those of {@code checkpoint}. Only the state
   * of the same chain has the earlier keys to compare with.
   */
  private KeyMapping intersectMappings(ExternalCheckpoint checkpoint) {
    KeyMapping earlier = record.getMapping();
    KeyMapping later = checkpoint.getKeyMapping();
    if (earlier.getKeyGroupCount() != later.getKeyGroupCount()) {
      return KeyMapping.getDefaultInstance();
    }
    BitSet functions = BitSet.valueOf(earlier.getFunctions().toByteArray());
    functions.and(BitSet.valueOf(later.getFunctions().toByteArray()));
    return later.toBuilder()
        .setFunctions(ByteString.copyFrom(functions.toByteArray()))
        .setHasComparedKeys(
            earlier.getHasComparedKeys()
                && later.getHasComparedKeys()
                && record.getChainId() == checkpoint.getChainId())
        .build();
  }

  private static boolean isProven(KeyMapping mapping) {
    return mapping.getHasComparedKeys() || !mapping.getFunctions().isEmpty();
  }

  private static boolean isFixed(KeyMapping mapping) {
    return isProven(mapping) || mapping.getIsTrusted();
  }
}
