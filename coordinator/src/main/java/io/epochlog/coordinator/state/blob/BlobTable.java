package io.epochlog.coordinator.state.blob;

import static io.epochlog.coordinator.state.Refusals.createError;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.epochlog.coordinator.proto.AllocateBlobs;
import io.epochlog.coordinator.proto.BlobRecord;
import io.epochlog.coordinator.proto.ReplaceReplica;
import io.epochlog.coordinator.proto.ReplicaSet;
import io.epochlog.coordinator.proto.SnapshotHeader;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.StateMachineOnly;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.BlobExtent;
import io.epochlog.rpc.proto.CheckpointRecord;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.SegmentRun;
import io.epochlog.rpc.proto.VnodeRangeMessage;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Every blob's record. A blob is open, then closed, then deleted: only an open blob grows, only a
 * closed one changes replicas, and only ids in the deleted set may be removed from a disk.
 */
public final class BlobTable {
  /** The number of replicas of each blob. */
  public static final int REPLICA_COUNT = 3;

  private final NavigableMap<Long, BlobRecord> blobs = new TreeMap<>();

  /** Each checkpoint looks these up several times, at a cost that must not grow with a backlog. */
  private final Map<Long, BlobRecord> openBlobs = new HashMap<>();

  private final Map<String, LogBlobs> blobsByLogId = new HashMap<>();
  private final Multiset<String> replicaCounts = HashMultiset.create();
  private final Multiset<String> openReplicaCounts = HashMultiset.create();
  private final RangeSet<Long> deletedIds = TreeRangeSet.create();

  /** Copies of these values would take a third of each record. */
  private final Interner<String> ids = Interners.newWeakInterner();

  private final Interner<VnodeRangeMessage> vnodeRanges = Interners.newWeakInterner();
  private long nextBlobId;
  private String lossEvidence;
  private long historyId;

  @StateMachineOnly
  public BlobTable(SnapshotHeader stored) {
    nextBlobId = Math.max(1, stored.getNextBlobId());
    lossEvidence = stored.getMetadataLoss();
    historyId = stored.getHistoryId();
    for (int i = 0; i < stored.getDeletedBlobIdRangesCount(); i += 2) {
      deletedIds.add(
          Range.closedOpen(stored.getDeletedBlobIdRanges(i), stored.getDeletedBlobIdRanges(i + 1)));
    }
  }

  @StateMachineOnly
  public void writeTo(SnapshotHeader.Builder header) {
    header.setNextBlobId(nextBlobId).setBlobCount(blobs.size());
    header.setMetadataLoss(lossEvidence).setHistoryId(historyId);
    for (Range<Long> range : deletedIds.asRanges()) {
      header
          .addDeletedBlobIdRanges(range.lowerEndpoint())
          .addDeletedBlobIdRanges(range.upperEndpoint());
    }
  }

  /** Returns the record of a blob that is not deleted. */
  public @Nullable BlobRecord findBlob(long blobId) {
    BlobRecord open = openBlobs.get(blobId);
    return open == null ? blobs.get(blobId) : open;
  }

  /** Returns a view of the blobs with an id above {@code blobId}, in id order. */
  public Collection<BlobRecord> getBlobsAfter(long blobId) {
    return Collections.unmodifiableCollection(blobs.tailMap(blobId, false).values());
  }

  public int getBlobCount() {
    return blobs.size();
  }

  /** Returns the blobs of {@code log}. */
  public LogBlobs getLogBlobs(LogState log) {
    LogBlobs found = blobsByLogId.get(log.getId().toString());
    return found == null ? new LogBlobs() : found;
  }

  /** Returns the open blobs of {@code log}, in id order. */
  public List<BlobRecord> listOpenBlobs(LogState log) {
    return getLogBlobs(log).copyOpenBlobIds().stream()
        .map(blobId -> requireNonNull(blobs.get(blobId)))
        .toList();
  }

  /** Returns whether a command has deleted {@code blobId}. */
  public boolean isDeleted(long blobId) {
    return deletedIds.contains(blobId);
  }

  /** Returns whether a command has allocated {@code blobId}. */
  public boolean isAllocated(long blobId) {
    return blobId < nextBlobId;
  }

  public long getNextBlobId() {
    return nextBlobId;
  }

  /** Returns how a leader found this table older than the disks, or an empty string. */
  public String getLossEvidence() {
    return lossEvidence;
  }

  /** Returns the first blob id after the last accepted loss, or 0. No other history has it. */
  public long getHistoryId() {
    return historyId;
  }

  @StateMachineOnly
  public void recordLoss(String evidence) {
    lossEvidence = evidence;
  }

