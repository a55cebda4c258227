package io.epochlog.coordinator.write;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;
import java.util.OptionalLong;

/**
 * Divides the bytes that a log may still store among its writers.
 *
 * <p>Limits are cumulative, so a lost or repeated grant changes nothing. A lowered limit frees
 * credit for others only once the writer confirms it, so the credit that writers hold never exceeds
 * the bytes that were available when it was granted.
 *
 * <p>Adopted writers hold credit from an earlier leader, so no limit rises until all have reported
 * theirs.
 */
public final class CreditTable {
  /** One writer's credit. It keeps its values while the writer is not a holder. */
  public static final class Account {
    private long storedBytes;
    private long heldLimitBytes;
    private long grantedLimitBytes;
    private boolean isHolder;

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

  boolean hasOutstandingBytes() {
    return outstandingBytes > 0 || unknownCount > 0;
  }

  /** Sets the writers that share the credit. What any other holds no longer counts. */
  void setHolders(List<Account> accounts) {
    holders.forEach(account -> account.isHolder = false);
    holders = accounts;
    holders.forEach(account -> account.isHolder = true);
    outstandingBytes = holders.stream().mapToLong(Account::getOutstandingBytes).sum();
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

  /** Returns a writer's new limit, when {@code availableBytes} more may be stored in all. */
  long grantCredit(Account account, long availableBytes) {
    long limitBytes = computeLimit(account, availableBytes);
    updateAccount(account, account.storedBytes, Math.max(account.heldLimitBytes, limitBytes));
    account.grantedLimitBytes = limitBytes;
    return limitBytes;
  }

  /** Returns the limit that {@link #grantCredit} would grant. */
  long computeLimit(Account account, long availableBytes) {
    if (!account.isHolder) {
      return 0;
    }
    long heldByOthersBytes = outstandingBytes - account.getOutstandingBytes();
    long creditBytes =
        Math.min(Math.ceilDiv(availableBytes, holders.size()), availableBytes - heldByOthersBytes);
    long limitBytes = account.storedBytes + Math.max(0, creditBytes);
    return unknownCount > 0 ? Math.min(limitBytes, account.heldLimitBytes) : limitBytes;
  }

  /** Records bytes that no longer count as credit, because they are committed or staged. */
  void recordStoredBytes(Account account, long byteCount) {
    checkArgument(byteCount >= 0, "byteCount is %s; expected at least 0", byteCount);
    updateAccount(account, account.storedBytes + byteCount, account.heldLimitBytes);
  }

  private void updateAccount(Account account, long storedBytes, long heldLimitBytes) {
    outstandingBytes -= account.getOutstandingBytes();
    account.storedBytes = storedBytes;
    account.heldLimitBytes = heldLimitBytes;
    outstandingBytes += account.getOutstandingBytes();
  }
}
