package io.epochlog.connector.format;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import io.epochlog.connector.text.FieldPath;
import io.epochlog.connector.text.InputException;
import io.epochlog.core.row.InvalidValueException;
import io.epochlog.core.row.KeyHasher;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.row.RowBuilder;
import io.epochlog.core.schema.Schema;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds the functions by which a record key follows from the schema's key of its row. Bytes that
 * encode no key column count as constant, so two record keys that differ there have no common
 * layout. Not thread-safe.
 */
public final class KeyLayoutReader {
  /** The fingerprint of a record key that is one value and nothing else. */
  private static final long SINGLE_VALUE = 0;

  private final Schema schema;
  private final RecordFormat format;
  private final int[] keyColumns;
  private final RowBatch decodedKey;
  private @Nullable KeyDecoder registryKeys;

  /** Creates a reader for rows of {@code schema}. */
  public KeyLayoutReader(Schema schema, RecordFormat format) {
    this.schema = schema;
    this.format = format;
    keyColumns =
        Arrays.stream(schema.getKeyIndexes()).limit(KeyEncodings.MAX_COLUMN_COUNT).toArray();
    decodedKey = new RowBatch(new Schema(schema.columns(), List.of()));
  }

  /** Returns true only if every function of {@code layout} gives the key of {@code record}. */
  public boolean matchesLayout(KeyLayout layout, SourceRecord record, RowBatch rows, int row) {
    if (layout.fingerprint() == SINGLE_VALUE && record.getKeyLength() >= 0) {
      long mask = layout.encodingMasks().getFirst();
      int keyIndex = Long.numberOfTrailingZeros(mask) / KeyEncodings.COUNT_PER_COLUMN;
      int start = record.getKeyStart();
      long matched =
          KeyEncodings.matchPlainText(
              rows.getColumn(keyColumns[keyIndex]),
              row,
              record.getData(),
              start,
              start + record.getKeyLength());
      if ((mask & ~(matched << (keyIndex * KeyEncodings.COUNT_PER_COLUMN))) == 0) {
        return true;
      }
    }
    KeyLayout found = findLayout(record, rows, row);
    return found != null
        && layout.equals(found.equals(layout) ? found : layout.intersectWith(found));
  }

  /**
   * Returns the functions that give the key of {@code record}, or null if it encodes no key column.
   *
   * @throws DecoderUnavailableException if the key's schema is not available now
   */
  public @Nullable KeyLayout findLayout(SourceRecord record, RowBatch rows, int row) {
    if (record.getKeyLength() < 0) {
      return null;
    }
    byte[] data = record.getData();
    int start = record.getKeyStart();
    int end = start + record.getKeyLength();
    LayoutBuilder layout = new LayoutBuilder(data, start, end, rows, row);
    long mask = layout.matchValue(start, end);
    if (mask != 0) {
      return new KeyLayout(SINGLE_VALUE, List.of(mask));
    }
    if (format.getKeyRegistry() != null && RegistryDecoder.hasHeader(data, start, end)) {
      return findRegistryLayout(record, rows, row);
    }
    if (start < end && (data[start] == '{' || data[start] == '[' || data[start] == '"')) {
      // The numbers and names in Kafka Connect's schema may equal a key by chance.
      int payloadStart = Math.max(start, ConnectJsonDecoder.findPayload(data, start, end));
      layout.addJsonValues(payloadStart);
    } else {
      layout.addDelimitedValues();
    }
    return layout.buildLayout();
  }

  /** The schema's id is constant, because another id changes the hash of the key. */
  private @Nullable KeyLayout findRegistryLayout(SourceRecord record, RowBatch rows, int row) {
    if (registryKeys == null) {
      registryKeys = createRegistryDecoder();
    }
    decodedKey.clear();
    RowBuilder decoded = decodedKey.beginRow();
    try {
      registryKeys.decodeRegistryKey(decoded, record);
      decoded.endRow(Operation.INSERT, 0);
    } catch (InputException | InvalidValueException _) {
      return null;
    }
    List<Long> masks = new ArrayList<>();
    for (int keyIndex = 0; keyIndex < keyColumns.length; keyIndex++) {
      Object value = decodedKey.getColumn(keyColumns[keyIndex]).getObject(0);
      if (value != null) {
        if (!Objects.deepEquals(value, rows.getColumn(keyColumns[keyIndex]).getObject(row))) {
          return null;
        }
        masks.add(1L << (keyIndex * KeyEncodings.COUNT_PER_COLUMN));
      }
    }
    int schemaId = ByteBuffer.wrap(record.getData()).getInt(record.getKeyStart() + 1);
    return masks.isEmpty() ? null : new KeyLayout(Long.MIN_VALUE | schemaId, masks);
  }

