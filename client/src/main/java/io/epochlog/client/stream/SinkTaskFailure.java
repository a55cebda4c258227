package io.epochlog.client.stream;

import io.epochlog.client.connector.SinkException;
import io.epochlog.client.isolation.ConnectorFailures;
import io.epochlog.rpc.proto.SinkTaskState;
import java.util.concurrent.CompletionException;

/** Why a sink task is not delivering, as the status shows it. It has no stack trace. */
public final class SinkTaskFailure extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final SinkTaskState state;

  private SinkTaskFailure(SinkTaskState state, String message) {
    super(message, null, false, false);
    this.state = state;
  }

  /** Creates a failure that is expected to end without an operator. */
  public static SinkTaskFailure createRetrying(String message) {
    return new SinkTaskFailure(SinkTaskState.SINK_TASK_RETRYING, message);
  }

  /** Creates a failure that needs an operator. */
  public static SinkTaskFailure createStopped(String message) {
    return new SinkTaskFailure(SinkTaskState.SINK_TASK_STOPPED, message);
  }

  /** Unwraps a future's failure. An exception of another type stops the sink task. */
  public static SinkTaskFailure convertFailure(Throwable failure) {
    Throwable cause = unwrapFailure(failure);
    return cause instanceof SinkTaskFailure known ? known : createStopped(cause.toString());
  }

  /** Copies what a sink has thrown, without its objects and without any row value. */
  public static Exception copySinkFailure(Throwable failure) {
    if (failure instanceof SinkException expected) {
      return new SinkException(
          expected.getKind(),
          ConnectorFailures.truncateMessage(String.valueOf(expected.getMessage())),
          null);
    }
    return failure instanceof SinkTaskFailure known
        ? known
        : createStopped(
            "the sink failed and is retried: " + ConnectorFailures.describeRedacted(failure));
  }

  /** Returns the cause of a dependent future's failure. */
  public static Throwable unwrapFailure(Throwable failure) {
    Throwable cause = failure.getCause();
    return failure instanceof CompletionException && cause != null ? cause : failure;
  }

  /** Names a range of epochs for a message. */
  public static String describeEpochs(long firstEpoch, long lastEpoch) {
    return firstEpoch == lastEpoch
        ? "epoch " + firstEpoch
        : "epochs " + firstEpoch + " to " + lastEpoch;
  }

  public SinkTaskState getState() {
    return state;
  }
}
