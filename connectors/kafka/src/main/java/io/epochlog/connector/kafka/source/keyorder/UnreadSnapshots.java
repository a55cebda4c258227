package io.epochlog.connector.kafka.source.keyorder;

import io.epochlog.connector.kafka.source.KafkaOptions;
import io.epochlog.connector.kafka.source.TopicAdmin;
import io.epochlog.core.schema.Schema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.OffsetSpec;

/**
 * The snapshot events of Debezium that a job has not saved.
 *
 * @param versionsByColumn their highest versions, by column index
 * @param endOffsets by partition, the offset after the last one, or 0
 */
public record UnreadSnapshots(Map<Integer, Long> versionsByColumn, List<Long> endOffsets) {
  public static final UnreadSnapshots NONE = new UnreadSnapshots(Map.of(), List.of());

  /** Reads all records from {@code savedOffsets}. */
  public static UnreadSnapshots scanTopic(
      KafkaOptions options, Schema schema, List<Long> savedOffsets) throws IOException {
    Map<Integer, Long> versionsByColumn = new HashMap<>();
    List<Long> endOffsets = new ArrayList<>(Collections.nCopies(savedOffsets.size(), 0L));
    new RowScanner(options, schema)
        .scanAllRows(
            TopicAdmin.runQuery(options, admin -> admin.skipDeletedOffsets(savedOffsets)),
            TopicAdmin.runQuery(
                options, admin -> admin.fetchOffsets(savedOffsets.size(), OffsetSpec.latest())),
            (record, _, _) -> {
              // The history has only this record.
              record
                  .getFieldHistory()
                  .getSnapshotVersions()
                  .getVersions()
                  .forEach(
                      (column, version) -> {
                        versionsByColumn.merge(column, version, Math::max);
                        endOffsets.set(record.getPartition(), record.getOffset() + 1);
                      });
              return true;
            });
    return versionsByColumn.isEmpty() ? NONE : new UnreadSnapshots(versionsByColumn, endOffsets);
  }
}
