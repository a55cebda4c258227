package io.epochlog.coordinator.state.sink;

import static io.epochlog.coordinator.state.Refusals.require;

import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.OrderBarriers;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.GroupSharding;
import io.epochlog.rpc.proto.ClaimReport;
import io.epochlog.rpc.proto.ClaimVerdict;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.FormerSinkMessage;
import io.epochlog.rpc.proto.RewindSinkRequest;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.StoreIdentityMessage;
import java.util.Collections;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * Compares what one sink task found in a sink's store with the log, and decides whether the sink
 * task may write. A store that is behind its truncation points rewinds by itself only if rows and
 * progress provably went back together, which a higher timeline of the same system shows.
 */
public final class ClaimReview {
  /** The recorded timeline id once two servers have shown the same timeline. No server has it. */
  private static final String AMBIGUOUS_TIMELINE_ID = "ambiguous";

  private final LogState log;
  private final SinkState sink;
  private final SinkClaims claims;
  private final VnodeRange vnodes;
  private final ClaimReport claim;
  private final FeatureLevel level;

  private final StoreIdentityMessage recorded;
  private final StoreIdentityMessage found;
  private final RewindSinkRequest rewind;
  private final ClaimVerdict verdict;

  /** Reviews {@code claim} against the current state, which it does not change. */
  public ClaimReview(LogState log, SinkState sink, VnodeRange vnodes, ClaimReport claim) {
    this(log, sink, vnodes, claim, FeatureLevel.LATEST);
  }

  /** Reviews a replicated claim by the rules that every member of {@code level} knows. */
  ClaimReview(
      LogState log, SinkState sink, VnodeRange vnodes, ClaimReport claim, FeatureLevel level) {
    require(
        claim.getNextSequencesCount() == 0 || claim.getNextSequencesCount() == vnodes.getSize(),
        ErrorCode.INVALID_ARGUMENT,
        "the claim of vnodes %s has %d sequences",
        vnodes,
        claim.getNextSequencesCount());
    this.log = log;
    this.sink = sink;
    this.vnodes = vnodes;
    this.claim = claim;
    this.level = level;
    claims = sink.getClaims();
    recorded = claims.getStore(vnodes);
    found = claim.getStore();
    rewind = claims.getPendingRewind(vnodes);
    verdict = computeVerdict();
  }

  public ClaimVerdict getVerdict() {
    return verdict;
  }

  /** Returns whether the claim shows that a standby has replaced the shard's store. */
  public boolean isFailover() {
    return isSameSystem() && found.getTimeline() > recorded.getTimeline();
  }

  /**
   * Returns whether the claim is accepted after a contradiction or a requested rewind. The store
   * may have got any of its rows just before.
   */
  public boolean restartsRetention() {
    return verdict.hasAccepted()
        && hasProgress()
        && (claims.hasContradiction(vnodes) || claims.isRewindRequested(vnodes));
  }

  /** Returns whether the claim must be replicated before the sink task gets a verdict. */
  public boolean changesState(FeatureLevel clusterLevel) {
    if (verdict.hasStopReason() && !clusterLevel.isAtLeast(FeatureLevel.V0_5)) {
      // Members know fewer stops at that level, and may apply the claim as an accepted one.
      ClaimReview applied = new ClaimReview(log, sink, vnodes, claim, clusterLevel);
      return !applied.verdict.hasAccepted() && applied.changesState();
    }
    return changesState();
  }

  private boolean changesState() {
    if (verdict.hasAccepted() && !hasProgress()) {
      return !claims.isClaimed(vnodes);
    }
    if (verdict.hasAccepted()) {
      return !claims.isAccepted(vnodes)
          || (isIdentified() && !found.equals(recorded))
          || sink.getOptionHistory().isChangedBy(vnodes, claim);
    }
    return isFailover()
        || needsSequenceLimit()
        || (verdict.hasStopReason() && (!claims.isContradicted(vnodes) || revealsSibling()));
  }

