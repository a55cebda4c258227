package io.epochlog.coordinator.health;

/** The verdict on one probe. */
public enum ProbeOutcome {
  PASSED,
  /** Slower than on a peer, by no more than noise can explain once. */
  SLOW,
  FAILED
}
