package io.epochlog.client.query;

import io.epochlog.client.query.RowFunction.Kernel;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.rpc.proto.QueryExpression;
import io.epochlog.rpc.proto.QueryExpression.Operator;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.HexFormat;

/** The functions of UTF-8 strings and of bytes, under the collation C. */
final class TextFunctions {
  private static final int CASE_DISTANCE = 'a' - 'A';

  private TextFunctions() {}

  static Kernel createKernel(QueryExpression call) {
    return switch (call.getOperator()) {
      case CONCAT -> TextFunctions::joinValues;
      case LOWER -> createCaseKernel('A', 'Z', CASE_DISTANCE);
      case UPPER -> createCaseKernel('a', 'z', -CASE_DISTANCE);
      case LENGTH ->
          (operands, index, results) -> results.setLong(index, countCharacters(operands[0], index));
      case SUBSTRING -> TextFunctions::copySubstring;
      case LEFT, RIGHT -> createEndKernel(call.getOperator() == Operator.LEFT);
      case LIKE ->
          (operands, index, results) ->
              results.setLong(index, matchesPattern(operands[0], operands[1], index) ? 1 : 0);
      case DIGEST -> createDigestKernel(call.getName());
      case ENCODE_HEX -> TextFunctions::encodeHex;
      default -> throw new IllegalArgumentException("no text operator: " + call.getOperator());
    };
  }

  /** Writes the two hexadecimal digits of the low byte of {@code value}, and returns their end. */
  static int writeHexByte(byte[] output, int offset, int value) {
    output[offset] = (byte) HexFormat.of().toHighHexDigit(value);
    output[offset + 1] = (byte) HexFormat.of().toLowHexDigit(value);
    return offset + 2;
  }

  private static void joinValues(Values[] operands, int index, Results results) {
    int firstLength = operands[0].getEnd(index) - operands[0].getStart(index);
    int secondLength = operands[1].getEnd(index) - operands[1].getStart(index);
    byte[] output = results.reserveBytes(index, firstLength + secondLength);
    int offset = results.getStart(index);
    System.arraycopy(
        operands[0].getData(), operands[0].getStart(index), output, offset, firstLength);
    System.arraycopy(
        operands[1].getData(),
        operands[1].getStart(index),
        output,
        offset + firstLength,
        secondLength);
  }

  private static Kernel createCaseKernel(char first, char last, int distance) {
    return (operands, index, results) -> {
      Values text = operands[0];
      byte[] output = results.reserveBytes(index, text.getEnd(index) - text.getStart(index));
      int offset = results.getStart(index);
      for (int position = text.getStart(index); position < text.getEnd(index); position++) {
        byte value = text.getData()[position];
        output[offset++] = (byte) (value >= first && value <= last ? value + distance : value);
      }
    };
  }

  private static void copySubstring(Values[] operands, int index, Results results) {
    long start = operands[1].getLong(index) - 1;
    if (operands.length > 2 && operands[2].getLong(index) < 0) {
      throw new ExpressionError("the length of a substring is negative");
    }
    long end = operands.length > 2 ? start + operands[2].getLong(index) : Integer.MAX_VALUE;
    copyCharacters(operands[0], index, start, end, results);
  }

  /** A negative count names the characters to leave out. */
  private static Kernel createEndKernel(boolean keepsStart) {
    return (operands, index, results) -> {
      long length = countCharacters(operands[0], index);
      long count = operands[1].getLong(index);
      long keptCount = count < 0 ? length + count : count;
      long start = keepsStart ? 0 : length - keptCount;
      copyCharacters(operands[0], index, start, start + keptCount, results);
    };
  }

  private static void copyCharacters(
      Values text, int index, long start, long end, Results results) {
    byte[] data = text.getData();
    int limit = text.getEnd(index);
    int from = skipCharacters(data, text.getStart(index), limit, start);
    results.setBytes(
        index, data, from, skipCharacters(data, from, limit, end - Math.max(0, start)));
  }

  private static int skipCharacters(byte[] data, int start, int limit, long count) {
    int position = start;
    for (long skipped = 0; skipped < count && position < limit; skipped++) {
      do {
        position++;
      } while (position < limit && isContinuation(data[position]));
    }
    return position;
  }

  private static int countCharacters(Values text, int index) {
    boolean countsBytes = text.getType().equals(ColumnType.BYTES);
    int count = 0;
    for (int position = text.getStart(index); position < text.getEnd(index); position++) {
      count += countsBytes || !isContinuation(text.getData()[position]) ? 1 : 0;
    }
    return count;
  }

  private static boolean isContinuation(byte value) {
    return (value & 0xC0) == 0x80;
  }

  /** After a mismatch, the last percent sign takes one more character. No backslash is last. */
  private static boolean matchesPattern(Values text, Values pattern, int index) {
    byte[] data = text.getData();
    byte[] symbols = pattern.getData();
    int end = text.getEnd(index);
    int patternEnd = pattern.getEnd(index);
    int position = text.getStart(index);
    int symbol = pattern.getStart(index);
    int retryPosition = -1;
    int retrySymbol = -1;
    while (position < end || symbol < patternEnd) {
      boolean hasSymbol = symbol < patternEnd;
      int literal = hasSymbol && symbols[symbol] == '\\' ? symbol + 1 : symbol;
      if (hasSymbol && symbols[symbol] == '%') {
        retrySymbol = ++symbol;
        retryPosition = position;
      } else if (hasSymbol && position < end && symbols[symbol] == '_') {
        position = skipCharacters(data, position, end, 1);
        symbol++;
      } else if (hasSymbol && position < end && symbols[literal] == data[position]) {
        position++;
        symbol = literal + 1;
      } else if (retrySymbol >= 0 && retryPosition < end) {
        retryPosition = skipCharacters(data, retryPosition, end, 1);
        position = retryPosition;
        symbol = retrySymbol;
      } else {
        return false;
      }
    }
    return true;
  }

  private static Kernel createDigestKernel(String algorithm) {
    MessageDigest digest;
    try {
      digest = MessageDigest.getInstance(algorithm);
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException("the query plan uses the hash " + algorithm, e);
    }
    return (operands, index, results) -> {
      Values input = operands[0];
      digest.update(
          input.getData(), input.getStart(index), input.getEnd(index) - input.getStart(index));
      results.setBytes(index, digest.digest(), 0, digest.getDigestLength());
    };
  }

  private static void encodeHex(Values[] operands, int index, Results results) {
    Values input = operands[0];
    byte[] output = results.reserveBytes(index, 2 * (input.getEnd(index) - input.getStart(index)));
    int offset = results.getStart(index);
    for (int position = input.getStart(index); position < input.getEnd(index); position++) {
      offset = writeHexByte(output, offset, input.getData()[position]);
    }
  }
}