  /** Gives up the blobs that lost commands have allocated, all below {@code newNextBlobId}. */
  @StateMachineOnly
  public void acceptLoss(long newNextBlobId) {
    if (newNextBlobId > nextBlobId) {
      deletedIds.add(Range.closedOpen(nextBlobId, newNextBlobId));
      nextBlobId = newNextBlobId;
    }
    lossEvidence = "";
    historyId = nextBlobId;
  }

  /** Returns the number of blobs that have a replica on a node. */
  public int countReplicas(String nodeId) {
    return replicaCounts.count(nodeId);
  }

  /** Returns the number of open blobs that have a replica on a node. */
  public int countOpenReplicas(String nodeId) {
    return openReplicaCounts.count(nodeId);
  }

  /** Returns up to {@code maxCount} blobs of {@code log} that a command may delete. */
  public List<Long> findReclaimableBlobs(LogState log, int maxCount) {
    Epoch upperBound =
        log.getSinks().stream()
            .map(SinkState::getHighestReleasedEpoch)
            .min(Comparator.naturalOrder())
            .orElse(new Epoch(0));
    Map<VnodeRange, Epoch> releasedEpochs = new HashMap<>();
    return getLogBlobs(log).getBlobsThrough(upperBound).stream()
        .filter(
            blob ->
                isReclaimable(
                    blob, range -> releasedEpochs.computeIfAbsent(range, log::getReleasedEpoch)))
        .limit(maxCount)
        .map(BlobRecord::getBlobId)
        .toList();
  }

  @StateMachineOnly
  public static boolean isReclaimable(BlobRecord blob, Function<VnodeRange, Epoch> releasedEpochs) {
    return blob.getClosed()
        && blob.getStagedSegmentCount() == 0
        && blob.getLastEpoch()
            <= releasedEpochs.apply(VnodeRanges.fromMessage(blob.getVnodes())).value();
  }

  @StateMachineOnly
  public long allocateBlob(AllocateBlobs command, ReplicaSet replicas) {
    long blobId = nextBlobId++;
    addBlob(
        BlobRecord.newBuilder()
            .setBlobId(blobId)
            .setLogId(command.getLogId())
            .setGeneration(command.getGeneration())
            .setVnodes(command.getVnodes())
            .addAllNodeIds(replicas.getNodeIdsList())
            .build());
    return blobId;
  }

  /** Closes the abandoned blobs of {@code command} that are its writer's and have no segment. */
  @StateMachineOnly
  public void closeAbandonedBlobs(AllocateBlobs command) {
    for (long blobId : command.getAbandonedBlobIdsList()) {
      BlobRecord blob = openBlobs.get(blobId);
      if (blob != null
          && blob.getCommittedLength() == 0
          && blob.getLogId().equals(command.getLogId())
          && blob.getGeneration() == command.getGeneration()
          && blob.getVnodes().equals(command.getVnodes())) {
        closeBlob(blobId);
      }
    }
  }

  /** Returns {@code previous} with the frames of one more segment. */
  @StateMachineOnly
  public static BlobRecord growBlob(
      BlobRecord previous, BlobExtent extent, long segmentNumber, CheckpointRecord checkpoint) {
    BlobRecord.Builder blob = previous.toBuilder();
    if (blob.getFirstEpoch() == 0) {
      blob.setFirstEpoch(checkpoint.getEpoch()).setFirstDueAtMs(checkpoint.getDueAtMs());
    }
    // A segment's frames may end before the previous segment's index, when the writer switched
    // blobs.
    blob.setLastEpoch(checkpoint.getEpoch())
        .setCommittedLength(Math.max(blob.getCommittedLength(), extent.getLength()));
    if (extent.hasIndex()) {
      blob.setLastIndex(extent.getIndex());
    }
    int lastRunIndex = blob.getSegmentRunsCount() - 1;
    SegmentRun lastRun = lastRunIndex < 0 ? null : blob.getSegmentRuns(lastRunIndex);
    if (lastRun != null
        && lastRun.getFirstEpoch() - lastRun.getFirstSegment()
            == checkpoint.getEpoch() - segmentNumber) {
      blob.setSegmentRuns(lastRunIndex, lastRun.toBuilder().setLastSegment(segmentNumber));
    } else {
      blob.addSegmentRuns(
          SegmentRun.newBuilder()
              .setFirstSegment(segmentNumber)
              .setLastSegment(segmentNumber)
              .setFirstEpoch(checkpoint.getEpoch()));
    }
    return blob.build();
  }

