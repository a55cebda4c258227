package io.epochlog.benchmarks.kafka;

import com.google.protobuf.ByteString;
import io.epochlog.client.connector.SourceReader;
import io.epochlog.client.connector.Split;
import io.epochlog.connector.generator.GeneratorSource;
import io.epochlog.connector.generator.OfferSchedule;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import io.epochlog.jobs.common.Polling;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Sends the rows of its partitions, and commits a transaction at each barrier. */
final class BarrierProducer {
  /** Small enough for the processor's cache, and for a prompt reaction to a barrier. */
  private static final int POLL_ROW_COUNT = 1024;

  private static final long POLL_BYTES = 256 << 10;
  private static final long IDLE_MILLIS = 100;

  /**
   * A producer sends its share of these rows in each task. Tasks run round-robin, so equal amounts
   * would starve the producers of hot vnodes whenever all are behind.
   */
  private static final int ROWS_PER_ROUND = 2_000_000;

  /** How long overdue rows may extend a transaction; far below transaction.timeout.ms. */
  private static final long MAX_SEND_MILLIS = 10_000;

  /**
   * A worker runs its actors on a few threads. Without this limit, 400 producers that are behind
   * take the processors from the JIT compiler and from their own network threads. A fair semaphore
   * would wake its waiters one after another, and so leave most permits unused.
   */
  private static final ExecutorService SEND_THREADS =
      Executors.newFixedThreadPool(Math.max(2, Runtime.getRuntime().availableProcessors() * 3 / 8));

  private final int index;
  private final int[] partitions;
  private final KafkaProducer<byte[], byte[]> producer;
  private final VnodeRange vnodes;
  private final List<Integer> partitionsByVnode = new ArrayList<>();
  private final long[] rowCounts;

  /** Connects, which takes long enough that it must precede the start time. */
  BarrierProducer(int index, Workload workload) {
    this.index = index;
    partitions =
        Workload.listOwnedItems(index, workload.producerCount(), workload.partitionCount());
    vnodes = workload.getVnodes(partitions);
    rowCounts = new long[vnodes.getSize()];
    for (int partition : partitions) {
      partitionsByVnode.addAll(
          Collections.nCopies(workload.getVnodes(partition).getSize(), partition));
    }
    Map<String, Object> settings = new HashMap<>(workload.producerSettings());
    settings.put("transactional.id", "producer-" + index);
    producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
    producer.initTransactions();
    producer.partitionsFor(Workload.TOPIC);
  }

  void produceRows(
      Workload workload,
      GeneratorSource source,
      BooleanSupplier isDraining,
      Consumer<ClientEvent> events) {
    SourceReader reader = source.createReader(createSplits(vnodes));
    OfferSchedule schedule = source.getSchedule();
    RowBatch rows = new RowBatch(source.getGenerator().getSchema());
    RecordFormat format = workload.createRecordFormat(rows.getSchema(), vnodes);
    double share =
        IntStream.range(vnodes.start(), vnodes.end()).mapToDouble(schedule::getShare).sum();
    long rowsPerTask = Math.max(POLL_ROW_COUNT, Math.round(share * ROWS_PER_ROUND));
    long polledCount = 0;
    long barrier = 0;
    boolean last = false;
    while (!last) {
      long dueMillis = workload.getDueMillis(barrier + 1);
      RecordFormat.Sender sender = createSender(workload.getDueMillis(barrier));
      // After a slow commit the barrier is already due. Committing again at once would spend the
      // brokers' time on nearly empty transactions, so the rows that are due by now go first.
      long dueCount = countDueRows(schedule, vnodes);
      long overdueCount = schedule.isPaced() ? dueCount : 0;
      long overdueDeadlineMillis = System.currentTimeMillis() + MAX_SEND_MILLIS;
      producer.beginTransaction();
      while (true) {
        long deadlineMillis = polledCount < overdueCount ? overdueDeadlineMillis : dueMillis;
        long remainingMillis = deadlineMillis - System.currentTimeMillis();
        if (remainingMillis <= 0) {
          break;
        }
        if (polledCount >= dueCount) {
          Polling.sleepFor(Duration.ofMillis(Math.min(remainingMillis, IDLE_MILLIS)));
          dueCount = countDueRows(schedule, vnodes);
        } else {
          dueCount = countDueRows(schedule, vnodes);
          long rowCount = Math.min(dueCount - polledCount, rowsPerTask);
          polledCount +=
              CompletableFuture.supplyAsync(
                      () -> {
                        long taskRowCount = 0;
                        while (taskRowCount < rowCount
                            && System.currentTimeMillis() < deadlineMillis) {
                          taskRowCount += pollRows(reader, rows);
                          format.sendRows(rows, /* atBarrier= */ false, sender);
                        }
                        return taskRowCount;
                      },
                      SEND_THREADS)
                  .join();
        }
      }
      barrier = workload.getLastDueBarrier(System.currentTimeMillis());
      format.sendRows(rows, /* atBarrier= */ true, sender);
      producer.commitTransaction();
      long committedMillis = System.currentTimeMillis();
      last = isDraining.getAsBoolean();
      events.accept(
          new ClientEvent.Saved(
              index, barrier, committedMillis, vnodes.start(), rowCounts.clone(), last));
    }
  }

  /** Appends one poll to {@code rows}, and returns its row count. */
  private int pollRows(SourceReader reader, RowBatch rows) {
    int firstRow = rows.getRowCount();
    reader.pollRows(rows, POLL_ROW_COUNT, POLL_BYTES);
    for (int row = firstRow; row < rows.getRowCount(); row++) {
      rowCounts[rows.getVnode(row) - vnodes.start()]++;
    }
    return rows.getRowCount() - firstRow;
  }

  /** Equal timestamps take the fewest bytes, and spare the producer a clock read per record. */
  private RecordFormat.Sender createSender(Long timestamp) {
    // send() copies the value, and commitTransaction() throws if any send has failed.
    return (vnode, value) ->
        producer.send(
            new ProducerRecord<>(
                Workload.TOPIC,
                partitionsByVnode.get(vnode - vnodes.start()),
                timestamp,
                null,
                value));
  }

  private static long countDueRows(OfferSchedule schedule, VnodeRange vnodes) {
    long nowMillis = System.currentTimeMillis();
    return schedule.isPaced()
        ? IntStream.range(vnodes.start(), vnodes.end())
            .mapToLong(vnode -> schedule.countDueRows(vnode, nowMillis))
            .sum()
        : Long.MAX_VALUE;
  }

  private static List<Split> createSplits(VnodeRange vnodes) {
    return IntStream.range(vnodes.start(), vnodes.end())
        .mapToObj(
            vnode ->
                new Split(
                    Integer.toString(vnode), new VnodeRange(vnode, vnode + 1), ByteString.EMPTY))
        .toList();
  }
}