  void applyClaim() {
    if (isFailover()) {
      if (level.isAtLeast(FeatureLevel.V0_5)) {
        claims.recordPromotion(vnodes);
      }
      // A standby with the sink's progress has the primary's table ids. Other ids show a restore,
      // which the failover does not explain, so the recorded ones stay for the next claim.
      boolean mayPrecedeTables = claim.getProgressMissing() || sink.getCommittedRowCount() == 0;
      if (claim.getRowsWithoutProgress()) {
        // The vnodes stay claimed, so their progress stays missing until --trust-target.
        claims.setStore(vnodes, copyFoundTimeline());
      } else if (!mayPrecedeTables
          && hasOnlyInheritedProgress()
          && !isReplaced(StoreIdentityMessage::getTableId)) {
        // The standby may precede this sink's own progress table. If it precedes a restore too,
        // both ids differ.
        claims.recordFailover(
            vnodes, copyFoundTimeline().toBuilder().setProgressId(found.getProgressId()).build());
      } else {
        claims.recordFailover(vnodes, mayPrecedeTables ? found : copyFoundTimeline());
      }
      // This fences the sink tasks that still write to the previous primary, and their reports.
      sink.getReaders().endGeneration();
    } else if (verdict.hasStopReason()) {
      claims.recordContradiction(vnodes);
      if (needsSequenceLimit()) {
        claims.limitSequences(vnodes, sink.listStoredSequences(log.getSaved(), vnodes));
      }
      if (findReplacement().isPresent()) {
        claims.cancelFailover(vnodes);
      }
      if (revealsSibling()) {
        // Neither server shows which was promoted last, so the recorded one is refused too.
        claims.setStore(vnodes, recorded.toBuilder().setTimelineId(AMBIGUOUS_TIMELINE_ID).build());
        sink.getReaders().endGeneration();
      }
    } else if (verdict.hasAccepted()) {
      acceptClaim();
    }
  }

  private StoreIdentityMessage copyFoundTimeline() {
    return recorded.toBuilder()
        .setTimeline(found.getTimeline())
        .setTimelineId(found.getTimelineId())
        .build();
  }

  private boolean hasOnlyInheritedProgress() {
    return claim.getNextSequencesCount() > 0
        && IntStream.range(vnodes.start(), vnodes.end())
            .allMatch(
                vnode -> sink.isInherited(vnode, claim.getNextSequences(vnode - vnodes.start())));
  }

  private ClaimVerdict computeVerdict() {
    ClaimVerdict.Builder result = ClaimVerdict.newBuilder().setRecordedStore(recorded);
    if (isFailover()) {
      return result
          .setRetryReason("the target has failed over to timeline " + found.getTimeline())
          .build();
    }
    if (isSameSystem()
        && found.getTimeline() < recorded.getTimeline()
        && !claims.mayReturnToFormerPrimary(vnodes)) {
      return result
          .setRetryReason(
              ("the target is on timeline %d, but a standby has replaced it with timeline %d; connect"
                      + " to that server, or to return to this one run: %s --trust-target")
                  .formatted(found.getTimeline(), recorded.getTimeline(), formatCommand()))
          .build();
    }
    Optional<String> contradiction =
        findReplacement()
            .or(this::findAmbiguousTimeline)
            .or(this::findRowsOfLostCheckpoints)
            .or(this::findLostCommits)
            .or(this::findReplayOfBuckets)
            .or(this::findUnorderedRewind)
            .or(this::findReplayInAnotherDatabase)
            .or(this::findReplayWithAnotherProgressTable)
            .or(this::findReplayIntoUnrestoredTable);
    if (contradiction.isPresent()) {
      return result.setStopReason(contradiction.get()).build();
    }
    if (mayOvertakeLostRows()) {
      return result
          .setRetryReason(
              "the sink has lost commits of other vnodes, which may have earlier rows of the same keys; if its rows and its progress were restored together, run: "
                  + formatCommand())
          .build();
    }
    boolean hasGap = streamVnodesBehind(sink.getRetention().getReleased()).findAny().isPresent();
    if (hasBuckets()) {
      VnodeRange all = log.getAllVnodes();
      return hasGap
          ? result
              .setSkipTo(GroupSharding.convertPoints(sink.getReleasedPoints(all), vnodes))
              .build()
          : result.setAccepted(sink.getTruncationPoints(all)).build();
    }
    return hasGap
        ? result.setSkipTo(sink.getReleasedPoints(vnodes)).build()
        : result
            .setAccepted(sink.getTruncationPoints(vnodes))
            .addAllEndSequences(
                sink.getOptionHistory().listEndSequences(claims.getShardRange(vnodes), vnodes))
            .build();
  }

