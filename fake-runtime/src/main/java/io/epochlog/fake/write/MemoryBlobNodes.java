package io.epochlog.fake.write;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.InvalidProtocolBufferException;
import io.epochlog.core.block.BlockDecoder;
import io.epochlog.core.frame.FrameType;
import io.epochlog.core.frame.Frames;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Schema;
import io.epochlog.fake.FakeCluster;
import io.epochlog.fake.FakeNode;
import io.epochlog.rpc.Reply;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.AppendBlobRequest;
import io.epochlog.rpc.proto.BlobConstraint;
import io.epochlog.rpc.proto.BlobExtent;
import io.epochlog.rpc.proto.BlobPlacement;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.Replica;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.SegmentIndex;
import io.epochlog.rpc.proto.SegmentReport;
import io.epochlog.rpc.proto.VnodeCounts;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Blob nodes that accept appends, and a strict reader of what they hold. */
public final class MemoryBlobNodes {
  private final FakeCluster cluster;
  private final Map<String, FakeNode> nodesById = new TreeMap<>();
  private final Map<String, Map<Long, ByteBuf>> blobsByNode = new TreeMap<>();
  private final Map<Long, List<String>> placements = new TreeMap<>();
  private final Set<String> overloadedNodeIds = new LinkedHashSet<>();
  private int appendCount;

  /** Starts the nodes blob-0 to blob-(nodeCount - 1). */
  public MemoryBlobNodes(FakeCluster cluster, int nodeCount) {
    this.cluster = cluster;
    for (int index = 0; index < nodeCount; index++) {
      startNode("blob-" + index);
    }
  }

  /** Starts or restarts a node, which keeps its blobs. */
  public void startNode(String nodeId) {
    FakeNode node = cluster.createNode(nodeId);
    nodesById.put(nodeId, node);
    Map<Long, ByteBuf> blobs = blobsByNode.computeIfAbsent(nodeId, id -> new TreeMap<>());
    node.createEndpoint("blob")
        .listen(
            nodeId,
            (request, payload) -> appendBytes(nodeId, blobs, request.getAppendBlob(), payload));
  }

  public FakeNode getNode(String nodeId) {
    return requireNonNull(nodesById.get(nodeId));
  }

  /** Makes a node refuse its next append with {@code OVERLOADED}. */
  public void refuseNextAppend(String nodeId) {
    overloadedNodeIds.add(nodeId);
  }

  /** Returns the number of append requests that all nodes together have served. */
  public int getAppendCount() {
    return appendCount;
  }

  /** Returns the number of blobs that have been placed. */
  public int getBlobCount() {
    return placements.size();
  }

  public List<String> getReplicaNodeIds(long blobId) {
    return requireNonNull(placements.get(blobId));
  }

  /** Returns the index of a non-empty segment. */
  public SegmentIndex readIndex(SegmentReport report) {
    BlobExtent extent = findExtent(report, BlobExtent::hasIndex);
    ByteBuffer frame =
        readFrame(
            report,
            extent.getBlobId(),
            extent.getIndex().getOffset(),
            extent.getIndex().getLength());
    try {
      return SegmentIndex.parseFrom(Frames.readPayload(frame, 0, FrameType.SEGMENT_INDEX));
    } catch (InvalidProtocolBufferException failure) {
      throw new AssertionError(failure);
    }
  }

