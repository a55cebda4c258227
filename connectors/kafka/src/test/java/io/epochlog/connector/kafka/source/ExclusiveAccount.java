package io.epochlog.connector.kafka.source;

import io.epochlog.client.connector.MemoryAccount;
import io.epochlog.client.connector.MemoryReservation;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Grants one reservation at a time, in order. A source that needs a second one in order to free its
 * first deadlocks here.
 */
final class ExclusiveAccount implements MemoryAccount {
  private final Deque<Reservation> requests = new ArrayDeque<>();
  private long largestRequestBytes;

  @Override
  public long getShareBytes() {
    return 400 << 10;
  }

  @Override
  public synchronized MemoryReservation reserveBytes(long byteCount) {
    largestRequestBytes = Math.max(largestRequestBytes, byteCount);
    requests.add(new Reservation());
    return requests.getLast();
  }

  synchronized int getRequestCount() {
    return requests.size();
  }

  synchronized long getLargestRequestBytes() {
    return largestRequestBytes;
  }

  private final class Reservation implements MemoryReservation {
    @Override
    public boolean isGranted() {
      synchronized (ExclusiveAccount.this) {
        return equals(requests.peekFirst());
      }
    }

    @Override
    public boolean awaitGrant(Duration timeout) {
      return isGranted();
    }

    @Override
    public void setByteCount(long byteCount) {
      synchronized (ExclusiveAccount.this) {
        largestRequestBytes = Math.max(largestRequestBytes, byteCount);
      }
    }

    @Override
    public void close() {
      synchronized (ExclusiveAccount.this) {
        requests.remove(this);
      }
    }
  }
}
