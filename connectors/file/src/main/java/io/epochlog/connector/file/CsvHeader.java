package io.epochlog.connector.file;

import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.collect.TreeMultiset;
import com.google.common.io.MoreFiles;
import de.siegmar.fastcsv.reader.CsvParseException;
import io.epochlog.connector.text.FieldNames;
import io.epochlog.connector.text.InputException;
import io.epochlog.core.schema.Schema;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The header of a CSV file: of the first lines and the usual delimiters, the first pair that has
 * several names and only those of columns or, failing that, the one that names the most columns.
 *
 * @param lineIndex the number of lines above the header
 * @param names the field names, without surrounding spaces and trailing empty names
 * @param padded whether a space follows each delimiter, and so presumably in the rows too
 * @param quoted whether names are in quotes, and so presumably all text in the rows
 * @param titles the fields of each line above it that is not blank
 * @param usualFieldCount that of most rows among the first records, with trailing empty fields
 */
record CsvHeader(
    int lineIndex,
    char delimiter,
    List<String> names,
    boolean padded,
    boolean quoted,
    List<List<String>> titles,
    int usualFieldCount) {
  private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');
  private static final int MAX_SAMPLE_LINE_COUNT = 50;
  private static final int MAX_SAMPLE_LENGTH = 256 << 10;

  /** The fewest records among which one with a surplus field is a minority. */
  private static final int MIN_SAMPLE_RECORD_COUNT = 3;

  /** Returns the header, or nothing if the file is blank. */
  static Optional<CsvHeader> findHeader(
      Path file, FileOptions options, Schema schema, ReaderMemory memory) throws IOException {
    List<String> sample = readSample(file, options, memory);
    if (sample.isEmpty()) {
      return Optional.empty();
    }
    char usualDelimiter = MoreFiles.getFileExtension(file).equalsIgnoreCase("tsv") ? '\t' : ',';
    CsvHeader header =
        selectHeader(sample, usualDelimiter, options, options.createFieldNames(schema));
    new CsvTitles(schema, options, header)
        .rejectRows(sample.subList(0, header.lineIndex - options.skipLineCount()));
    return Optional.of(header.withUsualFieldCount(header.sampleFieldCounts(file, options, memory)));
  }

  /** Returns the delimiters to try, with {@code preferred} first unless the option is set. */
  static List<Character> listDelimiters(FileOptions options, char preferred) {
    return options.delimiter() == null
        ? Stream.concat(Stream.of(preferred), DELIMITERS.stream()).distinct().toList()
        : List.of(options.delimiter());
  }

  static long countColumns(List<String> names, FieldNames fieldNames) {
    return names.stream()
        .map(fieldNames::findColumn)
        .filter(column -> column >= 0)
        .distinct()
        .count();
  }

  /** Returns whether {@code names} include every key column. */
  static boolean hasKey(List<String> names, FieldNames fieldNames, Schema schema) {
    List<Integer> columns = names.stream().map(fieldNames::findColumn).toList();
    return Arrays.stream(schema.getKeyIndexes()).allMatch(columns::contains);
  }

  /** Returns whether a space follows each delimiter in {@code line}. */
  static boolean isPadded(String line, char delimiter) {
    return line.contains(delimiter + " ")
        && !Pattern.compile(Pattern.quote("" + delimiter) + "[^ ]").matcher(line).find();
  }

  private static CsvHeader selectHeader(
      List<String> sample, char usualDelimiter, FileOptions options, FieldNames fieldNames) {
    CsvHeader best = null;
    long bestColumnCount = 0;
    for (int index = 0; index < sample.size(); index++) {
      String line = sample.get(index);
      for (char delimiter : listDelimiters(options, usualDelimiter)) {
        List<String> names = splitLine(line, delimiter, options);
        long columnCount = countColumns(names, fieldNames);
        if (columnCount > bestColumnCount) {
          bestColumnCount = columnCount;
          best =
              new CsvHeader(
                  options.skipLineCount() + index,
                  delimiter,
                  names,
                  isPadded(line, delimiter),
                  line.contains("\""),
                  sample.subList(0, index).stream()
                      .map(title -> splitLine(title, delimiter, options))
                      .filter(title -> !title.isEmpty())
                      .toList(),
                  parseLine(line, delimiter, options.allowsQuotes())
                      .map(CsvFields::getFieldCount)
                      .orElse(names.size()));
          if (columnCount > 1 && columnCount == names.size()) {
            return best;
          }
        }
      }
    }
    if (best == null) {
      throw new InputException(
          "found no header with the columns %s in the first lines; check the header, delimiter and encoding"
              .formatted(fieldNames.getColumnNames()));
    }
    return best;
  }

  /** Returns the field counts of the rows among the first records, each of which is read whole. */
  private Multiset<Integer> sampleFieldCounts(Path file, FileOptions options, ReaderMemory memory)
      throws IOException {
    Multiset<Integer> fieldCounts = TreeMultiset.create();
    try (LineReader lines = new LineReader(file, options.encoding(), memory)) {
      for (int index = 0; index <= lineIndex && lines.readLine(); index++) {
        lines.markConsumed();
      }
      LineFeeder feeder = new LineFeeder(lines, /* replacesLoneCr= */ true);
      feeder.replaceMalformedInput();
      int recordCount = 0;
      for (CsvFields fields :
          new CsvFields(/* trim= */ true).createReader(delimiter, options.allowsQuotes(), feeder)) {
        lines.markConsumed();
        if (fields.getFieldCount() >= names.size()
            && !fields.areBlank(0, fields.getFieldCount())
            && !repeatsNames(fields)) {
          fieldCounts.add(fields.getFieldCount());
        }
        recordCount++;
        if (recordCount == MAX_SAMPLE_LINE_COUNT
            || (recordCount >= MIN_SAMPLE_RECORD_COUNT
                && lines.getConsumedByteCount() >= MAX_SAMPLE_LENGTH)) {
          break;
        }
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    } catch (CsvParseException | InputException _) {
      // An invalid record is reported in its turn.
    }
    return fieldCounts;
  }

  /** Copies no large record, for which {@link ReaderMemory} has no reservation. */
  private boolean repeatsNames(CsvFields fields) {
    return fields.getOffset(fields.getFieldCount()) <= MAX_SAMPLE_LENGTH
        && fields.getNames().equals(names);
  }

  /** Of equally frequent counts, the lowest is usual. Without any, the header's own count stays. */
  private CsvHeader withUsualFieldCount(Multiset<Integer> fieldCounts) {
    int fieldCount =
        Multisets.copyHighestCountFirst(fieldCounts).stream().findFirst().orElse(usualFieldCount);
    return new CsvHeader(lineIndex, delimiter, names, padded, quoted, titles, fieldCount);
  }

  /** Returns no lines only if the whole file is blank. */
  private static List<String> readSample(Path file, FileOptions options, ReaderMemory memory)
      throws IOException {
    List<String> sample = new ArrayList<>();
    int sampleLength = 0;
    try (LineReader lines = new LineReader(file, options.encoding(), memory)) {
      for (int index = 0; lines.readLine(); index++) {
        if (index == 0) {
          lines.validateLine();
        }
        if (index >= options.skipLineCount()) {
          // A line that is cut short is no header. Its faults are reported in their turn.
          int length = Math.min(lines.getLineEnd() - lines.getLineStart(), MAX_SAMPLE_LENGTH);
          sample.add(
              new String(lines.getBuffer(), lines.getLineStart(), length, StandardCharsets.UTF_8));
          sampleLength += length;
        }
        lines.markConsumed();
        if (sample.size() == MAX_SAMPLE_LINE_COUNT || sampleLength >= MAX_SAMPLE_LENGTH) {
          return sample;
        }
      }
    } catch (InputException e) {
      if (sample.isEmpty()) {
        throw e;
      }
      return sample;
    }
    return sample.stream().allMatch(String::isBlank) ? List.of() : sample;
  }

  /** Returns the fields of one line. Where its quotes are invalid, they are text. */
  static List<String> splitLine(String line, char delimiter, FileOptions options) {
    return parseLine(line, delimiter, options.allowsQuotes())
        .or(() -> parseLine(line, delimiter, /* allowsQuotes= */ false))
        .map(CsvFields::getNames)
        .orElse(List.of());
  }

  private static Optional<CsvFields> parseLine(String line, char delimiter, boolean allowsQuotes) {
    CsvFields fields = new CsvFields(/* trim= */ true);
    try {
      fields.createReader(delimiter, allowsQuotes, new StringReader(line + "\n")).iterator().next();
      return Optional.of(fields);
    } catch (CsvParseException e) {
      return Optional.empty();
    }
  }
}
