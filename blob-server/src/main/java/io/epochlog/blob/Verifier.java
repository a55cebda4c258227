package io.epochlog.blob;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochlog.core.id.BlobId;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.CheckReplicaResponse;
import io.epochlog.rpc.proto.ErrorCode;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the valid prefix of replicas: at once on request, and in a rate-limited endless scrub. */
final class Verifier {
  private static final Logger LOG = LoggerFactory.getLogger(Verifier.class);

  /** Makes the scrub's rate limit bound its disk operations too, when blobs are small. */
  private static final int MIN_CHARGED_BYTES = 64 << 10;

  private final BlobContext context;
  private final BlobServerOptions.Maintenance options;
  private final ReadService reads;

  /** Holds only ids of local replicas, which bounds it. The first is being verified. */
  private final SequencedSet<BlobId> requestedIds = new LinkedHashSet<>();

  Verifier(BlobContext context, ReadService reads) {
    this.context = context;
    this.options = context.options().maintenance();
    this.reads = reads;
  }

  /** Queues a verification, unless the replica is absent or already queued. */
  void requestVerification(BlobId id) {
    if (context.inventory().findReplica(id) != null
        && requestedIds.add(id)
        && requestedIds.size() == 1) {
      verifyFirstRequest();
    }
  }

  /** Verifies a replica now, and computes the checksum of its first {@code length} bytes. */
  CompletableFuture<CheckReplicaResponse> checkReplica(BlobId id, long length) {
    LocalReplica replica = context.inventory().findReplica(id);
    if (replica == null) {
      throw new RpcException(ErrorCode.NOT_FOUND, "the node has no replica of blob " + id);
    }
    CRC32C checksum = new CRC32C();
    CompletableFuture<Void> completion = new CompletableFuture<>();
    Verification verification =
        new Verification(replica, ReadClass.REPAIR, () -> completion.complete(null));
    verification.chunkListener =
        (offset, frames) ->
            checksum.update(
                frames.nioBuffer(
                    frames.readerIndex(), Math.clamp(length - offset, 0, frames.readableBytes())));
    verification.scheduleChunk(0);
    return completion.thenCompose(
        _ ->
            verification.isCurrent()
                ? completedFuture(
                    CheckReplicaResponse.newBuilder()
                        .setValidLength(verification.validLength)
                        .setChecksum((int) checksum.getValue())
                        .build())
                : checkReplica(id, length));
  }

  /**
   * Starts the next pass over all replicas after the pause. It ends with the replica that is the
   * newest at its start, because it would never return to the oldest while new ones arrive faster.
   */
  void scheduleScrub() {
    context
        .loop()
        .schedule(
            options.scrubPause(),
            () -> scrubAfter(new BlobId(Long.MIN_VALUE), context.inventory().getLastId()));
  }

  private void verifyFirstRequest() {
    while (!requestedIds.isEmpty()) {
      LocalReplica replica = context.inventory().findReplica(requestedIds.getFirst());
      if (replica != null) {
        new Verification(replica, ReadClass.REPAIR, this::finishFirstRequest).scheduleChunk(0);
        return;
      }
      requestedIds.removeFirst();
    }
  }

  private void finishFirstRequest() {
    requestedIds.removeFirst();
    verifyFirstRequest();
  }

  private void scrubAfter(BlobId previousId, BlobId lastId) {
    LocalReplica replica = context.inventory().findNextReplica(previousId);
    if (replica == null || replica.getId().compareTo(lastId) > 0) {
      scheduleScrub();
    } else {
      new Verification(replica, ReadClass.SCRUB, () -> scrubAfter(replica.getId(), lastId))
          .scheduleChunk(0);
    }
  }

  /** One pass over the bytes that a replica had when the pass started. */
  private final class Verification {
    private final LocalReplica replica;
    private final boolean rateLimited;
    private final FrameSource source;
    private final Runnable completionListener;
    private final long length;
    private long validLength;
    private BiConsumer<Long, ByteBuf> chunkListener = (_, _) -> {};

    Verification(LocalReplica replica, ReadClass readClass, Runnable completionListener) {
      this.replica = replica;
      this.rateLimited = readClass == ReadClass.SCRUB;
      this.source = reads.createFrameSource(replica.getId(), readClass);
      this.completionListener = completionListener;
      this.length = replica.getLength();
    }

    void scheduleChunk(int previousBytes) {
      long chargedBytes = rateLimited ? Math.max(previousBytes, MIN_CHARGED_BYTES) : 0;
      Duration delay = Duration.ofSeconds(chargedBytes).dividedBy(options.scrubBytesPerSecond());
      context.loop().schedule(delay, this::verifyChunk);
    }

    private void verifyChunk() {
      if (validLength == length || !isCurrent()) {
        finishVerification("");
        return;
      }
      source
          .readFrames(validLength, length, options.chunkBytes())
          .whenComplete(
              (frames, failure) -> {
                if (failure == null) {
                  int byteCount = frames.readableBytes();
                  chunkListener.accept(validLength, frames);
                  frames.release();
                  validLength += byteCount;
                  scheduleChunk(byteCount);
                } else if (FrameSource.isDamage(failure)) {
                  finishVerification(RpcException.convertFailure(failure).getError().getMessage());
                } else {
                  context.loop().schedule(options.heartbeatInterval(), this::verifyChunk);
                }
              });
    }

    private void finishVerification(String cause) {
      // An overlapping verification of a longer length may have found damage that this one missed.
      if (isCurrent() && (validLength < length || length == replica.getLength())) {
        long reportedLength = replica.getValidLength();
        replica.recordVerification(validLength, length);
        if (replica.getValidLength() != reportedLength) {
          LOG.warn(
              "blob {}: {} of {} bytes are valid; {}", replica.getId(), validLength, length, cause);
          context.inventory().markChanged(replica.getId());
        }
      }
      completionListener.run();
    }

    private boolean isCurrent() {
      return !replica.isDeleting()
          && replica.equals(context.inventory().findReplica(replica.getId()));
    }
  }
}