  /** Decodes a segment through its index, and checks its tags, checksums, counts and replicas. */
  public RowBatch readRows(SegmentReport report, Schema schema) {
    RowBatch rows = new RowBatch(schema);
    if (report.getExtentsCount() == 0) {
      return rows;
    }
    SegmentIndex index = readIndex(report);
    verify(index.getCounts().equals(report.getCounts()), "index and report counts differ");
    for (int block = 0; block < index.getBlockOffsetsCount(); block++) {
      ByteBuffer frame =
          readFrame(
              report,
              index.getBlockBlobIds(block),
              index.getBlockOffsets(block),
              index.getBlockLengths(block));
      verify(
          Frames.readHeader(frame, 0).checksum() == index.getBlockChecksums(block),
          "checksums differ");
      long segmentNumber = new BlockDecoder().decodeBlock(frame, 0, rows).tag().segmentNumber();
      verify(
          segmentNumber == report.getSegmentNumber(),
          "a block belongs to segment %s",
          segmentNumber);
    }
    Map<Integer, Long> rowCounts = new TreeMap<>();
    for (int row = 0; row < rows.getRowCount(); row++) {
      long count = rowCounts.merge(rows.getVnode(row), 1L, Long::sum);
      verify(rows.getSequence(row) == count - 1, "row %s is out of sequence", row);
    }
    VnodeCounts counts = report.getCounts();
    verify(List.copyOf(rowCounts.keySet()).equals(counts.getVnodesList()), "vnodes differ");
    verify(List.copyOf(rowCounts.values()).equals(counts.getRowCountsList()), "row counts differ");
    verify(
        sumValues(counts.getStoredBytesList()) == sumValues(index.getBlockLengthsList()),
        "stored bytes do not add up to the block lengths");
    return rows;
  }

  /** Records a blob on the 3 least suspected nodes that are not avoided, if there are that many. */
  Optional<BlobPlacement> placeBlob(BlobConstraint constraint) {
    List<String> nodeIds =
        nodesById.keySet().stream()
            .filter(id -> !constraint.getAvoidedNodeIdsList().contains(id))
            .sorted(
                Comparator.<String, Boolean>comparing(constraint.getFailedNodeIdsList()::contains)
                    .thenComparing(constraint.getSlowNodeIdsList()::contains))
            .limit(3)
            .toList();
    if (nodeIds.size() < 3) {
      return Optional.empty();
    }
    BlobPlacement.Builder placement = BlobPlacement.newBuilder().setBlobId(placements.size() + 1L);
    nodeIds.forEach(
        id ->
            placement.addReplicas(
                Replica.newBuilder().setNodeId(id).setAddress(id).setFailureDomain(id)));
    placements.put(placement.getBlobId(), nodeIds);
    return Optional.of(placement.build());
  }

  private static BlobExtent findExtent(SegmentReport report, Predicate<BlobExtent> predicate) {
    return report.getExtentsList().stream().filter(predicate).findFirst().orElseThrow();
  }

  private static long sumValues(List<? extends Number> values) {
    return values.stream().mapToLong(Number::longValue).sum();
  }

  private ByteBuffer readFrame(SegmentReport report, long blobId, long offset, int length) {
    BlobExtent extent = findExtent(report, other -> other.getBlobId() == blobId);
    verify(
        offset + length <= extent.getLength(), "a frame lies beyond the extent of blob %s", blobId);
    Set<ByteBuffer> copies = new LinkedHashSet<>();
    for (String nodeId : getReplicaNodeIds(blobId)) {
      ByteBuf blob = requireNonNull(requireNonNull(blobsByNode.get(nodeId)).get(blobId));
      verify(blob.writerIndex() >= extent.getLength(), "blob %s is short on %s", blobId, nodeId);
      copies.add(blob.nioBuffer(Math.toIntExact(offset), length));
    }
    verify(copies.size() == 1, "the replicas of blob %s differ", blobId);
    return copies.iterator().next();
  }

  private CompletableFuture<Reply> appendBytes(
      String nodeId, Map<Long, ByteBuf> blobs, AppendBlobRequest append, ByteBuf payload) {
    try {
      appendCount++;
      if (overloadedNodeIds.remove(nodeId)) {
        throw new RpcException(ErrorCode.OVERLOADED, "the queue is full");
      }
      ByteBuf blob = blobs.computeIfAbsent(append.getBlobId(), id -> Unpooled.buffer());
      if (append.getOffset() > blob.writerIndex()) {
        throw new RpcException(ErrorCode.FAILED_PRECONDITION, "gap before " + append.getOffset());
      }
      if (append.getOffset() == blob.writerIndex()) {
        blob.writeBytes(payload);
      }
      return CompletableFuture.completedFuture(new Reply(Response.getDefaultInstance()));
    } finally {
      payload.release();
    }
  }
}
