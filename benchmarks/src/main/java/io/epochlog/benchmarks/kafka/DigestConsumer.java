package io.epochlog.benchmarks.kafka;

import io.epochlog.cli.common.Polling;
import io.epochlog.connector.digest.DigestAccumulator;
import io.epochlog.connector.digest.VnodeDigest;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Schema;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;

/** Decodes the committed rows of its partitions into digests, which it keeps in memory. */
final class DigestConsumer {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(20);

  private final KafkaConsumer<ByteBuffer, ByteBuffer> consumer;
  private final VnodeRange vnodes;
  private final long[] nextSequences;
  private final DigestAccumulator accumulator;
  private final RowCodec codec = new RowCodec();

  DigestConsumer(int index, Workload workload) {
    int[] partitions =
        Workload.listOwnedItems(index, workload.consumerCount(), workload.partitionCount());
    vnodes = workload.getVnodes(partitions);
    nextSequences = new long[workload.vnodeCount()];
    accumulator = new DigestAccumulator(vnodes);
    consumer =
        new KafkaConsumer<>(
            workload.consumerSettings(),
            new ByteBufferDeserializer(),
            new ByteBufferDeserializer());
    consumer.assign(
        Arrays.stream(partitions)
            .mapToObj(partition -> new TopicPartition(Workload.TOPIC, partition))
            .toList());
    consumer.assignment().forEach(partition -> consumer.seek(partition, 0));
  }

  void consumeRows(Schema schema, Supplier<LoadState> state, Consumer<ClientEvent> events) {
    RowBatch rows = new RowBatch(schema);
    boolean unreported = false;
    long reportMillis = 0;
    while (state.get() != LoadState.FINISHED) {
      if (state.get() == LoadState.OUTAGE) {
        Polling.sleepFor(POLL_TIMEOUT);
      } else {
        unreported |= pollRows(rows);
      }
      if (unreported && System.currentTimeMillis() >= reportMillis) {
        unreported = false;
        reportMillis = System.currentTimeMillis() + POLL_TIMEOUT.toMillis();
        events.accept(
            new ClientEvent.Consumed(
                vnodes.start(), Arrays.copyOfRange(nextSequences, vnodes.start(), vnodes.end())));
      }
    }
    List<VnodeDigest> digests =
        IntStream.range(vnodes.start(), vnodes.end()).mapToObj(accumulator::takeDigest).toList();
    events.accept(
        new ClientEvent.Digests(
            vnodes.start(),
            digests.stream().mapToLong(VnodeDigest::rowCount).toArray(),
            digests.stream().mapToLong(VnodeDigest::digest).toArray()));
  }

  private boolean pollRows(RowBatch rows) {
    ConsumerRecords<ByteBuffer, ByteBuffer> records = consumer.poll(POLL_TIMEOUT);
    if (records.isEmpty()) {
      return false;
    }
    for (TopicPartition partition : records.partitions()) {
      for (ConsumerRecord<ByteBuffer, ByteBuffer> record : records.records(partition)) {
        codec.addRecord(record.value());
      }
    }
    rows.clear();
    codec.decodeRecords(rows, nextSequences);
    accumulator.addRows(rows);
    return true;
  }
}
