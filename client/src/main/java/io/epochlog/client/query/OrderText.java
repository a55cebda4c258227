package io.epochlog.client.query;

import io.epochlog.client.query.RowFunction.Kernel;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.rpc.proto.QueryExpression.SortKey;
import java.util.List;

/**
 * The kernel of {@code ORDER_TEXT}, whose result sinks store. A sort key is {@code 0} for a null
 * that loses, {@code 2} for one that wins, or {@code 1} and the hexadecimal digits of its value.
 * Those are inverted if the least value wins. A key of variable width ends with a character below
 * or above all digits. The aggregate's value follows: a string as it is, and any other as digits.
 */
record OrderText(List<SortKey> keys) implements Kernel {
  private static final int WORD_DIGITS = 2 * Long.BYTES;

  @Override
  public void computeValue(Values[] operands, int index, Results results) {
    Values value = operands[keys.size()];
    if (value.isNull(index)) {
      results.setNull(index);
      return;
    }
    boolean isText = value.getType().isVariableWidth() && !value.getType().equals(ColumnType.BYTES);
    int valueLength = countDigits(value, index) / (isText ? 2 : 1);
    int length = valueLength;
    for (int position = 0; position < keys.size(); position++) {
      Values key = operands[position];
      int terminatorLength = key.getType().isVariableWidth() ? 1 : 0;
      length += key.isNull(index) ? 1 : 1 + countDigits(key, index) + terminatorLength;
    }
    byte[] output = results.reserveBytes(index, length);
    int offset = results.getStart(index);
    for (int position = 0; position < keys.size(); position++) {
      offset = writeKey(operands[position], index, keys.get(position), output, offset);
    }
    if (isText) {
      System.arraycopy(value.getData(), value.getStart(index), output, offset, valueLength);
    } else {
      writeDigits(value, index, /* isKey= */ false, 0, output, offset);
    }
  }

  private static int countDigits(Values values, int index) {
    return values.getType().isVariableWidth()
        ? 2 * (values.getEnd(index) - values.getStart(index))
        : WORD_DIGITS * values.getType().getLongVectorCount();
  }

  private static int writeKey(Values values, int index, SortKey key, byte[] output, int start) {
    if (values.isNull(index)) {
      output[start] = (byte) (key.getPrefersNull() ? '2' : '0');
      return start + 1;
    }
    output[start] = '1';
    int inversion = key.getPrefersLeast() ? -1 : 0;
    int end = writeDigits(values, index, /* isKey= */ true, inversion, output, start + 1);
    if (values.getType().isVariableWidth()) {
      output[end++] = (byte) (key.getPrefersLeast() ? 'z' : '-');
    }
    return end;
  }

  private static int writeDigits(
      Values values, int index, boolean isKey, int inversion, byte[] output, int start) {
    int offset = start;
    if (values.getType().isVariableWidth()) {
      for (int position = values.getStart(index); position < values.getEnd(index); position++) {
        offset = TextFunctions.writeHexByte(output, offset, values.getData()[position] ^ inversion);
      }
    }
    for (int vector = 0; vector < values.getType().getLongVectorCount(); vector++) {
      long word = getUnsignedWord(values, index, vector, isKey);
      for (int shift = Long.SIZE - Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
        offset = TextFunctions.writeHexByte(output, offset, (int) (word >>> shift) ^ inversion);
      }
    }
    return offset;
  }

  /** The two zeros of a float tie as keys, and are different values. */
  private static long getUnsignedWord(Values values, int index, int vector, boolean isKey) {
    if (values.getType().isFloat()) {
      double value = values.getDouble(index);
      long bits = Double.doubleToLongBits(isKey ? value + 0.0 : value);
      return bits < 0 ? ~bits : bits ^ Long.MIN_VALUE;
    }
    long word = values.vector().getLongVector(vector)[values.firstIndex() + index];
    return vector > 0 || values.getType().equals(ColumnType.UUID) ? word : word ^ Long.MIN_VALUE;
  }
}
