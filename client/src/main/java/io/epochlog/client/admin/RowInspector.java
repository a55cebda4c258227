package io.epochlog.client.admin;

import com.google.common.collect.Iterables;
import com.google.protobuf.InvalidProtocolBufferException;
import io.epochlog.client.blob.FrameRange;
import io.epochlog.client.blob.SegmentRuns;
import io.epochlog.client.encryption.LogKeys;
import io.epochlog.core.block.BlockDecoder;
import io.epochlog.core.block.BlockTag;
import io.epochlog.core.frame.CorruptDataException;
import io.epochlog.core.frame.FrameType;
import io.epochlog.core.frame.Frames;
import io.epochlog.core.id.BlobId;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.LogId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.ColumnSelection;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.Schemas;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.BlobLocation;
import io.epochlog.rpc.proto.IndexLocation;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.ReadPriority;
import io.epochlog.rpc.proto.SegmentIndex;
import io.epochlog.rpc.proto.VnodeCounts;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.function.BiPredicate;

/**
 * Reads saved rows without a sink, one frame at a time. It needs an inspector's credentials, and
 * does not keep rows from being reclaimed. Not thread-safe.
 */
public final class RowInspector {
  /** Receives rows in epoch order, and the rows of one vnode in log order. */
  public interface RowVisitor {
    /**
     * Returns whether to go on. {@code rows} is reused after the call.
     *
     * @param hasSequences false if the log stores no absolute sequences, as with external
     *     checkpoints
     */
    boolean visitRows(RowBatch rows, boolean hasSequences);
  }

  /** Receives the index of what the writer of {@code writerVnodes} has saved in an epoch. */
  interface IndexVisitor {
    void visitIndex(long epoch, VnodeRange writerVnodes, SegmentIndex index);
  }

  private record EpochSegment(long epoch, BlobLocation blob, IndexLocation location) {}

  private static final Comparator<EpochSegment> LOG_ORDER =
      Comparator.comparingLong(EpochSegment::epoch)
          .thenComparingLong(segment -> segment.blob().getGeneration())
          .thenComparingLong(segment -> segment.location().getSegmentNumber())
          .thenComparingInt(segment -> segment.blob().getVnodes().getStart());

  private final AdminClient admin;
  private final JobStatus job;
  private final VnodeRange vnodes;
  private final RowBatch rows;
  private final BlockDecoder decoder = new BlockDecoder();

  /** Creates an inspector for {@code vnodes} of the epochs that {@code job} shows as committed. */
  public RowInspector(AdminClient admin, JobStatus job, VnodeRange vnodes) {
    this.admin = admin;
    this.job = job;
    this.vnodes = vnodes;
    this.rows = new RowBatch(Schemas.fromMessage(job.getSpec().getSchema()));
  }

  /**
   * Passes the rows of an inclusive range of epochs, except those that have been reclaimed. A
   * {@link ReclamationCheck} then tells whether there were any.
   */
  public void visitRows(long firstEpoch, long lastEpoch, RowVisitor visitor) {
    decoder.setKey(LogKeys.loadKey(job.getSpec()));
    visitSegments(
        firstEpoch, lastEpoch, (segment, blobsById) -> visitSegment(segment, blobsById, visitor));
  }

  /** Passes the segments of an inclusive range of epochs that still have all their blocks. */
  void visitIntactSegments(long firstEpoch, long lastEpoch, IndexVisitor visitor) {
    visitSegments(
        firstEpoch,
        lastEpoch,
        (segment, blobsById) -> {
          readIndex(segment.blob(), segment.location())
              .filter(index -> blobsById.keySet().containsAll(index.getBlockBlobIdsList()))
              .ifPresent(
                  index ->
                      visitor.visitIndex(
                          segment.epoch(),
                          VnodeRanges.fromMessage(segment.blob().getVnodes()),
                          index));
          return true;
        });
  }

  private void visitSegments(
      long firstEpoch, long lastEpoch, BiPredicate<EpochSegment, Map<Long, BlobLocation>> visitor) {
    admin.visitBlobPages(
        job,
        vnodes,
        firstEpoch - 1,
        Math.min(lastEpoch, job.getCommittedEpoch()),
        (blobs, afterEpoch, throughEpoch) -> {
          Map<Long, BlobLocation> blobsById = new HashMap<>();
          blobs.forEach(blob -> blobsById.put(blob.getBlobId(), blob));
          for (EpochSegment segment : listSegments(blobs, afterEpoch, throughEpoch)) {
            if (!visitor.test(segment, blobsById)) {
              return false;
            }
          }
          return true;
        });
  }

  private List<EpochSegment> listSegments(
      List<BlobLocation> blobs, long afterEpoch, long throughEpoch) {
    List<EpochSegment> segments = new ArrayList<>();
    for (BlobLocation blob : blobs) {
      if (blob.hasLastIndex()) {
        listIndexes(blob, afterEpoch).stream()
            .map(
                location ->
                    new EpochSegment(
                        SegmentRuns.findEpoch(blob, location.getSegmentNumber()), blob, location))
            .filter(segment -> segment.epoch() > afterEpoch && segment.epoch() <= throughEpoch)
            .forEach(segments::add);
      }
    }
    segments.sort(LOG_ORDER);
    return segments;
  }

