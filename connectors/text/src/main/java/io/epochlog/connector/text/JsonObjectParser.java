package io.epochlog.connector.text;

import com.google.common.collect.Sets;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.row.RowBuilder;
import io.epochlog.core.schema.ColumnType.Kind;
import io.epochlog.core.schema.Schema;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.TokenStreamLocation;

/**
 * Parses records that each hold one JSON object. A value's JSON type must suit its column. Not
 * thread-safe, and not usable after it has thrown.
 */
public final class JsonObjectParser {
  /** Twice the limit of a row's values, which leaves room for base64, escapes and field names. */
  public static final int MAX_TEXT_BYTES = 2 * RowBatch.MAX_ROW_BYTES;

  private final RangeInputStream input = new RangeInputStream();
  private final JsonParser parser = JsonText.createParser(input);
  private final String formatAdvice;
  private final Schema schema;
  private final FieldTarget root;
  private final ValueParser values;
  private final @Nullable RawValueDecoder[] decoders;
  private final IdentityHashMap<FieldTarget, FieldCache> caches = new IdentityHashMap<>();
  private int recordStart;

  /** The previous object's names and targets by position, since most records repeat them. */
  private record FieldCache(List<String> names, List<FieldTarget> targets, Set<FieldTarget> seen) {}

  /** Reads a column's values in place of the usual rules. */
  public interface RawValueDecoder {
    /**
     * Sets {@code column} from the valid JSON in {@code json[start, end)}, which is not null.
     *
     * @return false if the usual rules apply to this value
     */
    boolean decodeValue(RowBuilder row, int column, byte[] json, int start, int end);
  }

  /** Creates a parser in which each column takes the field of its own name. */
  public JsonObjectParser(Schema schema, TimeOptions options, String formatAdvice) {
    this(
        schema,
        new FieldMapping(Map.of(), List.of(), false, options)
            .createTarget(schema, FieldPath.VALUE_ROOT),
        options,
        Conventions.NONE,
        formatAdvice);
  }

  /** Creates a parser that adds {@code formatAdvice} to the error for a malformed record. */
  public JsonObjectParser(
      Schema schema,
      FieldTarget root,
      TimeOptions options,
      Conventions conventions,
      String formatAdvice) {
    this(
        schema,
        root,
        new ValueParser(schema, options, conventions, NumberParser.JSON),
        new RawValueDecoder[schema.getColumnCount()],
        formatAdvice);
  }

  private JsonObjectParser(
      Schema schema,
      FieldTarget root,
      ValueParser values,
      @Nullable RawValueDecoder[] decoders,
      String formatAdvice) {
    this.schema = schema;
    this.root = root;
    this.values = values;
    this.decoders = decoders;
    this.formatAdvice = formatAdvice;
  }

  /** Sets the decoder of {@code column}, or with null restores the usual rules. */
  public void setDecoder(int column, @Nullable RawValueDecoder decoder) {
    decoders[column] = decoder;
  }

  /**
   * Parses the valid UTF-8 in {@code buffer[start, end)} into {@code row}, which the caller ends.
   *
   * @return false if the text is blank
   * @throws InputException if the text is malformed or does not fit the schema
   */
  public boolean parseObject(RowBuilder row, byte[] buffer, int start, int end) {
    if (isBlank(buffer, start, end)) {
      return false;
    }
    input.beginRange(buffer, start, end);
    recordStart = start;
    try {
      if (parser.nextToken() != JsonToken.START_OBJECT
          && root instanceof FieldTarget.Container container
          && container.getElements().isEmpty()) {
        throw new InputException(
            "expected an object, but got %s; %s".formatted(describeValue(), formatAdvice));
      }
      parseTarget(row, root);
      if (!isBlank(buffer, getParserIndex(), end)) {
        throw new InputException("another value follows the object; " + formatAdvice);
      }
      return true;
    } catch (JacksonException e) {
      throw new InputException(describeSyntaxError(e) + "; " + formatAdvice);
    }
  }

  private void parseTarget(RowBuilder row, FieldTarget target) {
    if (parser.currentToken() == JsonToken.VALUE_NULL) {
      return;
    }
    switch (target) {
      case FieldTarget.Leaf(int column) -> parseColumn(row, column);
      case FieldTarget.Container container -> parseContainer(row, container);
      case FieldTarget.Ignored _ -> parser.skipChildren();
      case FieldTarget.Multiple(List<FieldTarget> targets) -> {
        int start = skipRawValue();
        for (FieldTarget part : targets) {
          new JsonObjectParser(schema, part, values, decoders, formatAdvice)
              .parseObject(row, input.getBuffer(), start, getParserIndex());
        }
      }
    }
  }

