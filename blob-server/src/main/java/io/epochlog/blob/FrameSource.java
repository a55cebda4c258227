package io.epochlog.blob;

import io.epochlog.core.frame.CorruptDataException;
import io.epochlog.core.frame.Frames;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;

/** A local or remote replica, read by a caller that does not know where its frames end. */
@FunctionalInterface
interface FrameSource {
  /** Reads exactly {@code length} unverified bytes. */
  CompletableFuture<ByteBuf> readBytes(long offset, int length);

  /**
   * Reads one or more intact frames that start at {@code offset} and end by {@code end}: about
   * {@code chunkBytes}, or one larger frame. The caller releases them.
   */
  default CompletableFuture<ByteBuf> readFrames(long offset, long end, int chunkBytes) {
    int length = (int) Math.min(Math.max(chunkBytes, Frames.HEADER_BYTES), end - offset);
    return readBytes(offset, length)
        .exceptionallyCompose(
            // The first frame may end before the unreadable part of the chunk.
            failure ->
                isDamage(failure) && length > Frames.HEADER_BYTES
                    ? readBytes(offset, Frames.HEADER_BYTES)
                    : CompletableFuture.failedFuture(failure))
        .thenCompose(chunk -> extractFrames(chunk, offset, end));
  }

  /** Returns whether a read failed because of the replica's content and not of load or network. */
  static boolean isDamage(Throwable failure) {
    ErrorCode code = RpcException.convertFailure(failure).getCode();
    return code == ErrorCode.DATA_CORRUPT
        || code == ErrorCode.FAILED_PRECONDITION
        || code == ErrorCode.NOT_FOUND;
  }

  private CompletableFuture<ByteBuf> extractFrames(ByteBuf chunk, long offset, long end) {
    ByteBuffer bytes = chunk.nioBuffer().slice();
    int validBytes = 0;
    try {
      int frameBytes = Frames.readHeader(bytes, 0).getFrameBytes();
      if (frameBytes > bytes.limit() && frameBytes <= end - offset) {
        chunk.release();
        return readBytes(offset, frameBytes)
            .thenCompose(frame -> extractFrames(frame, offset, end));
      }
      while (validBytes < bytes.limit()) {
        validBytes += Frames.verifyFrame(bytes, validBytes).getFrameBytes();
      }
    } catch (CorruptDataException failure) {
      if (validBytes == 0) {
        chunk.release();
        throw new RpcException(
            ErrorCode.DATA_CORRUPT, "chunk at offset " + offset + ": " + failure.getMessage());
      }
    }
    return CompletableFuture.completedFuture(chunk.writerIndex(chunk.readerIndex() + validBytes));
  }
}
