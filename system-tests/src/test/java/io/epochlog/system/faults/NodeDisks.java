package io.epochlog.system.faults;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.epochlog.cli.cluster.LocalNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Changes the data directories of nodes. */
final class NodeDisks {
  /** Flips stay out of the end of an open blob, which its node rewrites with each append. */
  private static final int BLOB_TAIL_BYTES = 8192;

  private static final int FLIPS_PER_BLOB = 3;

  /** A byte whose value was changed. */
  record BitFlip(Path file, long offset, int originalValue, int flippedValue) {
    /** Restores the byte, unless the file has been repaired or deleted. */
    void undoFlip() throws IOException {
      try (FileChannel channel = openFile(file)) {
        if (readByte(channel, offset) == flippedValue) {
          writeByte(channel, offset, originalValue);
        }
      } catch (NoSuchFileException _) {
        // The blob has been reclaimed.
      }
    }
  }

  private NodeDisks() {}

  /** Empties the disk of a stopped node. */
  static void wipeDisk(LocalNode node) throws IOException {
    MoreFiles.deleteRecursively(node.getDataDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
  }

  /** Copies the disk of a node, which may be running, as a volume snapshot does. */
  static void takeSnapshot(LocalNode node) throws IOException {
    node.freezeProcess();
    try (Stream<Path> paths = Files.walk(node.getDataDirectory())) {
      for (Path path : paths.toList()) {
        Files.copy(path, getSnapshotPath(node).resolve(node.getDataDirectory().relativize(path)));
      }
    } finally {
      node.resumeProcess();
    }
  }

  /** Replaces the disk of a stopped node with its snapshot. */
  static void restoreSnapshot(LocalNode node) throws IOException {
    wipeDisk(node);
    Files.move(getSnapshotPath(node), node.getDataDirectory());
  }

  /** Flips bits in every blob of a node, which may be running. */
  static List<BitFlip> corruptBlobs(LocalNode node, RandomGenerator random) throws IOException {
    List<BitFlip> flips = new ArrayList<>();
    for (Path file : BlobWatcher.listBlobFiles(node.getDataDirectory())) {
      try {
        long length = Files.size(file) - BLOB_TAIL_BYTES;
        for (int i = 0; i < FLIPS_PER_BLOB && length > 0; i++) {
          flips.add(flipBit(file, random.nextLong(length), random));
        }
      } catch (NoSuchFileException _) {
        // The blob has been reclaimed.
      }
    }
    return flips;
  }

  /** Flips a bit in any one file of a stopped coordinator, and returns its path. */
  static Path corruptMetadata(LocalNode node, RandomGenerator random) throws IOException {
    List<Path> files;
    try (Stream<Path> paths = Files.walk(node.getDataDirectory())) {
      files =
          paths
              .filter(path -> Files.isRegularFile(path) && path.toFile().length() > 0)
              .filter(path -> !path.startsWith(node.getDataDirectory().resolve("damaged")))
              .sorted()
              .toList();
    }
    Path file = files.get(random.nextInt(files.size()));
    return flipBit(file, random.nextLong(Files.size(file)), random).file();
  }

  private static BitFlip flipBit(Path file, long offset, RandomGenerator random)
      throws IOException {
    try (FileChannel channel = openFile(file)) {
      int original = readByte(channel, offset);
      int flipped = original ^ (1 << random.nextInt(Byte.SIZE));
      writeByte(channel, offset, flipped);
      return new BitFlip(file, offset, original, flipped);
    }
  }

  private static FileChannel openFile(Path file) throws IOException {
    return FileChannel.open(
        file, StandardOpenOption.READ, StandardOpenOption.WRITE, StandardOpenOption.DSYNC);
  }

  private static int readByte(FileChannel channel, long offset) throws IOException {
    ByteBuffer value = ByteBuffer.allocate(1);
    return channel.read(value, offset) == 1 ? Byte.toUnsignedInt(value.get(0)) : -1;
  }

  private static void writeByte(FileChannel channel, long offset, int value) throws IOException {
    channel.write(ByteBuffer.wrap(new byte[] {(byte) value}), offset);
  }

  private static Path getSnapshotPath(LocalNode node) {
    return node.getDataDirectory().resolveSibling("snapshot");
  }
}
