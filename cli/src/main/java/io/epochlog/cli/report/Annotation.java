package io.epochlog.cli.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.io.IOException;
import java.nio.file.Path;

/**
 * An action of the operator: one line of {@code annotations.jsonl}, which the operator writes.
 *
 * @param label the sink's name for the start or the end of an outage, and otherwise free text
 */
public record Annotation(long timeMs, Kind kind, String label) {
  /** What the operator did. */
  public enum Kind {
    /** Ends the warm-up, which has no figures. */
    @JsonProperty("start")
    START,
    @JsonProperty("outage_start")
    OUTAGE_START,
    @JsonProperty("outage_end")
    OUTAGE_END,
    @JsonProperty("fault")
    FAULT,
    /** Starts a fault that lasts until the next {@code repair} with the same label. */
    @JsonProperty("degrade")
    DEGRADE,
    @JsonProperty("repair")
    REPAIR
  }

  /** Appends a mark with the current time to the recording in {@code directory}. */
  public static void appendAnnotation(Path directory, Kind kind, String label) throws IOException {
    RecordingFiles.appendLine(
        directory.resolve(RecordingFiles.MARKS),
        RecordingFiles.MAPPER.writeValueAsString(
            new Annotation(System.currentTimeMillis(), kind, label)));
  }

  String getDescription() {
    return switch (kind) {
      case START, FAULT, DEGRADE -> label;
      case REPAIR -> "end of: " + label;
      case OUTAGE_START -> "sink " + label + " is down";
      case OUTAGE_END -> "sink " + label + " is back";
    };
  }
}
