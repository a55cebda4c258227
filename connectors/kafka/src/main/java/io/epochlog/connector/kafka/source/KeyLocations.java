package io.epochlog.connector.kafka.source;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Finds a key that is in two partitions, among any number of keys. A full table is spilled to
 * temporary files by hash, at 16 bytes a key, and each file is then checked alone. Thread-safe.
 */
final class KeyLocations implements Closeable {
  /** These fill a table of 64 MiB. */
  static final int MAX_MEMORY_KEY_COUNT = 3 << 20;

  private static final int OFFSET_BITS = 44;

  /** A flag of a packed location: the key has a record for which the order matters. */
  private static final long NEEDS_ORDER = 1L << 63;

  /** A flag of a packed location: the key is also in another partition. */
  private static final long IS_SPREAD = 1L << 62;

  private static final long FLAGS = NEEDS_ORDER | IS_SPREAD;
  private static final int FILE_BITS = 9;
  private static final int INITIAL_SLOT_COUNT = 1 << 10;

  record Location(int partition, long offset) {}

  /**
   * Two records of one key, in the order of their partitions. Both may be in one partition, if the
   * key was in another before any record needed order.
   */
  record Conflict(Location first, Location second) {}

  private final int maxKeyCount;
  private final IntUnaryOperator groupFinder;
  private final List<DataOutputStream> spillFiles = new ArrayList<>();

  /** Pairs of a key's hash and its packed location, which is never 0. Linear probing. */
  private long[] slots = new long[2 * INITIAL_SLOT_COUNT];

  private int keyCount;
  private boolean isSample;
  private @Nullable Path spillDirectory;
  private volatile @Nullable Conflict conflict;

  KeyLocations(int maxKeyCount) {
    this(maxKeyCount, IntUnaryOperator.identity());
  }

  /** Creates a table in which the partitions of one group count as one partition. */
  KeyLocations(int maxKeyCount, IntUnaryOperator groupFinder) {
    this.groupFinder = groupFinder;
    this.maxKeyCount = maxKeyCount;
  }

  /** Returns a table that ignores further keys when it is full, and so needs no closing. */
  static KeyLocations createSample(int maxKeyCount) {
    KeyLocations sample = new KeyLocations(maxKeyCount);
    sample.isSample = true;
    return sample;
  }

  void addRecord(long keyHash, int partition, long offset) {
    addRecord(keyHash, partition, offset, /* needsOrder= */ true);
  }

  /** A key in two partitions is a conflict only if one of its records {@code needsOrder}. */
  synchronized void addRecord(long keyHash, int partition, long offset, boolean needsOrder) {
    insertKey(keyHash, ((partition + 1L) << OFFSET_BITS) | offset | (needsOrder ? NEEDS_ORDER : 0));
    if (keyCount == maxKeyCount && !isSample) {
      try {
        spillTable();
      } catch (IOException e) {
        throw new UncheckedIOException(
            "cannot write the topic's keys to a temporary file: " + e, e);
      }
    }
  }

  /** Returns whether a conflict is known without reading the spilled keys. */
  boolean hasConflict() {
    return conflict != null;
  }

  /** Checks all keys. No record may be added afterwards. */
  synchronized Optional<Conflict> findConflict() throws IOException {
    Path directory = spillDirectory;
    if (directory != null) {
      spillTable();
      for (int index = 0; index < spillFiles.size() && conflict == null; index++) {
        spillFiles.get(index).close();
        Path file = directory.resolve(Integer.toString(index));
        try (DataInputStream input =
            new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
          for (long count = Files.size(file) / (2 * Long.BYTES); count > 0; count--) {
            insertKey(input.readLong(), input.readLong());
          }
        }
        clearTable();
      }
    }
    return Optional.ofNullable(conflict);
  }

  @Override
  public synchronized void close() throws IOException {
    try {
      for (DataOutputStream file : spillFiles) {
        file.close();
      }
    } finally {
      if (spillDirectory != null) {
        MoreFiles.deleteRecursively(spillDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    }
  }

  private void insertKey(long keyHash, long location) {
    int index = (2 * (int) keyHash) & (slots.length - 1);
    while (slots[index + 1] != 0 && slots[index] != keyHash) {
      index = (index + 2) & (slots.length - 1);
    }
    long known = slots[index + 1];
    if (known != 0) {
      mergeLocation(index + 1, location);
    } else if (!isSample || keyCount < maxKeyCount) {
      slots[index] = keyHash;
      slots[index + 1] = location;
      if (++keyCount > slots.length / 8 * 3) {
        growTable();
      }
    }
  }

  private void mergeLocation(int slotIndex, long location) {
    long known = slots[slotIndex] & ~FLAGS;
    long added = location & ~FLAGS;
    boolean isSpread =
        known >>> OFFSET_BITS != added >>> OFFSET_BITS && findGroup(known) != findGroup(added);
    slots[slotIndex] |= (location & FLAGS) | (isSpread ? IS_SPREAD : 0);
    if ((slots[slotIndex] & FLAGS) == FLAGS && conflict == null) {
      conflict =
          new Conflict(
              unpackLocation(Math.min(known, added)), unpackLocation(Math.max(known, added)));
    }
  }

  private int findGroup(long location) {
    return groupFinder.applyAsInt(unpackLocation(location).partition());
  }

  private void growTable() {
    long[] previous = slots;
    slots = new long[2 * previous.length];
    keyCount = 0;
    for (int index = 0; index < previous.length; index += 2) {
      if (previous[index + 1] != 0) {
        insertKey(previous[index], previous[index + 1]);
      }
    }
  }

  private void spillTable() throws IOException {
    if (spillDirectory == null) {
      spillDirectory = Files.createTempDirectory("epochlog-keys-");
      for (int index = 0; index < 1 << FILE_BITS; index++) {
        Path file = spillDirectory.resolve(Integer.toString(index));
        spillFiles.add(new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file))));
      }
    }
    for (int index = 0; index < slots.length; index += 2) {
      if (slots[index + 1] != 0) {
        DataOutputStream file = spillFiles.get((int) (slots[index] >>> (Long.SIZE - FILE_BITS)));
        file.writeLong(slots[index]);
        file.writeLong(slots[index + 1]);
      }
    }
    clearTable();
  }

  private void clearTable() {
    Arrays.fill(slots, 0);
    keyCount = 0;
  }

  private static Location unpackLocation(long location) {
    return new Location((int) (location >>> OFFSET_BITS) - 1, location & ((1L << OFFSET_BITS) - 1));
  }
}
