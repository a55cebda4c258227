package io.epochlog.connector.kafka.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochlog.connector.text.InputException;
import io.epochlog.connector.text.JsonText;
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

  UnavailableValues(String text) {
    placeholder = text.getBytes(UTF_8);
    String base64 = Base64.getEncoder().encodeToString(placeholder);
    String hstore = "{\"" + text + "\":\"" + text + "\"}";
    jsonPlaceholders =
        Stream.of(
                base64,
                "\"" + base64 + "\"",
                "[\"" + text + "\"]",
                "[\"" + base64 + "\"]",
                "[\"" + UUID.nameUUIDFromBytes(placeholder) + "\"]",
                Arrays.toString(placeholder).replace(" ", ""),
                hstore,
                "\"" + hstore.replace("\"", "\\\"") + "\"",
                "\"" + text + "\"")
            .map(json -> json.getBytes(UTF_8))
            .toList();
  }

  /** Throws if {@code data[start, end)} is a placeholder. */
  void checkValue(byte[] data, int start, int end) {
    if (end - start < placeholder.length) {
      return;
    }
    boolean isPlaceholder = Arrays.equals(data, start, end, placeholder, 0, placeholder.length);
    for (byte[] json : jsonPlaceholders) {
      isPlaceholder |= Arrays.equals(data, start, end, json, 0, json.length);
    }
    if (isPlaceholder) {
      throw new InputException(
          "the event lacks this unchanged TOAST value; for later events, set REPLICA IDENTITY FULL on the table or enable Debezium's reselect post processor");
    }
  }

  /** Throws if a member of the valid JSON object in {@code json[start, end)} is a placeholder. */
  void checkMembers(byte[] json, int start, int end) {
    int index = JsonDecoder.trimStart(json, start, end);
    if (index == end || json[index] != '{') {
      return;
    }
    index = JsonDecoder.trimStart(json, index + 1, end);
    while (index < end && json[index] == '"') {
      int colonIndex = JsonDecoder.trimStart(json, JsonText.findValueEnd(json, index, end), end);
      int valueStart = JsonDecoder.trimStart(json, colonIndex + 1, end);
      int valueEnd = JsonText.findValueEnd(json, valueStart, end);
      checkValue(json, valueStart, valueEnd);
      index = JsonDecoder.trimStart(json, JsonDecoder.trimStart(json, valueEnd, end) + 1, end);
    }
  }

  /** Throws if a value of {@code row} is a placeholder. */
  void checkRow(RowBatch rows, int row) {
    for (int index = 0; index < rows.getSchema().getColumnCount(); index++) {
      ColumnVector column = rows.getColumn(index);
      try {
        if (column.getLaneCount() == 0 && !column.isNull(row)) {
          checkValue(column.getData(), column.getOffsets()[row], column.getOffsets()[row + 1]);
        }
      } catch (InputException e) {
        throw e.addField(column.getDefinition());
      }
    }
  }
}
