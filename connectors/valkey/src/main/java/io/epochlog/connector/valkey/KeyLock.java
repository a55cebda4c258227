package io.epochlog.connector.valkey;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Comparators;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.Jedis;

/**
 * Keeps other connections from writing keys between this connection's reads and its commit.
 *
 * <p>The server queues requests, each with the checksums of its keys. A request is granted once no
 * earlier one has a checksum in common with it. A waiting connection revokes a request that was not
 * renewed within its lease, and the commit script refuses to run without one. So a pause or a jump
 * of the server's clock costs only time.
 */
final class KeyLock {
  private static final long MIN_LEASE_MILLIS = 250;
  private static final int LEASE_DECAY_COMMIT_COUNT = 64;
  private static final Duration MIN_POLL_INTERVAL = Duration.ofMillis(1).dividedBy(4);
  private static final Duration MAX_POLL_INTERVAL = Duration.ofMillis(4);
  private static final int FIRST_REQUEST_INDEX = 4;

  private final List<byte[]> scriptKeys;
  private final String token;
  private final String keyPrefix;

  /** Sorted; null for all keys with the prefix. */
  private int @Nullable [] checksums;

  private long leaseMillis = MIN_LEASE_MILLIS;
  private boolean isQueued;
  private boolean wasContended;
  private boolean isBehindLargeCommit;
  private String stateVersion = "";
  private boolean hasReleasedKeys;
  private long replacementCount;
  private byte[] errorCount = {};

  KeyLock(List<byte[]> scriptKeys, String token, String keyPrefix) {
    this.scriptKeys = scriptKeys;
    this.token = token;
    this.keyPrefix = keyPrefix;
  }

  /** Prepares a request for the keys of {@code groups}. */
  void selectKeys(Collection<Group> groups) {
    CRC32C checksum = new CRC32C();
    checksums = new int[groups.size()];
    int index = 0;
    for (Group group : groups) {
      checksum.reset();
      checksum.update(group.key);
      checksums[index++] = (int) checksum.getValue();
    }
    Arrays.sort(checksums);
    isQueued = false;
  }

  /** Prepares a request for all keys with the prefix. */
  void selectAllKeys() {
    checksums = null;
    isQueued = false;
  }

  /** Returns whether the last request had to wait, so that reads behind the next may be wasted. */
  boolean wasContended() {
    return wasContended;
  }

  /** Returns the result of {@code read_state_version} at the last reply. */
  String getStateVersion() {
    return stateVersion;
  }

  /** Returns whether the hash {@link KeyList#formatReleasedKey} existed at the last reply. */
  boolean hasReleasedKeys() {
    return hasReleasedKeys;
  }

  /** Returns how often an entry of the compact {@link KeyList} was replaced, at the last reply. */
  long getReplacementCount() {
    return replacementCount;
  }

  /** Returns the result of {@code read_error_count} at the last reply. */
  byte[] getErrorCount() {
    return errorCount;
  }

  /** Adds the request ahead of other commands. Its reply belongs to {@link #acceptReply}. */
  void addRequest(CommandBuffer commands) {
    Script.LOCK.addCall(commands, scriptKeys, listArguments());
  }

  /**
   * Returns whether {@code reply} grants the request. After an error, {@link #acquireLock} throws.
   */
  boolean acceptReply(@Nullable Object reply) {
    if (!(reply instanceof List<?> values)) {
      isQueued = false;
      return false;
    }
    stateVersion = new String((byte[]) values.getFirst(), UTF_8);
    hasReleasedKeys = (Long) values.get(1) > 0;
    replacementCount = (Long) values.get(2);
    errorCount = (byte[]) values.get(3);
    List<?> earlier = values.subList(FIRST_REQUEST_INDEX, values.size());
    isBehindLargeCommit = earlier.contains(null);
    boolean isGranted = earlier.stream().noneMatch(this::conflictsWith);
    wasContended = isQueued ? wasContended : !isGranted;
    isQueued = true;
    return isGranted;
  }

  /** Waits until the request is granted. */
  void acquireLock(Jedis client) throws InterruptedIOException {
    Duration interval = MIN_POLL_INTERVAL;
    while (!renewLock(client)) {
      if (!isBehindLargeCommit || !continueCommit(client)) {
        LockSupport.parkNanos(interval.toNanos());
        interval = Comparators.min(interval.multipliedBy(2), MAX_POLL_INTERVAL);
      }
      if (Thread.currentThread().isInterrupted()) {
        throw new InterruptedIOException(
            "interrupted while waiting for another sink task's commit");
      }
    }
  }

  /** Returns whether the request is granted. A revoked request is queued again by the next call. */
  boolean renewLock(Jedis client) {
    return acceptReply(Script.LOCK.runScript(client, scriptKeys, listArguments()));
  }

  /**
   * Applies one part of any connection's large commit, and returns false if none has a part left.
   */
  boolean continueCommit(Jedis client) {
    return Script.CONTINUE_COMMIT
        .runScript(client, scriptKeys, List.of(keyPrefix.getBytes(UTF_8)))
        .equals(1L);
  }

  /** A longer lease lets a slow connection commit at last. */
  void recordRevocation() {
    leaseMillis *= 2;
  }

  /** The commit script has released the lock. */
  void recordCommit() {
    leaseMillis = Math.max(MIN_LEASE_MILLIS, leaseMillis - leaseMillis / LEASE_DECAY_COMMIT_COUNT);
  }

  /** Ends a commit that has not succeeded, and deletes its staged parts. */
  void releaseLock(Jedis client) {
    Script.UNLOCK.runScript(client, scriptKeys, List.of(token.getBytes(UTF_8)));
  }

  private boolean conflictsWith(@Nullable Object request) {
    if (checksums == null || !(request instanceof byte[] bytes)) {
      return true;
    }
    IntBuffer others = ByteBuffer.wrap(bytes).asIntBuffer();
    int index = 0;
    while (others.hasRemaining() && index < checksums.length) {
      int other = others.get();
      while (index < checksums.length && checksums[index] < other) {
        index++;
      }
      if (index < checksums.length && checksums[index] == other) {
        return true;
      }
    }
    return false;
  }

  private List<byte[]> listArguments() {
    List<byte[]> arguments =
        new ArrayList<>(
            Script.encodeStrings(
                List.of(token, keyPrefix, Long.toString(leaseMillis), isQueued ? "renew" : "new")));
    if (checksums != null) {
      ByteBuffer bytes = ByteBuffer.allocate(Integer.BYTES * checksums.length);
      bytes.asIntBuffer().put(checksums);
      arguments.add(bytes.array());
    }
    return arguments;
  }
}
