package io.epochlog.connector.file;

import io.epochlog.connector.text.Convention;
import io.epochlog.connector.text.Conventions;
import io.epochlog.connector.text.FieldNames;
import io.epochlog.connector.text.InputException;
import io.epochlog.connector.text.NumberParser;
import io.epochlog.connector.text.ValueParser;
import io.epochlog.core.row.InvalidValueException;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.row.RowBuilder;
import io.epochlog.core.schema.ColumnType.Kind;
import io.epochlog.core.schema.Schema;
import java.util.List;

/** Checks that the lines above a header, which are skipped, hold no rows. */
final class CsvTitles {
  private final Schema schema;
  private final FileOptions options;
  private final CsvHeader header;
  private final FieldNames fieldNames;

  /** How the fields of a line suit the header's columns. */
  private enum Fit {
    NONE,
    /** All of them fall in text columns, which accept anything. */
    TEXT,
    TYPED
  }

  CsvTitles(Schema schema, FileOptions options, CsvHeader header) {
    this.schema = schema;
    this.options = options;
    this.header = header;
    fieldNames = options.createFieldNames(schema);
  }

  /** Throws if one of {@code titles}, the lines between skip_lines and the header, may be a row. */
  void rejectRows(List<String> titles) {
    boolean followsHeader = false;
    for (int index = 0; index < titles.size(); index++) {
      String line = titles.get(index);
      List<String> fields = CsvHeader.splitLine(line, header.delimiter(), options);
      boolean isHeading = index == 0 && isPhrase(line) && Character.isLetter(line.charAt(0));
      if (!fields.isEmpty() && !isHeading && (followsHeader || mayBeRow(line, fields, titles))) {
        throw new InputException(
            "line %d looks like a row, but is above the header in line %d; give each header a file of its own, or set skip_lines: %d if the lines above it are titles"
                .formatted(
                    options.skipLineCount() + index + 1,
                    header.lineIndex() + 1,
                    header.lineIndex()));
      }
      followsHeader |= mayBeHeader(line);
    }
  }

  private boolean mayBeHeader(String line) {
    return CsvHeader.listDelimiters(options, header.delimiter()).stream()
        .map(delimiter -> CsvHeader.splitLine(line, delimiter, options))
        .anyMatch(
            names -> {
              long columnCount = CsvHeader.countColumns(names, fieldNames);
              return columnCount > 1
                  || (columnCount == 1
                      && (names.size() == 1 || CsvHeader.hasKey(names, fieldNames, schema)));
            });
  }

  private boolean mayBeRow(String line, List<String> fields, List<String> titles) {
    Fit fit = measureFit(fields);
    if (fit == Fit.TYPED) {
      return true;
    }
    if (header.names().size() == 1) {
      return fit == Fit.TEXT && !titles.getLast().isBlank();
    }
    boolean isFullWidth = fields.size() >= header.names().size();
    boolean isProse = fields.size() == 1 || fields.getFirst().endsWith(":") || isPhrase(line);
    return isProse ? isFullWidth && fit == Fit.TEXT : isFullWidth || fit == Fit.TEXT;
  }

  /** Returns whether a space follows each delimiter in {@code line}, unlike in the header. */
  private boolean isPhrase(String line) {
    return !header.padded() && CsvHeader.isPadded(line, header.delimiter());
  }

  private Fit measureFit(List<String> fields) {
    // A scan accepts every convention.
    Conventions conventions = new ConventionScan(Convention.DECIMAL_POINT);
    NumberParser numbers = new NumberParser(options.decimalSeparator(), conventions, true);
    ValueParser values = new ValueParser(schema, options.mapping().times(), conventions, numbers);
    RowBuilder row = new RowBatch(schema).beginRow();
    int parsedCount = 0;
    int failedCount = 0;
    for (int field = 0; field < Math.min(fields.size(), header.names().size()); field++) {
      int column = fieldNames.findColumn(header.names().get(field));
      char[] text = fields.get(field).toCharArray();
      if (column >= 0 && text.length > 0 && schema.getColumn(column).type().kind() != Kind.STRING) {
        try {
          values.parseValue(row, column, text, 0, text.length);
          parsedCount++;
        } catch (InputException | InvalidValueException e) {
          failedCount++;
        }
      }
    }
    if (parsedCount > failedCount && !fields.getFirst().endsWith(":")) {
      return Fit.TYPED;
    }
    return failedCount == 0 ? Fit.TEXT : Fit.NONE;
  }
}