  /** A rewind or a failover starts new sink tasks, and their polls end at the barrier instead. */
  private boolean mayOvertakeLostRows() {
    return claim.hasSequenceSum()
        && claim.getSequenceSum() < computeMinSequenceSum()
        && IntStream.range(vnodes.start(), vnodes.end())
            .noneMatch(vnode -> claims.isRewindRequested(vnode) || claims.hasFailedOver(vnode));
  }

  /** Release 0.4.0 has such a sum only for a sink that requires key order. */
  private long computeMinSequenceSum() {
    return level.isAtLeast(FeatureLevel.V0_5) || OrderBarriers.waitsAtBarriers(sink.getSpec())
        ? OrderBarriers.computeMinSequenceSum(log, sink)
        : 0;
  }

  /** Finds evidence that the store's rows and its progress are from different times. */
  private Optional<String> findReplacement() {
    if (claim.getProgressMissing()) {
      return Optional.of(
          ("the sink's progress is missing: it was stored for vnodes %s, so rows could be written"
                  + " twice; restore the progress together with the rows%s, or if the target has none of"
                  + " this sink's rows%s, run: %s --trust-target")
              .formatted(
                  vnodes,
                  inheritsProgress()
                      ? " (after a backup from before sink add --replace, drop every progress table that it lacks)"
                      : "",
                  describeReplacedRows(),
                  formatCommand()));
    }
    boolean hasNewTable = isReplaced(StoreIdentityMessage::getTableId);
    if (hasNewTable == isReplaced(StoreIdentityMessage::getProgressId)
        || rewind.getTrustTarget()
        || (hasNewTable && sink.getCommittedRowCount() == 0)) {
      return Optional.empty();
    }
    String problem =
        hasNewTable
            ? "table %s was replaced and its progress table was not, so committed rows could be missing"
                .formatted(found.getTableName())
            : "the progress table was replaced and table %s was not, so rows could be written twice"
                .formatted(found.getTableName());
    return Optional.of(
        "%s; restore both from one backup%s and run: %s; if the rows match the progress, add --trust-target"
            .formatted(
                problem,
                hasNewTable && inheritsProgress()
                    ? " (if that is from before sink add --replace, drop the new progress table, or if other sinks use it, delete the rows of sink_id %s and add --trust-target)"
                        .formatted(sink.getId())
                    : "",
                formatCommand()));
  }

  /** Continues the condition under which missing progress may be trusted. */
  private String describeReplacedRows() {
    if (inheritsProgress()) {
      return " and none of the sinks that it has replaced";
    }
    return sink.getReplacedSinks().isEmpty()
        ? ""
        : " (a rewind delivers no row of the sinks that it has replaced, so a backup from before their last commit leaves a gap)";
  }

  private boolean inheritsProgress() {
    return sink.getReplacedSinks().stream().anyMatch(FormerSinkMessage::getProgressInherited);
  }

  private Optional<String> findAmbiguousTimeline() {
    if (!isUnconfirmedSibling()) {
      return Optional.empty();
    }
    return Optional.of(
        ("two servers were each promoted to timeline %d, and neither shows which is the primary; stop the"
                + " former primary or remove it from the sink's url, and then run: %s")
            .formatted(found.getTimeline(), formatCommand()));
  }

