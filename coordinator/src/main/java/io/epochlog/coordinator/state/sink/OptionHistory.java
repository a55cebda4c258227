package io.epochlog.coordinator.state.sink;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.epochlog.coordinator.proto.FormerOptionsRecord;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.proto.ClaimReport;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.ReaderAssignment;
import io.epochlog.rpc.proto.SinkSpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The {@link RowOptions} and the schemas under which a sink has committed its retained rows. A
 * store that has lost such rows gets them under the same ones again, one version after another and
 * with all sink tasks of a shard in the same version. Empty below feature level 0.5.
 *
 * <p>A version ends, for each vnode, at the first claim that is accepted after the change. That
 * claim has fenced every commit under the former options, so later options apply to the backlog.
 */
public final class OptionHistory {
  static final long UNKNOWN_END = -1;

  private static final class Version {
    private final int columnCount;
    private final List<String> tableIds;
    private final long[] endSequences;
    private final long endCommandNumber;
    private final TableRestores restores;

    /** The vnodes whose store was found before their end, and has not reached it since. */
    private final BitSet replayingVnodes;

    private SinkSpec spec;

    Version(FormerOptionsRecord stored) {
      spec = stored.getSpec();
      columnCount = stored.getColumnCount();
      tableIds = stored.getTableIdsList();
      endSequences = Longs.toArray(stored.getEndSequencesList());
      endCommandNumber = stored.getEndCommandNumber();
      restores = new TableRestores(stored);
      replayingVnodes = BitSet.valueOf(stored.getReplayingVnodes().toByteArray());
    }

    FormerOptionsRecord toRecord() {
      FormerOptionsRecord.Builder record = FormerOptionsRecord.newBuilder();
      restores.writeTo(record);
      return record
          .setSpec(spec)
          .setColumnCount(columnCount)
          .addAllTableIds(tableIds)
          .addAllEndSequences(Longs.asList(endSequences))
          .setEndCommandNumber(endCommandNumber)
          .setReplayingVnodes(ByteString.copyFrom(replayingVnodes.toByteArray()))
          .build();
    }

    boolean hasNoKnownEnd() {
      return Arrays.stream(endSequences).allMatch(end -> end == UNKNOWN_END);
    }

    boolean isReleased(VnodePositions released) {
      return IntStream.range(0, endSequences.length)
          .allMatch(
              vnode ->
                  endSequences[vnode] != UNKNOWN_END
                      && endSequences[vnode] <= released.getSequence(vnode));
    }
  }

  /** Oldest first. */
  private final List<Version> versions = new ArrayList<>();

  OptionHistory(List<FormerOptionsRecord> stored) {
    stored.forEach(record -> versions.add(new Version(record)));
  }

  List<FormerOptionsRecord> toRecords() {
    return versions.stream().map(Version::toRecord).toList();
  }

  /** Returns whether some vnode gets lost rows under former options or a former schema. */
  public boolean isReplaying() {
    return versions.stream().anyMatch(version -> !version.replayingVnodes.isEmpty());
  }

  /**
   * Gives {@code assignment} the options and the schema of the version that {@code shard} is in.
   */
  void applyVersion(VnodeRange shard, ReaderAssignment.Builder assignment) {
    findReplayedVersion(shard)
        .ifPresent(
            version -> {
              JobSpec job = assignment.getJob();
              assignment
                  .setCurrentConnector(assignment.getSink().getConnector())
                  .setSink(RowOptions.restoreOptions(assignment.getSink(), version.spec))
                  .getJobBuilder()
                  .getSchemaBuilder()
                  .clearColumns()
                  .addAllColumns(job.getSchema().getColumnsList().subList(0, version.columnCount));
            });
  }

  /** Returns where {@code vnodes} end in the version that {@code shard} replays, or nothing. */
  List<Long> listEndSequences(VnodeRange shard, VnodeRange vnodes) {
    return findReplayedVersion(shard)
        .map(version -> Longs.asList(version.endSequences).subList(vnodes.start(), vnodes.end()))
        .orElse(List.of());
  }

