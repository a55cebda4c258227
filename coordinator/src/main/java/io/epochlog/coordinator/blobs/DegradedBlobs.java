package io.epochlog.coordinator.blobs;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.TreeMultimap;
import io.epochlog.coordinator.proto.BlobRecord;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.blob.BlobTable;
import io.epochlog.coordinator.term.Term;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The blobs that need a copy, by urgency. It sweeps a bounded number of blobs at each step, so the
 * leader's pauses do not grow with the backlog, even when the loss of a zone degrades every blob.
 */
final class DegradedBlobs {
  /** Why a blob needs a copy, most urgent first. */
  enum Defect {
    NO_REPLICA,
    ONE_REPLICA,
    TWO_REPLICAS,
    DRAINING_REPLICA,
    REDUCED_SPREAD;

    boolean lacksReplica() {
      return compareTo(TWO_REPLICAS) <= 0;
    }
  }

  private static final int IDLE_BLOBS_PER_STEP = 200;
  private static final int MIN_BLOBS_PER_STEP = 1_000;
  private static final int MAX_BLOBS_PER_STEP = 5_000;
  private static final int STEPS_PER_SWEEP = 10;

  private final Term term;
  private final BlobTable blobs;
  private final BlobNodeRegistry nodes;
  private final Map<Long, Defect> defects = new HashMap<>();
  private final TreeMultimap<Defect, Long> blobIds = TreeMultimap.create();
  private final Map<Defect, Long> lastVisitedIds = new EnumMap<>(Defect.class);
  private Map<String, Long> abortedBytesByLogId = Map.of();
  private Map<String, Long> sweptAbortedBytes = new HashMap<>();
  private long lastSweptBlobId;
  private boolean hasSweptAllBlobs;

  /** When the current sweep started. */
  private long sweepActiveNanos;

  private long previousSweepActiveNanos;

  DegradedBlobs(Term term, BlobNodeRegistry nodes) {
    this.term = term;
    this.nodes = nodes;
    blobs = term.getState().getBlobs();
  }

  /** Classifies the next blobs: few, unless a replica may have been lost. */
  void sweepBlobs() {
    int maxCount =
        defects.isEmpty() && !nodes.mayHaveLostReplicasSince(previousSweepActiveNanos)
            ? countIdleBlobsPerStep()
            : Math.clamp(
                blobs.getBlobCount() / STEPS_PER_SWEEP, MIN_BLOBS_PER_STEP, MAX_BLOBS_PER_STEP);
    int sweptCount = 0;
    for (BlobRecord blob : Iterables.limit(blobs.getBlobsAfter(lastSweptBlobId), maxCount)) {
      recordDefect(blob.getBlobId(), findDefect(blob));
      reclaimAbortedBytes(blob);
      lastSweptBlobId = blob.getBlobId();
      sweptCount++;
    }
    if (sweptCount < maxCount) {
      lastSweptBlobId = 0;
      hasSweptAllBlobs = true;
      previousSweepActiveNanos = sweepActiveNanos;
      sweepActiveNanos = term.getActiveNanos();
      abortedBytesByLogId = sweptAbortedBytes;
      sweptAbortedBytes = new HashMap<>();
      List<Long> deletedIds =
          defects.keySet().stream().filter(blobId -> blobs.findBlob(blobId) == null).toList();
      deletedIds.forEach(this::classifyBlob);
    }
  }

  /**
   * The status waits for a term's first sweep, and the disk budget for one without aborted bytes.
   */
  private int countIdleBlobsPerStep() {
    return hasSweptAllBlobs && abortedBytesByLogId.isEmpty() && sweptAbortedBytes.isEmpty()
        ? IDLE_BLOBS_PER_STEP
        : MIN_BLOBS_PER_STEP;
  }

  boolean hasSweptAllBlobs() {
    return hasSweptAllBlobs;
  }

