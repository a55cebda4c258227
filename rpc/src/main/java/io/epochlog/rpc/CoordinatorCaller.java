package io.epochlog.rpc;

import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Sends requests to the coordinator leader. Confined to the caller's loop. */
public interface CoordinatorCaller {
  /** See {@link CoordinatorClient#call}. */
  CompletableFuture<Response> call(Request request, Duration timeout);

  /** See {@link CoordinatorClient#poll(Request, Duration)}. */
  CompletableFuture<Response> poll(Request request, Duration timeout);
}
