package io.epochlog.benchmarks.kafka;

import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Schema;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** One record for each row. */
final class RowRecords implements RecordFormat {
  private static final int DECODE_ROW_COUNT = 2048;

  private final RowCodec codec = new RowCodec();
  private final RowBatch decodedRows;

  RowRecords(Schema schema) {
    decodedRows = new RowBatch(schema);
  }

  @Override
  public void sendRows(RowBatch rows, boolean atBarrier, Sender sender) {
    codec.encodeRows(rows);
    for (int row = 0; row < rows.getRowCount(); row++) {
      sender.sendRecord(rows.getVnode(row), codec.getRecord(row));
    }
    rows.clear();
  }

  @Override
  public void readRows(
      Iterable<ConsumerRecord<ByteBuffer, ByteBuffer>> records,
      long[] nextSequences,
      Consumer<RowBatch> output) {
    Iterator<ConsumerRecord<ByteBuffer, ByteBuffer>> remaining = records.iterator();
    while (remaining.hasNext()) {
      for (int row = 0; row < DECODE_ROW_COUNT && remaining.hasNext(); row++) {
        codec.addRecord(remaining.next().value());
      }
      decodedRows.clear();
      codec.decodeRecords(decodedRows, nextSequences);
      output.accept(decodedRows);
    }
  }
}
