package io.epochlog.connector.kafka.source.keyorder;

import io.epochlog.connector.format.DecoderUnavailableException;
import io.epochlog.connector.format.SourceRecord;
import io.epochlog.connector.kafka.source.topic.PlacementClaim;
import io.epochlog.connector.kafka.source.topic.PlacementRules;
import io.epochlog.core.row.RowBatch;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One partition's part of the proof that a single rule places all saved records of the topic.
 * Confined to the partition's reader.
 *
 * <p>A record passes if <i>every</i> rule in the partition's {@link PlacementClaim} places it. If
 * only some do, the partition proposes that subset in its offset, and waits for a checkpoint that
 * has the proposal. It goes on if all claims of that checkpoint share a rule. Of two contradicting
 * proposals the later one sees the earlier, so at most one succeeds. Claims only shrink, so a
 * partition waits at its first record, and seldom afterwards.
 *
 * <p>While no sink relies on the check, the claim only records which rules remain.
 */
public final class PlacementCheck {
  /** What the reader does with a record. */
  public enum Result {
    ACCEPTED,
    /** The reader reads the record again once {@link #pollProposal} accepts the proposal. */
    PENDING,
    REJECTED,
    /** The proposal has failed only because of other open ones, and no majority has prevailed. */
    TIED
  }

  private final PlacementMatcher matcher;
  private final Supplier<CompletableFuture<CheckpointedClaims.Summary>> summaryRequests;
  private final boolean isEnforced;
  private PlacementClaim claim;

  /** The rules of all saved records at the last failed proposal. */
  private PlacementRules savedRules = PlacementRules.ALL;

  private @Nullable CompletableFuture<CheckpointedClaims.Summary> summary;

  /** Creates the check of a partition whose offset has the claim {@code saved}. */
  public PlacementCheck(
      PlacementClaim saved,
      PlacementMatcher matcher,
      CheckpointedClaims claims,
      boolean isEnforced) {
    this(saved, matcher, claims::requestSummary, isEnforced);
  }

  /** No record was saved under a proposal in {@code saved}. */
  PlacementCheck(
      PlacementClaim saved,
      PlacementMatcher matcher,
      Supplier<CompletableFuture<CheckpointedClaims.Summary>> summaryRequests,
      boolean isEnforced) {
    this.matcher = matcher;
    this.summaryRequests = summaryRequests;
    this.isEnforced = isEnforced;
    claim = saved.withoutProposal();
  }

  /** Returns the claim that belongs in the partition's offset. */
  public PlacementClaim getClaim() {
    return claim;
  }

  /**
   * Returns true only if {@link #checkRows} would accept {@code row} and leave the claim as it is.
   */
  public boolean acceptsRow(SourceRecord record, RowBatch rows, int row) {
    try {
      return (!isEnforced || claim.isAgreed())
          && matcher.matchesAllRules(claim.rules(), record, rows, row);
    } catch (DecoderUnavailableException _) {
      return false;
    }
  }

  /**
   * Checks the rows from {@code firstRow}, which {@code record} has given.
   *
   * @throws DecoderUnavailableException if the schema of the record key is not available now
   */
  public Result checkRows(SourceRecord record, RowBatch rows, int firstRow) {
    if (firstRow == rows.getRowCount()) {
      return Result.ACCEPTED;
    }
    PlacementRules rules = claim.rules();
    try {
      for (int row = firstRow; row < rows.getRowCount(); row++) {
        rules = matcher.filterRules(rules, record, rows, row);
      }
    } catch (DecoderUnavailableException e) {
      // A failure to fetch a key's schema must not stop a job that does not need it.
      if (isEnforced || e.getMessage() == null) {
        throw e;
      }
      rules = PlacementRules.NONE;
    }
    boolean isUnchanged = rules.equals(claim.rules());
    if (!isEnforced) {
      claim = isUnchanged ? claim : claim.withRules(rules, /* agreed= */ false);
      return Result.ACCEPTED;
    }
    if (isUnchanged && claim.isAgreed()) {
      return Result.ACCEPTED;
    }
    if (rules.intersectWith(savedRules).isEmpty()) {
      return Result.REJECTED;
    }
    claim = claim.withProposal(UUID.randomUUID().getLeastSignificantBits(), rules);
    return Result.PENDING;
  }

  /**
   * Returns the outcome of the open proposal, or {@link Result#ACCEPTED} if the reader is to check
   * its next record. If open proposals contradict each other, all fail, and those of a majority are
   * made again. So a stray record stops only its own partition.
   */
  public Result pollProposal(Runnable inputListener) {
    if (!claim.hasProposal()) {
      return Result.ACCEPTED;
    }
    if (summary != null
        && summary.state() == Future.State.SUCCESS
        && summary.resultNow().proposalIds().contains(claim.proposalId())) {
      savedRules = summary.resultNow().savedRules();
      boolean isAgreed =
          !summary.resultNow().commonRules().intersectWith(claim.proposedRules()).isEmpty();
      PlacementRules majorityRules = summary.resultNow().majorityRules();
      boolean isInMajority = !majorityRules.intersectWith(claim.proposedRules()).isEmpty();
      // Then checkRows rejects the record, which lets the reader skip it.
      boolean contradictsSavedRecords = savedRules.intersectWith(claim.proposedRules()).isEmpty();
      // The claim must not shrink to the common rules: fewer rules admit records that no other
      // partition has agreed to.
      claim =
          isAgreed
              ? claim.withRules(claim.proposedRules(), /* agreed= */ true)
              : claim.withoutProposal();
      if (isAgreed || isInMajority || contradictsSavedRecords) {
        return Result.ACCEPTED;
      }
      return majorityRules.isEmpty() ? Result.TIED : Result.REJECTED;
    }
    if (summary == null || summary.isDone()) {
      summary = summaryRequests.get();
      var _ = summary.whenComplete((_, _) -> inputListener.run());
    }
    return Result.PENDING;
  }
}
