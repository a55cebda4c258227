package io.epochlog.connector.flink.table;

/**
 * The values of {@code plan-version}: the release whose declarations the connector gives to the
 * planner. They decide which operators a job has, and so which savepoints it can restore.
 */
enum PlanVersion {
  /**
   * A table with a primary key gets no {@code UPDATE_BEFORE}, and Flink assigns watermarks within
   * epochs. Both can give wrong results, so this serves only savepoints that need it
   * (journal/decisions/flink-sql-retractions.md).
   */
  V0_4("0.4"),
  V0_5("0.5");

  private final String text;

  PlanVersion(String text) {
    this.text = text;
  }

  /** Flink parses the option by this text. */
  @Override
  public String toString() {
    return text;
  }
}