  /** Records {@code spec} and the schema of {@code job}, just before one of them is replaced. */
  void recordChange(
      SinkSpec spec, SinkSpec next, JobSpec job, SinkClaims claims, long commandNumber) {
    if (!RowOptions.haveSameOption(spec, next, "key_prefix")) {
      // Each key_prefix has its own progress and timeline, to which no end sequence applies.
      clearVersions();
      return;
    }
    // Without an accepted claim since the previous change, no row was committed under spec.
    if (versions.isEmpty() || !versions.getLast().hasNoKnownEnd()) {
      long[] endSequences = new long[job.getVnodeCount()];
      Arrays.fill(endSequences, UNKNOWN_END);
      versions.add(
          new Version(
              FormerOptionsRecord.newBuilder()
                  .setSpec(spec)
                  .setEndCommandNumber(commandNumber)
                  .setColumnCount(job.getSchema().getColumnsCount())
                  .addAllTableIds(isReplaying() ? List.of() : claims.listTableIds())
                  .addAllShardTableIds(
                      Lists.transform(claims.listShardTableIds(), id -> isReplaying() ? "" : id))
                  .addAllEndSequences(Longs.asList(endSequences))
                  .build()));
    }
  }

  /** Returns the vnodes that are before their end in the version that {@code shard} replays. */
  public IntStream streamReplayingVnodes(VnodeRange shard) {
    return findReplayedVersion(shard).stream()
        .flatMapToInt(version -> version.replayingVnodes.stream())
        .filter(shard::contains);
  }

  /** Returns the version that {@code shard} replays, if any. */
  Optional<FormerOptionsRecord> findReplayedRecord(VnodeRange shard) {
    return findReplayedVersion(shard).map(Version::toRecord);
  }

  /** Returns the versions after which the sink has got another target, oldest first. */
  List<FormerOptionsRecord> listTargetChanges(SinkSpec present) {
    List<FormerOptionsRecord> changes = new ArrayList<>();
    for (int index = 0; index < versions.size(); index++) {
      SinkSpec next = index + 1 < versions.size() ? versions.get(index + 1).spec : present;
      if (!RowOptions.haveSameTarget(versions.get(index).spec, next)) {
        changes.add(versions.get(index).toRecord());
      }
    }
    return changes;
  }

  /** Returns whether {@code present} names another table, in which no claim has been accepted. */
  boolean hasUnclaimedTarget(SinkSpec present) {
    return !versions.isEmpty()
        && versions.getLast().hasNoKnownEnd()
        && !RowOptions.haveSameTarget(versions.getLast().spec, present);
  }

  /**
   * Returns whether the first claim of {@code vnode} since a change of the table is on another
   * system or at another url than the commits to the former table.
   */
  boolean hasChangedTableAndDatabase(int vnode, SinkSpec present, String systemId) {
    return versions.stream()
        .filter(version -> version.endSequences[vnode] == UNKNOWN_END)
        .filter(version -> !RowOptions.haveSameTarget(version.spec, present))
        .anyMatch(
            version ->
                !RowOptions.haveSameOption(version.spec, present, "url")
                    || (!version.tableIds.isEmpty()
                        && version.tableIds.stream()
                            .noneMatch(id -> id.startsWith(systemId + "/"))));
  }

