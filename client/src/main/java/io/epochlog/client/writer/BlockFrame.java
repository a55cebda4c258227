package io.epochlog.client.writer;

import com.google.protobuf.ByteString;
import io.epochlog.core.block.BlockHeader;
import io.epochlog.core.block.EncodedBlock;
import io.epochlog.core.id.VnodeRange;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An encoded block. A durable one keeps only what its segment's index needs. */
final class BlockFrame extends Frame {
  final int checksum;
  final VnodeRange vnodes;
  private ByteString layout;
  private ByteBuf bytes;
  private @Nullable BlockHeader header;

  BlockFrame(ByteBuf bytes, EncodedBlock block) {
    super(block.header().tag().segmentNumber());
    this.bytes = bytes;
    this.checksum = block.checksum();
    this.vnodes = block.header().getVnodeRange();
    this.layout = ByteString.copyFrom(block.layout().duplicate());
    this.header = block.header();
  }

  BlockHeader getHeader() {
    return Objects.requireNonNull(header, "the frame has been released");
  }

  ByteString getLayout() {
    return layout;
  }

  @Override
  ByteBuf retainBytes(TargetBlob target) {
    return bytes.retainedDuplicate();
  }

  @Override
  int getHeldBytes() {
    return bytes.readableBytes();
  }

  @Override
  void releaseBytes() {
    bytes.release();
    bytes = Unpooled.EMPTY_BUFFER;
    header = null;
    layout = ByteString.EMPTY;
  }
}
