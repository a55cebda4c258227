package io.epochlog.connector.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochlog.connector.text.InputException;
import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.RowBatch;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Recognizes the placeholder that Debezium writes for a large value that an update did not change,
 * which PostgreSQL leaves out of its log. Storing it would overwrite the real value.
 */
final class UnavailableValues {
  private final byte[] placeholder;

  /** The placeholder of bytea, each array type and hstore, as a string or json column gets it. */
  private final List<byte[]> jsonPlaceholders;

  /** Each of {@link #jsonPlaceholders} contains one of these, with a character for each byte. */
  private final List<String> searchTexts;

  UnavailableValues(String text) {
    placeholder = text.getBytes(UTF_8);
    String base64 = Base64.getEncoder().encodeToString(placeholder);
    String hstore = "{\"" + text + "\":\"" + text + "\"}";
    String uuid = UUID.nameUUIDFromBytes(placeholder).toString();
    String numbers = Arrays.toString(placeholder).replace(" ", "");
    searchTexts = List.of(new String(placeholder, ISO_8859_1), base64, uuid, numbers);
    jsonPlaceholders =
        Stream.of(
                base64,
                "\"" + base64 + "\"",
                "[\"" + text + "\"]",
                "[\"" + base64 + "\"]",
                "[\"" + uuid + "\"]",
                numbers,
                hstore,
                "\"" + hstore.replace("\"", "\\\"") + "\"",
                "\"" + text + "\"")
            .map(json -> json.getBytes(UTF_8))
            .toList();
  }

  /**
   * Returns the first of the rows {@code [fromRow, toRow)} with a placeholder, or {@code toRow}.
   */
  int findPlaceholderRow(RowBatch rows, int fromRow, int toRow) {
    int endRow = toRow;
    for (int index = 0; index < rows.getSchema().getColumnCount(); index++) {
      ColumnVector column = rows.getColumn(index);
      int[] offsets = column.getOffsets();
      for (int row = fromRow; column.getLongVectorCount() == 0 && row < endRow; row++) {
        if (offsets[row + 1] - offsets[row] >= placeholder.length
            && isPlaceholder(column.getData(), offsets[row], offsets[row + 1])) {
          endRow = row;
        }
      }
    }
    return endRow;
  }

  private boolean isPlaceholder(byte[] data, int start, int end) {
    boolean isPlaceholder = Arrays.equals(data, start, end, placeholder, 0, placeholder.length);
    for (byte[] json : jsonPlaceholders) {
      isPlaceholder |= Arrays.equals(data, start, end, json, 0, json.length);
    }
    return isPlaceholder;
  }

  /** Throws if {@code data[start, end)} is a placeholder. */
  void checkValue(byte[] data, int start, int end) {
    if (end - start >= placeholder.length && isPlaceholder(data, start, end)) {
      throw new InputException(
          "the event lacks this unchanged TOAST value; for later events, set REPLICA IDENTITY FULL on the table or enable Debezium's reselect post processor");
    }
  }

  /** Throws if a member of the valid JSON object in {@code json[start, end)} is a placeholder. */
  void checkMembers(byte[] json, int start, int end) {
    JsonMembers.visitMembers(
        json, start, end, (_, _, valueStart, valueEnd) -> checkValue(json, valueStart, valueEnd));
  }

  /** Returns false if the JSON text {@code json[start, end)} holds no placeholder at any depth. */
  boolean mayHavePlaceholder(byte[] json, int start, int end) {
    String text = new String(json, start, end - start, ISO_8859_1);
    return searchTexts.stream().anyMatch(text::contains);
  }

  /** Throws if a value of {@code row} is a placeholder. */
  void checkRow(RowBatch rows, int row) {
    if (rows.getVariableWidthBytes(row, row + 1) < placeholder.length) {
      return;
    }
    for (int index = 0; index < rows.getSchema().getColumnCount(); index++) {
      ColumnVector column = rows.getColumn(index);
      try {
        if (column.getLongVectorCount() == 0 && !column.isNull(row)) {
          checkValue(column.getData(), column.getOffsets()[row], column.getOffsets()[row + 1]);
        }
      } catch (InputException e) {
        throw e.addField(column.getDefinition());
      }
    }
  }
}
