package io.epochlog.client.connector;

import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.primitives.Ints;
import io.epochlog.core.row.KeyHasher;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Schema;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.BiPredicate;

/**
 * Finds the keys that are in two groups of rows, such as two splits. The keys' 128-bit digests are
 * partitioned into temporary files, so that the heap holds one partition at a time.
 */
public final class SharedKeyFinder implements Closeable {
  private static final int PARTITION_COUNT = 512;
  private static final int ENTRY_BYTES = 2 * Long.BYTES + Integer.BYTES;
  private static final int[] NO_GROUPS = {};

  /** Two groups that have a common key. */
  public record GroupPair(int lowerIndex, int higherIndex) {}

  private final KeyHasher hasher;
  private final Path directory;
  private final List<OutputStream> partitions = new ArrayList<>();

  /** Creates the temporary files for rows of {@code schema}. */
  public SharedKeyFinder(Schema schema) throws IOException {
    hasher = new KeyHasher(schema);
    directory = Files.createTempDirectory("epochlog-keys-");
    try {
      for (int index = 0; index < PARTITION_COUNT; index++) {
        partitions.add(new BufferedOutputStream(Files.newOutputStream(getPath(index))));
      }
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  /** Returns the digest of the key of {@code row}. */
  public UUID computeDigest(RowBatch rows, int row) {
    return new UUID(hasher.computeHash(rows, row), hasher.computeSecondHash(rows, row));
  }

  /** Adds the key of {@code row} to a group. Thread-safe. */
  public void addKey(RowBatch rows, int row, int groupIndex) {
    UUID digest = computeDigest(rows, row);
    ByteBuffer entry =
        ByteBuffer.allocate(ENTRY_BYTES)
            .putLong(digest.getMostSignificantBits())
            .putLong(digest.getLeastSignificantBits())
            .putInt(groupIndex);
    try {
      partitions
          .get(Math.floorMod(digest.getMostSignificantBits(), PARTITION_COUNT))
          .write(entry.array());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Returns the digests of up to {@code maxKeyCount} keys that are in two groups for which {@code
   * conflicts} holds. It gets the lower group index first.
   */
  public Map<UUID, GroupPair> findKeys(BiPredicate<Integer, Integer> conflicts, int maxKeyCount)
      throws IOException {
    Map<UUID, GroupPair> pairsByDigest = new LinkedHashMap<>();
    for (int index = 0; index < PARTITION_COUNT; index++) {
      partitions.get(index).flush();
      Path path = getPath(index);
      Map<UUID, int[]> groupsByDigest = new HashMap<>();
      try (DataInputStream input =
          new DataInputStream(new BufferedInputStream(Files.newInputStream(path)))) {
        for (long count = Files.size(path) / ENTRY_BYTES;
            count > 0 && pairsByDigest.size() < maxKeyCount;
            count--) {
          UUID digest = new UUID(input.readLong(), input.readLong());
          int group = input.readInt();
          int[] others = groupsByDigest.getOrDefault(digest, NO_GROUPS);
          if (Ints.contains(others, group)) {
            continue;
          }
          groupsByDigest.put(digest, Ints.concat(others, new int[] {group}));
          for (int other : others) {
            GroupPair pair = new GroupPair(Math.min(other, group), Math.max(other, group));
            if (conflicts.test(pair.lowerIndex(), pair.higherIndex())) {
              pairsByDigest.putIfAbsent(digest, pair);
            }
          }
        }
      }
    }
    return pairsByDigest;
  }

  @Override
  public void close() throws IOException {
    try (Closer closer = Closer.create()) {
      closer.register(
          () -> MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE));
      partitions.forEach(closer::register);
    }
  }

  private Path getPath(int partitionIndex) {
    return directory.resolve(Integer.toString(partitionIndex));
  }
}
