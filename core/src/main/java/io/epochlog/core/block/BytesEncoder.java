package io.epochlog.core.block;

import com.github.luben.zstd.Zstd;
import io.epochlog.core.row.ColumnVector;
import java.util.Arrays;

/** Encodes non-null variable-width values. */
final class BytesEncoder {
  private static final int MIN_COMPRESSED_BYTES = 256;

  /** Longer values are not hashed; zstd finds their repeats. */
  private static final int MAX_DICTIONARY_MEAN_BYTES = 256;

  private static final long HASH_MULTIPLIER = 0xBF58476D1CE4E5B9L;

  private final ByteWriter output;
  private final LongVectorPool pool;
  private final LongVectorEncoder vectorEncoder;
  private final DictionaryBuilder dictionary;
  private final ByteWriter gathered = new ByteWriter();
  private final ZstdCodec zstd = new ZstdCodec();

  BytesEncoder(
      ByteWriter output,
      LongVectorPool pool,
      LongVectorEncoder vectorEncoder,
      DictionaryBuilder dictionary) {
    this.output = output;
    this.pool = pool;
    this.vectorEncoder = vectorEncoder;
    this.dictionary = dictionary;
  }

  void encodeValues(ColumnVector column, RowSelection selection, int candidates) {
    int count = selection.count();
    int[] rows = selection.rows();
    int[] offsets = column.getOffsets();
    long[] lengths = pool.acquireLongVector(count);
    int firstLength = column.getLength(rows[0]);
    int lengthDifferences = 0;
    int totalBytes = 0;
    for (int index = 0; index < count; index++) {
      int length = offsets[rows[index] + 1] - offsets[rows[index]];
      lengths[index] = length;
      lengthDifferences |= length ^ firstLength;
      totalBytes += length;
    }
    if (Encoding.DICTIONARY.isIn(candidates)
        && tryDictionary(column, selection, totalBytes / count, candidates)) {
      return;
    }
    Encoding.PLAIN.writeTag(output);
    vectorEncoder.encodeLongVector(lengths, count, selection.runLengths(), candidates);
    boolean positional =
        Encoding.POSITIONAL.isIn(candidates)
            && lengthDifferences == 0
            && firstLength > 0
            && firstLength <= PositionalPacking.MAX_LENGTH
            && count >= 8
            && PositionalPacking.tryEncode(
                column, selection, firstLength, candidates, pool, vectorEncoder, output);
    if (!positional) {
      writeConcatenated(column, selection, totalBytes, candidates);
    }
  }

  private boolean tryDictionary(
      ColumnVector column, RowSelection selection, int meanBytes, int candidates) {
    int count = selection.count();
    if (count < 2 || meanBytes > MAX_DICTIONARY_MEAN_BYTES) {
      return false;
    }
    long[] hashes = pool.acquireLongVector(count);
    int prefixLength = DictionaryBuilder.getPrefixLength(count);
    hashValues(column, selection.rows(), 0, prefixLength, hashes);
    // Without a dictionary, text usually compresses to about half of its size.
    if (!dictionary.probePrefix(hashes, count, 4 * meanBytes + 4)) {
      return false;
    }
    hashValues(column, selection.rows(), prefixLength, count, hashes);
    if (!dictionary.completeCodes(hashes, count)) {
      return false;
    }
    RowSelection entries = dictionary.selectEntryRows(selection);
    if (hasHashCollision(column, selection, entries.rows())) {
      return false;
    }
    dictionary.writeCodes(count, output);
    encodeValues(column, entries, candidates & ~Encoding.DICTIONARY.getMask());
    return true;
  }

  private static void hashValues(ColumnVector column, int[] rows, int from, int to, long[] hashes) {
    byte[] data = column.getData();
    int[] offsets = column.getOffsets();
    for (int index = from; index < to; index++) {
      int end = offsets[rows[index] + 1];
      int position = offsets[rows[index]];
      long hash = (end - position) * HASH_MULTIPLIER;
      for (; position < end; position += Long.BYTES) {
        hash ^= Words.readPartialWord(data, position, Math.min(Long.BYTES, end - position));
        hash *= HASH_MULTIPLIER;
        hash ^= hash >>> 29;
      }
      hashes[index] = hash;
    }
  }

  private boolean hasHashCollision(ColumnVector column, RowSelection selection, int[] entryRows) {
    byte[] data = column.getData();
    int[] offsets = column.getOffsets();
    long[] codes = dictionary.getCodes();
    for (int index = 0; index < selection.count(); index++) {
      int row = selection.rows()[index];
      int entry = entryRows[(int) codes[index]];
      // Among values of one length up to 8 bytes the hash is a bijection.
      int length = column.getLength(row);
      if ((length > Long.BYTES || length != column.getLength(entry))
          && !Arrays.equals(
              data, offsets[row], offsets[row + 1], data, offsets[entry], offsets[entry + 1])) {
        return true;
      }
    }
    return false;
  }

  private void writeConcatenated(
      ColumnVector column, RowSelection selection, int totalBytes, int candidates) {
    byte[] source = column.getData();
    int sourceOffset = column.getOffsets()[selection.rows()[0]];
    if (!selection.contiguous() && selection.count() > 1) {
      source = gathered.reserveBytes(totalBytes);
      sourceOffset = 0;
      gatherBytes(column, selection, source);
    }
    if (!Encoding.ZSTD.isIn(candidates) || !tryZstd(source, sourceOffset, totalBytes)) {
      Encoding.PLAIN.writeTag(output);
      byte[] target = output.reserveBytes(totalBytes);
      System.arraycopy(source, sourceOffset, target, output.getPosition(), totalBytes);
      output.setPosition(output.getPosition() + totalBytes);
    }
    gathered.clear();
  }

  private static void gatherBytes(ColumnVector column, RowSelection selection, byte[] target) {
    byte[] data = column.getData();
    int[] offsets = column.getOffsets();
    int position = 0;
    for (int index = 0; index < selection.count(); index++) {
      int row = selection.rows()[index];
      int length = offsets[row + 1] - offsets[row];
      Words.copyWithOverrun(data, offsets[row], target, position, length);
      position += length;
    }
  }

  private boolean tryZstd(byte[] source, int offset, int byteCount) {
    if (byteCount < MIN_COMPRESSED_BYTES) {
      return false;
    }
    int tagPosition = output.getPosition();
    Encoding.ZSTD.writeTag(output);
    int lengthPosition = output.getPosition();
    int dataPosition = lengthPosition + Long.BYTES;
    int capacity = (int) Zstd.compressBound(byteCount);
    byte[] target = output.reserveBytes(Long.BYTES + capacity);
    long compressedBytes =
        zstd.compressBytes(source, offset, byteCount, target, dataPosition, capacity);
    if (compressedBytes + Long.BYTES > byteCount - byteCount / 16) {
      output.setPosition(tagPosition);
      return false;
    }
    output.writeWord(compressedBytes);
    output.setPosition(dataPosition + (int) compressedBytes);
    return true;
  }
}
