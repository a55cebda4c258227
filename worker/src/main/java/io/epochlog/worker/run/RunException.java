package io.epochlog.worker.run;

import java.util.OptionalLong;

/** A run could not be written or read, which costs only time. It has no stack trace. */
public final class RunException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  /** 0 if no run is lost. */
  private final long lostRunId;

  private RunException(String message, long lostRunId) {
    super(message, null, false, false);
    this.lostRunId = lostRunId;
  }

  /** Creates a failure after which every complete run is still usable. */
  public RunException(String message) {
    this(message, 0);
  }

  static RunException createLost(long runId, String reason) {
    return new RunException("run %d is lost: %s".formatted(runId, reason), runId);
  }

  /** Returns the run that is missing, damaged or unreachable. */
  public OptionalLong findLostRunId() {
    return lostRunId == 0 ? OptionalLong.empty() : OptionalLong.of(lostRunId);
  }
}
