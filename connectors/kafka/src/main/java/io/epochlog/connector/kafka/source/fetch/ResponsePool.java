package io.epochlog.connector.kafka.source.fetch;

import io.epochlog.client.connector.MemoryAccount;
import java.nio.ByteBuffer;
import java.util.IdentityHashMap;
import org.apache.kafka.common.memory.MemoryPool;
import org.jspecify.annotations.Nullable;

/**
 * Reserves a response's memory once its size has arrived, because a broker exceeds the requested
 * size for a large batch. Until the grant, Kafka's selector leaves the response in the socket.
 * Confined to the fetch thread.
 */
public final class ResponsePool implements MemoryPool {
  private final MemoryAccount account;
  private final IdentityHashMap<ByteBuffer, FetchMemory> memoryByBuffer = new IdentityHashMap<>();
  private @Nullable FetchMemory requested;
  private int requestedBytes;
  private boolean grantOffered;

  /**
   * Constant during a poll. The selector unmutes channels only at its start, and never one that got
   * its buffer while muted, as a channel with buffered TLS data otherwise could.
   */
  private boolean exhausted;

  private int unreservedBytes;
  private long decodeBytes;

  public ResponsePool(MemoryAccount account) {
    this.account = account;
  }

  /**
   * Sets the size up to which a response needs no reservation, and the bytes that a reservation
   * includes for decoding.
   */
  public void setSizes(int newUnreservedBytes, long newDecodeBytes) {
    unreservedBytes = newUnreservedBytes;
    decodeBytes = newDecodeBytes;
  }

  @Override
  public @Nullable ByteBuffer tryAllocate(int sizeBytes) {
    if (sizeBytes <= unreservedBytes) {
      return ByteBuffer.allocate(sizeBytes);
    }
    if (requested == null) {
      requested = new FetchMemory(account, sizeBytes, decodeBytes);
      requestedBytes = sizeBytes;
      grantOffered = false;
    }
    if (exhausted || sizeBytes != requestedBytes || !requested.isGranted()) {
      return null;
    }
    ByteBuffer buffer = ByteBuffer.allocate(sizeBytes);
    memoryByBuffer.put(buffer, requested);
    requested = null;
    return buffer;
  }

  /** Transfers the reservation of {@code buffer}. That of a small one may not be granted yet. */
  FetchMemory takeMemory(ByteBuffer buffer) {
    FetchMemory memory = memoryByBuffer.remove(buffer);
    return memory != null ? memory : new FetchMemory(account, buffer.capacity(), decodeBytes);
  }

  @Override
  public void release(ByteBuffer buffer) {
    FetchMemory memory = memoryByBuffer.remove(buffer);
    if (memory != null) {
      memory.releaseResponse();
    }
  }

  boolean hasRequest() {
    return requested != null;
  }

  /** Precedes each poll. A grant that a whole poll has not used was for a closed connection. */
  void preparePoll() {
    if (grantOffered) {
      withdrawRequest();
    }
    grantOffered = requested != null && requested.isGranted();
    exhausted = requested != null && !grantOffered;
  }

  void releaseAll() {
    withdrawRequest();
    memoryByBuffer.values().forEach(FetchMemory::releaseResponse);
    memoryByBuffer.clear();
  }

  @Override
  public boolean isOutOfMemory() {
    return exhausted;
  }

  @Override
  public long size() {
    return Long.MAX_VALUE;
  }

  @Override
  public long availableMemory() {
    return isOutOfMemory() ? 0 : Long.MAX_VALUE;
  }

  private void withdrawRequest() {
    if (requested != null) {
      requested.releaseResponse();
      requested = null;
    }
  }
}
