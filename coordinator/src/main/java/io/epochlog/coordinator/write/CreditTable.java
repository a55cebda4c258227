package io.epochlog.coordinator.write;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochlog.coordinator.term.DemandShares;
import java.util.List;
import java.util.OptionalDouble;
import java.util.OptionalLong;

/**
 * Divides the bytes that a log may still store among its writers: equally, except that the writers
 * of a job with a source get {@link DemandShares} by their last epoch.
 *
 * <p>Limits are cumulative, so a lost or repeated grant changes nothing. A lowered limit frees
 * credit for others only once the writer confirms it, so the credit that writers hold never exceeds
 * the bytes that were available when it was granted.
 *
 * <p>Adopted writers hold credit from an earlier leader, so no limit rises until all have reported
 * theirs.
 */
public final class CreditTable {
  /** Credit returns only at a checkpoint, and the next epoch has begun by then. */
  private static final int DEMANDED_EPOCH_COUNT = 2;

  /** One writer's credit. It keeps its values while the writer is not a holder. */
  public static final class Account {
    private long storedBytes;
    private long heldLimitBytes;
    private long grantedLimitBytes;
    private boolean isHolder;
    private boolean isNew = true;

    /** Whether it has become a holder again since its last grant. */
    private boolean hasReturned;

    private boolean isBackpressured;
    private double shareBytes;

    /** Empty before the first checkpoint, and infinite from backpressure until the next. */
    private OptionalDouble demandBytes = OptionalDouble.empty();

    /** The saved bytes of an adopted writer's vnodes at the adoption, until its first poll. */
    private OptionalLong adoptedBytes = OptionalLong.empty();

    /**
     * Marks the account of a writer whose vnodes have {@code savedBytes}, before it is a holder.
     */
    void markAdopted(long savedBytes) {
      adoptedBytes = OptionalLong.of(savedBytes);
    }

    /** Returns the writer's bytes that are committed or staged. */
    public long getStoredBytes() {
      return storedBytes;
    }

    long getGrantedLimitBytes() {
      return grantedLimitBytes;
    }

    public boolean isHolder() {
      return isHolder;
    }

    private long getOutstandingBytes() {
      return isHolder ? Math.max(0, heldLimitBytes - storedBytes) : 0;
    }
  }

  private List<Account> holders = List.of();

  /** The sum, over the holders, of the held limit less the stored bytes. */
  private long outstandingBytes;

  /** The adopted holders that have not polled. */
  private long unknownCount;

  /** The holders that have had no grant. */
  private long newCount;

  /** The available bytes from which the holders' shares were computed, while those are current. */
  private OptionalLong dividedBytes = OptionalLong.empty();

  boolean hasOutstandingBytes() {
    return outstandingBytes > 0 || unknownCount > 0;
  }

  /** Sets the writers that share the credit. What any other holds no longer counts. */
  void setHolders(List<Account> accounts) {
    accounts.forEach(account -> account.hasReturned |= !account.isHolder && !account.isNew);
    holders.forEach(account -> account.isHolder = false);
    holders = accounts;
    dividedBytes = OptionalLong.empty();
    holders.forEach(account -> account.isHolder = true);
    outstandingBytes = holders.stream().mapToLong(Account::getOutstandingBytes).sum();
    newCount = holders.stream().filter(account -> account.isNew).count();
    unknownCount = holders.stream().filter(account -> account.adoptedBytes.isPresent()).count();
  }

  /**
   * Adds what an adopted writer has stored under earlier leaders, since its vnodes had {@code
   * startBytes}.
   */
  void recordStartBytes(Account account, long startBytes) {
    if (account.adoptedBytes.isPresent()) {
      recordStoredBytes(account, Math.max(0, account.adoptedBytes.getAsLong() - startBytes));
      account.adoptedBytes = OptionalLong.empty();
      unknownCount--;
    }
  }

  /** Records the limit that a writer obeys, from its newest poll. */
  void confirmLimit(Account account, long heldLimitBytes) {
    updateAccount(account, account.storedBytes, heldLimitBytes);
  }

  /** Records whether a writer waits for credit, from its newest poll. */
  void recordBackpressure(Account account, boolean isBackpressured) {
    if (isBackpressured && !account.isBackpressured && account.demandBytes.isPresent()) {
      setDemand(account, Double.POSITIVE_INFINITY);
    }
    account.isBackpressured = isBackpressured;
  }

  /** Records a writer's bytes of a committed checkpoint. */
  void recordEpochBytes(Account account, long byteCount) {
    recordStoredBytes(account, byteCount);
    setDemand(
        account,
        account.isBackpressured
            ? Double.POSITIVE_INFINITY
            : (double) DEMANDED_EPOCH_COUNT * byteCount);
  }

  /** Returns a writer's new limit, when {@code availableBytes} more may be stored in all. */
  long grantCredit(Account account, long availableBytes) {
    long limitBytes = computeLimit(account, availableBytes);
    updateAccount(account, account.storedBytes, Math.max(account.heldLimitBytes, limitBytes));
    account.grantedLimitBytes = limitBytes;
    account.hasReturned = false;
    if (account.isNew && account.isHolder) {
      account.isNew = false;
      newCount--;
    }
    return limitBytes;
  }

  /** Returns the limit that {@link #grantCredit} would grant. */
  long computeLimit(Account account, long availableBytes) {
    if (!account.isHolder) {
      return 0;
    }
    long creditBytes =
        Math.min(computeShareBytes(account, availableBytes), computeRoom(account, availableBytes));
    long limitBytes = account.storedBytes + creditBytes;
    return unknownCount > 0 ? Math.min(limitBytes, account.heldLimitBytes) : limitBytes;
  }

  /** Records bytes that no longer count as credit, because they are committed or staged. */
  void recordStoredBytes(Account account, long byteCount) {
    checkArgument(byteCount >= 0, "byteCount is %s; expected at least 0", byteCount);
    updateAccount(account, account.storedBytes + byteCount, account.heldLimitBytes);
  }

  /**
   * A holder keeps its credit even while others hold more than their shares. New holders divide the
   * rest, so that none waits for a confirmation. What one held before may have been given away.
   */
  private long computeRoom(Account account, long availableBytes) {
    long heldBytes = account.getOutstandingBytes();
    long freeBytes = availableBytes - outstandingBytes;
    if (account.hasReturned) {
      return Math.max(0, heldBytes + freeBytes);
    }
    return heldBytes + Math.ceilDiv(Math.max(0, freeBytes), account.isNew ? newCount : 1);
  }

  private void setDemand(Account account, double byteCount) {
    account.demandBytes = OptionalDouble.of(byteCount);
    dividedBytes = OptionalLong.empty();
  }

  private long computeShareBytes(Account account, long availableBytes) {
    if (availableBytes <= 0) {
      return 0;
    }
    if (!dividedBytes.equals(OptionalLong.of(availableBytes))) {
      dividedBytes = OptionalLong.of(availableBytes);
      double[] shares =
          DemandShares.divideLimit(
              (double) availableBytes,
              holders.stream()
                  .map(holder -> new DemandShares.Holder(1, holder.demandBytes))
                  .toList());
      for (int index = 0; index < shares.length; index++) {
        holders.get(index).shareBytes = shares[index];
      }
    }
    return (long) Math.ceil(account.shareBytes);
  }

  private void updateAccount(Account account, long storedBytes, long heldLimitBytes) {
    outstandingBytes -= account.getOutstandingBytes();
    account.storedBytes = storedBytes;
    account.heldLimitBytes = heldLimitBytes;
    outstandingBytes += account.getOutstandingBytes();
  }
}
