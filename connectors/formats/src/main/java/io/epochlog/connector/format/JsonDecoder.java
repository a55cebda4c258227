package io.epochlog.connector.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import com.google.common.base.Utf8;
import io.epochlog.connector.text.FieldTarget;
import io.epochlog.connector.text.InputException;
import io.epochlog.connector.text.JsonObjectParser;
import io.epochlog.connector.text.JsonRunParser;
import io.epochlog.connector.text.PayloadRun;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.row.RowBuilder;
import io.epochlog.core.schema.Schema;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Decodes JSON, which a byte order mark or a schema registry's header may precede. */
final class JsonDecoder implements PayloadDecoder {
  private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);

  private static final byte[] NULL_LITERAL = "null".getBytes(UTF_8);

  private final JsonObjectParser parser;
  private final Supplier<@Nullable JsonRunParser> runParser;

  JsonDecoder(Schema schema, RecordFormat format, FieldTarget target) {
    parser =
        new JsonObjectParser(
            schema,
            target,
            format.getMapping().times(),
            format.getConventions(),
            "a record holds one whole JSON object");
    runParser =
        Suppliers.memoize(
            () ->
                JsonRunParser.createParser(
                    schema, target, format.getMapping().times(), format.getConventions()));
  }

  /** Returns the index at which the text of {@code data[start, end)} begins. */
  static int skipPrefix(byte[] data, int start, int end) {
    if (RegistryDecoder.hasHeader(data, start, end - 1)
        && data[start + RegistryDecoder.HEADER_BYTES] == '{') {
      return start + RegistryDecoder.HEADER_BYTES;
    }
    return startsWith(data, start, end, BYTE_ORDER_MARK) ? start + BYTE_ORDER_MARK.length : start;
  }

  /** Returns whether {@code data[start, end)} begins with {@code prefix}, which is not empty. */
  static boolean startsWith(byte[] data, int start, int end, byte[] prefix) {
    return prefix.length <= end - start
        && data[start] == prefix[0]
        && Arrays.equals(data, start, start + prefix.length, prefix, 0, prefix.length);
  }

  /** Returns {@code end} without the whitespace that precedes it. */
  static int trimEnd(byte[] data, int start, int end) {
    int index = end;
    while (index > start && isWhitespace(data[index - 1])) {
      index--;
    }
    return index;
  }

  /** Returns the first index from {@code start} that is no whitespace, or {@code end}. */
  static int trimStart(byte[] data, int start, int end) {
    int index = start;
    while (index < end && isWhitespace(data[index])) {
      index++;
    }
    return index;
  }

  private static boolean isWhitespace(byte value) {
    return value == ' ' || value == '\n' || value == '\r' || value == '\t';
  }

  @Override
  public boolean isNull(byte[] data, int prefixStart, int end) {
    int start = trimStart(data, skipPrefix(data, prefixStart, end), end);
    return startsWith(data, start, end, NULL_LITERAL)
        && trimEnd(data, start, end) == start + NULL_LITERAL.length;
  }

  @Override
  public void decodeRun(PayloadRun run, RowBatch output) {
    JsonRunParser current = runParser.get();
    if (current == null) {
      run.endRun(0);
      return;
    }
    int[] positions = run.getPositions();
    for (int index = 0; index < run.getCount(); index++) {
      positions[index] = skipPrefix(run.getData(), positions[index], run.getEnds()[index]);
    }
    current.parseRun(run, output);
  }

  JsonObjectParser getParser() {
    return parser;
  }

  @Override
  public void decodePayload(RowBuilder row, byte[] data, int prefixStart, int end) {
    int start = skipPrefix(data, prefixStart, end);
    try {
      if (!parser.parseObject(row, data, start, end)) {
        throw new InputException("the value is empty; expected a JSON object");
      }
    } catch (InputException e) {
      if ((start < end && data[start] == 0) || !Utf8.isWellFormed(data, start, end - start)) {
        throw new InputException(
            "the record is not UTF-8 text; for Avro or Protobuf, set format and schema_registry.url");
      }
      throw e;
    }
  }
}
