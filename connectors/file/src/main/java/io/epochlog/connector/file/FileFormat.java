package io.epochlog.connector.file;

import com.google.common.io.MoreFiles;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Optional;

/** The syntax of an input file. */
enum FileFormat {
  JSONL,
  CSV;

  /** Returns the format that an extension or an option value such as {@code ndjson} names. */
  static Optional<FileFormat> findByName(String name) {
    return switch (name.strip().toLowerCase(Locale.ROOT)) {
      case "jsonl", "ndjson", "json" -> Optional.of(JSONL);
      case "csv", "tsv" -> Optional.of(CSV);
      default -> Optional.empty();
    };
  }

  static Optional<FileFormat> findByExtension(Path file) {
    return findByName(MoreFiles.getFileExtension(file));
  }
}
