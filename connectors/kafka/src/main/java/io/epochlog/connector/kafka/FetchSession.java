package io.epochlog.connector.kafka;

import static java.util.Objects.requireNonNull;

import io.epochlog.client.connector.SplitError;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;
import org.jspecify.annotations.Nullable;

/** One consumer's life, on its fetcher's thread. It ends at a failure of the whole topic. */
final class FetchSession implements AutoCloseable {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(50);
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final KafkaOptions options;
  private final Fetcher fetcher;
  private final TopicAdmin admin;
  private final TopicIdWatcher topicIds;
  private final KafkaConsumer<ByteBuffer, ByteBuffer> consumer;
  private final Map<ChunkQueue, Long> rejectionNanos = new HashMap<>();
  private final Set<TopicPartition> idlePartitions = new HashSet<>();
  private Map<TopicPartition, ChunkQueue> assignment = Map.of();
  private CompletableFuture<?> probe = CompletableFuture.completedFuture(null);
  private long probeNanos = System.nanoTime();

  FetchSession(KafkaOptions options, Fetcher fetcher, TopicAdmin admin) throws IOException {
    this.options = options;
    this.fetcher = fetcher;
    this.admin = admin;
    topicIds = new TopicIdWatcher(options.topic());
    consumer =
        new KafkaConsumer<>(
            options.client().loadProperties(), topicIds, new ByteBufferDeserializer());
  }

  void fetchUntilUnused() throws IOException, InterruptedException {
    // Not in the constructor, where a failure would leave the consumer open.
    topicIds.attachConsumer(consumer);
    for (List<ChunkQueue> queues = fetcher.waitForCapacity();
        !queues.isEmpty();
        queues = fetcher.waitForCapacity()) {
      updateAssignment(queues);
      if (assignment.isEmpty()) {
        Thread.sleep(POLL_TIMEOUT);
      } else {
        pollRecords();
        probeIdlePartitions();
      }
    }
  }

  @Override
  public void close() {
    consumer.close(CloseOptions.timeout(Duration.ZERO));
  }

  private void updateAssignment(List<ChunkQueue> queues) {
    long nowNanos = System.nanoTime();
    rejectionNanos.values().removeIf(nanos -> nowNanos - nanos > RETRY_DELAY_NANOS);
    Map<TopicPartition, ChunkQueue> previous = assignment;
    assignment = HashMap.newHashMap(queues.size());
    for (ChunkQueue queue : queues) {
      if (!rejectionNanos.containsKey(queue)) {
        assignment.putIfAbsent(queue.getPartition(), queue);
      }
    }
    if (!assignment.equals(previous)) {
      consumer.assign(assignment.keySet());
      assignment.forEach(
          (partition, queue) -> {
            if (!queue.equals(previous.get(partition))) {
              consumer.seek(partition, queue.getFetchPosition().toKafka());
            }
          });
    }
  }

  private void pollRecords() throws IOException {
    ConsumerRecords<ByteBuffer, ByteBuffer> records;
    try {
      records = consumer.poll(POLL_TIMEOUT);
    } catch (OffsetOutOfRangeException e) {
      admin.describeTopic();
      e.offsetOutOfRangePartitions()
          .forEach((partition, offset) -> rejectPosition(partition, offset, e));
      return;
    }
    // A consumer follows the name of a recreated topic, at the old offsets and without an error.
    // It learns the new id only from a metadata update, so no record passes one unchecked.
    topicIds.verifyTopicIds(admin);
    if (!records.nextOffsets().isEmpty()) {
      topicIds.requireMetadataUpdate();
    }
    records.nextOffsets().forEach((partition, next) -> queueRecords(partition, records, next));
  }

  private void queueRecords(
      TopicPartition partition,
      ConsumerRecords<ByteBuffer, ByteBuffer> records,
      OffsetAndMetadata next) {
    ChunkQueue queue = requireNonNull(assignment.get(partition));
    // An empty response repeats the offset without the leader epoch that detects a truncation.
    if (next.offset() > queue.getFetchPosition().offset()) {
      idlePartitions.remove(partition);
      fetcher.addChunk(
          queue,
          RecordChunk.copyRecords(records.records(partition), PartitionPosition.fromKafka(next)));
    }
  }

  private void rejectPosition(
      TopicPartition partition, long offset, OffsetOutOfRangeException failure) {
    ChunkQueue queue = assignment.get(partition);
    // The consumer throws a truncation in the poll after its detection, whatever is assigned then.
    if (queue == null || queue.getFetchPosition().offset() != offset) {
      return;
    }
    String location = options.describePosition(partition.partition(), offset);
    String cause =
        failure instanceof LogTruncationException
            ? "the broker's log was truncated below this offset, so it has lost saved records"
            : "the broker does not have this offset; retention has removed it, or it is past the end";
    queue.setError(
        new SplitError(
            "%s: %s; to accept the gap, submit a new job with start or start_offsets"
                .formatted(location, cause),
            /* inputRejected= */ true));
    rejectionNanos.put(queue, System.nanoTime());
  }

  /** To a consumer, a dead leader and an idle partition look alike. */
  private void probeIdlePartitions() {
    if (!probe.isDone() || System.nanoTime() - probeNanos < PROBE_INTERVAL_NANOS) {
      return;
    }
    idlePartitions.retainAll(assignment.keySet());
    ListOffsetsResult result = admin.requestOffsets(idlePartitions, OffsetSpec.latest());
    for (TopicPartition partition : idlePartitions) {
      ChunkQueue queue = requireNonNull(assignment.get(partition));
      result
          .partitionResult(partition)
          .whenComplete((_, failure) -> queue.setError(describeProbe(partition, failure)));
    }
    probe = result.all().toCompletionStage().toCompletableFuture();
    probeNanos = System.nanoTime();
    idlePartitions.addAll(assignment.keySet());
  }

  private @Nullable SplitError describeProbe(
      TopicPartition partition, @Nullable Throwable failure) {
    return failure == null
        ? null
        : new SplitError(
            "partition %d: %s"
                .formatted(partition.partition(), KafkaErrors.describeFailure(options, failure)),
            /* inputRejected= */ false);
  }
}
