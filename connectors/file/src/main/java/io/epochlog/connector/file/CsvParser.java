package io.epochlog.connector.file;

import de.siegmar.fastcsv.reader.CsvParseException;
import io.epochlog.connector.file.RecordParser.Result;
import io.epochlog.connector.text.Conventions;
import io.epochlog.connector.text.FieldNames;
import io.epochlog.connector.text.FieldPath;
import io.epochlog.connector.text.InputException;
import io.epochlog.connector.text.NumberParser;
import io.epochlog.connector.text.ValueParser;
import io.epochlog.core.row.InvalidValueException;
import io.epochlog.core.row.RowBuilder;
import io.epochlog.core.schema.ColumnType.Kind;
import io.epochlog.core.schema.Schema;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** Parses the records of a CSV file, which may span lines within quotes. */
final class CsvParser implements RecordParser {
  /** The column index of a field that the user has declared to be ignored. */
  private static final int IGNORED = FieldNames.UNKNOWN - 1;

  private final LineReader lines;
  private final Schema schema;
  private final FileOptions options;
  private final CsvHeader header;
  private final CsvFields fields;
  private final LineFeeder feeder;
  private final Iterator<CsvFields> records;
  private final ValueParser values;
  private final int[] columnsByField;
  private final CsvRecordClassifier classifier;

  CsvParser(
      LineReader lines,
      Schema schema,
      FileOptions options,
      CsvHeader header,
      Conventions conventions)
      throws IOException {
    this.lines = lines;
    this.schema = schema;
    this.options = options;
    this.header = header;
    boolean trim = Objects.requireNonNullElse(options.trim(), header.padded());
    fields = new CsvFields(trim);
    feeder = new LineFeeder(lines, trim);
    records = fields.createReader(header.delimiter(), options.allowsQuotes(), feeder).iterator();
    // Only a comma between fields shows a locale in which it is not the decimal separator.
    boolean defaultsToPoint = header.delimiter() == ',' && header.names().size() > 1;
    NumberParser numbers =
        new NumberParser(options.decimalSeparator(), conventions, defaultsToPoint);
    values = new ValueParser(schema, options.mapping().times(), conventions, numbers);
    columnsByField = readHeader(lines, header, schema, options);
    classifier = new CsvRecordClassifier(schema, options, header, columnsByField);
  }

  @Override
  public boolean acceptsPartialRecord() {
    return true;
  }

  @Override
  public void scanRecord(RowBuilder scratch) throws IOException {
    if (readRecord() != Result.ROW) {
      return;
    }
    RuntimeException firstFailure = null;
    for (int field = 0; field < columnsByField.length; field++) {
      try {
        parseField(scratch, field, columnsByField[field]);
      } catch (InputException | InvalidValueException failure) {
        // An ambiguous value may fit only by the convention that a later field shows.
        firstFailure = Objects.requireNonNullElse(firstFailure, failure);
      }
    }
    if (firstFailure != null) {
      throw firstFailure;
    }
  }

  @Override
  public Result parseRecord(RowBuilder row) throws IOException {
    Result result = readRecord();
    for (int field = 0; result == Result.ROW && field < columnsByField.length; field++) {
      parseField(row, field, columnsByField[field]);
    }
    return result;
  }

  /** Reads the next record into {@link #fields}, and checks that a row matches the header. */
  private Result readRecord() throws IOException {
    if (!readFields()) {
      return Result.END_OF_FILE;
    }
    int fieldCount = fields.getFieldCount();
    if (lines.getRecordLineCount() > 1) {
      fields.restoreCarriageReturns(feeder::hasReplacedCr);
      rejectMergedLines();
    }
    if (!classifier.isRow(fields, lines)) {
      return Result.BLANK;
    }
    int expectedCount = columnsByField.length;
    if (fieldCount < expectedCount || !fields.areBlank(expectedCount, fieldCount)) {
      throw new InputException(
          "the record has %d fields, but the header has %d; quote values that contain the delimiter %s"
              .formatted(fieldCount, expectedCount, describeDelimiter()));
    }
    if (fieldCount > Math.max(expectedCount, header.usualFieldCount()) && !showsQuoting()) {
      throw new InputException(
          "the record has %d fields, but most have %d; quote values that contain the delimiter %s, or set quoting: true if only empty fields are surplus"
              .formatted(fieldCount, header.usualFieldCount(), describeDelimiter()));
    }
    return Result.ROW;
  }

