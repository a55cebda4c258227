package io.epochlog.rpc.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Leaves the handshake and the closure to {@link SslHandler}, and passes application data to
 * BoringSSL itself: it decrypts large bodies straight into their final buffer, and encrypts each
 * write into one buffer. {@link SslHandler} copies each byte once more in either direction and
 * allocates a buffer for each record; see journal/measurements/rows-per-core.md.
 */
final class BulkTlsHandler extends SslHandler {
  private static final int MAX_RECORD_PLAINTEXT_BYTES = 16 << 10;
  private static final int MIN_READ_BYTES = 1 << 10;

  /** A TLS 1.3 record adds 22 bytes. The rest is for the engine's estimate. */
  private static final int MAX_RECORD_OVERHEAD_BYTES = 128;

  /** The engine puts pending handshake messages, such as session tickets, before the next data. */
  private static final int MAX_HANDSHAKE_BYTES = 64 << 10;

  private Supplier<@Nullable ByteBuf> readTargets = () -> null;

  /** Whether {@link SslHandler} has taken input since the last completed read. */
  private boolean readDelegated;

  BulkTlsHandler(ReferenceCountedOpenSslEngine engine) {
    super(engine);
  }

  /** Sets the supplier of the buffer that the next plaintext belongs in, or of null for any. */
  void setReadTargets(Supplier<@Nullable ByteBuf> readTargets) {
    this.readTargets = readTargets;
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise)
      throws Exception {
    if (!handshakeFuture().isSuccess()) {
      super.write(context, message, promise);
      return;
    }
    ByteBuf plaintext = (ByteBuf) message;
    try {
      int spareBytes = 0;
      while (!encryptBytes(context, plaintext, spareBytes, promise)) {
        if (spareBytes > 0) {
          throw new SSLException("cannot encrypt " + plaintext.readableBytes() + " bytes");
        }
        spareBytes = MAX_HANDSHAKE_BYTES;
      }
    } catch (SSLException e) {
      // A gap in the stream cannot be repaired.
      promise.tryFailure(e);
      context.close();
    } finally {
      plaintext.release();
    }
  }

  /** Writes one buffer of records, and returns whether it holds all of {@code plaintext}. */
  private boolean encryptBytes(
      ChannelHandlerContext context, ByteBuf plaintext, int spareBytes, ChannelPromise promise)
      throws SSLException {
    ByteBuffer[] sources = plaintext.nioBuffers();
    int recordCount = plaintext.readableBytes() / MAX_RECORD_PLAINTEXT_BYTES + sources.length;
    int capacity = plaintext.readableBytes() + recordCount * MAX_RECORD_OVERHEAD_BYTES + spareBytes;
    ByteBuf records = context.alloc().directBuffer(capacity, capacity);
    try {
      ByteBuffer target = records.nioBuffer(0, capacity);
      int index = 0;
      while (plaintext.isReadable()) {
        while (!sources[index].hasRemaining()) {
          index++;
        }
        ByteBuffer source = sources[index];
        int limit = source.limit();
        source.limit(Math.min(limit, source.position() + MAX_RECORD_PLAINTEXT_BYTES));
        SSLEngineResult result = engine().wrap(source, target);
        source.limit(limit);
        plaintext.skipBytes(result.bytesConsumed());
        records.writerIndex(records.writerIndex() + result.bytesProduced());
        if (result.getStatus() != Status.OK || result.bytesProduced() == 0) {
          break;
        }
      }
      boolean complete = !plaintext.isReadable();
      context.write(records.retain(), complete ? promise : context.voidPromise());
      return complete;
    } finally {
      records.release();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    if (!handshakeFuture().isSuccess() || actualReadableBytes() > 0) {
      readDelegated = true;
      super.channelRead(context, message);
      return;
    }
    ByteBuf records = (ByteBuf) message;
    try {
      // The engine keeps an incomplete record until the rest arrives.
      ByteBuffer source = records.nioBuffer();
      boolean pending = true;
      while (pending && context.channel().isActive()) {
        pending = decryptBytes(context, source);
      }
    } finally {
      records.release();
    }
  }

  /**
   * With auto-read off, {@link SslHandler} requests another read unless it has produced plaintext
   * itself, so a server could never stop reading.
   */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    if (readDelegated || !handshakeFuture().isSuccess()) {
      readDelegated = false;
      super.channelReadComplete(context);
    } else {
      context.fireChannelReadComplete();
    }
  }

  /** Passes one buffer of plaintext on, and returns whether there may be more. */
  private boolean decryptBytes(ChannelHandlerContext context, ByteBuffer source)
      throws IOException {
    ByteBuf target = readTargets.get();
    int expectedBytes = Math.max(MIN_READ_BYTES, source.remaining());
    ByteBuf plaintext =
        target != null
            ? target
            : context.alloc().directBuffer(Math.min(expectedBytes, MAX_RECORD_PLAINTEXT_BYTES));
    try {
      int capacity = plaintext.capacity();
      SSLEngineResult result = engine().unwrap(source, plaintext.nioBuffer(0, capacity));
      if (result.bytesProduced() > 0) {
        context.fireChannelRead(plaintext.writerIndex(result.bytesProduced()).retain());
      }
      if (result.getHandshakeStatus() == HandshakeStatus.NEED_WRAP) {
        sendEngineRecords(context);
      }
      if (result.getStatus() == Status.CLOSED) {
        throw new IOException("the peer closed the connection");
      }
      if (source.hasRemaining() && result.bytesConsumed() + result.bytesProduced() == 0) {
        throw new SSLException("cannot decrypt " + source.remaining() + " bytes: " + result);
      }
      return source.hasRemaining() || result.bytesProduced() == capacity;
    } finally {
      plaintext.release();
    }
  }

  /**
   * Sends what the engine has queued by itself. After a corrupt record that is an alert: {@code
   * unwrap} then reports success, and the engine throws in the first {@code wrap} that has no
   * output left.
   */
  private void sendEngineRecords(ChannelHandlerContext context) throws SSLException {
    int producedBytes;
    do {
      ByteBuf records = context.alloc().directBuffer(MAX_HANDSHAKE_BYTES);
      try {
        producedBytes =
            engine()
                .wrap(ByteBuffer.allocate(0), records.nioBuffer(0, records.capacity()))
                .bytesProduced();
        if (producedBytes > 0) {
          context.writeAndFlush(records.writerIndex(producedBytes).retain(), context.voidPromise());
        }
      } finally {
        records.release();
      }
    } while (producedBytes > 0);
  }
}