  private void parseContainer(RowBuilder row, FieldTarget.Container container) {
    if (parser.currentToken() == JsonToken.START_ARRAY && !container.getElements().isEmpty()) {
      for (int index = 0; parser.nextToken() != JsonToken.END_ARRAY; index++) {
        parseTarget(row, container.getElement(index));
      }
      return;
    }
    if (parser.currentToken() != JsonToken.START_OBJECT || !container.getElements().isEmpty()) {
      throw container.createTypeError(describeValue());
    }
    FieldCache cache =
        caches.computeIfAbsent(
            container,
            _ -> new FieldCache(new ArrayList<>(), new ArrayList<>(), Sets.newIdentityHashSet()));
    cache.seen().clear();
    int position = 0;
    for (String name = parser.nextName(); name != null; name = parser.nextName(), position++) {
      boolean isCached =
          position < cache.names().size() && name.equals(cache.names().get(position));
      FieldTarget target = isCached ? cache.targets().get(position) : container.findField(name);
      if (target == null) {
        throw container.createUnknownFieldError(
            name, position, position > 0 || skipToKnownField(container));
      }
      if (position == cache.names().size() && position < container.getFields().size()) {
        cache.names().add(name);
        cache.targets().add(target);
      }
      if (!(target instanceof FieldTarget.Ignored) && !cache.seen().add(target)) {
        throw container.addPath(new InputException("the object has a field twice"));
      }
      parser.nextToken();
      parseTarget(row, target);
    }
  }

  /** Returns whether a later field of the object has a target. */
  private boolean skipToKnownField(FieldTarget.Container container) {
    String name;
    do {
      parser.nextToken();
      name = parser.skipChildren().nextName();
    } while (name != null && container.findField(name) == null);
    return name != null;
  }

  private void parseColumn(RowBuilder row, int column) {
    try {
      RawValueDecoder decoder = decoders[column];
      if (decoder == null) {
        parseValue(row, column);
        return;
      }
      int start = skipRawValue();
      if (!decoder.decodeValue(row, column, input.getBuffer(), start, getParserIndex())) {
        new JsonObjectParser(
                schema,
                new FieldTarget.Leaf(column),
                values,
                new RawValueDecoder[decoders.length],
                formatAdvice)
            .parseObject(row, input.getBuffer(), start, getParserIndex());
      }
    } catch (InputException e) {
      throw e.addField(schema.getColumn(column));
    } catch (JacksonException e) {
      throw new InputException(describeSyntaxError(e)).addField(schema.getColumn(column));
    }
  }

  private String describeSyntaxError(JacksonException error) {
    TokenStreamLocation location = error.getLocation();
    int byteIndex =
        location == null || location.getByteOffset() < 0
            ? -1
            : input.getBufferIndex(location.getByteOffset()) - recordStart;
    return JsonText.describeError(error) + (byteIndex < 0 ? "" : " near byte " + (byteIndex + 1));
  }

  private void parseValue(RowBuilder row, int column) {
    JsonToken token = parser.currentToken();
    Kind kind = schema.getColumn(column).type().kind();

    if (kind == Kind.JSON) {
      int start = skipRawValue();
      row.setBytes(column, input.getBuffer(), start, getParserIndex() - start);
    } else if (acceptsToken(kind, token)) {
      values.parseValue(
          row,
          column,
          parser.getStringCharacters(),
          parser.getStringOffset(),
          parser.getStringLength());
    } else {
      throw new InputException("got " + describeValue() + ", which has another JSON type");
    }
  }

  private boolean acceptsToken(Kind kind, JsonToken token) {
    boolean isString = token == JsonToken.VALUE_STRING;
    return switch (kind) {
      case BOOLEAN -> token.isBoolean();
      case INT8, INT16, INT32, INT64 -> token.isNumeric();
      case FLOAT32, FLOAT64 ->
          token.isNumeric() || (isString && NumberParser.isNonFinite(parser.getString()));
      case DECIMAL, TIMESTAMP -> token.isNumeric() || isString;
      case STRING, BYTES, UUID, DATE, JSON -> isString;
    };
  }

  /** Moves past the current value, and returns the index at which it starts. */
  private int skipRawValue() {
    int start = input.getBufferIndex(parser.currentTokenLocation().getByteOffset());
    int depth =
        parser.streamReadContext().getNestingDepth()
            - (parser.currentToken().isStructStart() ? 1 : 0);
    while (!parser.isNaN() && parser.streamReadContext().getNestingDepth() > depth) {
      parser.nextToken();
    }
    if (parser.isNaN()) {
      throw InputException.createMismatch("standard JSON");
    }
    parser.finishToken();
    return start;
  }

  private int getParserIndex() {
    return input.getBufferIndex(parser.currentLocation().getByteOffset());
  }

  private static boolean isBlank(byte[] buffer, int start, int end) {
    for (int index = start; index < end; index++) {
      byte value = buffer[index];
      if (value != ' ' && value != '\t' && value != '\n' && value != '\r') {
        return false;
      }
    }
    return true;
  }

  private String describeValue() {
    return switch (parser.currentToken()) {
      case START_OBJECT -> "an object";
      case START_ARRAY -> "an array";
      case VALUE_STRING -> "a string";
      case VALUE_TRUE, VALUE_FALSE -> "a boolean";
      case VALUE_NULL -> "null";
      default -> "a number";
    };
  }
}
