package io.epochlog.benchmarks.codec;

import io.epochlog.core.block.BlockDecoder;
import io.epochlog.core.block.BlockEncoder;
import io.epochlog.core.block.BlockTag;
import io.epochlog.core.block.EncodedBlock;
import io.epochlog.core.block.Encoding;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.LogId;
import io.epochlog.core.row.RowBatch;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/** The product's block codec, with all encodings or a subset. */
final class ProductCodec {
  private static final BlockTag TAG =
      new BlockTag(new LogId(new UUID(1, 2)), new Generation(3), 1000);

  private final BlockEncoder encoder;
  private final BlockDecoder decoder = new BlockDecoder();
  private final long[] nextSequences = new long[ActorBatches.ALL_VNODES.getSize()];

  /** Takes {@code all}, {@code only:ENCODING} or {@code without:ENCODING}. */
  ProductCodec(String selection) {
    Set<Encoding> encodings = EnumSet.allOf(Encoding.class);
    if (!selection.equals("all")) {
      EnumSet<Encoding> named =
          EnumSet.of(Encoding.valueOf(selection.substring(selection.indexOf(':') + 1)));
      encodings = selection.startsWith("only:") ? named : EnumSet.complementOf(named);
    }
    encoder = new BlockEncoder(ByteBuffer::allocate, encodings);
  }

  List<ByteBuffer> encodeRows(RowBatch rows) {
    return encodeBlocks(rows).stream().map(EncodedBlock::frame).toList();
  }

  List<EncodedBlock> encodeBlocks(RowBatch rows) {
    List<EncodedBlock> blocks =
        encoder.encodeBlocks(
            rows, TAG, ActorBatches.ALL_VNODES, nextSequences, BlockEncoder.MAX_TARGET_BLOCK_BYTES);
    Arrays.fill(
        nextSequences,
        blocks.getFirst().header().getVnodeRange().start(),
        blocks.getLast().header().getVnodeRange().end(),
        0);
    return blocks;
  }

  void decodeRows(ByteBuffer block, RowBatch output) {
    decoder.decodeBlock(block, 0, output);
  }
}