  /** Returns the indexes of the pages of {@code blob} that end after {@code afterEpoch}. */
  private List<IndexLocation> listIndexes(BlobLocation blob, long afterEpoch) {
    List<IndexLocation> locations = new ArrayList<>();
    IndexLocation pageEnd = blob.getLastIndex();
    while (pageEnd != null
        && SegmentRuns.findEpoch(blob, pageEnd.getSegmentNumber()) > afterEpoch) {
      SegmentIndex index = readIndex(blob, pageEnd).orElse(SegmentIndex.getDefaultInstance());
      locations.add(pageEnd);
      locations.addAll(index.getEarlierIndexesList());
      pageEnd = Iterables.getLast(index.getEarlierPagesList(), null);
    }
    return locations;
  }

  private boolean visitSegment(
      EpochSegment segment, Map<Long, BlobLocation> blobsById, RowVisitor visitor) {
    SegmentIndex index =
        readIndex(segment.blob(), segment.location()).orElse(SegmentIndex.getDefaultInstance());
    for (int block = 0; block < index.getBlockBlobIdsCount(); block++) {
      // The coordinator no longer lists a blob that it has reclaimed.
      BlobLocation blob = blobsById.get(index.getBlockBlobIds(block));
      if (blob == null
          || !vnodes.overlaps(
              new VnodeRange(index.getBlockVnodeStarts(block), index.getBlockVnodeEnds(block)))) {
        continue;
      }
      rows.clear();
      readFrame(
              blob,
              new FrameRange(
                  index.getBlockOffsets(block),
                  index.getBlockLengths(block),
                  index.getBlockChecksums(block)))
          .ifPresent(frame -> decodeBlock(segment, frame));
      rows.setEpoch(new Epoch(segment.epoch()));
      addFirstSequences(index.getCounts());
      if (!visitor.visitRows(rows, index.getAbsoluteSequences())) {
        return false;
      }
    }
    return true;
  }

  /** Only the tag in a block's header binds it to its position in the log. */
  private void decodeBlock(EpochSegment segment, ByteBuffer frame) {
    BlockTag tag =
        decoder
            .decodeBlock(frame, 0, vnodes, ColumnSelection.selectAll(rows.getSchema()), rows)
            .tag();
    checkTag("block", tag, segment.blob(), segment.location());
  }

  private void checkTag(String frameName, BlockTag tag, BlobLocation blob, IndexLocation location) {
    BlockTag expected =
        createTag(job.getLogId(), blob.getGeneration(), location.getSegmentNumber());
    if (!tag.equals(expected)) {
      throw new CorruptDataException(
          "the segment at offset %d of blob %d has an invalid %s: its tag is %s; expected %s"
              .formatted(location.getOffset(), blob.getBlobId(), frameName, tag, expected));
    }
  }

  private static BlockTag createTag(String logId, long generation, long segmentNumber) {
    return new BlockTag(LogId.parse(logId), new Generation(generation), segmentNumber);
  }

  private void addFirstSequences(VnodeCounts counts) {
    for (int row = 0; row < rows.getRowCount(); row++) {
      int entry = Collections.binarySearch(counts.getVnodesList(), rows.getVnode(row));
      rows.getSequences()[row] += counts.getFirstSequences(entry);
    }
  }

  private Optional<SegmentIndex> readIndex(BlobLocation blob, IndexLocation location) {
    return readFrame(blob, new FrameRange(location.getOffset(), location.getLength()))
        .map(
            frame -> {
              try {
                SegmentIndex index =
                    SegmentIndex.parseFrom(Frames.readPayload(frame, 0, FrameType.SEGMENT_INDEX));
                checkTag(
                    "index",
                    createTag(index.getLogId(), index.getGeneration(), index.getSegmentNumber()),
                    blob,
                    location);
                return index;
              } catch (InvalidProtocolBufferException e) {
                throw new CorruptDataException(
                    "blob %d has an invalid index at offset %d"
                        .formatted(blob.getBlobId(), location.getOffset()),
                    e);
              }
            });
  }

  /** Returns nothing if the blob has been reclaimed since it was listed, and follows a move. */
  private Optional<ByteBuffer> readFrame(BlobLocation blob, FrameRange range) {
    ByteBuf frame;
    try {
      frame =
          admin
              .callBlobNode(
                  client ->
                      client.readFrames(
                          new BlobId(blob.getBlobId()),
                          blob.getReplicasList(),
                          List.of(range),
                          ReadPriority.HISTORICAL))
              .join();
    } catch (CompletionException e) {
      BlobLocation current = admin.listBlobs(job).get(blob.getBlobId());
      if (current != null && blob.getReplicasList().containsAll(current.getReplicasList())) {
        throw RpcException.convertFailure(e);
      }
      return current == null ? Optional.empty() : readFrame(current, range);
    }
    try {
      return Optional.of(ByteBuffer.wrap(ByteBufUtil.getBytes(frame)));
    } finally {
      frame.release();
    }
  }
}