  /** Updates and returns the defect of one blob. */
  @Nullable Defect classifyBlob(long blobId) {
    BlobRecord blob = blobs.findBlob(blobId);
    Defect defect = blob == null ? null : findDefect(blob);
    recordDefect(blobId, defect);
    return defect;
  }

  /** Cycles through the blobs with {@code defect}, of which there must be one. */
  long takeNextBlobId(Defect defect) {
    NavigableSet<Long> candidates = blobIds.get(defect);
    long blobId =
        Objects.requireNonNullElseGet(
            candidates.higher(lastVisitedIds.getOrDefault(defect, 0L)), candidates::first);
    lastVisitedIds.put(defect, blobId);
    return blobId;
  }

  /** Returns whether a blob lacks a replica, or has one that must leave its node. */
  boolean needsNewReplica(long blobId) {
    return defects.getOrDefault(blobId, Defect.REDUCED_SPREAD) != Defect.REDUCED_SPREAD;
  }

  boolean lacksReplica(long blobId) {
    return defects.getOrDefault(blobId, Defect.REDUCED_SPREAD).lacksReplica();
  }

  /** Returns whether that is known now: a holder that has just returned may have its replica. */
  boolean hasOneReplica(BlobRecord blob) {
    return findDefect(blob) == Defect.ONE_REPLICA
        && blob.getNodeIdsList().stream().filter(nodes::isUp).allMatch(nodes::hasInventory);
  }

  int countBlobs(Defect defect) {
    return blobIds.get(defect).size();
  }

  int countUnderReplicatedBlobs() {
    return Stream.of(Defect.values()).filter(Defect::lacksReplica).mapToInt(this::countBlobs).sum();
  }

  /** Returns what the closed blobs of {@code log} hold beyond their last checkpoints. */
  long getAbortedBytes(LogState log) {
    return abortedBytesByLogId.getOrDefault(log.getId().toString(), 0L);
  }

  private @Nullable Defect findDefect(BlobRecord blob) {
    if (blob.getCommittedLength() == 0) {
      return null;
    }
    int completeCount = 0;
    boolean draining = false;
    for (String nodeId : blob.getNodeIdsList()) {
      completeCount += nodes.hasCompleteReplica(nodeId, blob) ? 1 : 0;
      draining |= term.getState().isDraining(nodeId);
    }
    return switch (completeCount) {
      case 0 -> Defect.NO_REPLICA;
      case 1 -> Defect.ONE_REPLICA;
      case 2 -> Defect.TWO_REPLICAS;
      default -> {
        if (draining) {
          yield Defect.DRAINING_REPLICA;
        }
        yield nodes.countDomains(blob) < BlobTable.REPLICA_COUNT ? Defect.REDUCED_SPREAD : null;
      }
    };
  }

  private void recordDefect(long blobId, @Nullable Defect defect) {
    Defect previous = defect == null ? defects.remove(blobId) : defects.put(blobId, defect);
    if (previous != defect) {
      if (previous != null) {
        blobIds.remove(previous, blobId);
      }
      if (defect != null) {
        blobIds.put(defect, blobId);
      }
    }
  }

  /** Only an open blob can commit further bytes. Aborted ones count until their node frees them. */
  private void reclaimAbortedBytes(BlobRecord blob) {
    if (!blob.getClosed()) {
      return;
    }
    long byteCount = 0;
    for (String nodeId : blob.getNodeIdsList()) {
      long excessBytes =
          nodes.getReportedLength(nodeId, blob.getBlobId()) - blob.getCommittedLength();
      byteCount += Math.max(0, excessBytes);
      // A blob without committed bytes is about to be deleted.
      if (excessBytes > 0 && blob.getCommittedLength() > 0) {
        requireNonNull(nodes.findSession(nodeId)).requestTruncation(blob);
      }
    }
    if (byteCount > 0) {
      sweptAbortedBytes.merge(blob.getLogId(), byteCount / BlobTable.REPLICA_COUNT, Long::sum);
    }
  }
}
