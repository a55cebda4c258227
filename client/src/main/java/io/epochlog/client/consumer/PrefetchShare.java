package io.epochlog.client.consumer;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;

/**
 * One reader's equal share of the direct memory that all readers of the process use for
 * prefetching. Thread-safe.
 */
final class PrefetchShare implements AutoCloseable {
  /** Half of the direct memory that a Flink task manager has by default, besides its network's. */
  static final long TOTAL_BYTES = 64L << 20;

  private static final Map<PrefetchShare, LongConsumer> LISTENERS = new HashMap<>();

  /** Takes the share. {@code listener} gets its size in bytes, now and after each change. */
  void setListener(LongConsumer listener) {
    synchronized (LISTENERS) {
      LISTENERS.put(this, listener);
      divideTotal();
    }
  }

  @Override
  public void close() {
    synchronized (LISTENERS) {
      LISTENERS.remove(this);
      divideTotal();
    }
  }

  private static void divideTotal() {
    LISTENERS.values().forEach(listener -> listener.accept(TOTAL_BYTES / LISTENERS.size()));
  }
}
