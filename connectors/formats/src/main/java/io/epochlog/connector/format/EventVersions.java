package io.epochlog.connector.format;

import io.epochlog.connector.text.FieldPath;
import io.epochlog.connector.text.InputException;
import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.KeyHasher;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;

/**
 * Makes the log positions and times of Debezium's events usable as a sink's {@code version_column}.
 * They are those of a change, and not of its commit, so they can contradict the order of the
 * events.
 */
final class EventVersions {
  private static final String LSN = "source.lsn";
  private static final Set<String> VERSION_FIELDS =
      Set.of(LSN, "source.ts_ms", "source.ts_us", "source.ts_ns");

  /** Marks the delete of a primary key, which an insert with the same position follows. */
  private static final String NEW_KEY_HEADER = "__debezium.newkey";

  private record VersionColumn(int index, boolean isLsn) {}

  private final List<VersionColumn> columns;
  private final Function<SourceRecord, OptionalLong> positionReader;
  private final KeyHasher hasher;
  private final boolean allowsOtherKey;
  private final boolean appliesOverlappingDeletes;

  /** {@code positionReader} is {@link FieldHistoryCheck#readPosition}. */
  EventVersions(
      Schema schema, RecordFormat format, Function<SourceRecord, OptionalLong> positionReader) {
    this.positionReader = positionReader;
    hasher = new KeyHasher(schema);
    allowsOtherKey = format.allowsOtherKey();
    appliesOverlappingDeletes = format.getDebezium().appliesOverlappingDeletes();
    columns =
        Arrays.stream(format.getMapping().findColumns(schema, RecordFormat.EVENT_ROOT))
            .filter(index -> isVersion(schema, format, schema.getColumn(index)))
            .mapToObj(
                index ->
                    new VersionColumn(
                        index,
                        format
                            .getMapping()
                            .getPath(schema.getColumn(index))
                            .getFlatName()
                            .equals(LSN)))
            .toList();
  }

  /**
   * Records or adjusts the versions of the rows from {@code firstRow}, which are those of one
   * event.
   */
  void handleRows(SourceRecord record, String operation, RowBatch output, int firstRow) {
    SnapshotVersions snapshot = record.getFieldHistory().getSnapshotVersions();
    for (VersionColumn column : columns) {
      ColumnVector values = output.getColumn(column.index());
      if (column.isLsn() && operation.equals("r") && values.isNull(firstRow)) {
        setLastCommitPosition(record, values, firstRow);
      }
      for (int row = firstRow; row < output.getRowCount() && !values.isNull(row); row++) {
        long version = values.getLong(row);
        // The insert may be in another partition, and the delete would win a tie of the job's key.
        if (column.isLsn() && snapshot.adjustsVersions() && precedesInsert(record, operation)) {
          version--;
        }
        if (output.getOperation(row) == Operation.DELETE
            && !appliesOverlappingDeletes
            && snapshot.mayTieAfterRaise(record, column.index(), version)) {
          throw new InputException(
              "the delete was made during a snapshot, and would win against an insert of its key that was made then in another partition or topic; set %s: true, and once the job has caught up, update any row in the source that was deleted and inserted again during the snapshot"
                  .formatted(DebeziumOptions.OVERLAPPING_DELETES));
        }
        if (column.isLsn()
            && !snapshot.getDeletes().isEmpty()
            && !operation.equals("r")
            && output.getOperation(row) == Operation.INSERT) {
          version = snapshot.resolveInsertPosition(hasher.computeHash(output, row), version);
        }
        // A transaction that commits after the snapshot may have made its changes before it. Of
        // equal versions in one partition, the later row wins.
        values.getLongVector(0)[row] =
            snapshot.resolveVersion(record, column.index(), version, operation.equals("r"));
        if (column.isLsn() && output.getOperation(row) == Operation.DELETE) {
          snapshot
              .getDeletes()
              .addDelete(hasher.computeHash(output, row), version, record.getOffset());
        }
      }
    }
  }

  /** Removes the last row of {@code output}, a tombstone's, if its delete event suffices. */
  void handleTombstone(SourceRecord record, RowBatch output) {
    SnapshotVersions snapshot = record.getFieldHistory().getSnapshotVersions();
    int row = output.getRowCount() - 1;
    if (!snapshot.getDeletes().isEmpty()
        && !snapshot.acceptTombstone(hasher.computeHash(output, row), record.getOffset())) {
      output.removeRows(row, row + 1);
    }
  }

  /** An event of an incremental snapshot has no position, and follows all streamed commits. */
  private void setLastCommitPosition(SourceRecord record, ColumnVector values, int row) {
    SnapshotVersions snapshot = record.getFieldHistory().getSnapshotVersions();
    if (!snapshot.adjustsVersions()) {
      snapshot.recordMissingVersion();
      return;
    }
    OptionalLong position = positionReader.apply(record);
    if (position.isPresent() && values.getDefinition().type().equals(ColumnType.INT64)) {
      values.setNullFlags(row, new long[] {1}, 1);
      values.getLongVector(0)[row] = position.getAsLong();
    }
  }

  private boolean precedesInsert(SourceRecord record, String operation) {
    return allowsOtherKey
        && operation.equals("d")
        && record.getHeaders().stream().anyMatch(header -> header.key().equals(NEW_KEY_HEADER));
  }

  private static boolean isVersion(Schema schema, RecordFormat format, Column column) {
    FieldPath path = format.getMapping().getPath(column);
    return VERSION_FIELDS.contains(path.getFlatName())
        && column.type().getLongVectorCount() == 1
        && !column.type().isFloat()
        && !schema.key().contains(column.name());
  }
}
