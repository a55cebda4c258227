package io.epochlog.connector.kafka.source;

import io.epochlog.connector.kafka.source.fetch.RecordChunk;
import io.epochlog.connector.text.InputException;
import io.epochlog.core.schema.Schema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * The rejected records without a record key that one scan of a {@link KeyMoveWatch} has read. Any
 * key may be theirs once they are corrected. Thread-safe.
 */
final class KeylessRejections {
  /** By partition, the range that contains them. */
  private final List<Long> starts;

  private final List<Long> ends;

  KeylessRejections(int partitionCount) {
    starts = new ArrayList<>(Collections.nCopies(partitionCount, Long.MAX_VALUE));
    ends = new ArrayList<>(Collections.nCopies(partitionCount, 0L));
  }

  synchronized void addRecord(int partition, long offset) {
    starts.set(partition, Math.min(starts.get(partition), offset));
    ends.set(partition, offset + 1);
  }

  /**
   * Returns the error for one that is committed. The watch also reads aborted records, so this
   * reads them again, and waits for the end of their transactions.
   */
  synchronized Optional<String> findError(KafkaOptions options, Schema schema) throws IOException {
    if (ends.stream().allMatch(end -> end == 0)) {
      return Optional.empty();
    }
    RecordKeys keys = new RecordKeys(options, schema);
    List<String> errors = new ArrayList<>();
    TopicScan.scanRecords(
        options,
        TopicScan.createPositions(starts),
        ends,
        (partition, chunk, index) -> {
          RecordChunk.Entry entry = chunk.getEntry(index);
          try {
            var _ = keys.hashKeys(partition, chunk, index);
          } catch (InputException e) {
            if (entry.keyLength() <= 0 && !keys.becomesDeadLetter(e)) {
              errors.add(describeRecord(options, partition, entry.offset(), e));
            }
          }
          return errors.isEmpty();
        });
    return errors.stream().findFirst();
  }

  private static String describeRecord(
      KafkaOptions options, int partition, long offset, InputException rejection) {
    return "%s: %s; it has no record key and may belong to a key that has moved since the last job update, so all partitions wait; to continue, run epochlog job skip JOB %s:%d:%d, or set dead_letter_topic, or %s. If the job has passed the record, run job update"
        .formatted(
            options.describePosition(partition, offset),
            rejection.getMessage(),
            options.topic(),
            partition,
            offset,
            RecordCorrection.locateFiles(options, partition, offset).describeChoices());
  }
}
