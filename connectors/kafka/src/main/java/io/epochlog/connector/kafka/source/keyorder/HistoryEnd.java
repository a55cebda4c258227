package io.epochlog.connector.kafka.source.keyorder;

import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.core.row.KeyHasher;
import io.epochlog.core.schema.Schema;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Finds offsets at which an order barrier may follow a topic's existing records. It orders the keys
 * of a topic that has gained partitions before the job, and that move only afterwards.
 *
 * <p>Brokers report their end offsets at different times, so a record below one end may be newer
 * than a record above another. Both were then written while the ends were read. So the ends are
 * right if no key of that period is in two partitions.
 */
public final class HistoryEnd {
  private static final int MAX_ATTEMPT_COUNT = 3;

  private HistoryEnd() {}

  /**
   * Returns the offsets by partition, or an empty list if none could be proven.
   *
   * @param highWatermarks asks the brokers at each call
   */
  public static List<Long> findOffsets(
      KafkaOptions options, Schema schema, Supplier<List<Long>> highWatermarks) {
    RowScanner scanner = new RowScanner(options, schema);
    KeyHasher hasher = new KeyHasher(schema);
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      List<Long> earlier = highWatermarks.get();
      List<Long> ends = highWatermarks.get();
      List<Long> later = highWatermarks.get();
      Map<Long, Integer> partitionsByKeyHash = new HashMap<>();
      if (scanner.scanRows(
          earlier,
          later,
          (record, rows, row) ->
              partitionsByKeyHash.computeIfAbsent(
                      hasher.computeHash(rows, row), _ -> record.getPartition())
                  == record.getPartition())) {
        return ends;
      }
    }
    return List.of();
  }
}
