package io.epochlog.benchmarks.kafka;

import io.epochlog.client.writer.BufferOptions;
import io.epochlog.core.block.BlockDecoder;
import io.epochlog.core.block.BlockEncoder;
import io.epochlog.core.block.BlockHeader;
import io.epochlog.core.block.BlockTag;
import io.epochlog.core.block.EncodedBlock;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.LogId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Schema;
import java.nio.ByteBuffer;
import java.util.UUID;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.serialization.ByteBufferSerializer;

/** One record for each of the product's column blocks. */
final class BlockRecords implements RecordFormat {
  private static final BlockTag TAG = new BlockTag(new LogId(new UUID(0, 1)), new Generation(1), 1);
  private static final int BLOCK_BYTES = BufferOptions.DEFAULT.blockBytes();

  private final BlockEncoder encoder = new BlockEncoder();
  private final BlockDecoder decoder = new BlockDecoder();
  private final ByteBufferSerializer serializer = new ByteBufferSerializer();
  private final RowBatch decodedRows;
  private final VnodeRange vnodes;
  private final long[] sentRowCounts;

  BlockRecords(Schema schema, VnodeRange vnodes) {
    this.vnodes = vnodes;
    decodedRows = new RowBatch(schema);
    sentRowCounts = new long[vnodes.getSize()];
  }

  @Override
  public void sendRows(RowBatch rows, boolean atBarrier, Sender sender) {
    if (!atBarrier && rows.getValueBytes() < BLOCK_BYTES) {
      return;
    }
    for (EncodedBlock block :
        encoder.encodeBlocks(
            rows, TAG, vnodes, sentRowCounts, BlockEncoder.MAX_TARGET_BLOCK_BYTES)) {
      sender.sendRecord(
          block.header().getVnodeRange().start(),
          serializer.serialize(Workload.TOPIC, block.frame()));
    }
    rows.clear();
  }

  @Override
  public void readRows(
      Iterable<ConsumerRecord<ByteBuffer, ByteBuffer>> records,
      long[] nextSequences,
      Consumer<RowBatch> output) {
    for (ConsumerRecord<ByteBuffer, ByteBuffer> record : records) {
      decodedRows.clear();
      BlockHeader header =
          decoder.decodeBlock(record.value(), record.value().position(), decodedRows);
      for (int run = 0; run < header.vnodes().length; run++) {
        nextSequences[header.vnodes()[run]] += header.vnodeRowCounts()[run];
      }
      output.accept(decodedRows);
    }
  }
}
