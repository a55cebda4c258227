package io.epochlog.coordinator.state;

import com.google.errorprone.annotations.FormatMethod;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import java.util.Locale;

/** Refuses commands and requests with an error that reaches the caller. */
public final class Refusals {
  private Refusals() {}

  /** Throws an {@link RpcException} with {@code code} unless {@code condition} holds. */
  @FormatMethod
  public static void require(
      boolean condition, ErrorCode code, String format, Object... arguments) {
    if (!condition) {
      throw createError(code, format, arguments);
    }
  }

  /** Creates an {@link RpcException} with a formatted message. */
  @FormatMethod
  public static RpcException createError(ErrorCode code, String format, Object... arguments) {
    return new RpcException(code, String.format(Locale.ROOT, format, arguments));
  }
}
