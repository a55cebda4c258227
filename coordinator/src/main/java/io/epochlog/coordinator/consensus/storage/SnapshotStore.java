package io.epochlog.coordinator.consensus.storage;

import com.google.common.io.ByteStreams;
import com.google.common.primitives.Ints;
import io.epochlog.coordinator.consensus.ReplicatedStateMachine;
import io.epochlog.core.frame.CorruptDataException;
import io.epochlog.core.storage.DurableFiles;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Optional;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.SnapshotRetentionPolicy;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.jspecify.annotations.Nullable;

/**
 * The snapshot files of a member. A file is a magic number, the format version, the term and index
 * of the last entry that it covers, the state, and the CRC32C of all that. Thread-safe.
 */
public final class SnapshotStore implements StateMachineStorage {
  private static final int MAGIC = 0x454c534e; // "ELSN"
  private static final int FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = 24;
  private static final int TRAILER_BYTES = 4;
  private static final int BUFFER_BYTES = 64 << 10;

  private final Path directory;
  private final Path temporaryFile;
  private volatile @Nullable SingleFileSnapshotInfo latest;

  /** {@code temporaryFile} is outside {@code directory}, which an installation replaces. */
  SnapshotStore(Path directory, Path temporaryFile) {
    this.directory = directory;
    this.temporaryFile = temporaryFile;
  }

  /** Returns the position of the newest file, whether or not it is intact. */
  Optional<TermIndex> findNewestFile() throws IOException {
    return RaftDirectory.listFiles(directory).stream()
        .filter(
            file ->
                SimpleStateMachineStorage.SNAPSHOT_REGEX
                    .matcher(file.getFileName().toString())
                    .matches())
        .map(file -> SimpleStateMachineStorage.getTermIndexFromSnapshotFile(file.toFile()))
        .max(Comparator.naturalOrder());
  }

  /** Makes the newest file durable and current, and deletes the others. */
  public synchronized void adoptNewestFile() throws IOException {
    TermIndex position = findNewestFile().orElse(TermIndex.INITIAL_VALUE);
    if (position.compareTo(getPosition()) <= 0) {
      return;
    }
    Path newestFile = getFile(position);
    // Ratis syncs neither an installed file nor the rename of its directory.
    DurableFiles.syncFile(newestFile);
    DurableFiles.syncDirectory(directory);
    DurableFiles.syncDirectory(directory.resolve(".."));
    latest = new SingleFileSnapshotInfo(new FileInfo(newestFile, null), position);
    for (Path file : RaftDirectory.listFiles(directory)) {
      if (!file.equals(newestFile)) {
        Files.delete(file);
      }
    }
  }

  /** Returns the last entry that the current snapshot covers. */
  public TermIndex getPosition() {
    SingleFileSnapshotInfo snapshot = latest;
    return snapshot == null ? TermIndex.INITIAL_VALUE : snapshot.getTermIndex();
  }

  public long getSizeBytes() {
    SingleFileSnapshotInfo snapshot = latest;
    return snapshot == null ? 0 : snapshot.getFile().getFileSize();
  }

  /** Writes the file that {@link #publishTemporaryFile} makes current. */
  public void writeTemporaryFile(TermIndex position, ReplicatedStateMachine.Snapshot snapshot)
      throws IOException {
    CRC32C checksum = new CRC32C();
    try (OutputStream file =
            new CheckedOutputStream(Files.newOutputStream(temporaryFile), checksum);
        DataOutputStream output =
            new DataOutputStream(new BufferedOutputStream(file, BUFFER_BYTES))) {
      output.write(encodeHeader(position));
      snapshot.writeTo(output);
      output.flush();
      output.writeInt((int) checksum.getValue());
    }
    DurableFiles.syncFile(temporaryFile);
  }

  /** Must not run during an installation. A snapshot older than the current one is dropped. */
  public synchronized void publishTemporaryFile(TermIndex position) throws IOException {
    if (position.compareTo(getPosition()) <= 0) {
      Files.delete(temporaryFile);
      return;
    }
    Files.move(temporaryFile, getFile(position), StandardCopyOption.ATOMIC_MOVE);
    adoptNewestFile();
  }

  /**
   * Reads a whole snapshot.
   *
   * @throws CorruptDataException if it is damaged
   */
  public void verifySnapshot(TermIndex position) throws IOException {
    Path file = getFile(position);
    long checkedBytes = Math.max(0, Files.size(file) - TRAILER_BYTES);
    CRC32C checksum = new CRC32C();
    try (InputStream input = Files.newInputStream(file)) {
      InputStream checked =
          new CheckedInputStream(ByteStreams.limit(input, checkedBytes), checksum);
      byte[] header = checked.readNBytes(HEADER_BYTES);
      ByteStreams.exhaust(checked);
      if (!Arrays.equals(input.readAllBytes(), Ints.toByteArray((int) checksum.getValue()))) {
        throw new CorruptDataException("snapshot " + file + " has a checksum mismatch");
      }
      if (!Arrays.equals(header, encodeHeader(position))) {
        throw new IOException(
            "snapshot %s is not in format version %d or was renamed; run the release that wrote it"
                .formatted(file, FORMAT_VERSION));
      }
    }
  }

  /** Reads the current snapshot, which cannot be replaced meanwhile. */
  public synchronized void verifyCurrentSnapshot() throws IOException {
    if (latest != null) {
      verifySnapshot(getPosition());
    }
  }

  /** Verifies a snapshot and opens the state in it. */
  public InputStream openState(TermIndex position) throws IOException {
    verifySnapshot(position);
    Path file = getFile(position);
    long stateBytes = Files.size(file) - HEADER_BYTES - TRAILER_BYTES;
    InputStream input = new BufferedInputStream(Files.newInputStream(file), BUFFER_BYTES);
    input.skipNBytes(HEADER_BYTES);
    return ByteStreams.limit(input, stateBytes);
  }

  Path getFile(TermIndex position) {
    return directory.resolve(
        SimpleStateMachineStorage.getSnapshotFileName(position.getTerm(), position.getIndex()));
  }

  private static byte[] encodeHeader(TermIndex position) {
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES).putInt(MAGIC).putInt(FORMAT_VERSION);
    return header.putLong(position.getTerm()).putLong(position.getIndex()).array();
  }

  @Override
  public @Nullable SnapshotInfo getLatestSnapshot() {
    return latest;
  }

  // RaftDirectory prepares the directory, and adoptNewestFile deletes old snapshots.

  @Override
  public void init(RaftStorage storage) {}

  @Override
  public void format() {}

  @Override
  public void cleanupOldSnapshots(SnapshotRetentionPolicy policy) {}
}
