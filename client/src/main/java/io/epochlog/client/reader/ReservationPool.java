package io.epochlog.client.reader;

import io.epochlog.core.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.function.LongSupplier;

/**
 * Grants memory in the order of the requests. An empty pool grants a request of any size. Confined
 * to the reader loop.
 */
final class ReservationPool {
  private final EventLoop loop;
  private final LongSupplier limitBytes;
  private final ArrayDeque<Reservation> waiting = new ArrayDeque<>();
  private long heldBytes;
  private long lastGrantNanos;

  ReservationPool(EventLoop loop, LongSupplier limitBytes) {
    this.loop = loop;
    this.limitBytes = limitBytes;
    this.lastGrantNanos = loop.getNanoTime();
  }

  /** Queues a request. {@code onGranted} runs in a later task, unless it is released first. */
  Reservation reserveBytes(long byteCount, Runnable onGranted) {
    Reservation reservation = new Reservation(byteCount, onGranted);
    waiting.add(reservation);
    grantReservations();
    return reservation;
  }

  private void grantReservations() {
    while (!waiting.isEmpty()
        && (heldBytes == 0 || heldBytes + waiting.element().byteCount <= limitBytes.getAsLong())) {
      Reservation reservation = waiting.remove();
      heldBytes += reservation.byteCount;
      lastGrantNanos = loop.getNanoTime();
      reservation.granted = true;
      reservation.grantNanos = lastGrantNanos;
      loop.execute(reservation::notifyOwner);
    }
  }

  /** A waiting or granted request. */
  final class Reservation {
    private final long byteCount;
    private final Runnable onGranted;
    private boolean granted;
    private long grantNanos;
    private boolean released;

    private Reservation(long byteCount, Runnable onGranted) {
      this.byteCount = byteCount;
      this.onGranted = onGranted;
    }

    long getByteCount() {
      return byteCount;
    }

    boolean isGranted() {
      return granted;
    }

    /** Returns the time since this request was granted, or else since its queue last advanced. */
    long getQueueIdleNanos() {
      return loop.getNanoTime() - (granted ? grantNanos : lastGrantNanos);
    }

    /** Withdraws the request or returns its memory. Must be called exactly once. */
    void release() {
      released = true;
      if (granted) {
        heldBytes -= byteCount;
      } else {
        waiting.remove(this);
      }
      grantReservations();
    }

    private void notifyOwner() {
      if (!released) {
        onGranted.run();
      }
    }
  }
}
