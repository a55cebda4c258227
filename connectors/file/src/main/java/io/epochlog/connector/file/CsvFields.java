package io.epochlog.connector.file;

import de.siegmar.fastcsv.reader.CsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import de.siegmar.fastcsv.reader.RecordType;
import io.epochlog.connector.text.InputException;
import io.epochlog.connector.text.JsonObjectParser;
import io.epochlog.connector.text.ValueParser;
import java.io.Reader;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** The fields of the latest CSV record, in storage that every record reuses. */
final class CsvFields extends CsvCallbackHandler<CsvFields> {
  /** The widest sheet of a spreadsheet, whose export may pad each row with empty fields. */
  private static final int MAX_FIELD_COUNT = 16_384;

  /** The parser requires a quote character. No field begins with a low surrogate. */
  private static final char NO_QUOTE = Character.MIN_LOW_SURROGATE;

  private final boolean trim;
  private char[] text = new char[256];
  private int[] offsets = new int[16];
  private boolean[] quotedFlags = new boolean[16];
  private int fieldCount;

  CsvFields(boolean trim) {
    this.trim = trim;
  }

  /** Returns a parser that yields this object once per record, even for a blank line. */
  CsvReader<CsvFields> createReader(char delimiter, boolean allowsQuotes, Reader input) {
    return CsvReader.builder()
        .fieldSeparator(delimiter)
        .quoteCharacter(allowsQuotes ? '"' : NO_QUOTE)
        .skipEmptyLines(false)
        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
        .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
        .allowUnclosedQuote(false)
        .trimWhitespacesAroundQuotes(trim && allowsQuotes)
        .maxBufferSize(2 * JsonObjectParser.MAX_TEXT_BYTES)
        .build(this, input);
  }

  /** Turns each LF in the fields into a CR, if {@code wasCr} accepts its index among them. */
  void restoreCarriageReturns(IntPredicate wasCr) {
    int lineIndex = 0;
    for (int index = 0; index < offsets[fieldCount]; index++) {
      if (text[index] == '\n' && wasCr.test(lineIndex++)) {
        text[index] = '\r';
      }
    }
  }

  char[] getText() {
    return text;
  }

  int getOffset(int field) {
    return offsets[field];
  }

  int getLength(int field) {
    return offsets[field + 1] - offsets[field];
  }

  boolean isQuoted(int field) {
    return quotedFlags[field];
  }

  String getString(int field) {
    return new String(text, offsets[field], getLength(field));
  }

  /** Returns the fields without surrounding spaces and trailing empty fields. */
  List<String> getNames() {
    int count = fieldCount;
    while (count > 0 && isBlank(count - 1)) {
      count--;
    }
    return IntStream.range(0, count).mapToObj(field -> getString(field).strip()).toList();
  }

  boolean isBlank(int field) {
    return areBlank(field, field + 1);
  }

  boolean hasValue(int field, String value) {
    return getLength(field) == value.length() && beginsWithText(field, value);
  }

  /** Returns whether the field begins with {@code word}, and no letter follows. */
  boolean beginsWithWord(int field, String word) {
    return beginsWithText(field, word)
        && (getLength(field) == word.length()
            || !Character.isLetter(text[offsets[field] + word.length()]));
  }

  private boolean beginsWithText(int field, String value) {
    boolean matches = getLength(field) >= value.length();
    for (int index = 0; matches && index < value.length(); index++) {
      matches = text[offsets[field] + index] == value.charAt(index);
    }
    return matches;
  }

  /** Returns whether fields {@code [fromField, toField)} hold only whitespace. */
  boolean areBlank(int fromField, int toField) {
    for (int index = offsets[fromField]; index < offsets[toField]; index++) {
      if (!ValueParser.isSpace(text[index])) {
        return false;
      }
    }
    return true;
  }

  @Override
  protected int getFieldCount() {
    return fieldCount;
  }

  @Override
  protected void beginRecord(long startingLineNumber) {
    fieldCount = 0;
  }

  @Override
  protected void addField(char[] source, int offset, int length, boolean quoted) {
    int start = offset;
    int end = offset + length;
    if (trim && !quoted) {
      start = ValueParser.skipLeadingSpaces(source, start, end);
      end = ValueParser.skipTrailingSpaces(source, start, end);
    }
    if (fieldCount == MAX_FIELD_COUNT) {
      throw new InputException("the record exceeds the limit of " + MAX_FIELD_COUNT + " fields");
    }
    if (fieldCount + 1 == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * offsets.length);
      quotedFlags = Arrays.copyOf(quotedFlags, offsets.length);
    }
    int textEnd = offsets[fieldCount] + end - start;
    if (textEnd > text.length) {
      text = Arrays.copyOf(text, Math.max(textEnd, 2 * text.length));
    }
    System.arraycopy(source, start, text, offsets[fieldCount], end - start);
    quotedFlags[fieldCount] = quoted;
    offsets[++fieldCount] = textEnd;
  }

  @Override
  protected RecordType getRecordType() {
    return RecordType.DATA;
  }

  @Override
  protected void setComment(char[] source, int offset, int length) {
    throw new IllegalStateException("the parser is configured without comments");
  }

  @Override
  protected void setEmpty() {
    fieldCount = 0;
  }

  @Override
  protected CsvFields buildRecord() {
    return this;
  }
}
