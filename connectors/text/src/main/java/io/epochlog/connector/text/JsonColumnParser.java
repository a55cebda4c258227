package io.epochlog.connector.text;

import static io.epochlog.connector.text.JsonFastPath.NO_MATCH;

import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType.Kind;

/** Parses the JSON values of one column in the records of a {@link PayloadRun}. Not thread-safe. */
final class JsonColumnParser {
  private final Column column;
  private final Kind kind;
  private final TimeParser times;
  private final JsonValueCopier generalPath;

  JsonColumnParser(Column column, TimeParser times, JsonValueCopier generalPath) {
    this.column = column;
    this.generalPath = generalPath;
    this.times = times;
    kind = column.type().kind();
  }

  /** Writes the reserved rows from {@code firstRow}, and ends the run at an invalid value. */
  void parseColumn(PayloadRun run, ColumnVector output, int firstRow) {
    int index = 0;
    while (index < run.getCount()) {
      index =
          switch (kind) {
            case INT8, INT16, INT32, INT64 -> parseIntegers(run, index, output, firstRow);
            case FLOAT32, FLOAT64 -> parseFloats(run, index, output, firstRow);
            case STRING, UUID, TIMESTAMP, BOOLEAN -> parseOthers(run, index, output, firstRow);
            default -> index;
          };
      if (index < run.getCount() && !tryParseAnyValue(run, index, output, firstRow + index)) {
        run.endRun(index);
      }
      index++;
    }
  }

  // These return the index of the first value that the fast path does not take, or the count.

  private int parseIntegers(PayloadRun run, int firstIndex, ColumnVector output, int firstRow) {
    byte[] data = run.getData();
    int[] positions = run.getPositions();
    int[] ends = run.getEnds();
    long[] values = output.getLongVector(0);
    int shift = Long.SIZE - Byte.SIZE * column.type().getFixedWidthBytes();
    int index = firstIndex;
    for (int count = run.getCount(); index < count; index++) {
      int row = firstRow + index;
      int next = JsonFastPath.parseInteger(data, positions[index], ends[index], values, row);
      if (next == NO_MATCH || (values[row] << shift) >> shift != values[row]) {
        break;
      }
      positions[index] = next;
    }
    return index;
  }

  private int parseFloats(PayloadRun run, int firstIndex, ColumnVector output, int firstRow) {
    byte[] data = run.getData();
    int[] positions = run.getPositions();
    int[] ends = run.getEnds();
    long[] values = output.getLongVector(0);
    int index = firstIndex;
    for (int count = run.getCount(); index < count; index++) {
      int next =
          JsonFastPath.parseFloating(
              data, positions[index], ends[index], kind == Kind.FLOAT32, values, firstRow + index);
      if (next == NO_MATCH) {
        break;
      }
      positions[index] = next;
    }
    return index;
  }

  private int parseOthers(PayloadRun run, int firstIndex, ColumnVector output, int firstRow) {
    int[] positions = run.getPositions();
    int index = firstIndex;
    for (; index < run.getCount(); index++) {
      int next =
          parseOther(
              run.getData(), positions[index], run.getEnds()[index], output, firstRow + index);
      if (next == NO_MATCH) {
        break;
      }
      positions[index] = next;
    }
    return index;
  }

  private int parseOther(byte[] data, int start, int end, ColumnVector output, int row) {
    if (kind == Kind.STRING) {
      int next = JsonFastPath.findStringEnd(data, start, end);
      if (next != NO_MATCH) {
        output.setBytes(row, data, start + 1, next - start - 2);
      }
      return next;
    }
    if (kind == Kind.UUID) {
      int next = JsonFastPath.findUuidEnd(data, start, end);
      return next != NO_MATCH && UuidText.trySetUuid(output, row, data, start + 1, UuidText.LENGTH)
          ? next
          : NO_MATCH;
    }
    return kind == Kind.TIMESTAMP
        ? JsonFastPath.parseTimestamp(data, start, end, times, output.getLongVector(0), row)
        : JsonFastPath.parseBoolean(data, start, end, output.getLongVector(0), row);
  }

  private boolean tryParseAnyValue(PayloadRun run, int index, ColumnVector output, int row) {
    int start = run.getPositions()[index];
    int nullEnd = JsonFastPath.parseNull(run.getData(), start, run.getEnds()[index]);
    if (nullEnd != NO_MATCH) {
      output.setNull(row);
      run.getPositions()[index] = nullEnd;
      return true;
    }
    return generalPath.tryCopyValue(run, index, output, row);
  }
}
