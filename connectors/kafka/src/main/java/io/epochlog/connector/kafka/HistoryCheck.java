package io.epochlog.connector.kafka;

import com.google.common.math.LongMath;
import io.epochlog.connector.text.InputException;
import io.epochlog.core.schema.Schema;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.OptionalInt;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.OffsetSpec;

/**
 * Searches the records that precede a job for a key that is in two partitions. It uses the schema's
 * key, and so works with any partitioner.
 *
 * <p>It reads all records unless a standard partitioner explains them. Then it ends shortly after
 * the first record of the youngest partition, because the topic has not grown since.
 */
final class HistoryCheck {
  /**
   * No search ends early before this many records, in case timestamps are not the producers' time.
   */
  static final long MIN_RECORD_COUNT = 20_000_000;

  /** Twice the default {@code metadata.max.age.ms}, within which a producer adopts a new count. */
  private static final long ADOPTION_MILLIS = Duration.ofMinutes(10).toMillis();

  private final KafkaOptions options;
  private final Schema schema;
  private final List<Long> starts;
  private final List<Long> ends;
  private final long minRecordCount;
  private final List<PartitionerModel> models = new ArrayList<>();

  private HistoryCheck(
      KafkaOptions options,
      Schema schema,
      List<Long> starts,
      List<Long> ends,
      long minRecordCount) {
    this.options = options;
    this.schema = schema;
    this.starts = starts;
    this.ends = ends;
    this.minRecordCount = minRecordCount;
  }

  /** Creates a check of the records that existed at the submission and still do. */
  static HistoryCheck createCheck(KafkaOptions options, Schema schema, long minRecordCount)
      throws IOException {
    List<Long> submittedEnds = options.baseline().endOffsets();
    List<Long> starts = new ArrayList<>();
    List<Long> ends = new ArrayList<>();
    for (long firstOffset :
        TopicAdmin.runQuery(
            options, admin -> admin.fetchOffsets(submittedEnds.size(), OffsetSpec.earliest()))) {
      int partition = starts.size();
      starts.add(Math.max(firstOffset, options.getStartPosition(partition).offset()));
      ends.add(Math.min(submittedEnds.get(partition), options.getEndOffset(partition)));
    }
    return new HistoryCheck(options, schema, starts, ends, minRecordCount);
  }

  /**
   * Adds the records to {@code keys}, in which this topic's partitions count from {@code
   * firstIndex}.
   */
  void addKeys(KeyLocations keys, int firstIndex) throws IOException {
    if (options.checksHistory()) {
      scanKeys(keys, firstIndex);
    } else {
      TopicScan.sampleRecords(
          options, starts, ends, createVisitor(keys, firstIndex, Long.MAX_VALUE));
    }
  }

  /** Returns, after the search, the lower count for which a standard partitioner placed records. */
  OptionalInt findFormerPartitionCount() {
    return mergeModels().findFormerCount();
  }

  private void scanKeys(KeyLocations keys, int firstIndex) throws IOException {
    List<PartitionPosition> positions = TopicScan.createPositions(starts);
    LongSummaryStatistics counts =
        IntStream.range(0, ends.size())
            .mapToLong(partition -> ends.get(partition) - starts.get(partition))
            .summaryStatistics();
    if (counts.getMin() > 0 && counts.getSum() > minRecordCount) {
      LongAccumulator youngestStartMillis = new LongAccumulator(Math::max, 0);
      TopicScan.scanRecords(
          options,
          positions,
          ends,
          (_, chunk, index) -> {
            youngestStartMillis.accumulate(chunk.getEntry(index).timestampMillis());
            return false;
          });
      long endMillis = LongMath.saturatedAdd(youngestStartMillis.get(), ADOPTION_MILLIS);
      TopicScan.scanInParallel(
          options, positions, ends, () -> createVisitor(keys, firstIndex, endMillis));
      if (keys.hasConflict() || mergeModels().fitsPresentCount()) {
        return;
      }
    }
    TopicScan.scanInParallel(
        options, positions, ends, () -> createVisitor(keys, firstIndex, Long.MAX_VALUE));
  }

  private TopicScan.RecordVisitor createVisitor(KeyLocations keys, int firstIndex, long endMillis) {
    RecordKeys hasher = new RecordKeys(options, schema);
    PartitionerModel model = new PartitionerModel(ends.size());
    models.add(model);
    return (partition, chunk, index) -> {
      RecordChunk.Entry entry = chunk.getEntry(index);
      model.addRecord(
          partition,
          Arrays.copyOfRange(
              chunk.getData(),
              entry.keyStart(),
              entry.keyStart() + Math.max(0, entry.keyLength())));
      try {
        hasher
            .hashKey(partition, chunk, index)
            .ifPresent(hash -> keys.addRecord(hash, firstIndex + partition, entry.offset()));
      } catch (InputException _) {
        // The job stops at this record or skips it.
      }
      return !keys.hasConflict()
          && (entry.timestampMillis() <= endMillis
              || entry.offset() - starts.get(partition) < minRecordCount / ends.size());
    };
  }

  private PartitionerModel mergeModels() {
    PartitionerModel merged = new PartitionerModel(ends.size());
    models.forEach(merged::addModel);
    return merged;
  }
}