  /** The log reuses the epochs and sequences of lost checkpoints, so later it cannot tell. */
  private Optional<String> findRowsOfLostCheckpoints() {
    return findRowsBeyond(claims::getSequenceLimit).or(this::findRowsBeyondLog);
  }

  /** After a restore of the whole cluster, only such a claim shows that checkpoints were lost. */
  private Optional<String> findRowsBeyondLog() {
    return level.isAtLeast(FeatureLevel.V0_5)
        ? findRowsBeyond(vnode -> sink.getStoredSequence(log.getSaved(), vnode))
        : Optional.empty();
  }

  private boolean needsSequenceLimit() {
    return verdict.hasStopReason()
        && findRowsBeyond(claims::getSequenceLimit).isEmpty()
        && findRowsBeyondLog().isPresent();
  }

  private Optional<String> findRowsBeyond(IntToLongFunction limitByVnode) {
    String message =
        "the sink is ahead of the log: %s after it had lost checkpoints; restore the sink's rows and progress from one backup that is not later than that";
    if (claim.hasTableRowCount()) {
      // The claims of a table cover all vnodes, so all have a limit or none.
      if (limitByVnode.applyAsLong(0) == Long.MAX_VALUE) {
        return Optional.empty();
      }
      long maxRowCount =
          IntStream.range(vnodes.start(), vnodes.end()).mapToLong(limitByVnode).sum()
              - sink.getStartingRowCount();
      return claim.getTableRowCount() <= maxRowCount
          ? Optional.empty()
          : Optional.of(
              message.formatted(
                  "the table holds %d rows of this sink, but the log had %d"
                      .formatted(claim.getTableRowCount(), maxRowCount)));
    }
    for (int index = 0; index < claim.getNextSequencesCount(); index++) {
      int vnode = vnodes.start() + index;
      if (claim.getNextSequences(index) > limitByVnode.applyAsLong(vnode)) {
        return Optional.of(
            message.formatted(
                "vnode %d is at sequence %d, but the log ended at sequence %d"
                    .formatted(
                        vnode, claim.getNextSequences(index), limitByVnode.applyAsLong(vnode))));
      }
    }
    return Optional.empty();
  }

  private Optional<String> findLostCommits() {
    OptionalInt unexplained =
        streamVnodesBehind(sink.getCommitted())
            .filter(
                vnode ->
                    !claims.isRewindRequested(vnode)
                        && !(claims.hasFailedOver(vnode) && isSameSystem()))
            .findFirst();
    if (unexplained.isPresent()) {
      return Optional.of(
          ("the sink is behind the truncation point: %s were committed; if its rows and its"
                  + " progress were restored together, run: %s")
              .formatted(
                  describeDistance(unexplained.getAsInt(), sink.getCommitted()), formatCommand()));
    }
    VnodePositions released = sink.getRetention().getReleased();
    OptionalInt expired = streamVnodesBehind(released).findFirst();
    if (expired.isEmpty() || rewind.getAcceptGap()) {
      return Optional.empty();
    }
    return Optional.of(
        ("the sink is behind the retained rows: %s were released; restore a later state, or to"
                + " continue without the missing rows run: %s --accept-gap")
            .formatted(describeDistance(expired.getAsInt(), released), formatCommand()));
  }

  /** The owners of buckets deliver rows only with the sink's present options. */
  private Optional<String> findReplayOfBuckets() {
    return hasBuckets()
            && sink.getOptionHistory()
                .isBeforeEnd(vnodes, claim, sink.getTruncated().getTotalRows())
        ? Optional.of(
            "the sink lacks rows that were committed before its table or column_names changed; to deliver them with the present options, run: %s --current-options"
                .formatted(formatCommand()))
        : Optional.empty();
  }