  /** Otherwise a delimiter in a value may have moved a null into a surplus field. */
  private boolean showsQuoting() {
    return Boolean.TRUE.equals(options.quoting())
        || IntStream.range(0, fields.getFieldCount()).anyMatch(fields::isQuoted);
  }

  /** Moves past the header, so that an error in it has its line number. */
  private static int[] readHeader(
      LineReader lines, CsvHeader header, Schema schema, FileOptions options) throws IOException {
    while (lines.getRecordLineNumber() <= header.lineIndex() && lines.readLine()) {
      lines.markConsumed();
    }
    FieldNames fieldNames = options.createFieldNames(schema);
    // Otherwise the line may be a row in which one value equals a column's name.
    boolean isCertain =
        CsvHeader.countColumns(header.names(), fieldNames) > 1
            || CsvHeader.hasKey(header.names(), fieldNames, schema);
    int[] columns = new int[header.names().size()];
    BitSet seenColumns = new BitSet();
    List<String> ignoredNames =
        options.mapping().ignoredPaths().stream().map(FieldPath::getFlatName).toList();
    FieldNames ignoredFields = new FieldNames(ignoredNames);
    for (int field = 0; field < columns.length; field++) {
      String name = header.names().get(field);
      columns[field] = name.isEmpty() ? FieldNames.UNKNOWN : fieldNames.findColumn(name);
      boolean isIgnored =
          options.mapping().ignoresUnknownFields() || ignoredFields.findColumn(name) >= 0;
      if (isIgnored && (columns[field] == FieldNames.UNKNOWN || ignoredNames.contains(name))) {
        columns[field] = IGNORED;
      } else if (!name.isEmpty()) {
        if (columns[field] == FieldNames.UNKNOWN) {
          throw fieldNames.createUnknownFieldError(name, field, isCertain);
        }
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
      // The parser's message quotes the input.
      String reason =
          String.valueOf(e.getMessage()).startsWith("Unclosed")
              ? "unclosed quote"
              : "text follows a closing quote";
      throw new InputException(
          "invalid CSV: %s; write a quote within quotes as \"\", or set quoting: false if quotes are text"
              .formatted(reason));
    }
  }

  /**
   * Only commas and semicolons imply RFC 4180. Other formats, such as TSV, often have no quoting.
   */
  private void rejectMergedLines() {
    char delimiter = header.delimiter();
    if (options.quoting() != null || delimiter == ',' || delimiter == ';' || header.quoted()) {
      return;
    }
    for (int field = 0; field < fields.getFieldCount(); field++) {
      String value = fields.getString(field);
      if ((value.contains("\n") || value.contains("\r"))
          && (columnsByField.length == 1 || value.indexOf(delimiter) >= 0)) {
        throw new InputException(
            "the quote in field %d joins %d lines that may be separate rows; set quoting to false if quotes are text, or to true"
                .formatted(field + 1, lines.getRecordLineCount()));
      }
    }
  }

  private String describeDelimiter() {
    return header.delimiter() == '\t' ? "tab" : "\"" + header.delimiter() + "\"";
  }

  private void parseField(RowBuilder row, int field, int column) {
    if (column == IGNORED) {
      return;
    }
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
    if (!isText(kind) || !fields.isQuoted(field) || options.hasQuotedNulls()) {
      return hasNullSpelling(field, isText(kind));
    }
    if (options.quotedNulls() == null && hasNullSpelling(field, true) && quotesEveryField()) {
      throw new InputException(
          "the value is ambiguous: every field is quoted, so it may be text or null; set quoted_nulls to true for null, or to false for text");
    }
    return false;
  }

  private static boolean isText(Kind kind) {
    return kind == Kind.STRING || kind == Kind.BYTES;
  }

  /** Returns whether the record's writer seems to quote all fields, and so its nulls too. */
  private boolean quotesEveryField() {
    boolean hasNeedlessQuotes = header.quoted();
    for (int field = 0; field < columnsByField.length; field++) {
      if (!fields.isQuoted(field)) {
        return false;
      }
      int column = columnsByField[field];
      hasNeedlessQuotes |=
          column >= 0 && !isText(schema.getColumn(column).type().kind()) && !fields.isBlank(field);
    }
    return hasNeedlessQuotes;
  }

  private boolean hasNullSpelling(int field, boolean isText) {
    for (int index = 0; index < options.nullValues().size(); index++) {
      if (fields.hasValue(field, options.nullValues().get(index))) {
        return true;
      }
    }
    return isText ? fields.getLength(field) == 0 : fields.areBlank(field, field + 1);
  }
}
