package io.epochlog.worker.shuffle;

import io.epochlog.rpc.proto.FetchChunksRequest;
import io.epochlog.rpc.proto.FetchChunksResponse;
import io.epochlog.rpc.proto.SinkTaskId;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Carries an owner's requests to producers. Any may fail. Confined to the reader loop. */
public interface ShuffleTransport {
  /** Returns where other workers reach this worker's producers. */
  String getAddress();

  /** Sends {@code request} to the producer at {@code address}. */
  CompletableFuture<FetchChunksResponse> fetchChunks(String address, FetchChunksRequest request);

  /** Passes the requests for {@code producer} to {@code handler}. */
  void addProducer(
      SinkTaskId producer,
      Function<FetchChunksRequest, CompletableFuture<FetchChunksResponse>> handler);

  /** Refuses later requests for {@code producer}. */
  void removeProducer(SinkTaskId producer);
}
