package io.epochlog.connector.file;

import io.epochlog.connector.text.FieldNames;
import io.epochlog.connector.text.InputException;
import io.epochlog.core.schema.Schema;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Recognizes the records under a header that can fit the schema and still be no rows. */
final class CsvRecordClassifier {
  private static final List<String> TOTALS_LABELS =
      Stream.of(
              "total totals subtotal subtotals grandtotal grandtotals sum",
              "summe zwischensumme gesamt gesamtsumme gesamtergebnis totaal eindtotaal",
              "soustotal totalgénéral totalgeneral totalgeral totale totalecomplessivo",
              "итого общийитог 合計 総計 合计 总计")
          .flatMap(labels -> Arrays.stream(labels.split(" ")))
          .flatMap(label -> Stream.of(label, label + ":"))
          .toList();
  private static final NameFilter TOTALS_FILTER = new NameFilter(TOTALS_LABELS);
  private static final Pattern NUMBER_PATTERN = Pattern.compile("[\\d\\s\\p{Z}.,'+-]+");
  private static final Pattern WORD_PATTERN = Pattern.compile("\\p{L}+");
  private static final String DATA_ADVICE = "set all_records_are_data: true if it is a row";

  private final FileOptions options;
  private final CsvHeader header;
  private final int[] columnsByField;
  private final FieldNames fieldNames;
  private final NameFilter columnFilter;
  private final List<String> titleWords;

  /**
   * The field that last began with a digit and was no name, which tells most rows from a header.
   */
  private int numberField;

  CsvRecordClassifier(Schema schema, FileOptions options, CsvHeader header, int[] columnsByField) {
    this.options = options;
    this.header = header;
    this.columnsByField = columnsByField;
    FieldNames columnNames = options.createFieldNames(schema);
    // The names of ignored fields mark a header as those of columns do.
    Stream<String> ignoredNames =
        IntStream.range(0, columnsByField.length)
            .filter(field -> columnsByField[field] < 0)
            .mapToObj(header.names()::get)
            .filter(name -> !name.isEmpty());
    fieldNames =
        new FieldNames(
            Stream.concat(columnNames.getColumnNames().stream(), ignoredNames).distinct().toList());
    titleWords =
        header.titles().stream()
            .map(title -> WORD_PATTERN.matcher(title.getFirst()))
            .filter(Matcher::lookingAt)
            .map(Matcher::group)
            .toList();
    columnFilter = new NameFilter(fieldNames.getColumnNames());
  }

  /**
   * Returns whether the record is a row, and not blank or a repetition of the header.
   *
   * @throws InputException if it may be a title, another header or a row of totals
   */
  boolean isRow(CsvFields fields, LineReader lines) throws IOException {
    int firstField = 0;
    while (firstField < fields.getFieldCount() && fields.isBlank(firstField)) {
      firstField++;
    }
    if (firstField == fields.getFieldCount()) {
      return !options.hasQuotedNulls() && IntStream.range(0, firstField).anyMatch(fields::isQuoted);
    }
    if (options.allRecordsAreData()) {
      return true;
    }
    if (mayBeHeader(fields) && repeatsHeader(fields)) {
      return false;
    }
    if (repeatsTitle(fields)) {
      throw new InputException(
          "the record repeats a line above the header; delete it, or " + DATA_ADVICE);
    }
    if (resemblesTitle(fields) && precedesHeader(lines)) {
      throw new InputException(
          "the record looks like the title of the header below it; delete it, or " + DATA_ADVICE);
    }
    if (TOTALS_FILTER.mayMatch(fields, firstField) && hasTotals(fields, firstField, lines)) {
      throw new InputException("the record looks like totals; delete it, or " + DATA_ADVICE);
    }
    return true;
  }