  /** Nothing has kept the sink tasks without lost commits from writing a moved key's later rows. */
  private Optional<String> findUnorderedRewind() {
    if (!claim.getSequenceSumUnknown()
        || rewind.getTrustTarget()
        || streamVnodesBehind(sink.getCommitted()).allMatch(claims::hasFailedOver)
        || computeMinSequenceSum() == 0) {
      return Optional.empty();
    }
    return Optional.of(
        "keys have moved between splits, so a rewind could overwrite rows that were written since the restore; pause the sink, restore it while it is paused, and run: "
            + formatCommand()
            + " --trust-target");
  }

  /** In another database, the former table name may denote an obsolete copy. */
  private Optional<String> findReplayInAnotherDatabase() {
    if (streamVnodesBehind(sink.getCommitted())
        .filter(claims::isRewindRequested)
        .noneMatch(
            vnode ->
                sink.getOptionHistory()
                    .hasChangedTableAndDatabase(vnode, sink.getSpec(), found.getSystemId()))) {
      return Optional.empty();
    }
    return Optional.of(
        ("the sink's database and table have both changed, and the database lacks rows that were committed to the former table;"
                + " to deliver them to the present table, run: %s --current-options; to deliver them and the backlog to the former table,"
                + " set that table again with epochlog sink update, and rewind")
            .formatted(formatCommand()));
  }

  /**
   * The default progress table depends on the table's schema. A replay does not advance the
   * progress table that has started it then, so the claims would alternate between the two
   * indefinitely.
   */
  private Optional<String> findReplayWithAnotherProgressTable() {
    if (!isSameSystem()
        || found.getTableName().equals(recorded.getTableName())
        || found.getProgressId().equals(recorded.getProgressId())
        || claims.isRewindRequested(vnodes)
        || !sink.getOptionHistory().isReplayEndedBy(vnodes, claim)) {
      return Optional.empty();
    }
    return Optional.of(
        ("table %s lacks rows that were committed to table %s, which has another progress table; to"
                + " deliver them to the present table, run: %s --current-options")
            .formatted(recorded.getTableName(), found.getTableName(), formatCommand()));
  }

  /** {@link #findReplacement} compares only the table of the previous claim. */
  private Optional<String> findReplayIntoUnrestoredTable() {
    if (rewind.getTrustTarget()
        || !sink.getOptionHistory()
            .replaysIntoUnrestoredTable(
                claims.getShardRange(vnodes), claims.findShardIndex(vnodes), claim)) {
      return Optional.empty();
    }
    return Optional.of(
        ("the progress table was restored, and nothing shows that the sink's former table %1$s was too, so it could get rows twice; to"
                + " deliver the lost rows to the present table, run: %2$s --current-options; to deliver them to %1$s,"
                + " make sure that it is from the same backup, or empty it if it is newer than the backup, and run: %2$s --trust-target")
            .formatted(found.getTableName(), formatCommand()));
  }

  private void acceptClaim() {
    claims.recordClaim(vnodes);
    if (!hasProgress()) {
      return;
    }
    updateOptionHistory();
    rewindVnodes();
    claims.recordVerification(vnodes);
    if (isIdentified()) {
      claims.setStore(vnodes, found);
      if (!recorded.getSystemId().isEmpty() && (!isSameTimeline() || isSibling())) {
        // Other sink tasks may still be connected to the previous store.
        sink.getReaders().endGeneration();
      }
    }
  }

  /** A bucket that is behind lacks rows of every vnode. */
  private void rewindVnodes() {
    int[] behind = streamVnodesBehind(sink.getCommitted()).toArray();
    if (hasBuckets() && behind.length > 0) {
      long sequence = Collections.min(claim.getNextSequencesList());
      sink.getRetention()
          .rewindVnodes(
              IntStream.range(0, log.getAllVnodes().end()).toArray(),
              (positions, _) -> sequence >= positions.getCounters().getTotalRows());
    } else {
      sink.getRetention().rewindVnodes(behind, this::isHeld);
    }
  }

