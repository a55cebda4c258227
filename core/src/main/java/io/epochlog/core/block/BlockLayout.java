package io.epochlog.core.block;

import io.epochlog.core.frame.CorruptDataException;
import io.epochlog.core.schema.ColumnSelection;
import io.epochlog.core.schema.Schema;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * Divides a block into sections, which can be fetched, verified and decoded separately. A section
 * holds adjacent columns, and the first one starts with the header and the operations.
 *
 * <p>A payload is the layout, each section's checksum, and the sections. In format version 1 the
 * layout is the version alone, and the only section has no checksum.
 */
final class BlockLayout {
  private static final int UNDIVIDED_VERSION = 1;
  private static final int DIVIDED_VERSION = 2;
  private static final int NO_CIPHER = 0;
  private static final int AES_GCM_CIPHER = 1;
  private static final int MAX_SECTION_COUNT = Schema.MAX_COLUMN_COUNT + 1;

  /** A section costs about 10 bytes in the block and its index, so smaller columns share one. */
  private static final int MIN_SECTION_BYTES = 512;

  /** An encrypted section also costs a tag and the setup of the cipher. */
  private static final int MIN_ENCRYPTED_SECTION_BYTES = 2048;

  // For each section and after the last one: the columns and the section bytes that precede it.
  private final int[] firstColumns;
  private final int[] offsets;
  private final byte[] encoded;

  /** Empty unless the sections are encrypted. See {@link SectionCipher}. */
  private final byte[] blockId;

  private BlockLayout(int[] firstColumns, int[] offsets, byte[] encoded, byte[] blockId) {
    this.blockId = blockId;
    this.firstColumns = firstColumns;
    this.offsets = offsets;
    this.encoded = encoded;
  }

  /** Returns the layout of one section with all columns. */
  static BlockLayout createUndivided(int sectionBytes) {
    return new BlockLayout(
        new int[] {0, Schema.MAX_COLUMN_COUNT},
        new int[] {0, sectionBytes},
        new byte[] {UNDIVIDED_VERSION},
        new byte[0]);
  }

  /**
   * Groups columns into sections, given the offset of each column and of the last one's end. They
   * are encrypted unless {@code blockId} is empty.
   */
  static BlockLayout divideColumns(int[] columnOffsets, byte[] blockId) {
    boolean encrypted = blockId.length > 0;
    int minBytes = encrypted ? MIN_ENCRYPTED_SECTION_BYTES : MIN_SECTION_BYTES;
    int columnCount = columnOffsets.length - 1;
    int[] firstColumns = new int[columnCount + 2];
    int[] offsets = new int[columnCount + 2];
    int sectionCount = 0;
    for (int column = 0; column <= columnCount; column++) {
      if (column == columnCount
          || columnOffsets[column] - offsets[sectionCount] >= minBytes
          || columnOffsets[column + 1] - columnOffsets[column] >= minBytes) {
        firstColumns[++sectionCount] = column;
        offsets[sectionCount] = columnOffsets[column];
      }
    }
    for (int section = 1; encrypted && section <= sectionCount; section++) {
      offsets[section] += section * SectionCipher.TAG_BYTES;
    }
    if (sectionCount == 1 && !encrypted) {
      return createUndivided(offsets[1]);
    }
    ByteWriter output = new ByteWriter();
    output.writeVarint(DIVIDED_VERSION);
    output.writeVarint(encrypted ? AES_GCM_CIPHER : NO_CIPHER);
    for (int offset = 0; offset < blockId.length; offset += Long.BYTES) {
      output.writeWord(Words.readWord(blockId, offset));
    }
    output.writeVarint(sectionCount);
    for (int section = 0; section < sectionCount; section++) {
      output.writeVarint(firstColumns[section + 1] - firstColumns[section]);
      output.writeVarint(offsets[section + 1] - offsets[section]);
    }
    return new BlockLayout(
        Arrays.copyOf(firstColumns, sectionCount + 1),
        Arrays.copyOf(offsets, sectionCount + 1),
        Arrays.copyOf(output.reserveBytes(0), output.getPosition()),
        blockId);
  }

  /**
   * Returns a bound on the size of the layout of a block with up to {@code columnCount} columns.
   */
  static int getMaxEncodedBytes(int columnCount) {
    return Long.BYTES * (columnCount + 2) + SectionCipher.BLOCK_ID_BYTES;
  }

