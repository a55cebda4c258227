package io.epochlog.connector.format;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Utf8;
import io.epochlog.connector.text.PayloadRun;
import io.epochlog.connector.text.UuidText;
import io.epochlog.core.row.ColumnVector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads one field of each value of a {@link PayloadRun}. */
sealed interface AvroColumnReader {
  /**
   * Reads the field, and marks its nulls in {@code scratch}. It ends the run at a value that it
   * cannot convert.
   *
   * @param column null if the values are dropped
   * @param firstRow the reserved row of the first value
   */
  void readColumn(
      PayloadRun run,
      AvroFieldScratch scratch,
      Branches branches,
      @Nullable ColumnVector column,
      int firstRow);

  /**
   * The encoded indexes of the two branches of a union that a reader accepts.
   *
   * @param byteCount 1, or 0 if the field is no union, in which case {@code valueBranch} is 0
   */
  record Branches(int byteCount, int valueBranch, int nullBranch) {
    /** No byte has this value. */
    static final int NONE = 256;

    /** Returns the mask of the branch in a word that starts with the field. */
    long getMask() {
      return 0xffL * byteCount;
    }

    /** Passes a field that lacks the value branch, and returns whether it is a valid null. */
    boolean tryReadNull(PayloadRun run, AvroFieldScratch scratch, int index) {
      int position = run.getPositions()[index];
      if (run.getData()[position] != nullBranch || position == run.getEnds()[index]) {
        return false;
      }
      run.getPositions()[index] = position + 1;
      scratch.markNull(index);
      return true;
    }
  }

  /** Little-endian values of at most eight bytes, whose bits must be within {@code validBits}. */
  record FixedWidth(int byteCount, long validBits) implements AvroColumnReader {
    static final FixedWidth BOOLEAN = new FixedWidth(1, 1);
    static final FixedWidth FLOAT = new FixedWidth(Float.BYTES, -1);
    static final FixedWidth DOUBLE = new FixedWidth(Double.BYTES, -1);

    @Override
    public void readColumn(
        PayloadRun run,
        AvroFieldScratch scratch,
        Branches branches,
        @Nullable ColumnVector column,
        int firstRow) {
      long[] output = column == null ? scratch.numbers : column.getLongVector(0);
      int offset = column == null ? 0 : firstRow;
      long mask = -1L >>> (Long.SIZE - Byte.SIZE * byteCount);
      byte[] data = run.getData();
      int[] positions = run.getPositions();
      int[] ends = run.getEnds();
      for (int index = 0, count = run.getCount(); index < count; index++) {
        int start = positions[index] + branches.byteCount();
        long value = AvroInput.getWord(data, start) & mask;
        if ((data[positions[index]] & branches.getMask()) == branches.valueBranch()
            && start + byteCount <= ends[index]
            && (value & ~validBits) == 0) {
          positions[index] = start + byteCount;
          output[offset + index] = value;
        } else if (!branches.tryReadNull(run, scratch, index)) {
          run.endRun(index);
          return;
        }
      }
    }
  }

  /** Varints within {@code [min, max]}, which are stored times {@code factor}. */
  record Integers(int maxByteCount, long min, long max, long factor) implements AvroColumnReader {
    private static final Integers LENGTHS =
        new Integers(AvroInput.MAX_INT_BYTES, 0, Integer.MAX_VALUE, 1);

    @Override
    public void readColumn(
        PayloadRun run,
        AvroFieldScratch scratch,
        Branches branches,
        @Nullable ColumnVector column,
        int firstRow) {
      long[] output = column == null ? scratch.numbers : column.getLongVector(0);
      int offset = column == null ? 0 : firstRow;
      int index = readSingleBytes(run, branches, output, offset);
      while (index < run.getCount()) {
        index = readVarints(run, branches, output, offset, index);
        if (index < run.getCount() && !branches.tryReadNull(run, scratch, index)) {
          run.endRun(index);
        }
        index++;
      }
    }

    /** Reads the first values while they are 0 to 63, and returns the index of the next. */
    private int readSingleBytes(PayloadRun run, Branches branches, long[] output, int offset) {
      byte[] data = run.getData();
      int[] positions = run.getPositions();
      int[] ends = run.getEnds();
      int shift = Byte.SIZE * branches.byteCount();
      long mask = branches.getMask() | (0x81L << shift);
      long pattern = branches.valueBranch();
      int byteCount = branches.byteCount() + 1;
      int count = factor == 1 && max >= 63 ? run.getCount() : 0;
      int index = 0;
      for (; index < count; index++) {
        int position = positions[index];
        long word = AvroInput.getWord(data, position);
        if ((word & mask) != pattern || position + byteCount > ends[index]) {
          break;
        }
        positions[index] = position + byteCount;
        output[offset + index] = (word >>> (shift + 1)) & 0x3f;
      }
      return index;
    }

