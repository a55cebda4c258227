package io.epochlog.connector.kafka.source;

import io.epochlog.connector.kafka.format.DecoderUnavailableException;
import io.epochlog.connector.kafka.format.FieldHistory;
import io.epochlog.connector.text.InputException;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Schema;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.jspecify.annotations.Nullable;

/**
 * Finds the columns of a Debezium snapshot in the first records of all partitions, for a partition
 * from which the job may read no snapshot row. Thread-safe.
 */
final class SnapshotSample {
  private static final VnodeRange VNODES = new VnodeRange(0, 1);
  private static final int RECORDS_PER_PARTITION = 100;

  private final KafkaOptions options;
  private final Schema schema;
  private @Nullable CompletableFuture<BitSet> columns;

  SnapshotSample(KafkaOptions options, Schema schema) {
    this.options = options;
    this.schema = schema;
  }

  /**
   * Returns the column indexes, which the caller must not change. An empty result is not reused,
   * because the snapshot may follow the job's start. The future fails if the sample is incomplete.
   */
  synchronized CompletableFuture<BitSet> requestColumns() {
    if (columns == null
        || columns.isCompletedExceptionally()
        || (columns.isDone() && columns.join().isEmpty())) {
      columns =
          CompletableFuture.supplyAsync(
              this::readColumns,
              task ->
                  Thread.ofPlatform()
                      .daemon()
                      .name("kafka-snapshot-" + options.topic())
                      .start(task));
    }
    return columns;
  }

  private BitSet readColumns() {
    int partitionCount = options.state().startOffsets().size();
    try {
      return TopicAdmin.runQuery(
          options,
          admin ->
              readColumns(
                  admin.fetchOffsets(partitionCount, OffsetSpec.earliest()),
                  admin.fetchOffsets(partitionCount, OffsetSpec.latest())));
    } catch (IOException e) {
      throw new CompletionException(e);
    }
  }

  private BitSet readColumns(List<Long> starts, List<Long> ends) throws IOException {
    RecordConverter converter = new RecordConverter(schema, options);
    List<FieldHistory> histories = Stream.generate(FieldHistory::new).limit(ends.size()).toList();
    for (int partition = 0; partition < ends.size(); partition++) {
      converter.setFieldHistory(partition, histories.get(partition));
    }
    RowBatch rows = new RowBatch(schema);
    int[] recordCounts = new int[ends.size()];
    TopicScan.scanFirstRecords(
        options,
        starts,
        ends,
        (partition, chunk, index) -> {
          while (true) {
            try {
              rows.clear();
              converter.appendRow(partition, chunk, index, rows, VNODES);
              break;
            } catch (DecoderUnavailableException e) {
              e.waitForRetry();
            } catch (InputException _) {
              // A rejected record adds nothing to the history.
              break;
            }
          }
          return ++recordCounts[partition] < RECORDS_PER_PARTITION;
        });
    BitSet union = new BitSet();
    histories.forEach(history -> union.or(history.getSnapshotColumns()));
    return union;
  }
}
