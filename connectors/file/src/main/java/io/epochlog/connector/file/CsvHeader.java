package io.epochlog.connector.file;

import de.siegmar.fastcsv.reader.CsvParseException;
import io.epochlog.connector.text.FieldNames;
import io.epochlog.connector.text.InputException;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * The header of a CSV file: of the first lines and the usual delimiters, the pair that names the
 * most columns of the schema.
 *
 * @param lineIndex the number of lines above the header
 * @param names the field names, without surrounding spaces and trailing empty names
 * @param padded whether a space follows each delimiter, and so presumably in the rows too
 * @param hasDecimalComma whether the first rows suggest that a comma is the decimal separator
 */
record CsvHeader(
    int lineIndex, char delimiter, List<String> names, boolean padded, boolean hasDecimalComma) {
  private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');
  private static final int MAX_SAMPLE_LINE_COUNT = 50;
  private static final int MAX_SAMPLE_LENGTH = 256 << 10;
  private static final Pattern DECIMAL_COMMA_PATTERN = Pattern.compile("\\d,\\d{1,2}\\b");

  /** Returns the header, or nothing if the file is blank. */
  static Optional<CsvHeader> findHeader(Path file, FileOptions options, FieldNames fieldNames)
      throws IOException {
    int skipLineCount = Objects.requireNonNullElse(options.skipLineCount(), 0);
    List<String> sample = readSample(file, options, skipLineCount);
    if (sample.isEmpty()) {
      return Optional.empty();
    }
    List<Character> delimiters =
        options.delimiter() == null ? DELIMITERS : List.of(options.delimiter());
    CsvHeader best = null;
    long bestMatchCount = 0;
    for (int index = 0; index < sample.size(); index++) {
      for (char delimiter : delimiters) {
        List<String> names = splitLine(sample.get(index), delimiter);
        long matchCount =
            names.stream().map(fieldNames::findColumn).filter(c -> c >= 0).distinct().count();
        if (matchCount > bestMatchCount) {
          best = createHeader(sample, index, skipLineCount, delimiter);
          bestMatchCount = matchCount;
        }
      }
      if (bestMatchCount == fieldNames.getColumnNames().size()) {
        break;
      }
    }
    if (best == null) {
      throw new InputException(
          "found no header with the columns %s in the first lines, which begin %s; check the header, delimiter and encoding"
              .formatted(fieldNames.getColumnNames(), InputException.quoteText(sample.getFirst())));
    }
    best.rejectRowsAmongTitles(sample.subList(0, best.lineIndex - skipLineCount), skipLineCount);
    return Optional.of(best);
  }

  private static CsvHeader createHeader(
      List<String> sample, int index, int skipLineCount, char delimiter) {
    String line = sample.get(index);
    boolean padded =
        line.contains(delimiter + " ")
            && !Pattern.compile(Pattern.quote("" + delimiter) + "[^ ]").matcher(line).find();
    return new CsvHeader(
        skipLineCount + index,
        delimiter,
        splitLine(line, delimiter),
        padded,
        sample.stream()
            .skip(index + 1L)
            .flatMap(row -> splitLine(row, delimiter).stream())
            .anyMatch(field -> DECIMAL_COMMA_PATTERN.matcher(field).find()));
  }

  private void rejectRowsAmongTitles(List<String> titles, int skipLineCount) {
    for (int index = 0; index < titles.size(); index++) {
      if (names.size() > 1 && splitLine(titles.get(index), delimiter).size() >= names.size()) {
        throw new InputException(
            "line %d looks like a row, but is above the header in line %d; move it, or set skip_lines: %d"
                .formatted(skipLineCount + index + 1, lineIndex + 1, lineIndex));
      }
    }
  }

  /** Returns no lines only if the whole file is blank. */
  private static List<String> readSample(Path file, FileOptions options, int skipLineCount)
      throws IOException {
    List<String> sample = new ArrayList<>();
    int sampleLength = 0;
    try (LineReader lines = new LineReader(file, options.encoding())) {
      for (int index = 0; lines.readLine(); index++) {
        if (index == 0) {
          lines.validateLine();
        }
        if (index >= skipLineCount) {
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

  private static List<String> splitLine(String line, char delimiter) {
    CsvFields fields = new CsvFields(/* trim= */ true);
    try {
      fields.createReader(delimiter, new StringReader(line + "\n")).iterator().next();
    } catch (CsvParseException e) {
      return List.of();
    }
    List<String> names = new ArrayList<>(fields.getStrings().stream().map(String::strip).toList());
    while (!names.isEmpty() && names.getLast().isEmpty()) {
      names.removeLast();
    }
    return names;
  }
}