    /** Returns the index of the first value that is null or invalid, or the run's count. */
    private int readVarints(
        PayloadRun run, Branches branches, long[] output, int offset, int firstIndex) {
      byte[] data = run.getData();
      int[] positions = run.getPositions();
      int[] ends = run.getEnds();
      int index = firstIndex;
      for (int count = run.getCount(); index < count; index++) {
        int start = positions[index] + branches.byteCount();
        long word = AvroInput.getWord(data, start);
        long endBits = ~word & AvroInput.CONTINUATION_BITS;
        int byteCount = (Long.numberOfTrailingZeros(endBits) + 1) >>> 3;
        long zigzag = AvroInput.joinVarintBits(word, endBits);
        if (endBits == 0) {
          // The tenth byte counts only if the ninth continues, and must not continue itself.
          int ninth = data[start + Long.BYTES];
          int tenth = data[start + Long.BYTES + 1] & (ninth >> 7);
          zigzag |= ((ninth & 0x7fL) << 56) | ((long) tenth << 63);
          byteCount += 1 - (ninth >> 7) - (tenth >> 7);
        }
        long value = (zigzag >>> 1) ^ -(zigzag & 1);
        if ((data[positions[index]] & branches.getMask()) != branches.valueBranch()
            || byteCount > maxByteCount
            || start + byteCount > ends[index]
            || value < min
            || value > max) {
          break;
        }
        positions[index] = start + byteCount;
        output[offset + index] = value * factor;
      }
      return index;
    }
  }

  /** Strings or bytes for a column of variable width. */
  record Bytes(boolean isText) implements AvroColumnReader {
    @Override
    public void readColumn(
        PayloadRun run,
        AvroFieldScratch scratch,
        Branches branches,
        @Nullable ColumnVector column,
        int firstRow) {
      Integers.LENGTHS.readColumn(run, scratch, branches, null, 0);
      for (int index = 0; index < run.getCount(); index++) {
        int start = run.getPositions()[index];
        int length = (int) scratch.numbers[index];
        if (scratch.isNull(index)) {
          if (column != null) {
            column.setNull(firstRow + index);
          }
        } else if (length > run.getEnds()[index] - start
            || (isText && !Utf8.isWellFormed(run.getData(), start, length))) {
          run.endRun(index);
        } else {
          if (column != null) {
            column.setBytes(firstRow + index, run.getData(), start, length);
          }
          run.getPositions()[index] = start + length;
        }
      }
    }
  }

  /** The symbols of an enum, for a string column. */
  record Symbols(List<byte[]> symbols) implements AvroColumnReader {
    @Override
    public void readColumn(
        PayloadRun run,
        AvroFieldScratch scratch,
        Branches branches,
        @Nullable ColumnVector column,
        int firstRow) {
      ColumnVector output = requireNonNull(column);
      Integers.LENGTHS.readColumn(run, scratch, branches, null, 0);
      for (int index = 0; index < run.getCount(); index++) {
        if (scratch.isNull(index)) {
          output.setNull(firstRow + index);
        } else if (scratch.numbers[index] >= symbols.size()) {
          run.endRun(index);
        } else {
          byte[] symbol = symbols.get((int) scratch.numbers[index]);
          output.setBytes(firstRow + index, symbol, 0, symbol.length);
        }
      }
    }
  }

  /** Strings for a uuid column. */
  record Uuids() implements AvroColumnReader {
    @Override
    public void readColumn(
        PayloadRun run,
        AvroFieldScratch scratch,
        Branches branches,
        @Nullable ColumnVector column,
        int firstRow) {
      ColumnVector output = requireNonNull(column);
      Integers.LENGTHS.readColumn(run, scratch, branches, null, 0);
      for (int index = 0; index < run.getCount(); index++) {
        int start = run.getPositions()[index];
        int length = (int) scratch.numbers[index];
        if (scratch.isNull(index)) {
          continue;
        }
        if (length <= run.getEnds()[index] - start
            && UuidText.trySetUuid(output, firstRow + index, run.getData(), start, length)) {
          run.getPositions()[index] = start + length;
        } else {
          run.endRun(index);
        }
      }
    }
  }

  /** Unscaled values of up to eight bytes, whose magnitude is below {@code limit}. */
  record Decimals(long limit) implements AvroColumnReader {
    @Override
    public void readColumn(
        PayloadRun run,
        AvroFieldScratch scratch,
        Branches branches,
        @Nullable ColumnVector column,
        int firstRow) {
      long[] highBits = requireNonNull(column).getLongVector(0);
      long[] lowBits = column.getLongVector(column.getLongVectorCount() - 1);
      Integers.LENGTHS.readColumn(run, scratch, branches, null, 0);
      for (int index = 0; index < run.getCount(); index++) {
        if (scratch.isNull(index)) {
          continue;
        }
        int start = run.getPositions()[index];
        int length = (int) scratch.numbers[index];
        long value =
            Long.reverseBytes(AvroInput.getWord(run.getData(), start))
                >> (Long.SIZE - Byte.SIZE * length);
        if (length > 0
            && length <= Math.min(Long.BYTES, run.getEnds()[index] - start)
            && value < limit
            && value > -limit) {
          run.getPositions()[index] = start + length;
          highBits[firstRow + index] = value >> (Long.SIZE - 1);
          lowBits[firstRow + index] = value;
        } else {
          run.endRun(index);
        }
      }
    }
  }
}
