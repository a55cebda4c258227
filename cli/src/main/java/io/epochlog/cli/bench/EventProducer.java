package io.epochlog.cli.bench;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.util.concurrent.Uninterruptibles;
import io.epochlog.cli.verify.InputRows;
import io.epochlog.connector.generator.OfferSchedule;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import io.epochlog.jobs.common.CommandException;
import io.epochlog.jobs.common.Polling;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/**
 * Sends card events to a range of partitions on their schedule, keyed by the card token's text.
 * Each record's offset is its sequence in {@link InputRows}.
 */
public final class EventProducer implements AutoCloseable {
  private static final Duration TICK = Duration.ofMillis(10);

  /** Keeps a producer that is behind from serving one partition for long. */
  private static final int MAX_ROWS_PER_TICK = 2048;

  private final EventTopic topic;
  private final InputRows input;
  private final OfferSchedule schedule;
  private final AtomicLongArray sentRowCounts;
  private final AtomicLongArray acknowledgedRowCounts;
  private final List<Thread> threads = new ArrayList<>();
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
  private volatile IntToLongFunction rowLimits = _ -> Long.MAX_VALUE;
  private volatile boolean closed;

  /** Creates a producer that continues at {@code endOffsets}, which is indexed by partition. */
  public EventProducer(EventTopic topic, OfferSchedule schedule, long[] endOffsets) {
    this.topic = topic;
    this.input = topic.rows();
    this.schedule = schedule;
    this.sentRowCounts = new AtomicLongArray(endOffsets);
    this.acknowledgedRowCounts = new AtomicLongArray(endOffsets);
  }

  /** Starts {@code threadCount} threads, each with a Kafka client and a part of the partitions. */
  public void startThreads(VnodeRange partitions, int threadCount) {
    for (int index = 0; index < threadCount; index++) {
      VnodeRange part = partitions.getPart(index, threadCount);
      threads.add(
          Thread.ofPlatform()
              .daemon()
              .name("event-producer-" + index)
              .uncaughtExceptionHandler((_, error) -> failure.compareAndSet(null, error))
              .start(() -> sendOnSchedule(part)));
    }
  }

  /** Sets the offset of each partition at which sending waits. */
  public void setRowLimits(IntToLongFunction limits) {
    rowLimits = limits;
  }

  /** Sends the first {@code rowCount} rows of each partition at once, and waits for them. */
  public void sendInitialRows(int rowCount) {
    RowBatch buffer = new RowBatch(input.generator().getSchema());
    try (KafkaProducer<byte[], byte[]> client = createClient()) {
      for (int partition = 0; partition < input.partitionCount(); partition++) {
        sendRows(client, buffer, partition, rowCount);
      }
    }
    checkSending();
  }

  /** Returns how long the oldest unsent row of {@code partitions} has been due. */
  public long getLagMillis(VnodeRange partitions) {
    return computeLagMillis(partitions, sentRowCounts);
  }

  /** Like {@link #getLagMillis}, for the oldest row that Kafka has not acknowledged. */
  public long getAcknowledgementLagMillis(VnodeRange partitions) {
    return computeLagMillis(partitions, acknowledgedRowCounts);
  }

  private long computeLagMillis(VnodeRange partitions, AtomicLongArray rowCounts) {
    long nowMillis = System.currentTimeMillis();
    return IntStream.range(partitions.start(), partitions.end())
        .filter(_ -> schedule.isPaced() && !closed)
        .mapToLong(
            partition ->
                nowMillis - schedule.getOfferTimeMicros(partition, rowCounts.get(partition)) / 1000)
        .reduce(0, Math::max);
  }

  /** Throws if a record could not be sent. */
  public void checkSending() {
    Throwable error = failure.get();
    if (error != null) {
      throw new CommandException("cannot send events to Kafka: " + error, error);
    }
  }

  /** Stops sending, and waits for the records in flight. */
  @Override
  public void close() {
    closed = true;
    threads.forEach(Uninterruptibles::joinUninterruptibly);
  }

  private void sendOnSchedule(VnodeRange partitions) {
    RowBatch buffer = new RowBatch(input.generator().getSchema());
    try (KafkaProducer<byte[], byte[]> client = createClient()) {
      while (!closed && failure.get() == null) {
        long nowMillis = System.currentTimeMillis();
        boolean isBehind = false;
        for (int partition = partitions.start(); partition < partitions.end(); partition++) {
          long dueCount =
              Math.min(
                  schedule.countDueRows(partition, nowMillis), rowLimits.applyAsLong(partition));
          long end = Math.min(dueCount, sentRowCounts.get(partition) + MAX_ROWS_PER_TICK);
          sendRows(client, buffer, partition, end);
          isBehind |= end < dueCount;
        }
        if (!isBehind) {
          Polling.sleepFor(TICK.minusMillis(System.currentTimeMillis() - nowMillis));
        }
      }
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback records a failure.
  private void sendRows(
      KafkaProducer<byte[], byte[]> client, RowBatch buffer, int partition, long end) {
    input.generateBatches(
        buffer,
        partition,
        sentRowCounts.getAndAccumulate(partition, end, Math::max),
        end,
        rows -> {
          for (int row = 0; row < rows.getRowCount(); row++) {
            byte[] key = InputRows.getToken(rows, row).toString().getBytes(US_ASCII);
            client.send(
                new ProducerRecord<>(EventTopic.NAME, key, topic.encodeValue(rows, row)),
                (record, error) -> {
                  if (error == null) {
                    acknowledgedRowCounts.setRelease(partition, record.offset() + 1);
                  } else {
                    failure.compareAndSet(null, error);
                  }
                });
          }
        });
  }

  private KafkaProducer<byte[], byte[]> createClient() {
    return new KafkaProducer<>(
        Map.<String, Object>of(
            "bootstrap.servers", topic.bootstrapServers(),
            "batch.size", 64 << 10,
            "buffer.memory", 64 << 20),
        new ByteArraySerializer(),
        new ByteArraySerializer());
  }
}
