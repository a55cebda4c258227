package io.epochlog.connector.valkey;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.RowBatch;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The keys of one sink: a prefix and the escaped key columns, which colons separate. */
record KeySpace(String prefix, int keyColumnCount) {
  /** The prefix of the progress and of all other metadata. */
  static final String RESERVED_PREFIX = "epochlog:";

  /** Returns whether some key can belong to both spaces. */
  boolean overlaps(KeySpace other) {
    return (prefix.startsWith(other.prefix) || other.prefix.startsWith(prefix))
        && countSeparators() == other.countSeparators();
  }

  /** Returns whether {@code key}, which has the prefix, has this space's number of columns. */
  boolean containsKey(byte[] key) {
    return decodeKey(key).size() == keyColumnCount;
  }

  String formatScanPattern() {
    return prefix.replaceAll("[*?\\[\\]]", "\\\\$0") + "*";
  }

  String formatProgressKey(String sinkId) {
    return formatMetadataKey("progress", sinkId);
  }

  /** Returns the name of the hash with the metadata of {@code kind} that {@code scope} shares. */
  String formatMetadataKey(String kind, String scope) {
    return RESERVED_PREFIX + kind + ":" + scope + ":" + prefix;
  }

  byte[] encodeKey(RowBatch rows, int[] keyIndexes, int row) {
    byte[] key = prefix.getBytes(UTF_8);
    for (int index = 0; index < keyIndexes.length; index++) {
      byte[] value = escapeValue(rows.getColumn(keyIndexes[index]), row);
      int start = key.length + (index == 0 ? 0 : 1);
      key = Arrays.copyOf(key, start + value.length);
      System.arraycopy(value, 0, key, start, value.length);
      if (index > 0) {
        key[start - 1] = ':';
      }
    }
    return key;
  }

  /** Returns the value of each key column. */
  List<byte @Nullable []> decodeKey(byte[] key) {
    List<byte @Nullable []> values = new ArrayList<>();
    ByteArrayOutputStream value = new ByteArrayOutputStream();
    boolean isEscaped = false;
    boolean isNull = false;
    for (int index = prefix.getBytes(UTF_8).length; index <= key.length; index++) {
      if (index == key.length || (key[index] == ':' && !isEscaped)) {
        values.add(isNull ? null : value.toByteArray());
        value.reset();
        isNull = false;
      } else if (key[index] == '\\' && !isEscaped) {
        isEscaped = true;
      } else {
        isNull = isEscaped && key[index] == 'N';
        isEscaped = false;
        value.write(key[index]);
      }
    }
    return values;
  }

  private static byte[] escapeValue(ColumnVector column, int row) {
    byte[] value = ValueText.formatValue(column, row);
    if (value == null) {
      return "\\N".getBytes(ISO_8859_1);
    }
    String text = new String(value, ISO_8859_1);
    if (text.equals("-0") && column.getDefinition().type().isFloat()) {
      return "0".getBytes(ISO_8859_1);
    }
    return text.indexOf('\\') < 0 && text.indexOf(':') < 0
        ? value
        : text.replace("\\", "\\\\").replace(":", "\\:").getBytes(ISO_8859_1);
  }

  private int countSeparators() {
    return CharMatcher.is(':').countIn(prefix) + keyColumnCount - 1;
  }
}
