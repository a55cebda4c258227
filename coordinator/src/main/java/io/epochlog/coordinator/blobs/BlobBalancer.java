package io.epochlog.coordinator.blobs;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Range;
import com.google.common.collect.SetMultimap;
import io.epochlog.coordinator.proto.BlobRecord;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.blob.BlobTable;
import io.epochlog.coordinator.state.sink.Retention;
import io.epochlog.coordinator.term.Term;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.VnodeRanges;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Moves replicas from fuller nodes to emptier ones. A blob needs space on three nodes, so the free
 * space of one added node is usable only once it has taken replicas from the others.
 *
 * <p>Small disks fill and empty within seconds as delivered blobs come and go. A difference
 * therefore counts only if it has lasted for a whole period, and no replica returns to a node that
 * it has left.
 */
final class BlobBalancer {
  private static final int BLOBS_PER_SWEEP = 500;
  private static final int MAX_TARGET_COUNT = 4;

  /** A backlog is draining if it will be gone in this many periods, by default 5 minutes. */
  private static final int MAX_DRAINING_PERIOD_COUNT = 60;

  /** A replica moves if its node's free fraction is below this multiple of the target's. */
  private static final double MAX_FREE_RATIO = 0.9;

  /** Nearly full disks reach that ratio with a single blob. */
  private static final double MIN_FREE_DIFFERENCE = 0.03;

  /** A node's space as it will be after the running copies and deletions. */
  private static final class Projection {
    final StorageNode reported;
    long minFreeBytes;
    long maxFreeBytes;

    Projection(StorageNode reported, Range<Long> freeBytes) {
      this.reported = reported;
      minFreeBytes = freeBytes.lowerEndpoint();
      maxFreeBytes = freeBytes.upperEndpoint();
    }

    double getFreeFractionAsSource(long movedBytes) {
      return (double) (maxFreeBytes + movedBytes) / Math.max(1, reported.totalBytes());
    }

    double getFreeFractionAsTarget(long movedBytes) {
      return (double) (minFreeBytes - movedBytes) / Math.max(1, reported.totalBytes());
    }
  }

  private final Term term;
  private final BlobTable blobs;
  private final BlobNodeRegistry nodes;
  private final BlobRepairer repairer;
  private final SetMultimap<Long, String> formerNodeIds = HashMultimap.create();

  /** By node, the range of its projected free bytes in the current and the previous period. */
  private Map<String, Range<Long>> currentFreeBytes = new HashMap<>();

  private Map<String, Range<Long>> previousFreeBytes = new HashMap<>();
  private Map<LogState, Long> backlogBytesByLog = Map.of();
  private Set<LogState> drainingLogs = Set.of();
  private long lastSweptBlobId;

  /** Newer blobs are likely to be deleted soon, so moving them would be wasted. */
  private long firstRecentBlobId;

  private long sampledNextBlobId;
  private long periodActiveNanos;

  BlobBalancer(Term term, BlobNodeRegistry nodes, BlobRepairer repairer) {
    this.term = term;
    this.nodes = nodes;
    this.repairer = repairer;
    blobs = term.getState().getBlobs();
    startPeriod();
  }

  /** Starts moves among the next blobs of a sweep, unless a repair is running. */
  void startMoves() {
    if (term.hasElapsed(periodActiveNanos, term.getOptions().repairDelay().dividedBy(2))) {
      startPeriod();
    }
    Map<String, Projection> projections = new HashMap<>();
    nodes.getUpNodes().stream()
        .filter(node -> nodes.hasCurrentInventory(node.nodeId()))
        .forEach(node -> projections.put(node.nodeId(), projectNode(node)));
    List<Projection> targets =
        nodes.getTargets().nodes().stream()
            .filter(node -> !term.getState().isDraining(node.nodeId()))
            .map(node -> projections.get(node.nodeId()))
            .filter(Objects::nonNull)
            .sorted(Comparator.comparingDouble(target -> -target.getFreeFractionAsTarget(0)))
            .toList();
    if (!targets.isEmpty() && !repairer.getLoad().isRestoringReplicas()) {
      projections.values().removeIf(source -> !shouldMove(source, targets.getFirst(), 0));
      if (!projections.isEmpty()) {
        sweepBlobs(projections, targets);
      }
    }
  }

