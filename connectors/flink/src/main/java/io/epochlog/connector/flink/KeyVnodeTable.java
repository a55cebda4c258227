package io.epochlog.connector.flink;

import io.epochlog.core.row.KeyHasher;
import io.epochlog.core.row.RowBatch;
import java.nio.ByteBuffer;

/**
 * Records the vnode of each key, by its 64-bit hash, to detect a key that is written to two. For
 * one thread at a time.
 *
 * <p>Its serialized form is a byte of flags, and then the hash and the vnode of each key. Flink
 * state holds that form.
 */
final class KeyVnodeTable {
  private static final int ENTRY_BYTES = Long.BYTES + Short.BYTES;
  private static final int INITIAL_KEY_CAPACITY = 64;
  private static final int CONFLICT_FLAG = 1;
  private static final int INCOMPLETE_FLAG = 2;

  private final int maxKeyCount;

  /** In order of arrival. */
  private ByteBuffer entries = ByteBuffer.allocate(INITIAL_KEY_CAPACITY * ENTRY_BYTES);

  /** An open-addressing index. A slot has the end offset of its entry, or 0 if it is free. */
  private int[] slots = new int[2 * INITIAL_KEY_CAPACITY];

  private int takenBytes;
  private int flags;

  /**
   * Creates a table that takes 18 to 36 bytes a key, and ignores keys after {@code maxKeyCount}.
   */
  KeyVnodeTable(int maxKeyCount) {
    this.maxKeyCount = maxKeyCount;
  }

  int getKeyCount() {
    return entries.position() / ENTRY_BYTES;
  }

  /** Returns whether a key was added with two vnodes. */
  boolean hasConflict() {
    return (flags & CONFLICT_FLAG) != 0;
  }

  /** Returns whether the table has every key that was added. */
  boolean isComplete() {
    return (flags & INCOMPLETE_FLAG) == 0;
  }

  /** Adds the key and the vnode of each row. */
  void addRows(RowBatch rows) {
    KeyHasher hasher = new KeyHasher(rows.getSchema());
    for (int row = 0; row < rows.getRowCount(); row++) {
      addKey(hasher.computeHash(rows, row), (short) rows.getVnode(row));
    }
  }

  /** Adds a result of {@link #takeChanges} or {@link #toBytes}. */
  void addSerialized(byte[] bytes) {
    ByteBuffer input = ByteBuffer.wrap(bytes);
    flags |= input.get();
    while (input.hasRemaining()) {
      addKey(input.getLong(), input.getShort());
    }
  }

  /** Serializes the keys that are new since the last call. */
  byte[] takeChanges() {
    byte[] changes = serializeFrom(takenBytes);
    takenBytes = entries.position();
    return changes;
  }

  /** Serializes all keys. */
  byte[] toBytes() {
    return serializeFrom(0);
  }

  /** Removes all keys, which makes the table incomplete. */
  void discardKeys() {
    entries = ByteBuffer.allocate(INITIAL_KEY_CAPACITY * ENTRY_BYTES);
    slots = new int[2 * INITIAL_KEY_CAPACITY];
    takenBytes = 0;
    flags |= INCOMPLETE_FLAG;
  }

  private byte[] serializeFrom(int offset) {
    int length = entries.position() - offset;
    byte[] bytes = new byte[1 + length];
    bytes[0] = (byte) flags;
    entries.get(offset, bytes, 1, length);
    return bytes;
  }

  private void addKey(long keyHash, short vnode) {
    int endOffset = slots[findSlot(keyHash)];
    if (endOffset != 0) {
      if (entries.getShort(endOffset - Short.BYTES) != vnode) {
        flags |= CONFLICT_FLAG;
      }
    } else if (getKeyCount() == maxKeyCount) {
      flags |= INCOMPLETE_FLAG;
    } else {
      if (!entries.hasRemaining()) {
        doubleCapacity();
      }
      slots[findSlot(keyHash)] = entries.position() + ENTRY_BYTES;
      entries.putLong(keyHash).putShort(vnode);
    }
  }

  /** Returns the slot that has {@code keyHash}, or else the free slot for it. */
  private int findSlot(long keyHash) {
    int slotMask = slots.length - 1;
    int slot = (int) keyHash & slotMask;
    while (slots[slot] != 0 && entries.getLong(slots[slot] - ENTRY_BYTES) != keyHash) {
      slot = (slot + 1) & slotMask;
    }
    return slot;
  }

  private void doubleCapacity() {
    entries = ByteBuffer.allocate(2 * entries.capacity()).put(entries.flip());
    slots = new int[2 * slots.length];
    for (int offset = 0; offset < entries.position(); offset += ENTRY_BYTES) {
      slots[findSlot(entries.getLong(offset))] = offset + ENTRY_BYTES;
    }
  }
}
