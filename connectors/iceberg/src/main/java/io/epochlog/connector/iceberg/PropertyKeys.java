package io.epochlog.connector.iceberg;

import io.epochlog.client.connector.PredecessorSink;
import io.epochlog.client.connector.ReplacementKind;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.schema.Schema;
import java.util.List;
import org.apache.iceberg.TableMetadata;

/**
 * The keys of one sink's table properties.
 *
 * @param progress the last commit's progress and sequence number; also the key in its summary
 * @param confirmedProgress the progress that a snapshot of another writer holds, with its id
 * @param tableUuid the UUID of the sink's table, which differs in a copy of the properties
 * @param fieldIds a JSON object with the field id of each of the job's columns
 * @param fieldIdsCopyPrefix see {@link FieldIds#storeMapping}
 * @param fence see {@link SinkFence}
 * @param earlierSinks newest first
 */
record PropertyKeys(
    String progress,
    String confirmedProgress,
    String tableUuid,
    String fieldIds,
    String fieldIdsCopyPrefix,
    String fence,
    List<EarlierSink> earlierSinks) {
  static final String PROGRESS_PREFIX = "epochlog.progress.";
  static final String FIELD_IDS_PREFIX = "epochlog.field-ids.";

  PropertyKeys(SinkId sinkId) {
    this(sinkId, sinkId, List.of());
  }

  private PropertyKeys(SinkId sinkId, SinkId progressId, List<EarlierSink> earlierSinks) {
    this(
        PROGRESS_PREFIX + progressId,
        "epochlog.confirmed-progress." + progressId,
        "epochlog.table-uuid." + progressId,
        FIELD_IDS_PREFIX + sinkId,
        "epochlog.field-ids-copy." + sinkId + ".",
        "epochlog.fenced." + sinkId,
        earlierSinks);
  }

  /**
   * A replacement continues the progress of the table's first sink under that sink's id, so that a
   * rollback to before the replacement takes it back too.
   */
  static PropertyKeys createKeys(SinkClaim claim, Schema schema) {
    SinkId progressId =
        claim.predecessors().reversed().stream()
            .filter(former -> former.kind() == ReplacementKind.INHERITED)
            .map(PredecessorSink::sinkId)
            .findFirst()
            .orElse(claim.sinkId());
    return new PropertyKeys(claim.sinkId(), progressId, EarlierSink.listSinks(claim, schema));
  }

  /** Returns whether the properties in {@code metadata} were copied from another table. */
  boolean areCopiedInto(TableMetadata metadata) {
    return !metadata.uuid().equals(metadata.property(tableUuid, metadata.uuid()));
  }
}
