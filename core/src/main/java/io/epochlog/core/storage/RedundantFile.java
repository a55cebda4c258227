package io.epochlog.core.storage;

import io.epochlog.core.frame.CorruptDataException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Values that are written once, in two copies, so that one damaged sector does not lose them. */
public final class RedundantFile {
  private final Path file;
  private final Path copy;

  /** Uses {@code file} and a sibling whose name ends in {@code .copy}. */
  public RedundantFile(Path file) {
    this.file = file;
    this.copy = file.resolveSibling(file.getFileName() + ".copy");
  }

  /** Stores {@code values} durably. */
  public void writeValues(List<String> values) throws IOException {
    DurableFiles.writeValues(file, values);
    DurableFiles.writeValues(copy, values);
  }

  /**
   * Returns the values if they were written, and restores a copy that is missing or damaged.
   *
   * @throws IOException if a copy exists and none is intact
   */
  public Optional<List<String>> readValues() throws IOException {
    Optional<List<String>> fileValues = readIfIntact(file);
    Optional<List<String>> copyValues = readIfIntact(copy);
    if (fileValues.isPresent() && copyValues.isEmpty()) {
      DurableFiles.writeValues(copy, fileValues.get());
    } else if (copyValues.isPresent() && fileValues.isEmpty()) {
      DurableFiles.writeValues(file, copyValues.get());
    } else if (fileValues.isEmpty() && (Files.exists(file) || Files.exists(copy))) {
      throw new IOException(
          file
              + " and its copy are damaged or from a newer release;"
              + " restore one, or start the node with an empty data directory");
    }
    return fileValues.or(() -> copyValues);
  }

  private static Optional<List<String>> readIfIntact(Path path) throws IOException {
    try {
      return Files.exists(path) ? Optional.of(DurableFiles.readValues(path)) : Optional.empty();
    } catch (CorruptDataException damaged) {
      return Optional.empty();
    }
  }
}
