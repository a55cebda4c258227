package io.epochlog.connector.file;

import com.google.common.hash.Hashing;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.connector.text.FieldMapping;
import io.epochlog.connector.text.FieldNames;
import io.epochlog.connector.text.InputException;
import io.epochlog.core.schema.Schema;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The options of a file source. Null means that the files decide; see docs/connectors/file.md. */
record FileOptions(
    Path baseDirectory,
    List<String> patterns,
    @Nullable FileFormat format,
    boolean partitionedByKey,
    boolean trustsDeletedFiles,
    Charset encoding,
    @Nullable Character delimiter,
    int skipLineCount,
    @Nullable Boolean trim,
    @Nullable Boolean quoting,
    boolean allRecordsAreData,
    List<String> nullValues,
    @Nullable Boolean quotedNulls,
    @Nullable Character decimalSeparator,
    @Nullable Boolean hexBytes,
    FieldMapping mapping,
    Map<String, Long> fileSizes,
    Map<String, Long> fileFingerprints,
    List<Charset> formerEncodings,
    long optionsHash) {
  /** An update records the encodings that it replaces, because offsets do not. */
  private static final String FORMER_ENCODINGS_KEY = "former_encodings";

  /** Earlier releases recorded none. */
  private static final List<Charset> USUAL_ENCODINGS =
      List.of(StandardCharsets.UTF_8, Charset.forName("windows-1252"), StandardCharsets.ISO_8859_1);

  static FileOptions parse(ConnectorOptions options) {
    List<String> patterns = options.getList("path");
    if (patterns.isEmpty() || patterns.stream().anyMatch(String::isBlank)) {
      throw options.createMissingKeyError("path");
    }
    return new FileOptions(
        options.getBaseDirectory(),
        patterns,
        options.findValue("format", FileOptions::parseFormat).orElse(null),
        options.getBoolean("partitioned_by_key", false),
        options.getBoolean("trust_deleted_files", false),
        options.findValue("encoding", FileOptions::parseEncoding).orElse(StandardCharsets.UTF_8),
        options.findValue("delimiter", FileOptions::parseDelimiter).orElse(null),
        (int) options.getLong("skip_lines", 0, 0, 10_000),
        findBoolean(options, "trim"),
        findBoolean(options, "quoting"),
        options.getBoolean("all_records_are_data", false),
        options.getList("null_values"),
        findBoolean(options, "quoted_nulls"),
        options.findValue("decimal_separator", FileOptions::parseDecimalSeparator).orElse(null),
        findBoolean(options, "hex_bytes"),
        FieldMapping.parse(options),
        FileSizes.parseSizes(options),
        FileSizes.parseFingerprints(options),
        options.getList(FORMER_ENCODINGS_KEY).stream().map(FileOptions::parseEncoding).toList(),
        Hashing.murmur3_128()
            .hashUnencodedChars(new TreeMap<>(options.getValuesByKey()).toString())
            .asLong());
  }

  /** Returns the encodings that the job is known to have had, the present one first. */
  List<Charset> listKnownEncodings() {
    return Stream.concat(Stream.of(encoding), formerEncodings.stream()).distinct().toList();
  }

  /** Returns the encodings in which a finished file may have been read, the present one first. */
  List<Charset> listPossibleEncodings() {
    return Stream.concat(listKnownEncodings().stream(), USUAL_ENCODINGS.stream())
        .distinct()
        .toList();
  }

  /** Returns {@code updated} with the encodings of these stored options that it replaces. */
  ConnectorOptions recordEncodings(ConnectorOptions updated) {
    Charset next = parse(updated).encoding();
    String[] names =
        listKnownEncodings().stream()
            .filter(known -> !known.equals(next))
            .map(Charset::name)
            .toArray(String[]::new);
    return names.length == 0 ? updated : updated.withOption(FORMER_ENCODINGS_KEY, names);
  }

  /** Returns the matcher of a CSV header, in which a path such as {@code a.b} is one name. */
  FieldNames createFieldNames(Schema schema) {
    List<String> names =
        schema.columns().stream().map(column -> mapping.getPath(column).getFlatName()).toList();
    if (names.contains("") || Set.copyOf(names).size() < names.size()) {
      throw new InputException(
          "in CSV each column needs a field of its own; correct the option fields");
    }
    return new FieldNames(names);
  }

  boolean hasQuotedNulls() {
    return quotedNulls != null && quotedNulls;
  }

  boolean allowsQuotes() {
    return quoting == null || quoting;
  }

  FileFormat getFormat(Path file) throws IOException {
    return Optional.ofNullable(format)
        .or(() -> FileFormat.findByExtension(file))
        .orElseThrow(
            () ->
                new IOException(
                    "the extension of " + file + " names no format; set format to jsonl or csv"));
  }

  private static @Nullable Boolean findBoolean(ConnectorOptions options, String key) {
    return options.findString(key).isPresent() ? options.getBoolean(key, false) : null;
  }

  private static FileFormat parseFormat(String text) {
    return FileFormat.findByName(text).orElseThrow(() -> createError("jsonl or csv", text));
  }

  private static Charset parseEncoding(String text) {
    try {
      return Charset.forName(text.strip().replaceFirst("(?i)^latin-", "latin"));
    } catch (IllegalArgumentException e) {
      throw createError("an encoding such as UTF-8, UTF-16, windows-1252 or latin1", text);
    }
  }

  private static char parseDelimiter(String text) {
    if (text.equalsIgnoreCase("tab") || text.equals("\\t")) {
      return '\t';
    }
    if (text.length() != 1 || "\"\r\n".contains(text)) {
      throw createError("tab, or one character other than a quote or a line break", text);
    }
    return text.charAt(0);
  }

  private static char parseDecimalSeparator(String text) {
    if (!text.equals(".") && !text.equals(",")) {
      throw createError("\".\" or \",\"", text);
    }
    return text.charAt(0);
  }

  private static IllegalArgumentException createError(String expected, String text) {
    return new IllegalArgumentException("expected " + expected + ", but got \"" + text + "\"");
  }
}
