package io.epochlog.benchmarks.kafka;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.epochlog.cli.common.Polling;
import io.epochlog.client.connector.SourceReader;
import io.epochlog.client.connector.Split;
import io.epochlog.connector.generator.GeneratorSource;
import io.epochlog.connector.generator.OfferSchedule;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;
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
   * A worker runs its actors on a few threads. Without this limit, 400 producers that are behind
   * take the processors from the JIT compiler and from their own network threads.
   */
  private static final Semaphore SEND_PERMITS =
      new Semaphore(Math.max(2, Runtime.getRuntime().availableProcessors() * 3 / 8), true);

  private final int index;
  private final int[] partitions;
  private final KafkaProducer<byte[], byte[]> producer;
  private final RowCodec codec = new RowCodec();

  /** Connects, which takes long enough that it must precede the start time. */
  BarrierProducer(int index, Workload workload) {
    this.index = index;
    partitions =
        Workload.listOwnedItems(index, workload.producerCount(), workload.partitionCount());
    Map<String, Object> settings = new HashMap<>(workload.producerSettings());
    settings.put("transactional.id", "producer-" + index);
    producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
    producer.initTransactions();
    producer.partitionsFor(Workload.TOPIC);
  }

  void produceRows(
      Workload workload,
      GeneratorSource source,
      Supplier<LoadState> state,
      Consumer<ClientEvent> events) {
    VnodeRange vnodes = workload.getVnodes(partitions);
    SourceReader reader = source.createReader(createSplits(vnodes));
    RowBatch rows = new RowBatch(source.getGenerator().getSchema());
    List<Integer> partitionsByVnode = new ArrayList<>();
    for (int partition : partitions) {
      partitionsByVnode.addAll(
          Collections.nCopies(workload.getVnodes(partition).getSize(), partition));
    }
    long[] rowCounts = new long[vnodes.getSize()];
    long sentCount = 0;
    long dueCount = countDueRows(source.getSchedule(), vnodes);
    long barrier = 0;
    boolean last = false;
    while (!last) {
      long dueMillis = workload.getDueMillis(barrier + 1);
      // Equal timestamps take the fewest bytes, and spare the producer a clock read per record.
      Long timestamp = workload.getDueMillis(barrier);
      producer.beginTransaction();
      do {
        Duration timeout = Duration.ofMillis(dueMillis - System.currentTimeMillis());
        if (Uninterruptibles.tryAcquireUninterruptibly(SEND_PERMITS, timeout)) {
          rows.clear();
          reader.pollRows(rows, POLL_ROW_COUNT, POLL_BYTES);
          codec.encodeRows(rows);
          for (int row = 0; row < rows.getRowCount(); row++) {
            int vnodeIndex = rows.getVnode(row) - vnodes.start();
            rowCounts[vnodeIndex]++;
            // send() copies the value, and commitTransaction() throws if any send has failed.
            producer.send(
                new ProducerRecord<>(
                    Workload.TOPIC,
                    partitionsByVnode.get(vnodeIndex),
                    timestamp,
                    null,
                    codec.getRecord(row)));
          }
          SEND_PERMITS.release();
          sentCount += rows.getRowCount();
        }
        if (sentCount >= dueCount) {
          long remainingMillis = dueMillis - System.currentTimeMillis();
          Polling.sleepFor(Duration.ofMillis(Math.clamp(remainingMillis, 0, IDLE_MILLIS)));
          dueCount = countDueRows(source.getSchedule(), vnodes);
        }
      } while (System.currentTimeMillis() < dueMillis);
      barrier = workload.getLastDueBarrier(System.currentTimeMillis());
      producer.commitTransaction();
      long committedMillis = System.currentTimeMillis();
      last = state.get() == LoadState.DRAINING;
      events.accept(
          new ClientEvent.Saved(
              index, barrier, committedMillis, vnodes.start(), rowCounts.clone(), last));
    }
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