  private void startPeriod() {
    periodActiveNanos = term.getActiveNanos();
    previousFreeBytes = currentFreeBytes;
    currentFreeBytes = new HashMap<>();
    formerNodeIds.keySet().removeIf(blobs::isDeleted);
    findDrainingLogs();
    firstRecentBlobId = sampledNextBlobId;
    for (BlobRecord blob : blobs.getBlobsAfter(sampledNextBlobId - 1)) {
      sampledNextBlobId = blob.getBlobId() + 1;
    }
  }

  private void findDrainingLogs() {
    Map<LogState, Long> previousBytes = backlogBytesByLog;
    backlogBytesByLog = Maps.toMap(term.getState().getLogs(), LogState::getBacklogBytes);
    drainingLogs =
        Maps.filterEntries(
                backlogBytesByLog,
                log ->
                    (previousBytes.getOrDefault(log.getKey(), 0L) - log.getValue())
                            * MAX_DRAINING_PERIOD_COUNT
                        > log.getValue())
            .keySet();
  }

  /**
   * Returns whether every sink has the rows of {@code blob} or will soon, and no long retention
   * keeps them.
   */
  private boolean isDeletedSoon(BlobRecord blob) {
    LogState log = term.getState().findLog(blob.getLogId());
    if (log == null || log.getSinks().isEmpty() || Retention.exceedsDefault(log.getSpec())) {
      return false;
    }
    VnodeRange vnodes = VnodeRanges.fromMessage(blob.getVnodes());
    return drainingLogs.contains(log)
        || log.getSinks().stream()
            .allMatch(sink -> sink.getTruncatedEpoch(vnodes).value() >= blob.getLastEpoch());
  }

  private Projection projectNode(StorageNode node) {
    String nodeId = node.nodeId();
    long freeBytes =
        node.freeBytes()
            + nodes.getPendingDeletionBytes(nodeId)
            + repairer.getLoad().getOutgoingBytes(nodeId)
            - repairer.getLoad().getIncomingBytes(nodeId);
    Range<Long> range = currentFreeBytes.merge(nodeId, Range.singleton(freeBytes), Range::span);
    return new Projection(node, range.span(previousFreeBytes.getOrDefault(nodeId, range)));
  }

  /** With three domains a replica can move only within its own, so each domain has targets. */
  private void sweepBlobs(Map<String, Projection> sources, List<Projection> emptiestFirst) {
    ListMultimap<String, Projection> targetsByDomain =
        Multimaps.index(emptiestFirst, target -> target.reported.failureDomain());
    int sweptCount = 0;
    for (BlobRecord blob : Iterables.limit(blobs.getBlobsAfter(lastSweptBlobId), BLOBS_PER_SWEEP)) {
      List<Projection> fullestFirst =
          blob.getNodeIdsList().stream()
              .map(sources::get)
              .filter(Objects::nonNull)
              .sorted(Comparator.comparingDouble(source -> source.getFreeFractionAsSource(0)))
              .toList();
      for (Projection source : fullestFirst) {
        if (blob.getBlobId() < firstRecentBlobId
            && !isDeletedSoon(blob)
            && repairer.canMoveBlob(blob)) {
          moveReplica(
              blob,
              source,
              Iterables.concat(
                  Iterables.limit(emptiestFirst, MAX_TARGET_COUNT),
                  Iterables.limit(
                      targetsByDomain.get(source.reported.failureDomain()), MAX_TARGET_COUNT)));
        }
      }
      lastSweptBlobId = blob.getBlobId();
      sweptCount++;
    }
    if (sweptCount < BLOBS_PER_SWEEP) {
      lastSweptBlobId = 0;
    }
  }

  private void moveReplica(BlobRecord blob, Projection source, Iterable<Projection> targets) {
    long length = blob.getCommittedLength();
    for (Projection target : targets) {
      if (shouldMove(source, target, length)
          && !formerNodeIds.containsEntry(blob.getBlobId(), target.reported.nodeId())
          && repairer.tryStartMove(blob, source.reported.nodeId(), target.reported)) {
        formerNodeIds.put(blob.getBlobId(), source.reported.nodeId());
        source.maxFreeBytes += length;
        target.minFreeBytes -= length;
        return;
      }
    }
  }

  /** The target must remain the emptier node. */
  private static boolean shouldMove(Projection source, Projection target, long length) {
    double targetFraction = target.getFreeFractionAsTarget(0);
    return source.getFreeFractionAsSource(0)
            < Math.min(MAX_FREE_RATIO * targetFraction, targetFraction - MIN_FREE_DIFFERENCE)
        && source.getFreeFractionAsSource(length) <= target.getFreeFractionAsTarget(length);
  }
}
