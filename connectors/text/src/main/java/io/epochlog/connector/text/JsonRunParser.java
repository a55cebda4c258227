package io.epochlog.connector.text;

import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Schema;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Parses a {@link PayloadRun} of JSON objects that have the same fields in the same order. The text
 * between the values of the first object is the template that the others must match. It reports no
 * error: it ends the run before an object that {@link JsonObjectParser} must decide. Not
 * thread-safe.
 */
public final class JsonRunParser {
  /** The objects and arrays around the value of a field. */
  static final int FIELD_DEPTH = 1;

  private final JsonReader reader = new JsonReader();
  private final Schema schema;
  private final JsonFieldTable table;
  private final JsonValueCopier generalPath;
  private final TimeParser times;
  private final @Nullable JsonColumnParser[] parsers;
  private final BitSet parsedColumns = new BitSet();

  private JsonRunParser(
      Schema schema, FieldTarget.Container root, TimeOptions options, Conventions conventions) {
    this.schema = schema;
    generalPath = new JsonValueCopier(reader, options, conventions);
    table = new JsonFieldTable(root);
    times = new TimeParser(options, conventions);
    parsers = new JsonColumnParser[schema.getColumnCount()];
  }

  /** Returns null unless {@code root} is an object, and no value can affect how another is read. */
  public static @Nullable JsonRunParser createParser(
      Schema schema, FieldTarget root, TimeOptions options, Conventions conventions) {
    return root instanceof FieldTarget.Container container
            && container.getElements().isEmpty()
            && conventions.isStream()
        ? new JsonRunParser(schema, container, options, conventions)
        : null;
  }

  /**
   * Writes the first objects to the reserved rows of {@code output}, and ends the run after them.
   */
  public void parseRun(PayloadRun run, RowBatch output) {
    parsedColumns.clear();
    try {
      parseFields(run, output);
    } catch (InputException | JsonReader.SyntaxException _) {
      run.endRun(0);
    } finally {
      reader.releaseText();
      generalPath.releaseLargeValues();
    }
    run.requireEnds();
    for (int column = parsedColumns.nextClearBit(0);
        column < parsers.length;
        column = parsedColumns.nextClearBit(column + 1)) {
      run.setAllNull(output.getColumn(column), output.getRowCount());
    }
  }

  private void parseFields(PayloadRun run, RowBatch output) {
    JsonFieldTable.Field field = table.beginObject();
    for (boolean isFirst = true; run.getCount() > 0; isFirst = false) {
      reader.beginText(run.getData(), run.getPositions()[0], run.getEnds()[0]);
      if (!isFirst && reader.takeSymbol('}')) {
        reader.peekToken();
        matchTemplate(run);
        return;
      }
      reader.readSymbol(isFirst ? '{' : ',');
      field = table.readName(reader, field);
      reader.peekToken();
      matchTemplate(run);
      if (!table.markPresent(field)) {
        run.endRun(0);
      } else if (field.column >= 0) {
        parsedColumns.set(field.column);
        getParser(field.column)
            .parseColumn(run, output.getColumn(field.column), output.getRowCount());
      } else if (field.target instanceof FieldTarget.Ignored) {
        skipValues(run);
      } else {
        run.endRun(0);
      }
    }
  }

  /** Passes, in each object, the text that the reader has passed in the first. */
  private void matchTemplate(PayloadRun run) {
    byte[] data = run.getData();
    int[] positions = run.getPositions();
    int[] ends = run.getEnds();
    int start = positions[0];
    int length = reader.getPosition() - start;
    long firstWord = Words.getWord(data, start);
    long firstMask = Words.createMask(length);
    long secondWord = Words.getWord(data, start + Long.BYTES);
    long secondMask = Words.createMask(length - Long.BYTES);
    int lastOffset = Math.max(0, length - Long.BYTES);
    long lastWord = Words.getWord(data, start + lastOffset);
    for (int index = 0, count = run.getCount(); index < count; index++) {
      int position = positions[index];
      if (position + length > ends[index]
          || (((Words.getWord(data, position) ^ firstWord) & firstMask)
                  | ((Words.getWord(data, position + Long.BYTES) ^ secondWord) & secondMask))
              != 0
          || (length > 2 * Long.BYTES && Words.getWord(data, position + lastOffset) != lastWord)
          || (length > 3 * Long.BYTES
              && !Arrays.equals(data, position, position + length, data, start, start + length))) {
        run.endRun(index);
        return;
      }
      positions[index] = position + length;
    }
  }

  private void skipValues(PayloadRun run) {
    for (int index = 0; index < run.getCount(); index++) {
      reader.beginText(run.getData(), run.getPositions()[index], run.getEnds()[index]);
      try {
        reader.skipValue(FIELD_DEPTH);
        run.getPositions()[index] = reader.getPosition();
      } catch (InputException | JsonReader.SyntaxException _) {
        run.endRun(index);
      }
    }
  }

  private JsonColumnParser getParser(int column) {
    JsonColumnParser parser = parsers[column];
    if (parser == null) {
      parser = new JsonColumnParser(schema.getColumn(column), times, generalPath);
      parsers[column] = parser;
    }
    return parser;
  }
}
