package io.epochlog.coordinator.phase;

/** The effect of a report on a phase. */
public sealed interface ReportResult {
  /** Every actor of the report now counts. */
  record Accepted() implements ReportResult {}

  /** Every actor of the report already counted. */
  record Duplicate() implements ReportResult {}

  /** No actor of the report counts because of it. */
  record Rejected(RejectionReason reason) implements ReportResult {}
}
