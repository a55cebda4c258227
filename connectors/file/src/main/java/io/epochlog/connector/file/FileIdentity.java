package io.epochlog.connector.file;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.ByteString;
import io.epochlog.client.connector.Locations;
import io.epochlog.client.connector.MemoryAccount;
import io.epochlog.client.connector.SourceReader;
import io.epochlog.client.connector.SourceState;
import io.epochlog.client.connector.Split;
import io.epochlog.connector.file.FileOffset.Position;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Schema;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Recognizes the files that a job has read, also after they were moved or copied. */
final class FileIdentity {
  /** Up to this many pairs of files are all compared. Beyond it, those of equal size or path. */
  private static final long MAX_PAIR_COUNT = 10_000;

  private record KnownFile(Path path, FileOffset offset) {}

  /** A file without a saved offset, as the submission or an update has recorded it. */
  private record ListedFile(Path path, long sizeBytes, long fingerprint) {}

  private record Prefix(Charset encoding, long byteCount) {}

  private FileIdentity() {}

  /** Names the first of {@code files} that {@code other} has read from, or is going to read. */
  static Optional<String> findReplayedFile(SourceState other, List<Path> files) throws IOException {
    FileOptions options = FileOptions.parse(other.options());
    Map<Path, KnownFile> knownByPath = new HashMap<>();
    ListMultimap<Long, KnownFile> knownBySize = ArrayListMultimap.create();
    ListMultimap<Long, ListedFile> listedBySize = ArrayListMultimap.create();
    for (Split split : other.splits()) {
      Path path = Locations.resolvePath(options.baseDirectory().resolve(split.id()));
      KnownFile known = new KnownFile(path, FileOffset.decode(split.offset()));
      if (known.offset.position().byteCount() > 0) {
        knownBySize.put(known.offset.fileSizeBytes(), known);
        knownByPath.put(path, known);
      } else if (other.active()) {
        knownByPath.put(path, known);
        // The offsets that a table records of another cluster's job may precede its commits.
        Long sizeBytes = options.fileSizes().get(split.id());
        Long fingerprint = options.fileFingerprints().get(split.id());
        if (sizeBytes != null && fingerprint != null) {
          listedBySize.put(sizeBytes, new ListedFile(path, sizeBytes, fingerprint));
        }
      }
    }
    boolean comparesAll =
        (long) files.size() * (knownBySize.size() + listedBySize.size()) <= MAX_PAIR_COUNT;
    for (Path file : files) {
      // A file that was edited in place still has most of its rows.
      if (knownByPath.containsKey(Locations.resolvePath(file))) {
        return Optional.of("file " + file);
      }
      // The worker of a sink may lack a file that the job has read.
      if (Files.notExists(file)) {
        continue;
      }
      long sizeBytes = Files.size(file);
      Map<Long, Optional<Long>> fingerprintsBySize = new HashMap<>();
      for (ListedFile listed : comparesAll ? listedBySize.values() : listedBySize.get(sizeBytes)) {
        if (fingerprintsBySize
                .computeIfAbsent(listed.sizeBytes, size -> FileSizes.readFingerprint(file, size))
                .equals(Optional.of(listed.fingerprint))
            && hasRecordWithin(file, listed.sizeBytes, options, other.schema())) {
          return Optional.of("file %s, which has the lines of %s".formatted(file, listed.path));
        }
      }
      Map<Prefix, Optional<Integer>> fingerprints = new HashMap<>();
      for (KnownFile known : comparesAll ? knownBySize.values() : knownBySize.get(sizeBytes)) {
        Position position = known.offset.position();
        List<Charset> encodings =
            sizeBytes == known.offset.fileSizeBytes()
                ? options.listPossibleEncodings()
                : options.listKnownEncodings();
        if (encodings.stream()
            .map(encoding -> new Prefix(encoding, position.byteCount()))
            .map(
                key ->
                    fingerprints.computeIfAbsent(
                        key, _ -> readFingerprint(file, key.encoding, key.byteCount)))
            .anyMatch(Optional.of(position.fingerprint())::equals)) {
          return Optional.of(
              "file %s, which has the lines read from %s".formatted(file, known.path));
        }
      }
    }
    return Optional.empty();
  }

