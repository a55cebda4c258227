package io.epochlog.worker.sink;

import com.google.protobuf.ByteString;
import io.epochlog.core.block.BlockEncoder;
import io.epochlog.core.block.BlockTag;
import io.epochlog.core.block.EncodedBlock;
import io.epochlog.core.frame.FrameType;
import io.epochlog.core.frame.Frames;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.LogId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.BlobLocation;
import io.epochlog.rpc.proto.IndexLocation;
import io.epochlog.rpc.proto.SegmentIndex;
import io.epochlog.rpc.proto.SegmentRun;
import io.epochlog.rpc.proto.TruncationPoints;
import io.epochlog.rpc.proto.VnodeCounts;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.Consumer;

/** The blobs of one writer, built cut by cut. Each row holds its own sequence number. */
final class ScriptedLog {
  static final LogId LOG_ID = new LogId(new UUID(1, 1));
  static final Schema SCHEMA =
      new Schema(
          List.of(
              new Column("sequence", ColumnType.parse("int64")),
              new Column("padding", ColumnType.parse("bytes"))),
          List.of("padding"));

  static final class Blob {
    final BlobLocation.Builder location = BlobLocation.newBuilder();
    final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    final List<IndexLocation> indexes = new ArrayList<>();
    final List<SegmentIndex> segments = new ArrayList<>();
    final List<IndexLocation> pages = new ArrayList<>();
    long lastEpoch;
  }

  final VnodeRange vnodes;
  final List<Blob> blobs = new ArrayList<>();
  long headEpoch;
  int paddingBytes = 100;
  int blockBytes = 400;
  boolean absoluteSequences = true;
  boolean zeroPadding;
  boolean copiesIndexes;
  int indexesPerPage = Integer.MAX_VALUE;

  /** If positive, the padding, which is the key, has this many values. */
  int keyCount;

  /** If positive, a blob ends after this many frames, also inside a segment. */
  int framesPerBlob;

  Consumer<SegmentIndex.Builder> indexEditor = index -> {};

  private final Random random = new Random(1);
  private final long[] nextSequences;
  private final long[] storedBytes;
  private final Map<Long, TruncationPoints> pointsByEpoch = new HashMap<>();
  private long segmentNumber;
  private int frameCount;

  ScriptedLog(int vnodeCount) {
    vnodes = new VnodeRange(0, vnodeCount);
    nextSequences = new long[vnodeCount];
    storedBytes = new long[vnodeCount];
    recordPoints();
  }

  /** Commits epochs with {@code rowsPerVnode} rows in each vnode. */
  void commitEpochs(int epochCount, int rowsPerVnode) {
    for (int count = 0; count < epochCount; count++) {
      if (rowsPerVnode > 0) {
        writeSegment(rowsPerVnode);
      }
      headEpoch++;
      recordPoints();
    }
  }

  /** Adds a segment to the next epoch. */
  void writeSegment(int rowsPerVnode) {
    segmentNumber++;
    SegmentIndex.Builder index =
        SegmentIndex.newBuilder()
            .setLogId(LOG_ID.toString())
            .setGeneration(1)
            .setSegmentNumber(segmentNumber)
            .setAbsoluteSequences(absoluteSequences);
    BlockTag tag = new BlockTag(LOG_ID, new Generation(1), segmentNumber);
    long[] segmentSequences = new long[vnodes.getSize()];
    for (EncodedBlock block :
        new BlockEncoder()
            .encodeBlocks(createRows(rowsPerVnode), tag, vnodes, segmentSequences, blockBytes)) {
      Blob blob = selectBlob();
      index
          .addBlockBlobIds(blob.location.getBlobId())
          .addBlockOffsets(blob.bytes.size())
          .addBlockLengths(block.frame().remaining())
          .addBlockChecksums(block.checksum())
          .addBlockVnodeStarts(block.header().getVnodeRange().start())
          .addBlockLayouts(ByteString.copyFrom(block.layout()))
          .addBlockVnodeEnds(block.header().getVnodeRange().end());
      appendFrame(blob, block.frame());
    }
    VnodeCounts.Builder counts = index.getCountsBuilder();
    for (int vnode = 0; vnode < vnodes.end(); vnode++) {
      long byteCount = (long) rowsPerVnode * paddingBytes + vnode;
      counts
          .addVnodes(vnode)
          .addFirstSequences(absoluteSequences ? nextSequences[vnode] : 0)
          .addRowCounts(rowsPerVnode)
          .addStoredBytes(byteCount);
      nextSequences[vnode] += rowsPerVnode;
      storedBytes[vnode] += byteCount;
    }
    appendIndex(index);
  }

