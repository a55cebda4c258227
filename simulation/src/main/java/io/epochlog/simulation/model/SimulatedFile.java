package io.epochlog.simulation.model;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;

/** The bytes of a file, of which a prefix is durable. */
final class SimulatedFile {
  private byte[] bytes = new byte[0];
  private BitSet corruptOffsets = new BitSet();
  private int length;
  private int syncedLength;
  private boolean mayHavePadding;

  int getLength() {
    return length;
  }

  int getSyncedLength() {
    return syncedLength;
  }

  boolean mayHavePadding() {
    return mayHavePadding;
  }

  boolean isIntact(long fromOffset, long toOffset) {
    int corruptOffset = corruptOffsets.nextSetBit((int) fromOffset);
    return toOffset <= length && (corruptOffset < 0 || corruptOffset >= toOffset);
  }

  void appendBytes(ByteBuffer source, int byteCount) {
    if (length + byteCount > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * (length + byteCount));
    }
    source.get(source.position(), bytes, length, byteCount);
    length += byteCount;
  }

  void readBytes(long offset, int byteCount, ByteBuffer destination) {
    destination.put(bytes, (int) offset, byteCount);
  }

  void truncateBytes(int newLength) {
    length = Math.min(length, newLength);
    syncedLength = Math.min(syncedLength, length);
  }

  void recordSync(int durableLength) {
    syncedLength = Math.max(syncedLength, durableLength);
  }

  void corruptByte(Draws draws) {
    int offset = length == 0 ? -1 : draws.drawInt(0, length - 1);
    if (offset >= 0 && !corruptOffsets.get(offset)) {
      bytes[offset] ^= (byte) draws.drawInt(1, 255);
      corruptOffsets.set(offset);
    }
  }

  /** Keeps a random prefix of the unsynced bytes, and either cuts or zeroes the rest. */
  void loseUnsyncedBytes(Draws draws) {
    int keptLength = draws.drawInt(syncedLength, length);
    if (draws.drawChance(0.5)) {
      length = keptLength;
    } else {
      Arrays.fill(bytes, keptLength, length, (byte) 0);
      corruptOffsets.set(keptLength, length);
      mayHavePadding = true;
    }
    syncedLength = length;
  }

  SimulatedFile copyDurableBytes() {
    SimulatedFile copy = new SimulatedFile();
    copy.appendBytes(ByteBuffer.wrap(bytes), syncedLength);
    copy.syncedLength = syncedLength;
    copy.corruptOffsets = corruptOffsets.get(0, syncedLength);
    copy.mayHavePadding = mayHavePadding;
    return copy;
  }
}
