package io.epochlog.benchmarks.kafka;

import io.epochlog.core.row.RowBatch;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Converts between rows and the values of records. An instance belongs to one client. */
interface RecordFormat {
  /** The values of {@code --records}. */
  enum Type {
    ROWS,
    BLOCKS
  }

  /** Sends a record to the partition of {@code vnode}, and does not keep {@code value}. */
  interface Sender {
    void sendRecord(int vnode, byte[] value);
  }

  /** Sends and clears {@code rows}, unless a record should have more and no barrier is due. */
  void sendRows(RowBatch rows, boolean atBarrier, Sender sender);

  /** Passes the rows of {@code records} to {@code output}, and advances {@code nextSequences}. */
  void readRows(
      Iterable<ConsumerRecord<ByteBuffer, ByteBuffer>> records,
      long[] nextSequences,
      Consumer<RowBatch> output);
}