  /** Returns the truncation points of a sink that holds {@code range} up to {@code epoch}. */
  TruncationPoints getPoints(VnodeRange range, long epoch) {
    TruncationPoints all = pointsByEpoch.get(epoch);
    return TruncationPoints.newBuilder()
        .setVnodes(VnodeRanges.toMessage(range))
        .addAllEpochs(all.getEpochsList().subList(range.start(), range.end()))
        .addAllNextSequences(all.getNextSequencesList().subList(range.start(), range.end()))
        .addAllStoredBytes(all.getStoredBytesList().subList(range.start(), range.end()))
        .build();
  }

  long getTotalBytes() {
    return blobs.stream().mapToLong(blob -> blob.bytes.size()).sum();
  }

  private RowBatch createRows(int rowsPerVnode) {
    RowBatch rows = new RowBatch(SCHEMA);
    byte[] padding = new byte[paddingBytes];
    for (int vnode = 0; vnode < vnodes.end(); vnode++) {
      for (int row = 0; row < rowsPerVnode; row++) {
        if (!zeroPadding) {
          (keyCount > 0 ? new Random(random.nextInt(keyCount)) : random).nextBytes(padding);
        }
        rows.beginRow()
            .setLong(0, nextSequences[vnode] + row)
            .setBytes(1, padding)
            .endRow(Operation.INSERT, vnode);
      }
    }
    return rows;
  }

  private void appendIndex(SegmentIndex.Builder index) {
    Blob blob = selectBlob();
    SegmentIndex copy = index.build();
    if (blob.indexes.size() == indexesPerPage) {
      blob.pages.add(blob.indexes.getLast());
      blob.indexes.clear();
      blob.segments.clear();
    }
    index.addAllEarlierPages(blob.pages);
    index.addAllEarlierSegments(copiesIndexes ? blob.segments : List.of());
    blob.segments.add(copy);
    indexEditor.accept(index.addAllEarlierIndexes(blob.indexes));
    ByteBuffer frame =
        Frames.createFrame(FrameType.SEGMENT_INDEX, ByteBuffer.wrap(index.build().toByteArray()));
    IndexLocation location =
        IndexLocation.newBuilder()
            .setSegmentNumber(segmentNumber)
            .setOffset(blob.bytes.size())
            .setLength(frame.remaining())
            .build();
    blob.indexes.add(location);
    blob.location.setLastIndex(location);
    appendFrame(blob, frame);
  }

  private Blob selectBlob() {
    if (blobs.isEmpty() || (framesPerBlob > 0 && frameCount % framesPerBlob == 0)) {
      Blob blob = new Blob();
      blobs.add(blob);
      blob.location
          .setBlobId(blobs.size())
          .setGeneration(1)
          .setVnodes(VnodeRanges.toMessage(vnodes));
    }
    return blobs.get(blobs.size() - 1);
  }

  private void appendFrame(Blob blob, ByteBuffer frame) {
    byte[] bytes = new byte[frame.remaining()];
    frame.get(bytes);
    blob.bytes.writeBytes(bytes);
    blob.lastEpoch = headEpoch + 1;
    frameCount++;
    SegmentRun run =
        SegmentRun.newBuilder()
            .setFirstSegment(segmentNumber)
            .setLastSegment(segmentNumber)
            .setFirstEpoch(headEpoch + 1)
            .build();
    if (!blob.location.getSegmentRunsList().contains(run)) {
      blob.location.addSegmentRuns(run);
    }
  }

  private void recordPoints() {
    TruncationPoints.Builder points = TruncationPoints.newBuilder();
    for (int vnode = 0; vnode < vnodes.end(); vnode++) {
      points
          .addEpochs(headEpoch)
          .addNextSequences(nextSequences[vnode])
          .addStoredBytes(storedBytes[vnode]);
    }
    pointsByEpoch.put(headEpoch, points.build());
  }
}
