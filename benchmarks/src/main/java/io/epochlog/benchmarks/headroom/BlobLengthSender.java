package io.epochlog.benchmarks.headroom;

import static java.util.Objects.requireNonNull;

import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.proto.AppendBlobRequest;
import io.epochlog.rpc.proto.BlobPlacement;
import io.epochlog.rpc.proto.Replica;
import io.epochlog.rpc.proto.Request;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Stands for the uploads of one process's writers: an empty append at a blob's end tells each
 * replica the length. The coordinator would otherwise repair the blobs.
 */
final class BlobLengthSender {
  private static final Duration SEND_INTERVAL = Duration.ofMillis(300);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

  private final Endpoint endpoint;
  private final Map<BlobPlacement, Long> unsentLengths = new ConcurrentHashMap<>();

  BlobLengthSender(Endpoint endpoint) {
    this.endpoint = endpoint;
  }

  void start() {
    endpoint.getLoop().execute(this::sendLengths);
  }

  /** Any thread may call this. */
  void recordLength(BlobPlacement blob, long length) {
    unsentLengths.merge(blob, length, Math::max);
  }

  private void sendLengths() {
    unsentLengths
        .keySet()
        .forEach(blob -> sendLength(blob, requireNonNull(unsentLengths.remove(blob))));
    endpoint.getLoop().schedule(SEND_INTERVAL, this::sendLengths);
  }

  private void sendLength(BlobPlacement blob, long length) {
    Request request =
        Request.newBuilder()
            .setAppendBlob(
                AppendBlobRequest.newBuilder().setBlobId(blob.getBlobId()).setOffset(length))
            .build();
    for (Replica replica : blob.getReplicasList()) {
      endpoint
          .call(replica.getAddress(), request, Unpooled.EMPTY_BUFFER, CALL_TIMEOUT)
          .whenComplete(
              (reply, failure) -> {
                if (failure == null) {
                  reply.payload().release();
                } else {
                  recordLength(blob, length);
                }
              });
    }
  }
}
