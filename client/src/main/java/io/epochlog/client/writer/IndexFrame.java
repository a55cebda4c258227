package io.epochlog.client.writer;

import io.epochlog.core.frame.FrameType;
import io.epochlog.core.frame.Frames;
import io.epochlog.rpc.proto.CutIndex;
import io.epochlog.rpc.proto.IndexLocation;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.List;

/** The frame that ends a cut. It is encoded at each send, because a switch moves its blocks. */
final class IndexFrame extends Frame {
  private final CutIndex summary;
  private final List<BlockFrame> blocks;

  /** Creates an index from {@code summary}, which has every field except locations. */
  IndexFrame(CutIndex summary, List<BlockFrame> blocks) {
    super(summary.getCutNumber());
    this.summary = summary;
    this.blocks = blocks;
  }

  @Override
  ByteBuf retainBytes(TargetBlob target) {
    CutIndex.Builder index = summary.toBuilder();
    for (BlockFrame block : blocks) {
      index
          .addBlockBlobIds(block.getBlob().id.value())
          .addBlockOffsets(block.getOffset())
          .addBlockLengths(block.getLength())
          .addBlockChecksums(block.checksum)
          .addBlockVnodeStarts(block.vnodes.start())
          .addBlockVnodeEnds(block.vnodes.end());
    }
    index.addAllEarlierCuts(target.blobIndex.addCut(index.build()));
    index.addAllEarlierIndexes(target.indexes);
    ByteBuffer frame =
        Frames.createFrame(FrameType.CUT_INDEX, ByteBuffer.wrap(index.build().toByteArray()));
    target.indexes.add(createLocation(target.sentLength, frame.remaining()));
    return Unpooled.wrappedBuffer(frame);
  }

  IndexLocation getLocation() {
    return createLocation(getOffset(), getLength());
  }

  @Override
  int getHeldBytes() {
    return 0;
  }

  @Override
  void releaseBytes() {}

  private IndexLocation createLocation(long offset, int length) {
    return IndexLocation.newBuilder()
        .setCutNumber(cutNumber)
        .setOffset(offset)
        .setLength(length)
        .build();
  }
}