  /** Reads the layout of a payload of {@code payloadBytes} from the start of {@code input}. */
  static BlockLayout readLayout(ByteReader input, int payloadBytes) {
    long version = input.readVarint();
    if (version == UNDIVIDED_VERSION) {
      return createUndivided(payloadBytes - 1);
    }
    if (version != DIVIDED_VERSION) {
      throw new CorruptDataException(
          "block format version is %d; this release reads %d and %d"
              .formatted(version, UNDIVIDED_VERSION, DIVIDED_VERSION));
    }
    boolean encrypted = input.readCount("cipher", NO_CIPHER, AES_GCM_CIPHER) != NO_CIPHER;
    int idOffset = input.consumeBytes(encrypted ? SectionCipher.BLOCK_ID_BYTES : 0);
    byte[] blockId = Arrays.copyOfRange(input.getData(), idOffset, input.consumeBytes(0));
    int minBytes = encrypted ? SectionCipher.TAG_BYTES + 1 : 1;
    int sectionCount = input.readCount("section count", 1, MAX_SECTION_COUNT);
    int[] firstColumns = new int[sectionCount + 1];
    int[] offsets = new int[sectionCount + 1];
    for (int section = 0; section < sectionCount; section++) {
      int column = firstColumns[section];
      int offset = offsets[section];
      firstColumns[section + 1] =
          column + input.readCount("section's column count", 0, Schema.MAX_COLUMN_COUNT - column);
      offsets[section + 1] =
          offset + input.readCount("section length", minBytes, payloadBytes - offset);
    }
    BlockLayout layout =
        new BlockLayout(
            firstColumns, offsets, Arrays.copyOf(input.getData(), input.consumeBytes(0)), blockId);
    int totalBytes = layout.getPayloadBytes();
    ByteReader.checkRange(
        "size of the layout and sections", totalBytes, payloadBytes, payloadBytes);
    return layout;
  }

  /** Writes the layout, the checksums and {@code sections} to the start of {@code payload}. */
  void writePayload(byte[] sections, ByteBuffer payload) {
    payload.order(ByteOrder.LITTLE_ENDIAN).put(encoded);
    for (int section = 0; isDivided() && section < getSectionCount(); section++) {
      payload.putInt(
          computeChecksum(ByteBuffer.wrap(sections, offsets[section], getSectionBytes(section))));
    }
    payload.put(sections, 0, offsets[getSectionCount()]);
  }

  /** Compares the section at {@code offset} of {@code payload} with its stored checksum. */
  void verifySection(ByteBuffer payload, int section, int offset) {
    int stored =
        payload.order(ByteOrder.LITTLE_ENDIAN).getInt(encoded.length + section * Integer.BYTES);
    int computed = computeChecksum(payload.slice(offset, getSectionBytes(section)));
    if (stored != computed) {
      throw new CorruptDataException(
          "checksum mismatch in section %d: stored 0x%08x, computed 0x%08x"
              .formatted(section, stored, computed));
    }
  }

  /** Returns the stored form, which the caller must not modify. */
  byte[] getEncoded() {
    return encoded;
  }

  /** Returns false for format version 1. */
  boolean isDivided() {
    return encoded[0] != UNDIVIDED_VERSION;
  }

  boolean isEncrypted() {
    return blockId.length > 0;
  }

  byte[] getBlockId() {
    return blockId;
  }

  int getPayloadBytes() {
    return getPrefixBytes() + offsets[getSectionCount()];
  }

  int getSectionCount() {
    return offsets.length - 1;
  }

  /** Returns the bytes of the payload that precede the first section. */
  int getPrefixBytes() {
    return encoded.length + (isDivided() ? getSectionCount() * Integer.BYTES : 0);
  }

  int getSectionBytes(int section) {
    return offsets[section + 1] - offsets[section];
  }

  /** Returns the index of a section's first column, which is also the end of the one before. */
  int getFirstColumn(int section) {
    return firstColumns[section];
  }

  /** Returns whether a reader of {@code columns} needs the section. */
  boolean isNeeded(int section, ColumnSelection columns) {
    return section == 0 || columns.findEndIndex(firstColumns[section + 1]) > firstColumns[section];
  }

  private static int computeChecksum(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