  /** Returns a decoder that rejects a field that is not in the schema's key. */
  private KeyDecoder createRegistryDecoder() {
    String root =
        format.findKeyColumns(schema, RecordFormat.KEY_ROOT).length > 0
            ? RecordFormat.KEY_ROOT
            : FieldPath.VALUE_ROOT;
    int[] columns = format.findKeyColumns(schema, root);
    return KeyDecoder.createForValueFields(
        decodedKey.getSchema(),
        format,
        format.getMapping().createTarget(schema, root, columns, /* ignoresOthers= */ false),
        columns);
  }

  /** Divides one record key, from left to right, into constant bytes and values. */
  private final class LayoutBuilder {
    private final byte[] data;
    private final int start;
    private final int end;
    private final List<List<byte[]>> encodingsByColumn = new ArrayList<>();
    private final List<Long> masks = new ArrayList<>();
    private long fingerprint;
    private int constantStart;

    LayoutBuilder(byte[] data, int start, int end, RowBatch rows, int row) {
      this.data = data;
      this.start = start;
      this.end = end;
      constantStart = start;
      for (int column : keyColumns) {
        encodingsByColumn.add(KeyEncodings.encodeValue(rows.getColumn(column), row));
      }
    }

    long matchValue(int valueStart, int valueEnd) {
      long mask = 0;
      for (int keyIndex = 0; keyIndex < keyColumns.length; keyIndex++) {
        long bit = 1L << (keyIndex * KeyEncodings.COUNT_PER_COLUMN);
        for (byte[] encoded : encodingsByColumn.get(keyIndex)) {
          mask |= Arrays.equals(data, valueStart, valueEnd, encoded, 0, encoded.length) ? bit : 0;
          bit <<= 1;
        }
      }
      return mask;
    }

    /** Adds the strings, numbers and literals from {@code firstIndex}, but no field name. */
    void addJsonValues(int firstIndex) {
      int index = firstIndex;
      while (index < end) {
        int tokenStart = index++;
        if (data[tokenStart] == '"') {
          while (index < end && data[index] != '"') {
            index += data[index] == '\\' ? 2 : 1;
          }
          if (index < end && !isFollowedByColon(index + 1)) {
            addValue(tokenStart + 1, index);
          }
          index++;
        } else if (!isJsonDelimiter(data[tokenStart])) {
          while (index < end && !isJsonDelimiter(data[index])) {
            index++;
          }
          addValue(tokenStart, index);
        }
      }
    }

    /** Adds the values of a text such as {@code card-42} or {@code 42:2026-03-31}. */
    void addDelimitedValues() {
      for (int index = start; index < end; index = Math.max(index + 1, constantStart)) {
        if (index == start || isSeparator(data[index - 1])) {
          int valueEnd = findLongestValueEnd(index);
          if (valueEnd > index) {
            addValue(index, valueEnd);
          }
        }
      }
    }

    @Nullable KeyLayout buildLayout() {
      addConstant(end);
      return masks.isEmpty() ? null : new KeyLayout(fingerprint, masks);
    }

    private int findLongestValueEnd(int valueStart) {
      int longestEnd = valueStart;
      for (byte[] encoded : Iterables.concat(encodingsByColumn)) {
        int valueEnd = valueStart + encoded.length;
        if ((valueEnd == end || (valueEnd < end && isSeparator(data[valueEnd])))
            && Arrays.equals(data, valueStart, valueEnd, encoded, 0, encoded.length)) {
          longestEnd = Math.max(longestEnd, valueEnd);
        }
      }
      return longestEnd;
    }

    private void addValue(int valueStart, int valueEnd) {
      long mask = matchValue(valueStart, valueEnd);
      if (mask != 0 && masks.size() < KeyEncodings.MAX_COLUMN_COUNT) {
        addConstant(valueStart);
        masks.add(mask);
        constantStart = valueEnd;
      }
    }

    private void addConstant(int constantEnd) {
      long hash =
          Hashing.farmHashFingerprint64()
              .hashBytes(data, constantStart, constantEnd - constantStart)
              .asLong();
      fingerprint = KeyHasher.mixBits(fingerprint ^ hash);
    }

    private boolean isFollowedByColon(int firstIndex) {
      int index = firstIndex;
      while (index < end && Character.isWhitespace(data[index])) {
        index++;
      }
      return index < end && data[index] == ':';
    }

    private static boolean isJsonDelimiter(byte value) {
      return "{}[],: \t\r\n".indexOf(value) >= 0;
    }

    private static boolean isSeparator(byte value) {
      return value >= 0 && !Character.isLetterOrDigit(value);
    }
  }
}