  /** Files that were joined end to end repeat their titles too. */
  private boolean repeatsTitle(CsvFields fields) {
    for (List<String> title : header.titles()) {
      if (fields.hasValue(0, title.getFirst()) && fields.getNames().equals(title)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the record begins with the first word of a line above the header. */
  private boolean resemblesTitle(CsvFields fields) {
    for (String word : titleWords) {
      if (fields.beginsWithWord(0, word)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the header follows within as many lines as are above the first one. */
  private boolean precedesHeader(LineReader lines) throws IOException {
    return lines.peekLines(header.lineIndex()).stream()
        .filter(line -> line.contains(header.names().getLast()))
        .anyMatch(
            line -> CsvHeader.splitLine(line, header.delimiter(), options).equals(header.names()));
  }

  private boolean mayBeHeader(CsvFields fields) {
    int fieldCount = fields.getFieldCount();
    if (numberField < fieldCount
        && beginsWithDigit(fields, numberField)
        && !columnFilter.mayMatch(fields, numberField)) {
      return false;
    }
    int otherCount = 0;
    for (int field = 0; field < fieldCount; field++) {
      if (!columnFilter.mayMatch(fields, field) && !fields.isBlank(field)) {
        if (beginsWithDigit(fields, field)) {
          numberField = field;
          return false;
        }
        otherCount++;
      }
    }
    return 2 * otherCount < fieldCount;
  }

  private static boolean beginsWithDigit(CsvFields fields, int field) {
    return fields.getLength(field) > 0
        && Character.isDigit(fields.getText()[fields.getOffset(field)]);
  }

  /** Files that were joined end to end repeat their header, or have another one. */
  private boolean repeatsHeader(CsvFields fields) {
    List<String> names = fields.getNames();
    int[] columns = names.stream().mapToInt(fieldNames::findColumn).toArray();
    long nameCount = names.stream().filter(name -> !name.isEmpty()).count();
    long columnCount = Arrays.stream(columns).filter(column -> column >= 0).distinct().count();
    int[] headerColumns = header.names().stream().mapToInt(fieldNames::findColumn).toArray();
    boolean isSame =
        Arrays.stream(columns).filter(column -> column >= 0).count() == nameCount
            && Arrays.equals(columns, headerColumns);
    if (isSame && columnCount > 1) {
      return true;
    }
    if (isSame) {
      throw new InputException("the record may repeat the header; delete it, or " + DATA_ADVICE);
    }
    if (columnCount >= Math.min(2, columnsByField.length) && 2 * columnCount > nameCount) {
      throw new InputException(
          "the record looks like a header that differs from the one in line %d; move it and its rows to another file that path matches and run epochlog job update, or %s"
              .formatted(header.lineIndex() + 1, DATA_ADVICE));
    }
    return false;
  }

  /** A spreadsheet's row of totals would double every sum. */
  private boolean hasTotals(CsvFields fields, int labelField, LineReader lines) throws IOException {
    String label = fields.getString(labelField).replaceAll("[\\s\\p{Z}-]|\\([^()]*\\)", "");
    // Quotes mark the word as data, except in a file that quotes all text.
    if (!TOTALS_LABELS.contains(label.toLowerCase(Locale.ROOT))
        || (fields.isQuoted(labelField) && !header.quoted())) {
      return false;
    }
    int blankCount = 0;
    int numberCount = 0;
    int fieldCount = Math.min(fields.getFieldCount(), columnsByField.length);
    for (int field = 0; field < fieldCount; field++) {
      if (fields.isBlank(field)) {
        blankCount++;
      } else if (NUMBER_PATTERN.matcher(fields.getString(field)).matches()) {
        numberCount++;
      }
    }
    boolean hasOnlyNumbers = blankCount + numberCount == fieldCount - 1;
    if (numberCount == 0) {
      return blankCount > 0 && hasOnlyNumbers && lines.isAtEndOfTable(header.delimiter());
    }
    return (hasOnlyNumbers && blankCount > 0)
        || ((hasOnlyNumbers || blankCount > 0) && lines.isAtEndOfTable(header.delimiter()));
  }
}
