package io.epochlog.connector.iceberg;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import io.epochlog.client.connector.TableProgress;
import io.epochlog.core.id.Epoch;
import java.util.Map;

/** The stored form of a sink's progress. An absent number is 0. */
record ProgressMarker(TableProgress progress, long sequenceNumber, long snapshotId) {
  static final ProgressMarker NONE = new ProgressMarker(TableProgress.NONE, 0, 0);

  private static final int FORMAT_VERSION = 1;

  static ProgressMarker parseText(String text) {
    Map<String, String> fields = Splitter.on(' ').withKeyValueSeparator('=').split(text);
    checkArgument(
        Integer.toString(FORMAT_VERSION).equals(fields.get("version")),
        "the stored progress is \"%s\"; this worker reads version %s",
        text,
        FORMAT_VERSION);
    return new ProgressMarker(
        new TableProgress(
            new Epoch(Long.parseLong(fields.get("epoch"))), Long.parseLong(fields.get("rows"))),
        Long.parseLong(fields.getOrDefault("sequence-number", "0")),
        Long.parseLong(fields.getOrDefault("snapshot-id", "0")));
  }

  ProgressMarker withSnapshotId(long newSnapshotId) {
    return new ProgressMarker(progress, 0, newSnapshotId);
  }

  String formatText() {
    return "version=%d epoch=%d rows=%d"
            .formatted(FORMAT_VERSION, progress.epoch().value(), progress.rowCount())
        + (sequenceNumber == 0 ? "" : " sequence-number=" + sequenceNumber)
        + (snapshotId == 0 ? "" : " snapshot-id=" + snapshotId);
  }
}