  /** Unlike {@link #putBlob}, skips the counts of replicas and open blobs, which do not change. */
  @StateMachineOnly
  public void replaceGrownBlob(BlobRecord grown) {
    BlobRecord previous = requireNonNull(blobs.put(grown.getBlobId(), grown));
    requireNonNull(blobsByLogId.get(grown.getLogId())).replaceBlob(previous, grown);
    openBlobs.replace(grown.getBlobId(), grown);
  }

  /** Keeps the frames of a staged segment, until {@link #releaseExtent}. */
  @StateMachineOnly
  public void stageExtent(BlobExtent extent) {
    BlobRecord blob = requireNonNull(blobs.get(extent.getBlobId()));
    putBlob(
        blob.toBuilder()
            .setCommittedLength(Math.max(blob.getCommittedLength(), extent.getLength()))
            .setStagedSegmentCount(blob.getStagedSegmentCount() + 1)
            .build());
  }

  /** Records that a staged segment was committed or discarded. */
  @StateMachineOnly
  public void releaseExtent(BlobExtent extent) {
    BlobRecord blob = requireNonNull(blobs.get(extent.getBlobId()));
    putBlob(blob.toBuilder().setStagedSegmentCount(blob.getStagedSegmentCount() - 1).build());
  }

  @StateMachineOnly
  public void closeBlobs(LogState log, long generation) {
    for (long blobId : getLogBlobs(log).copyOpenBlobIds()) {
      if (requireNonNull(blobs.get(blobId)).getGeneration() == generation) {
        closeBlob(blobId);
      }
    }
  }

  @StateMachineOnly
  public void closeBlob(long blobId) {
    BlobRecord blob = blobs.get(blobId);
    if (blob != null) {
      putBlob(blob.toBuilder().setClosed(true).build());
    }
  }

  @StateMachineOnly
  public void closeBlobs(LogState log) {
    getLogBlobs(log).copyOpenBlobIds().forEach(this::closeBlob);
  }

  @StateMachineOnly
  public void replaceReplica(ReplaceReplica command) {
    BlobRecord blob = blobs.get(command.getBlobId());
    int index = blob == null ? -1 : blob.getNodeIdsList().indexOf(command.getOldNodeId());
    if (blob == null
        || index < 0
        || !blob.getClosed()
        || blob.getNodeIdsList().contains(command.getNewNodeId())) {
      throw createError(
          ErrorCode.FAILED_PRECONDITION,
          "blob %d is not a closed blob with a replica on %s and none on %s",
          command.getBlobId(),
          command.getOldNodeId(),
          command.getNewNodeId());
    }
    putBlob(blob.toBuilder().setNodeIds(index, command.getNewNodeId()).build());
  }

  @StateMachineOnly
  public void deleteBlob(BlobRecord blob) {
    removeBlob(blob.getBlobId());
    deletedIds.add(Range.closedOpen(blob.getBlobId(), blob.getBlobId() + 1));
  }

  @StateMachineOnly
  public void deleteBlobs(LogState log) {
    List.copyOf(getLogBlobs(log).getBlobsThrough(log.getCommittedEpoch()))
        .forEach(this::deleteBlob);
    blobsByLogId.remove(log.getId().toString());
  }

  @StateMachineOnly
  public void addBlob(BlobRecord blob) {
    putBlob(
        blob.toBuilder()
            .setLogId(ids.intern(blob.getLogId()))
            .setVnodes(vnodeRanges.intern(blob.getVnodes()))
            .clearNodeIds()
            .addAllNodeIds(Lists.transform(blob.getNodeIdsList(), ids::intern))
            .build());
  }

  private void putBlob(BlobRecord blob) {
    removeBlob(blob.getBlobId());
    blobs.put(blob.getBlobId(), blob);
    blobsByLogId.computeIfAbsent(blob.getLogId(), _ -> new LogBlobs()).addBlob(blob);
    replicaCounts.addAll(blob.getNodeIdsList());
    if (!blob.getClosed()) {
      openBlobs.put(blob.getBlobId(), blob);
      openReplicaCounts.addAll(blob.getNodeIdsList());
    }
  }

  private void removeBlob(long blobId) {
    BlobRecord blob = blobs.remove(blobId);
    if (blob == null) {
      return;
    }
    requireNonNull(blobsByLogId.get(blob.getLogId())).removeBlob(blob);
    blob.getNodeIdsList().forEach(replicaCounts::remove);
    if (!blob.getClosed()) {
      openBlobs.remove(blobId);
      blob.getNodeIdsList().forEach(openReplicaCounts::remove);
    }
  }
}
