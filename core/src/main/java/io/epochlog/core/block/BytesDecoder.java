package io.epochlog.core.block;

import com.github.luben.zstd.ZstdException;
import io.epochlog.core.frame.CorruptDataException;
import io.epochlog.core.row.ColumnVector;

/** Reverses {@link BytesEncoder}. */
final class BytesDecoder {
  private final ByteReader input;
  private final LongVectorPool pool;
  private final LongVectorDecoder vectorDecoder;
  private final DecodeBudget budget;
  private final ByteWriter entryData = new ByteWriter();
  private final ZstdCodec zstd = new ZstdCodec();
  private int availableBytes;

  BytesDecoder(
      ByteReader input, LongVectorPool pool, LongVectorDecoder vectorDecoder, DecodeBudget budget) {
    this.budget = budget;
    this.input = input;
    this.pool = pool;
    this.vectorDecoder = vectorDecoder;
  }

  /** Resets the limit on decoded bytes, which all columns of a block share. */
  void beginBlock() {
    availableBytes = BlockLimits.MAX_VARIABLE_WIDTH_BYTES;
    entryData.clear();
  }

  /** Stores the bytes of {@code count} values from {@code firstRow} on, and fills their lengths. */
  void decodeValues(
      ColumnVector column, int firstRow, long[] lengths, int count, int[] runLengths) {
    Encoding encoding = Encoding.readTag(input);
    switch (encoding) {
      case PLAIN -> {
        vectorDecoder.decodeLongVector(lengths, 0, count, runLengths);
        int totalBytes = sumLengths(lengths, count);
        byte[] target = reserveData(column, firstRow, totalBytes);
        decodeData(lengths, count, runLengths, totalBytes, target, column.getOffsets()[firstRow]);
      }
      case DICTIONARY -> decodeDictionary(column, firstRow, lengths, count);
      default -> throw encoding.createMisplacedError("variable-width values");
    }
  }

  private void decodeDictionary(ColumnVector column, int firstRow, long[] lengths, int count) {
    long[] codes = pool.acquireLongVector(count);
    int entryCount = DictionaryBuilder.readCodes(input, codes, count);
    Encoding entryEncoding = Encoding.readTag(input);
    if (entryEncoding != Encoding.PLAIN) {
      throw entryEncoding.createMisplacedError("dictionary entries");
    }
    int[] singleRun = {entryCount};
    long[] entryLengths = pool.acquireLongVector(entryCount);
    vectorDecoder.decodeLongVector(entryLengths, 0, entryCount, singleRun);
    int entryBytes = sumLengths(entryLengths, entryCount);
    budget.chargeBytes(entryBytes);
    byte[] entries = entryData.reserveBytes(entryBytes);
    decodeData(entryLengths, entryCount, singleRun, entryBytes, entries, 0);
    long[] entryOffsets = pool.acquireLongVector(entryCount);
    entryOffsets[0] = 0;
    for (int entry = 0; entry < entryCount; entry++) {
      entryOffsets[entry + 1] = entryOffsets[entry] + entryLengths[entry];
    }
    LongVectorDecoder.lookUpCodes(codes, entryLengths, lengths, 0, count);
    byte[] target = reserveData(column, firstRow, sumLengths(lengths, count));
    int position = column.getOffsets()[firstRow];
    for (int index = 0; index < count; index++) {
      int entryOffset = (int) entryOffsets[(int) codes[index]];
      Words.copyWithOverrun(entries, entryOffset, target, position, (int) lengths[index]);
      position += (int) lengths[index];
    }
  }

  private byte[] reserveData(ColumnVector column, int firstRow, int totalBytes) {
    budget.chargeBytes(totalBytes);
    availableBytes -= totalBytes;
    return column.reserveData(firstRow, totalBytes + Long.BYTES);
  }

  private int sumLengths(long[] lengths, int count) {
    long totalBytes = 0;
    long bitUnion = 0;
    for (int index = 0; index < count; index++) {
      totalBytes += lengths[index];
      bitUnion |= lengths[index];
    }
    if (bitUnion >>> 31 != 0) {
      throw new CorruptDataException("a value length is negative or exceeds 31 bits");
    }
    return ByteReader.checkRange("total length of values", totalBytes, 0, availableBytes);
  }

  private void decodeData(
      long[] lengths, int count, int[] runLengths, int totalBytes, byte[] target, int offset) {
    Encoding encoding = Encoding.readTag(input);
    switch (encoding) {
      case PLAIN ->
          System.arraycopy(
              input.getData(), input.consumeBytes(totalBytes), target, offset, totalBytes);
      case POSITIONAL -> {
        int length = ByteReader.checkRange("length", lengths[0], 1, PositionalPacking.MAX_LENGTH);
        ByteReader.checkRange("total length of values", totalBytes, length * count, length * count);
        PositionalPacking.decodeValues(
            input, vectorDecoder, pool, length, count, runLengths, target, offset);
      }
      case ZSTD -> decompressData(totalBytes, target, offset);
      default -> throw encoding.createMisplacedError("bytes");
    }
  }

  private void decompressData(int totalBytes, byte[] target, int offset) {
    int compressedBytes =
        ByteReader.checkRange("compressed length", input.readWord(), 1, input.getRemainingBytes());
    int sourceOffset = input.consumeBytes(compressedBytes);
    try {
      long decompressedBytes =
          zstd.decompressBytes(
              input.getData(), sourceOffset, compressedBytes, target, offset, totalBytes);
      ByteReader.checkRange("decompressed length", decompressedBytes, totalBytes, totalBytes);
    } catch (ZstdException e) {
      throw new CorruptDataException("zstd: " + e.getMessage(), e);
    }
  }
}
