package io.epochlog.client.writer;

import io.epochlog.core.frame.FrameType;
import io.epochlog.core.frame.Frames;
import io.epochlog.rpc.proto.IndexLocation;
import io.epochlog.rpc.proto.SegmentIndex;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.List;

/** The frame that ends a segment. It is encoded at each send, because a switch moves its blocks. */
final class IndexFrame extends Frame {
  private final SegmentIndex summary;
  private final List<BlockFrame> blocks;
  private boolean hasEarlierPages;

  /** Creates an index from {@code summary}, which has every field except locations. */
  IndexFrame(SegmentIndex summary, List<BlockFrame> blocks) {
    super(summary.getSegmentNumber());
    this.summary = summary;
    this.blocks = blocks;
  }

  @Override
  ByteBuf retainBytes(TargetBlob target) {
    SegmentIndex.Builder index = summary.toBuilder();
    for (BlockFrame block : blocks) {
      index
          .addBlockBlobIds(block.getBlob().id.value())
          .addBlockOffsets(block.getOffset())
          .addBlockLengths(block.getLength())
          .addBlockChecksums(block.checksum)
          .addBlockVnodeStarts(block.vnodes.start())
          .addBlockVnodeEnds(block.vnodes.end());
    }
    SegmentIndex linked = target.blobIndex.linkIndex(index.build());
    hasEarlierPages = linked.getEarlierPagesCount() > 0;
    ByteBuffer frame =
        Frames.createFrame(FrameType.SEGMENT_INDEX, ByteBuffer.wrap(linked.toByteArray()));
    target.blobIndex.recordLocation(createLocation(target.sentLength, frame.remaining()).build());
    return Unpooled.wrappedBuffer(frame);
  }

  IndexLocation getLocation() {
    return createLocation(getOffset(), getLength()).setHasEarlierPages(hasEarlierPages).build();
  }

  @Override
  int getHeldBytes() {
    return 0;
  }

  @Override
  void releaseBytes() {}

  private IndexLocation.Builder createLocation(long offset, int length) {
    return IndexLocation.newBuilder()
        .setSegmentNumber(segmentNumber)
        .setOffset(offset)
        .setLength(length);
  }
}
