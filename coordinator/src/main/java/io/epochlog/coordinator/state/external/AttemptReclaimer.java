package io.epochlog.coordinator.state.external;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.blob.BlobTable;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Discards the attempts of an outside engine whose segments no stored checkpoint needs. */
final class AttemptReclaimer {
  /**
   * An unused attempt is kept for this many restarts, because its application may still create a
   * checkpoint from the segments of a closed writer.
   */
  private static final int MAX_SUCCESSOR_COUNT = 8;

  /** An unused attempt with more counts than this for each vnode goes at the next restart. */
  private static final int MAX_ENTRIES_PER_VNODE = 256;

  /** Bounds the metadata of an application that restarts again and again before it stores. */
  private static final int MAX_CANDIDATE_COUNT = 500;

  private final LogState log;
  private final BlobTable blobs;
  private final AttemptTable attempts;

  AttemptReclaimer(LogState log, BlobTable blobs) {
    this.log = log;
    this.blobs = blobs;
    attempts = log.getAttempts();
  }

  /** An attempt that opened after those of the commit may belong to the engine's next run. */
  void discardAfterCommit(List<Attempt> committing) {
    Set<Attempt> kept = new HashSet<>(committing);
    for (Attempt attempt : attempts.listAttempts()) {
      if (!kept.contains(attempt)
          && committing.stream()
              .anyMatch(
                  later ->
                      later.getNumber() > attempt.getNumber()
                          && later.getVnodes().overlaps(attempt.getVnodes()))) {
        discardAttempt(attempt);
      }
    }
  }

  /**
   * Discards the unused attempts that opened and closed while one of {@code preparing} was open.
   */
  void discardAfterPrepare(List<Attempt> preparing) {
    for (Attempt attempt : attempts.listAttempts()) {
      if (isUnused(attempt)
          && preparing.stream()
              .anyMatch(
                  earlier ->
                      !earlier.isClosed()
                          && earlier.getNumber() < attempt.getNumber()
                          && earlier.getVnodes().overlaps(attempt.getVnodes()))) {
        discardAttempt(attempt);
      }
    }
  }

  /** Bounds the attempts of an engine that restarts again and again without a commit. */
  void discardAfterOpen(Attempt opened) {
    List<Attempt> all = attempts.listAttempts();
    for (Attempt attempt : all) {
      int vnode = attempt.getVnodes().start();
      if (opened.getVnodes().contains(vnode) && isUnused(attempt)) {
        long successorCount =
            all.stream()
                .filter(later -> later.getNumber() > attempt.getNumber())
                .filter(later -> later.getVnodes().contains(vnode))
                .count();
        if (successorCount >= MAX_SUCCESSOR_COUNT
            || attempt.getStagedSegments().getEntryCount()
                > (long) MAX_ENTRIES_PER_VNODE * attempt.getVnodes().getSize()) {
          discardAttempt(attempt);
        }
      }
    }
  }

  /** Returns the attempts of the checkpoints that may be stored and are not committed. */
  List<Long> listPendingAttempts() {
    return attempts.listAttempts().stream()
        .filter(this::isPending)
        .map(Attempt::getNumber)
        .toList();
  }

  /** Discards the oldest replaced candidates of each vnode range above the limit. */
  void limitCandidates() {
    Multiset<Integer> countsByFirstVnode = HashMultiset.create();
    for (Attempt attempt : attempts.listAttempts().reversed()) {
      if (isPending(attempt)) {
        countsByFirstVnode.add(attempt.getVnodes().start());
        if (countsByFirstVnode.count(attempt.getVnodes().start()) > MAX_CANDIDATE_COUNT
            && isDiscardable(attempt)) {
          discardAttempt(attempt);
        }
      }
    }
  }

  /**
   * Gives up the checkpoints after {@code epoch} of the attempts {@code numbers}. Their segments
   * stay while {@code epoch} is uncommitted, because it may name them too.
   */
  void discardCheckpoints(List<Long> numbers, long epoch) {
    for (long number : numbers) {
      Attempt attempt = attempts.findAttempt(number);
      if (attempt == null || !log.getChains().isPreparedAfter(attempt, epoch)) {
        continue;
      }
      if (epoch <= log.getCommittedEpoch().value()) {
        discardAttempt(attempt);
      } else {
        attempt.discardEpochsAfter(epoch);
      }
    }
  }

  /**
   * Returns the earlier attempts with vnodes of {@code successor} that should give it their disk
   * space: all that no checkpoint names, or else the oldest replaced candidates. Those are taken
   * until they match what it has written, so repeated calls free at most about twice its need.
   */
  List<Attempt> selectAttemptsToDiscard(Attempt successor, Predicate<Attempt> isAbandoned) {
    List<Attempt> discardable =
        attempts.listAttempts().stream()
            .filter(attempt -> attempt.getNumber() < successor.getNumber())
            .filter(attempt -> attempt.getVnodes().overlaps(successor.getVnodes()))
            .filter(attempt -> attempt.getStagedBytes() > 0 && isDiscardable(attempt))
            .filter(isAbandoned)
            .toList();
    if (!discardable.stream().allMatch(this::isPending)) {
      return discardable.stream().filter(attempt -> !isPending(attempt)).toList();
    }
    int count = 0;
    for (long freedBytes = 0;
        count < discardable.size() && freedBytes <= successor.getWrittenBytes();
        count++) {
      freedBytes += discardable.get(count).getStagedBytes();
    }
    return discardable.subList(0, count);
  }

  void discardAttempt(Attempt attempt) {
    attempt.getStagedSegments().listExtents().forEach(blobs::releaseExtent);
    blobs.closeBlobs(log, attempt.getNumber());
    attempts.removeAttempt(attempt);
  }

  /**
   * An attempt with a committed segment is kept, because a savepoint may name its later segments.
   */
  private boolean isUnused(Attempt attempt) {
    return attempt.isClosed()
        && attempt.preparesCheckpoints()
        && attempt.getLastCommittedSegment() == 0
        && !isPending(attempt);
  }

  /**
   * Returns whether no current candidate names a staged segment of {@code attempt}. A replaced one
   * may. A savepoint of Flink may name the later segments of an attempt with a committed one.
   */
  boolean isDiscardable(Attempt attempt) {
    return attempt.preparesCheckpoints()
        && (attempt.getLastCommittedSegment() == 0 || attempt.getLastPreparedEpoch() > 0)
        && !log.getChains().hasCandidateAfter(attempt, log.getCommittedEpoch().value());
  }

  private boolean isPending(Attempt attempt) {
    return log.getChains().isPreparedAfter(attempt, log.getCommittedEpoch().value());
  }
}
