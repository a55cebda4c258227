package io.epochlog.core.block;

import io.epochlog.core.frame.CorruptDataException;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.LogId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.schema.Schema;
import java.util.UUID;

/** Writes and reads the {@link BlockHeader} at the start of a block's first section. */
final class HeaderCodec {
  private HeaderCodec() {}

  static void writeHeader(BlockHeader header, ByteWriter output) {
    output.writeWord(header.tag().logId().value().getMostSignificantBits());
    output.writeWord(header.tag().logId().value().getLeastSignificantBits());
    output.writeVarint(header.tag().generation().value());
    output.writeVarint(header.tag().segmentNumber());
    output.writeVarint(header.schemaId());
    output.writeVarint(header.rowCount());
    int[] vnodes = header.vnodes();
    output.writeVarint(vnodes.length);
    output.writeVarint(vnodes[0]);
    long[] values = new long[vnodes.length];
    for (int index = 1; index < vnodes.length; index++) {
      values[index - 1] = (long) vnodes[index] - vnodes[index - 1];
    }
    BitPacking.writePacked(values, vnodes.length - 1, output);
    for (int index = 0; index < vnodes.length; index++) {
      values[index] = header.vnodeRowCounts()[index];
    }
    BitPacking.writePacked(values, vnodes.length, output);
    BitPacking.writePacked(header.firstSequences(), vnodes.length, output);
  }

  static BlockHeader readHeader(ByteReader input) {
    LogId logId = new LogId(new UUID(input.readWord(), input.readWord()));
    BlockTag tag = new BlockTag(logId, new Generation(input.readVarint()), input.readVarint());
    int schemaId = input.readCount("schema id", 1, Schema.MAX_COLUMN_COUNT);
    int rowCount = input.readCount("row count", 1, BlockLimits.getMaxRowCount(schemaId));
    int vnodeCount =
        input.readCount("vnode count", 1, Math.min(rowCount, VnodeRange.MAX_VNODE_COUNT));
    long[] values = new long[vnodeCount];
    int[] vnodes = readVnodes(input, values);
    int[] vnodeRowCounts = readRowCounts(input, values, rowCount);
    BitPacking.readPacked(input, values, 0, vnodeCount);
    long minSequence = LongVectorBounds.findBounds(values, vnodeCount).minimum();
    if (minSequence < 0) {
      throw new CorruptDataException("first sequence " + minSequence + " is negative");
    }
    return new BlockHeader(tag, schemaId, rowCount, vnodes, vnodeRowCounts, values);
  }

  private static int[] readVnodes(ByteReader input, long[] gaps) {
    int lastVnode = VnodeRange.MAX_VNODE_COUNT - 1;
    int[] vnodes = new int[gaps.length];
    vnodes[0] = input.readCount("first vnode", 0, lastVnode);
    BitPacking.readPacked(input, gaps, 0, vnodes.length - 1);
    for (int index = 1; index < vnodes.length; index++) {
      int previous = vnodes[index - 1];
      vnodes[index] =
          previous + ByteReader.checkRange("vnode gap", gaps[index - 1], 1, lastVnode - previous);
    }
    return vnodes;
  }

  private static int[] readRowCounts(ByteReader input, long[] values, int rowCount) {
    BitPacking.readPacked(input, values, 0, values.length);
    int[] rowCounts = new int[values.length];
    long total = 0;
    for (int index = 0; index < rowCounts.length; index++) {
      rowCounts[index] = ByteReader.checkRange("vnode row count", values[index], 1, rowCount);
      total += rowCounts[index];
    }
    ByteReader.checkRange("sum of vnode row counts", total, rowCount, rowCount);
    return rowCounts;
  }
}
