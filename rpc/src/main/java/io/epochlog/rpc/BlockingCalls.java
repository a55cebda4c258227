package io.epochlog.rpc;

import io.epochlog.core.runtime.EventLoop;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;

/** Calls from threads other than an event loop. */
public final class BlockingCalls {
  /** A call normally fails on the loop first, with its cause. This covers a closed loop. */
  private static final Duration LOOP_TIMEOUT_MARGIN = Duration.ofSeconds(10);

  private BlockingCalls() {}

  /**
   * Waits for a call of {@code coordinator}, which runs on {@code loop}, or throws {@link
   * RpcException}.
   */
  public static Response callCoordinator(
      EventLoop loop, CoordinatorClient coordinator, Request request, Duration timeout) {
    return waitForResponse(startCall(loop, coordinator, request, timeout), timeout);
  }

  /** Starts a call of {@code coordinator}, which runs on {@code loop}. */
  public static Future<Response> startCall(
      EventLoop loop, CoordinatorClient coordinator, Request request, Duration timeout) {
    return CompletableFuture.supplyAsync(() -> coordinator.call(request, timeout), loop)
        .thenCompose(Function.identity());
  }

  /** Waits for a call that was started with {@code timeout}, or throws {@link RpcException}. */
  public static Response waitForResponse(Future<Response> call, Duration timeout) {
    try {
      return call.get(timeout.plus(LOOP_TIMEOUT_MARGIN).toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException e) {
      throw RpcException.convertFailure(e);
    } catch (TimeoutException e) {
      throw new RpcException(
          ErrorCode.TIMEOUT, "the client is closed, or its event loop is blocked");
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new RpcException(ErrorCode.INTERNAL, "interrupted while waiting for the coordinator");
    }
  }
}
