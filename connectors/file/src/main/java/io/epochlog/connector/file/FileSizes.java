package io.epochlog.connector.file;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InvalidOptionException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The stored options that hold the size and a fingerprint of each file at the job's submission or
 * last update.
 */
final class FileSizes {
  private static final String SIZES_KEY = "file_sizes";
  private static final String FINGERPRINTS_KEY = "file_fingerprints";
  private static final int SAMPLE_BYTES = 4096;

  private FileSizes() {}

  /** Returns the sizes in bytes, by split id. */
  static Map<String, Long> parseSizes(ConnectorOptions options) {
    return parseNumbers(options, SIZES_KEY);
  }

  /** Returns by split id the fingerprints at those sizes. Release 0.4.0 has recorded none. */
  static Map<String, Long> parseFingerprints(ConnectorOptions options) {
    return parseNumbers(options, FINGERPRINTS_KEY);
  }

  /**
   * Returns {@code options} with the present sizes. A file that is inaccessible or has its size
   * keeps its stored entries.
   */
  static ConnectorOptions recordSizes(
      ConnectorOptions options,
      Collection<String> splitIds,
      Map<String, Long> storedSizes,
      Map<String, Long> storedFingerprints) {
    Map<String, Long> sizes = new TreeMap<>(storedSizes);
    Map<String, Long> fingerprints = new TreeMap<>(storedFingerprints);
    for (String splitId : splitIds) {
      Path file = options.getBaseDirectory().resolve(splitId);
      FileVersion version = FileVersion.readVersion(file);
      if (version != null
          && !Objects.equals(sizes.put(splitId, version.sizeBytes()), version.sizeBytes())) {
        fingerprints.compute(
            splitId, (_, _) -> readFingerprint(file, version.sizeBytes()).orElse(null));
      }
    }
    // The command line of 0.4.0 removes all fingerprints. Without new input they stay missing, so
    // that an unchanged job file changes nothing.
    if (!sizes.equals(storedSizes)) {
      sizes.forEach(
          (splitId, sizeBytes) ->
              fingerprints.computeIfAbsent(
                  splitId,
                  _ ->
                      readFingerprint(options.getBaseDirectory().resolve(splitId), sizeBytes)
                          .orElse(null)));
    }
    return options
        .withOption(SIZES_KEY, formatNumbers(sizes))
        .withOption(FINGERPRINTS_KEY, formatNumbers(fingerprints));
  }

  /** Hashes both ends of the first {@code byteCount} bytes, if there are that many and any. */
  static Optional<Long> readFingerprint(Path file, long byteCount) {
    if (byteCount == 0) {
      return Optional.empty();
    }
    byte[] sample = new byte[(int) Math.min(SAMPLE_BYTES, byteCount)];
    Hasher hasher = Hashing.murmur3_128().newHasher();
    try (RandomAccessFile input = new RandomAccessFile(file.toFile(), "r")) {
      for (long start : new long[] {0, byteCount - sample.length}) {
        input.seek(start);
        input.readFully(sample);
        hasher.putBytes(sample);
      }
      return Optional.of(hasher.hash().asLong());
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private static Map<String, Long> parseNumbers(ConnectorOptions options, String key) {
    Map<String, Long> numbers = new TreeMap<>();
    for (String entry : options.getList(key)) {
      int separatorIndex = entry.lastIndexOf('=');
      Long number = Longs.tryParse(entry.substring(separatorIndex + 1));
      if (separatorIndex < 0 || number == null) {
        throw new InvalidOptionException(key, key + ": expected FILE=NUMBER, but got " + entry);
      }
      numbers.put(entry.substring(0, separatorIndex), number);
    }
    return numbers;
  }

  private static String[] formatNumbers(Map<String, Long> numbers) {
    return numbers.entrySet().stream()
        .map(entry -> entry.getKey() + "=" + entry.getValue())
        .toArray(String[]::new);
  }
}
