package io.epochlog.rpc;

import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.RpcError;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;

/** A failed call. It has no stack trace, because failures are part of the protocol. */
public final class RpcException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final RpcError error;

  /** Wraps an error response. */
  public RpcException(RpcError error) {
    super(error.getMessage(), null, false, false);
    this.error = error;
  }

  /** Creates a failure with a message for the user. */
  public RpcException(ErrorCode code, String message) {
    this(RpcError.newBuilder().setCode(code).setMessage(message).build());
  }

  /** Unwraps a future's failure. Any other exception becomes {@link ErrorCode#INTERNAL}. */
  public static RpcException convertFailure(Throwable failure) {
    Throwable cause = failure.getCause();
    if (cause != null
        && (failure instanceof CompletionException || failure instanceof ExecutionException)) {
      return convertFailure(cause);
    }
    return failure instanceof RpcException known
        ? known
        : new RpcException(ErrorCode.INTERNAL, failure.toString());
  }

  /** Returns the error as it is sent to a caller. */
  public RpcError getError() {
    return error;
  }

  /** Returns the category of the failure. */
  public ErrorCode getCode() {
    return error.getCode();
  }
}