  private boolean hasBuckets() {
    return GroupSharding.isEnabled(sink.getSpec());
  }

  private void updateOptionHistory() {
    OptionHistory history = sink.getOptionHistory();
    VnodeRange shard = claims.getShardRange(vnodes);
    int shardIndex = claims.findShardIndex(vnodes);
    if (!recorded.getProgressId().isEmpty()
        && !(isSameSystem() && recorded.getProgressId().equals(found.getProgressId()))) {
      history.recordRestoredProgress(shardIndex);
    }
    SinkSpec claimed = history.getAssignedSpec(shard, sink.getSpec());
    if (history.recordClaim(
        shard, vnodes, claim, sink.getSpec(), sink.convertPositions(sink.getCommitted()))) {
      sink.getReaders().endGeneration();
    }
    history.recordTableId(shardIndex, claimed, claim, rewind.getTrustTarget());
  }

  private IntStream streamVnodesBehind(VnodePositions positions) {
    return IntStream.range(vnodes.start(), vnodes.end()).filter(vnode -> !isHeld(positions, vnode));
  }

  private boolean isHeld(VnodePositions positions, int vnode) {
    if (claim.hasTableRowCount()) {
      return claim.getTableRowCount() >= sink.countRows(positions);
    }
    return claim.getNextSequencesCount() == 0
        || claim.getNextSequences(vnode - vnodes.start())
            >= sink.getStoredSequence(positions.getCounters(), vnode);
  }

  private String describeDistance(int vnode, VnodePositions positions) {
    if (claim.getTableRowCount() < 0) {
      return "the table lacks all rows of this sink and %d of the sink that it has replaced, which"
          .formatted(-claim.getTableRowCount());
    }
    return claim.hasTableRowCount()
        ? "the table holds %d rows of this sink, but %d"
            .formatted(claim.getTableRowCount(), sink.countRows(positions))
        : "%s %d is at sequence %d, but rows below %d"
            .formatted(
                hasBuckets() ? "bucket" : "vnode",
                vnode,
                claim.getNextSequences(vnode - vnodes.start()),
                sink.getStoredSequence(positions.getCounters(), vnode));
  }

  /**
   * A sink task of a coordinated sink has no progress of its own, nor has a claim of format version
   * 1.
   */
  private boolean hasProgress() {
    return claim.hasTableRowCount() || claim.getNextSequencesCount() > 0;
  }

  private boolean isIdentified() {
    return !found.getSystemId().isEmpty();
  }

  private boolean isSameSystem() {
    return isIdentified() && found.getSystemId().equals(recorded.getSystemId());
  }

  private boolean isSameTimeline() {
    return isSameSystem() && found.getTimeline() == recorded.getTimeline();
  }

  /**
   * Returns whether the found and the recorded store were promoted separately to one timeline. Each
   * progress table has its own id for a timeline.
   */
  private boolean isSibling() {
    return isSameTimeline()
        && found.getProgressId().equals(recorded.getProgressId())
        && !found.getTimelineId().isEmpty()
        && !recorded.getTimelineId().isEmpty()
        && !found.getTimelineId().equals(recorded.getTimelineId());
  }

  private boolean isUnconfirmedSibling() {
    return isSibling() && !claims.isRewindRequested(vnodes);
  }

  private boolean revealsSibling() {
    return isUnconfirmedSibling() && !recorded.getTimelineId().equals(AMBIGUOUS_TIMELINE_ID);
  }

  private boolean isReplaced(Function<StoreIdentityMessage, String> idGetter) {
    return isSameSystem()
        && found.getTableName().equals(recorded.getTableName())
        && !idGetter.apply(recorded).isEmpty()
        && !idGetter.apply(recorded).equals(idGetter.apply(found));
  }

  private String formatCommand() {
    return "epochlog sink rewind " + log.getSpec().getName() + " " + sink.getSpec().getName();
  }
}
