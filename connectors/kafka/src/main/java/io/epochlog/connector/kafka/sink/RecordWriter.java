package io.epochlog.connector.kafka.sink;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.UpdateBeforeFilter;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Schema;
import java.io.Closeable;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** Sends rows as records of the open transaction, whose commit fails if a send has failed. */
final class RecordWriter implements Closeable {
  static final int PAIRING_BYTES = 1 << 20;

  /** The encoders of a record's parts. Creating them registers their schemas. */
  record Encoders(@Nullable RowEncoder key, RowEncoder value) {
    static Encoders createEncoders(KafkaSinkOptions options)
        throws IOException, InterruptedException {
      Schema schema = options.schema();
      return new Encoders(
          schema.key().isEmpty()
              ? null
              : createEncoder(options, schema.getKeyIndexes(), /* isKey= */ true),
          createEncoder(
              options, IntStream.range(0, schema.getColumnCount()).toArray(), /* isKey= */ false));
    }
  }

  private final String topic;
  private final KafkaProducer<byte[], byte[]> producer;
  private final int partitionCount;
  private final Encoders encoders;
  private final UpdateBeforeFilter<KeyedRecord> updateFilter;
  private final Callback offsetRecorder = this::recordOffset;
  private final Runnable responseListener;

  /** By partition, the offset after the transaction's last acknowledged record, or 0. */
  private final AtomicLongArray endOffsets;

  /** The producer reports a failed send only to its callback, and at the commit. */
  private final AtomicReference<@Nullable Exception> firstFailure = new AtomicReference<>();

  RecordWriter(
      String topic,
      Encoders encoders,
      KafkaProducer<byte[], byte[]> producer,
      int partitionCount,
      Runnable responseListener) {
    this.responseListener = responseListener;
    this.topic = topic;
    this.encoders = encoders;
    this.producer = producer;
    this.partitionCount = partitionCount;
    endOffsets = new AtomicLongArray(partitionCount);
    updateFilter =
        new UpdateBeforeFilter<>(KeyedRecord.CODEC, PAIRING_BYTES, this::sendKeyedRecord);
  }

  void writeRows(RowBatch rows) throws IOException, SinkException {
    checkSends();
    RowEncoder keyEncoder = encoders.key();
    for (int row = 0; row < rows.getRowCount(); row++) {
      boolean isRetraction = Operation.isRetraction(rows.getOperationCodes()[row]);
      if (keyEncoder != null) {
        updateFilter.addRow(
            new KeyedRecord(
                rows.getOperation(row),
                UnsafeByteOperations.unsafeWrap(keyEncoder.encodeRow(rows, row)),
                isRetraction
                    ? ByteString.EMPTY
                    : UnsafeByteOperations.unsafeWrap(encoders.value().encodeRow(rows, row))));
      } else if (isRetraction) {
        throw new SinkException(
            SinkException.Kind.REJECTED,
            "an update or a delete needs a record key; replace the sink with one whose query selects the log's key",
            null);
      } else {
        sendRecord(
            rows.getVnode(row) % partitionCount, null, encoders.value().encodeRow(rows, row));
      }
    }
  }

  /** Sends the rest of the transaction, and returns its end offset in each written partition. */
  Map<Integer, Long> flushRecords() throws IOException {
    updateFilter.flushRows();
    producer.flush();
    checkSends();
    Map<Integer, Long> offsetsByPartition = new HashMap<>();
    for (int partition = 0; partition < partitionCount; partition++) {
      long endOffset = endOffsets.getAndSet(partition, 0);
      if (endOffset > 0) {
        offsetsByPartition.put(partition, endOffset);
      }
    }
    return offsetsByPartition;
  }

  @Override
  public void close() throws IOException {
    updateFilter.close();
  }

  /** Uses the function of Kafka's default partitioner. */
  private void sendKeyedRecord(KeyedRecord record) {
    byte[] key = record.key().toByteArray();
    sendRecord(
        Utils.toPositive(Utils.murmur2(key)) % partitionCount,
        key,
        Operation.isRetraction(record.operation().getCode()) ? null : record.value().toByteArray());
  }

  private void sendRecord(int partition, byte @Nullable [] key, byte @Nullable [] value) {
    var _ = producer.send(new ProducerRecord<>(topic, partition, key, value), offsetRecorder);
  }

  private void recordOffset(RecordMetadata metadata, @Nullable Exception failure) {
    responseListener.run();
    if (failure == null) {
      endOffsets.accumulateAndGet(metadata.partition(), metadata.offset() + 1, Math::max);
    } else {
      firstFailure.compareAndSet(null, failure);
    }
  }

  private void checkSends() {
    Exception failure = firstFailure.get();
    if (failure != null) {
      throw new KafkaException(failure);
    }
  }

  private static RowEncoder createEncoder(
      KafkaSinkOptions options, int[] columnIndexes, boolean isKey)
      throws IOException, InterruptedException {
    return options.registry().isPresent()
        ? new AvroEncoder(options, columnIndexes, isKey)
        : new JsonEncoder(columnIndexes);
  }
}