  /** Returns whether {@code claim} has reached the end sequence of a vnode that is replaying. */
  boolean isReplayEndedBy(VnodeRange vnodes, ClaimReport claim) {
    for (Version version : versions) {
      for (int index = 0; index < claim.getNextSequencesCount(); index++) {
        int vnode = vnodes.start() + index;
        if (version.replayingVnodes.get(vnode)
            && claim.getNextSequences(index) >= version.endSequences[vnode]) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Returns whether a bucket of {@code claim} lacks rows that were committed in a former version.
   */
  boolean isBeforeEnd(VnodeRange buckets, ClaimReport claim, long truncatedSequence) {
    for (Version version : versions) {
      for (int index = 0; index < claim.getNextSequencesCount(); index++) {
        long end = version.endSequences[buckets.start() + index];
        if (claim.getNextSequences(index) < (end == UNKNOWN_END ? truncatedSequence : end)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Follows an accepted claim that has found another progress table than the previous one. */
  void recordRestoredProgress(int shardIndex) {
    versions.forEach(version -> version.restores.recordRestore(shardIndex));
  }

  /** Returns whether {@code shard} replays into a table that may have outlived a restore. */
  boolean replaysIntoUnrestoredTable(VnodeRange shard, int shardIndex, ClaimReport claim) {
    return findReplayedVersion(shard)
        .filter(version -> version.restores.mayHaveMissedRestore(shardIndex, formatTableId(claim)))
        .isPresent();
  }

  /** Returns the options with which {@code shard} is assigned. */
  SinkSpec getAssignedSpec(VnodeRange shard, SinkSpec present) {
    return findReplayedVersion(shard).map(version -> version.spec).orElse(present);
  }

  /**
   * Follows {@link #recordClaim} of a claim with the options {@code claimed}. A table that has
   * missed a restore stays marked for the replay into it, unless {@code isTrusted}.
   */
  void recordTableId(int shardIndex, SinkSpec claimed, ClaimReport claim, boolean isTrusted) {
    String tableId = formatTableId(claim);
    versions.stream()
        .filter(version -> RowOptions.haveSameTarget(version.spec, claimed))
        .filter(
            version ->
                isTrusted
                    || version.replayingVnodes.isEmpty()
                    || !version.restores.hasMissedRestore(shardIndex, tableId))
        .forEach(version -> version.restores.recordMatch(shardIndex, tableId));
  }

  void clearVersions() {
    versions.clear();
  }

  /** Returns whether {@link #recordClaim} would change an end or a replay. */
  boolean isChangedBy(VnodeRange vnodes, ClaimReport claim) {
    for (Version version : versions) {
      for (int index = 0; index < claim.getNextSequencesCount(); index++) {
        long end = version.endSequences[vnodes.start() + index];
        if (end == UNKNOWN_END
            || version.replayingVnodes.get(vnodes.start() + index)
                != (claim.getNextSequences(index) < end)) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Follows an accepted claim, before it rewinds {@code committed}.
   *
   * @return whether {@code shard} is now in another version
   */
  boolean recordClaim(
      VnodeRange shard,
      VnodeRange vnodes,
      ClaimReport claim,
      SinkSpec present,
      VnodePositions committed) {
    Optional<Version> previous = findReplayedVersion(shard);
    if (previous.isEmpty()) {
      followRename(formatTableId(claim), present);
    }
    for (Version version : versions) {
      for (int index = 0; index < claim.getNextSequencesCount(); index++) {
        int vnode = vnodes.start() + index;
        long sequence = claim.getNextSequences(index);
        if (version.endSequences[vnode] == UNKNOWN_END) {
          version.endSequences[vnode] = Math.max(sequence, committed.getSequence(vnode));
        }
        version.replayingVnodes.set(vnode, sequence < version.endSequences[vnode]);
      }
    }
    return !previous.equals(findReplayedVersion(shard));
  }

  /**
   * Follows a truncation of {@code vnodes}, and forgets the versions without retained rows.
   *
   * @return whether {@code shard} is now in another version
   */
  boolean recordTruncation(
      VnodeRange shard, VnodeRange vnodes, VnodePositions committed, VnodePositions released) {
    Optional<Version> previous = findReplayedVersion(shard);
    if (previous.isPresent()) {
      for (Version version : versions) {
        IntStream.range(vnodes.start(), vnodes.end())
            .filter(vnode -> committed.getSequence(vnode) >= version.endSequences[vnode])
            .forEach(version.replayingVnodes::clear);
      }
    }
    versions.removeIf(version -> version.replayingVnodes.isEmpty() && version.isReleased(released));
    return !previous.equals(findReplayedVersion(shard));
  }

  boolean isEmpty() {
    return versions.isEmpty();
  }

  /** A table that has kept its id under the name in {@code present} is the same target. */
  private void followRename(String tableId, SinkSpec present) {
    List<SinkSpec> renamed =
        versions.stream()
            .filter(version -> version.tableIds.contains(tableId))
            .map(version -> version.spec)
            .toList();
    for (Version version : versions) {
      if (renamed.stream().anyMatch(spec -> RowOptions.haveSameTarget(spec, version.spec))) {
        version.spec = RowOptions.copyTarget(version.spec, present);
      }
    }
  }

  private static String formatTableId(ClaimReport claim) {
    return claim.getStore().getSystemId() + "/" + claim.getStore().getTableId();
  }

  private Optional<Version> findReplayedVersion(VnodeRange shard) {
    return versions.stream()
        .filter(version -> shard.contains(version.replayingVnodes.nextSetBit(shard.start())))
        .findFirst();
  }
}
