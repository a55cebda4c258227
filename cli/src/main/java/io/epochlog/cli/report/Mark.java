package io.epochlog.cli.report;

import com.fasterxml.jackson.annotation.JsonProperty;

/**
 * An action of the operator: one line of {@code marks.jsonl}, which the operator writes.
 *
 * @param label the sink's name for the start or the end of an outage, and otherwise free text
 */
record Mark(long timeMs, Kind kind, String label) {
  enum Kind {
    /** Ends the warm-up, which has no figures. */
    @JsonProperty("start")
    START,
    @JsonProperty("outage_start")
    OUTAGE_START,
    @JsonProperty("outage_end")
    OUTAGE_END,
    @JsonProperty("fault")
    FAULT
  }

  String getDescription() {
    return switch (kind) {
      case START, FAULT -> label;
      case OUTAGE_START -> "sink " + label + " is down";
      case OUTAGE_END -> "sink " + label + " is back";
    };
  }
}
