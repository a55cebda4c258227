package io.epochlog.client.memory;

import io.epochlog.client.connector.MemoryAccount;
import io.epochlog.client.connector.MemoryReservation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Shares memory among accounts, so that one which never releases any cannot starve the others.
 * Thread-safe.
 *
 * <p>Half of the pool is divided into equal shares. An account below its share gets its next
 * request, of any size, in the order of arrival. Any other account borrows, and only while the pool
 * stays half empty.
 */
public final class MemoryPool {
  private final long limitBytes;
  private final LongSupplier nanoClock;
  private final Set<Reservation> waiting = new LinkedHashSet<>();
  private long usedBytes;
  private int accountCount;

  /** Creates an empty pool. */
  public MemoryPool(long limitBytes, LongSupplier nanoClock) {
    this.limitBytes = limitBytes;
    this.nanoClock = nanoClock;
  }

  public synchronized long getFreeBytes() {
    return limitBytes - usedBytes;
  }

  /** Opens an account, which lowers the share of the others. */
  public synchronized Account openAccount() {
    accountCount++;
    return new Account();
  }

  private synchronized long computeShareBytes() {
    return Math.max(1, limitBytes / 2 / Math.max(2, accountCount));
  }

  /** Applies {@code change} under the lock, and then runs the callbacks of what that granted. */
  private void updatePool(Runnable change) {
    List<Reservation> granted;
    synchronized (this) {
      change.run();
      granted = waiting.isEmpty() ? List.of() : grantReservations();
    }
    granted.forEach(reservation -> reservation.onGranted.run());
  }

  private List<Reservation> grantReservations() {
    List<Reservation> granted = new ArrayList<>();
    if (grantWithinShares(granted)) {
      for (Iterator<Reservation> queue = waiting.iterator(); queue.hasNext(); ) {
        Reservation next = queue.next();
        if (usedBytes + next.byteCount <= limitBytes / 2) {
          queue.remove();
          granted.add(next.markGranted());
        }
      }
    }
    return granted;
  }

  /**
   * Returns whether no account below its share still waits. Large requests leave an eighth of the
   * pool to small ones, and only small ones overtake, so that neither kind starves.
   */
  private boolean grantWithinShares(List<Reservation> granted) {
    long shareBytes = computeShareBytes();
    boolean blocked = false;
    for (Iterator<Reservation> queue = waiting.iterator(); queue.hasNext(); ) {
      Reservation next = queue.next();
      if (next.account.heldBytes >= shareBytes) {
        continue;
      }
      boolean fits =
          next.byteCount <= limitBytes / 32
              ? usedBytes + next.byteCount <= limitBytes
              : !blocked
                  && usedBytes + Math.min(next.byteCount, limitBytes / 2) <= limitBytes / 8 * 7;
      if (fits) {
        queue.remove();
        granted.add(next.markGranted());
      }
      blocked |= !fits;
    }
    return !blocked;
  }

  /** The reservations of one job or sink. */
  public final class Account implements MemoryAccount, AutoCloseable {
    private long heldBytes;
    private long lastGrantNanos = nanoClock.getAsLong();
    private boolean closed;

    private Account() {}

    @Override
    public long getShareBytes() {
      return computeShareBytes();
    }

    @Override
    public Reservation reserveBytes(long byteCount) {
      return reserveBytes(byteCount, () -> {});
    }

    /**
     * Queues a request. One above half of the pool is granted once half of the pool is available.
     *
     * @param onGranted runs on the thread that made room, unless the request is granted at once; it
     *     must not block or take a lock
     */
    public Reservation reserveBytes(long byteCount, Runnable onGranted) {
      Reservation reservation = new Reservation(this, checkByteCount(byteCount), onGranted);
      List<Reservation> granted;
      synchronized (MemoryPool.this) {
        waiting.add(reservation);
        granted = grantReservations();
      }
      granted.remove(reservation);
      granted.forEach(other -> other.onGranted.run());
      return reservation;
    }

    /** Returns a granted reservation of no bytes, which accounts for memory after the fact. */
    public Reservation createEmptyReservation() {
      synchronized (MemoryPool.this) {
        return new Reservation(this, 0, () -> {}).markGranted();
      }
    }

    /**
     * Returns whether another account below its share has waited for at least {@code minWait},
     * while this one exceeds its share. The shares leave too little for the largest requests, so
     * those are blocked also by an account that has held any memory for that time without a grant.
     */
    public boolean isBlockingOthers(Duration minWait) {
      synchronized (MemoryPool.this) {
        long shareBytes = computeShareBytes();
        long nowNanos = nanoClock.getAsLong();
        boolean isStalled = heldBytes > 0 && nowNanos - lastGrantNanos >= minWait.toNanos();
        return waiting.stream()
            .filter(other -> other.account.heldBytes < shareBytes && !other.account.equals(this))
            .filter(other -> nowNanos - other.changeNanos >= minWait.toNanos())
            .anyMatch(
                other ->
                    heldBytes > shareBytes || (isStalled && other.byteCount > limitBytes / 8 * 3));
      }
    }

    /** Gives up the share. Open reservations still count, because their memory is still in use. */
    @Override
    public void close() {
      updatePool(
          () -> {
            accountCount -= closed ? 0 : 1;
            closed = true;
          });
    }

    private void addBytes(long deltaBytes) {
      heldBytes += deltaBytes;
      usedBytes += deltaBytes;
    }
  }

  /** A waiting, granted or closed request. */
  public final class Reservation implements MemoryReservation {
    private final Account account;
    private final Runnable onGranted;
    private final CountDownLatch decided = new CountDownLatch(1);
    private long byteCount;

    /** The time of the request, and then of the grant. */
    private long changeNanos = nanoClock.getAsLong();

    private volatile boolean granted;

    private Reservation(Account account, long byteCount, Runnable onGranted) {
      this.account = account;
      this.byteCount = byteCount;
      this.onGranted = onGranted;
    }

    @Override
    public boolean isGranted() {
      return granted;
    }

    @Override
    public boolean awaitGrant(Duration timeout) throws InterruptedException {
      return decided.await(TimeUnit.NANOSECONDS.convert(timeout), TimeUnit.NANOSECONDS) && granted;
    }

    /** Returns the time since the grant, or else for which the account's queue has not advanced. */
    public long getIdleNanos() {
      synchronized (MemoryPool.this) {
        long nowNanos = nanoClock.getAsLong();
        long ageNanos = nowNanos - changeNanos;
        return granted ? ageNanos : Math.min(ageNanos, nowNanos - account.lastGrantNanos);
      }
    }

    @Override
    public void setByteCount(long newByteCount) {
      checkByteCount(newByteCount);
      updatePool(
          () -> {
            account.addBytes(granted ? newByteCount - byteCount : 0);
            byteCount = newByteCount;
          });
    }

    @Override
    public void close() {
      updatePool(
          () -> {
            account.addBytes(granted ? -byteCount : 0);
            waiting.remove(this);
            granted = false;
            decided.countDown();
          });
    }

    private Reservation markGranted() {
      account.addBytes(byteCount);
      changeNanos = nanoClock.getAsLong();
      account.lastGrantNanos = changeNanos;
      granted = true;
      decided.countDown();
      return this;
    }
  }

  private static long checkByteCount(long byteCount) {
    if (byteCount < 0 || byteCount > 1L << 50) {
      throw new IllegalArgumentException("byteCount: expected 0 to 2^50, but got " + byteCount);
    }
    return byteCount;
  }
}
