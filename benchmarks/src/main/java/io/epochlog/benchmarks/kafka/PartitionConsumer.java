package io.epochlog.benchmarks.kafka;

import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.schema.Schema;
import io.epochlog.jobs.common.Polling;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;

/** Commits each poll of its partitions to a sink, which also stores the offsets. */
final class PartitionConsumer {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(20);

  private final Map<String, Object> settings;
  private final int[] partitions;
  private final VnodeRange vnodes;
  private final long[] nextSequences;
  private final RecordFormat format;
  private final ConsumerSink sink;
  private final Map<Integer, Long> unreportedOffsets = new HashMap<>();
  private KafkaConsumer<ByteBuffer, ByteBuffer> consumer;

  PartitionConsumer(int index, Workload workload, Schema schema) throws SQLException {
    settings = workload.consumerSettings();
    partitions =
        Workload.listOwnedItems(index, workload.consumerCount(), workload.partitionCount());
    vnodes = workload.getVnodes(partitions);
    nextSequences = new long[workload.vnodeCount()];
    format = workload.createRecordFormat(schema, vnodes);
    KeyedTables tables = workload.tables();
    sink =
        tables == null
            ? new MemoryDigestSink(vnodes)
            : new CombiningSink(tables, tables.openConnection(index, workload.consumerCount()));
    consumer = openConsumer();
  }

  void consumeRows(Supplier<LoadState> state, Consumer<ClientEvent> events) {
    boolean restarted = false;
    long reportMillis = 0;
    try {
      for (LoadState current = state.get(); current != LoadState.FINISHED; current = state.get()) {
        if (current == LoadState.OUTAGE) {
          Polling.sleepFor(POLL_TIMEOUT);
        } else if (current == LoadState.RESTARTED && !restarted) {
          restarted = true;
          consumer.close(CloseOptions.timeout(Duration.ZERO));
          consumer = openConsumer();
        } else {
          commitNextPoll();
        }
        if (!unreportedOffsets.isEmpty() && System.currentTimeMillis() >= reportMillis) {
          reportMillis = System.currentTimeMillis() + POLL_TIMEOUT.toMillis();
          events.accept(
              new ClientEvent.Consumed(
                  vnodes.start(),
                  Arrays.copyOfRange(nextSequences, vnodes.start(), vnodes.end()),
                  Map.copyOf(unreportedOffsets)));
          unreportedOffsets.clear();
        }
      }
      sink.finishRun(events);
    } catch (SQLException e) {
      throw new IllegalStateException("the sink of vnodes " + vnodes + " failed", e);
    }
  }

  private KafkaConsumer<ByteBuffer, ByteBuffer> openConsumer() throws SQLException {
    KafkaConsumer<ByteBuffer, ByteBuffer> opened =
        new KafkaConsumer<>(settings, new ByteBufferDeserializer(), new ByteBufferDeserializer());
    opened.assign(
        Arrays.stream(partitions)
            .mapToObj(partition -> new TopicPartition(Workload.TOPIC, partition))
            .toList());
    for (TopicPartition partition : opened.assignment()) {
      opened.seek(partition, sink.readOffset(partition.partition()));
    }
    return opened;
  }

  private void commitNextPoll() throws SQLException {
    Map<Integer, Long> nextOffsets = pollRows();
    if (!nextOffsets.isEmpty()) {
      sink.commitRows(nextOffsets);
      unreportedOffsets.putAll(nextOffsets);
    }
  }

  /** Adds one poll to the sink, and returns the next offset of each partition that had rows. */
  private Map<Integer, Long> pollRows() {
    ConsumerRecords<ByteBuffer, ByteBuffer> records = consumer.poll(POLL_TIMEOUT);
    Map<Integer, Long> nextOffsets = new HashMap<>();
    for (TopicPartition partition : records.partitions()) {
      List<ConsumerRecord<ByteBuffer, ByteBuffer>> batch = records.records(partition);
      format.readRows(batch, nextSequences, sink::addRows);
      nextOffsets.put(partition.partition(), batch.getLast().offset() + 1);
    }
    return nextOffsets;
  }
}
