package io.epochlog.connector.kafka.sink;

import io.epochlog.client.connector.SinkException;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Schema;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** Sends rows as records of the open transaction, whose commit fails if a send has failed. */
final class RecordWriter {
  private final String topic;
  private final KafkaProducer<byte[], byte[]> producer;
  private final int partitionCount;
  private final @Nullable RowEncoder keyEncoder;
  private final RowEncoder valueEncoder;

  /** The key of a vnode's last row if that is an update-before, which the next row may replace. */
  private final Map<Integer, byte[]> retractedKeysByVnode = new HashMap<>();

  RecordWriter(KafkaSinkOptions options, KafkaProducer<byte[], byte[]> producer, int partitionCount)
      throws IOException, InterruptedException {
    this.producer = producer;
    this.partitionCount = partitionCount;
    topic = options.topic();
    Schema schema = options.schema();
    keyEncoder =
        schema.key().isEmpty()
            ? null
            : createEncoder(options, schema.getKeyIndexes(), /* isKey= */ true);
    valueEncoder =
        createEncoder(
            options, IntStream.range(0, schema.getColumnCount()).toArray(), /* isKey= */ false);
  }

  void writeRows(RowBatch rows) throws IOException, SinkException {
    for (int row = 0; row < rows.getRowCount(); row++) {
      if (keyEncoder != null) {
        writeKeyedRow(rows, row, keyEncoder.encodeRow(rows, row));
      } else if (Operation.isRetraction(rows.getOperationCodes()[row])) {
        throw new SinkException(
            SinkException.Kind.REJECTED,
            "an update or a delete needs a record key; replace the sink with one whose query selects the log's key",
            null);
      } else {
        var _ =
            producer.send(
                new ProducerRecord<>(
                    topic,
                    rows.getVnode(row) % partitionCount,
                    null,
                    valueEncoder.encodeRow(rows, row)));
      }
    }
  }

  void flushRecords() {
    retractedKeysByVnode.values().forEach(key -> sendRecord(key, null));
    retractedKeysByVnode.clear();
    producer.flush();
  }

  private void writeKeyedRow(RowBatch rows, int row, byte[] key) throws IOException {
    byte[] retractedKey = retractedKeysByVnode.remove(rows.getVnode(row));
    if (retractedKey != null && !Arrays.equals(retractedKey, key)) {
      sendRecord(retractedKey, null);
    }
    switch (rows.getOperation(row)) {
      case UPDATE_BEFORE -> retractedKeysByVnode.put(rows.getVnode(row), key);
      case DELETE -> sendRecord(key, null);
      case INSERT, UPDATE_AFTER -> sendRecord(key, valueEncoder.encodeRow(rows, row));
    }
  }

  /** Uses the function of Kafka's default partitioner. */
  private void sendRecord(byte[] key, byte @Nullable [] value) {
    var _ =
        producer.send(
            new ProducerRecord<>(
                topic, Utils.toPositive(Utils.murmur2(key)) % partitionCount, key, value));
  }

  private static RowEncoder createEncoder(
      KafkaSinkOptions options, int[] columnIndexes, boolean isKey)
      throws IOException, InterruptedException {
    return options.registry().isPresent()
        ? new AvroEncoder(options, columnIndexes, isKey)
        : new JsonEncoder(columnIndexes);
  }
}
