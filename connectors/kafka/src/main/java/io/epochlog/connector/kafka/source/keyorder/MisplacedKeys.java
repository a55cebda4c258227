package io.epochlog.connector.kafka.source.keyorder;

import com.google.common.collect.Lists;
import io.epochlog.client.connector.SourceState;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.kafka.source.topic.PartitionPosition;
import io.epochlog.connector.kafka.source.topic.PlacementClaim;
import io.epochlog.connector.kafka.source.topic.PlacementRules;
import io.epochlog.connector.kafka.source.topic.TopicAdmin;
import io.epochlog.core.row.RowBatch;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Finds the keys that neither check covers when the sinks take over from the source. A sink has no
 * position for most rows that it committed earlier, and an unread record in another partition may
 * be older than such a row.
 */
public final class MisplacedKeys {
  /** Bounds the heap. Beyond it, a key can be reported more than once. */
  private static final int MAX_CACHED_KEY_COUNT = 100_000;

  private MisplacedKeys() {}

  /**
   * Passes to {@code consumer}, as JSON, the key of each unread record that no rule of the saved
   * records places.
   */
  public static void scanKeys(SourceState current, KafkaOptions updated, Consumer<String> consumer)
      throws IOException {
    KafkaOptions stored = KafkaOptions.parse(current.options());
    PlacementRules rules = PlacementClaim.intersectRules(stored, current.splits());
    if (rules.equals(PlacementRules.ALL) || rules.isEmpty()) {
      // No record was saved under the check, or no sink has relied on it.
      return;
    }
    int partitionCount = stored.getPartitionCount();
    List<Long> offsets =
        Lists.transform(
            updated.state().getPositions(current.splits(), partitionCount),
            PartitionPosition::offset);
    PlacementMatcher matcher = new PlacementMatcher(current.schema(), stored);
    Set<String> reportedKeys = new HashSet<>();
    new RowScanner(updated, current.schema())
        .scanAllRows(
            TopicAdmin.runQuery(updated, admin -> admin.skipDeletedOffsets(offsets)),
            TopicAdmin.runQuery(updated, admin -> admin.fetchHighWatermarks(partitionCount)),
            (record, rows, row) -> {
              if (matcher.filterRules(rules, record, rows, row).isEmpty()) {
                if (reportedKeys.size() == MAX_CACHED_KEY_COUNT) {
                  reportedKeys.clear();
                }
                String key = formatKey(rows, row);
                if (reportedKeys.add(key)) {
                  consumer.accept(key);
                }
              }
              return true;
            });
  }

  static String formatKey(RowBatch rows, int row) {
    ObjectNode key = JsonMapper.shared().createObjectNode();
    for (int index : rows.getSchema().getKeyIndexes()) {
      key.putPOJO(rows.getSchema().getColumn(index).name(), rows.getColumn(index).getObject(row));
    }
    return JsonMapper.shared().writeValueAsString(key);
  }
}
