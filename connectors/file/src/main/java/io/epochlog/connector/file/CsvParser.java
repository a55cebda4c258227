package io.epochlog.connector.file;

import de.siegmar.fastcsv.reader.CsvParseException;
import io.epochlog.connector.text.FieldNames;
import io.epochlog.connector.text.InputException;
import io.epochlog.connector.text.NumberParser;
import io.epochlog.connector.text.ValueParser;
import io.epochlog.core.row.RowBuilder;
import io.epochlog.core.schema.ColumnType.Kind;
import io.epochlog.core.schema.Schema;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses the records of a CSV file, which may span lines within quotes. */
final class CsvParser implements RecordParser {
  private static final Pattern TOTALS_PATTERN = Pattern.compile("(Grand [Tt]otal|Total|TOTAL)s?:?");

  private final LineReader lines;
  private final Schema schema;
  private final FileOptions options;
  private final FieldNames fieldNames;
  private final CsvHeader header;
  private final CsvFields fields;
  private final Iterator<CsvFields> records;
  private final ValueParser values;
  private int @Nullable [] columnsByField;

  CsvParser(LineReader lines, Schema schema, FileOptions options, CsvHeader header) {
    this.lines = lines;
    this.schema = schema;
    this.options = options;
    this.header = header;
    fieldNames = new FieldNames(schema);
    boolean trim = Objects.requireNonNullElse(options.trim(), header.padded());
    fields = new CsvFields(trim);
    records = fields.createReader(header.delimiter(), new LineFeeder(lines, trim)).iterator();
    NumberParser numbers = new NumberParser(options.decimalSeparator(), header.hasDecimalComma());
    values = new ValueParser(schema, options.times(), numbers);
  }

  @Override
  public Result parseRecord(RowBuilder row) throws IOException {
    if (columnsByField == null) {
      columnsByField = readHeader();
    }
    if (!readFields()) {
      return Result.END_OF_FILE;
    }
    int fieldCount = fields.getFieldCount();
    if (fields.areBlank(0, fieldCount) || repeatsHeader()) {
      return Result.BLANK;
    }
    int expectedCount = columnsByField.length;
    if (fieldCount < expectedCount || !fields.areBlank(expectedCount, fieldCount)) {
      throw new InputException(
          "the record has %d fields, but the header has %d; quote values that contain the delimiter %s"
              .formatted(
                  fieldCount, expectedCount, InputException.quoteText("" + header.delimiter())));
    }
    rejectTotalsRow();
    for (int field = 0; field < expectedCount; field++) {
      parseField(row, field, columnsByField[field]);
    }
    return Result.ROW;
  }

  /** Moves past the header, so that an error in it has its line number. */
  private int[] readHeader() throws IOException {
    while (lines.getRecordLineNumber() <= header.lineIndex() && lines.readLine()) {
      lines.markConsumed();
    }
    int[] columns = new int[header.names().size()];
    BitSet seenColumns = new BitSet();
    for (int field = 0; field < columns.length; field++) {
      String name = header.names().get(field);
      columns[field] = name.isEmpty() ? FieldNames.UNKNOWN : fieldNames.getColumn(name);
      if (!name.isEmpty()) {
        if (seenColumns.get(columns[field])) {
          throw new InputException("the header has the field \"" + name + "\" twice");
        }
        seenColumns.set(columns[field]);
      }
    }
    if (lines.getRecordLineNumber() == header.lineIndex() + 1L && lines.readLine()) {
      lines.markConsumed();
    }
    return columns;
  }

  private boolean readFields() throws IOException {
    try {
      return records.hasNext() && records.next() != null;
    } catch (UncheckedIOException e) {
      throw e.getCause();
    } catch (CsvParseException e) {
      if (e.getCause() instanceof InputException cause) {
        throw cause;
      }
      // The parser counts lines from where this reader resumed.
      String reason = String.valueOf(e.getMessage()).replaceAll(" \\(record starting at .*", "");
      throw new InputException("invalid CSV: " + reason + "; write a quote within quotes as \"\"");
    }
  }

  /** A spreadsheet's last row of totals can fit the schema, and would double every sum. */
  private void rejectTotalsRow() throws IOException {
    if (lines.isAtEnd()
        && !fields.isQuoted(0)
        && TOTALS_PATTERN.matcher(fields.getString(0)).matches()
        && fields.getStrings().contains("")) {
      throw new InputException(
          "the last row looks like totals; delete it, or quote its first field if it is data");
    }
  }

  /** Files that were joined end to end repeat their header. */
  private boolean repeatsHeader() {
    List<String> names = header.names();
    if (names.size() < 2 || fields.getFieldCount() != names.size()) {
      return false;
    }
    for (int field = 0; field < names.size(); field++) {
      if (!fields.hasValue(field, names.get(field))) {
        return false;
      }
    }
    return true;
  }

  private void parseField(RowBuilder row, int field, int column) {
    if (column == FieldNames.UNKNOWN) {
      if (!fields.areBlank(field, field + 1)) {
        throw new InputException(
            "field " + (field + 1) + " has a value, but no name in the header");
      }
      return;
    }
    try {
      if (!isNull(field, schema.getColumn(column).type().kind())) {
        values.parseValue(
            row, column, fields.getText(), fields.getOffset(field), fields.getLength(field));
      }
    } catch (InputException e) {
      throw e.addField(schema.getColumn(column));
    }
  }

  private boolean isNull(int field, Kind kind) {
    boolean isText = kind == Kind.STRING || kind == Kind.BYTES;
    if (isText && fields.isQuoted(field) && !options.quotedNulls()) {
      return false;
    }
    for (int index = 0; index < options.nullValues().size(); index++) {
      if (fields.hasValue(field, options.nullValues().get(index))) {
        return true;
      }
    }
    return isText ? fields.getLength(field) == 0 : fields.areBlank(field, field + 1);
  }
}