  /** Unrelated files begin with the bytes of one that has only their header. */
  private static boolean hasRecordWithin(
      Path file, long byteCount, FileOptions options, Schema schema) {
    Split split =
        new Split(file.toAbsolutePath().toString(), new VnodeRange(0, 1), ByteString.EMPTY);
    RowBatch rows = new RowBatch(schema);
    try (SourceReader reader =
        new FileSourceReader(options, schema, List.of(split), MemoryAccount.UNLIMITED)) {
      while (rows.getRowCount() == 0
          && reader.getUnfinishedSplitCount() > 0
          && reader.getErrors().isEmpty()) {
        reader.pollRows(rows, 1, Long.MAX_VALUE);
      }
      if (rows.getRowCount() == 0) {
        // A file that cannot be parsed with these options may have records.
        return !reader.getErrors().isEmpty();
      }
      ByteString offset = reader.getOffsets().getOrDefault(split.id(), ByteString.EMPTY);
      return FileOffset.decode(offset).position().byteCount() <= byteCount
          || isSameSize(file, byteCount);
    }
  }

  /** The position counts the input as UTF-8, which can be longer than the file. */
  private static boolean isSameSize(Path file, long byteCount) {
    FileVersion version = FileVersion.readVersion(file);
    return version != null && version.sizeBytes() == byteCount;
  }

  /** Returns whether {@code file} is readable and has the input before {@code position}. */
  static boolean beginsWith(Path file, Charset encoding, Position position) {
    return readFingerprint(file, encoding, position.byteCount())
        .equals(Optional.of(position.fingerprint()));
  }

  /** Returns the first encoding in which {@code file} has the input before {@code position}. */
  static Optional<Charset> findEncoding(Path file, FileOptions options, Position position) {
    return options.listPossibleEncodings().stream()
        .filter(encoding -> beginsWith(file, encoding, position))
        .findFirst();
  }

  /**
   * Returns whether a finished {@code file} no longer begins with the input that was read. A
   * deleted file is not replaced.
   */
  static boolean isReplaced(Path file, FileOptions options, FileOffset offset) {
    FileVersion version = FileVersion.readVersion(file);
    if (!offset.finished() || version == null) {
      return false;
    }
    if (!Files.isReadable(file)) {
      return version.sizeBytes() < offset.fileSizeBytes();
    }
    if (version.sizeBytes() != offset.fileSizeBytes()
        || version.getModifiedNanos() != offset.modifiedNanos()) {
      return !hasSavedInput(file, options, offset.position());
    }
    // In another encoding the fingerprint costs a pass over the file.
    return options.encoding().equals(StandardCharsets.UTF_8)
        && findEncoding(file, options, offset.position()).isEmpty();
  }

  static String describeReplacement(Path file) {
    return "file %s was read to its end, and now has other content; restore or delete it, and give new input a new name"
        .formatted(file);
  }

  /**
   * Returns whether {@code file} equals {@code original}, of which {@code offset} has been read.
   */
  static boolean isCopy(Path file, Path original, FileOptions options, FileOffset offset)
      throws IOException {
    if (offset.finished()) {
      return Files.size(file) == offset.fileSizeBytes()
          && hasSavedInput(file, options, offset.position());
    }
    return Files.isReadable(original) && Files.mismatch(file, original) < 0;
  }

  /** Returns whether {@code file} has all input before {@code position} in a possible encoding. */
  static boolean hasSavedInput(Path file, FileOptions options, Position position) {
    return options.listPossibleEncodings().stream()
        .anyMatch(encoding -> hasSavedInput(file, encoding, position));
  }

  /** Like {@link #beginsWith}, but reads all that input. */
  private static boolean hasSavedInput(Path file, Charset encoding, Position position) {
    if (!beginsWith(file, encoding, position)) {
      return false;
    }
    try (LineReader lines =
        new LineReader(file, encoding, new ReaderMemory(MemoryAccount.UNLIMITED))) {
      return !position.hasDigest() || lines.verifyPrefix(position, Long.MAX_VALUE);
    } catch (IOException e) {
      return false;
    }
  }

  private static Optional<Integer> readFingerprint(Path file, Charset encoding, long byteCount) {
    try (LineReader lines =
        new LineReader(file, encoding, new ReaderMemory(MemoryAccount.UNLIMITED))) {
      return lines.skipBytes(byteCount)
          ? Optional.of(lines.getPosition().fingerprint())
          : Optional.empty();
    } catch (IOException e) {
      return Optional.empty();
    }
  }
}
