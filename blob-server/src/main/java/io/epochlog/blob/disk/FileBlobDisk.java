package io.epochlog.blob.disk;

import com.google.common.primitives.Longs;
import io.epochlog.blob.disk.BlobFiles.Extent;
import io.epochlog.blob.disk.BlobFiles.StoredBlob;
import io.epochlog.blob.disk.BlobFiles.Writer;
import io.epochlog.core.frame.CorruptDataException;
import io.epochlog.core.id.BlobId;
import io.epochlog.core.storage.DataDirectory;
import io.epochlog.core.storage.DurableFiles;
import io.epochlog.core.storage.RedundantFile;
import io.epochlog.rpc.proto.CheckpointWatermark;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps each blob in the file {@code blobs/<id>.blob}, which holds its frames and nothing else. */
public final class FileBlobDisk implements BlobDisk {
  private static final Logger LOG = LoggerFactory.getLogger(FileBlobDisk.class);
  private static final String BLOB_SUFFIX = ".blob";
  private static final String REPLACEMENT_SUFFIX = ".repair";

  /** Java exposes no errno, so a failed write with less space than this counts as a full disk. */
  private static final long FULL_DISK_FREE_BYTES = 1 << 20;

  private static final long DELETE_STEP_BYTES = 4 << 20;

  private final String diskId;
  private final Path blobDirectory;
  private final FileStore fileStore;
  private final RedundantFile metadataIdFile;
  private final Path checkpointWatermarkFile;
  private final FileAccess access;
  private final MaintenancePause deletionPause;
  private volatile @Nullable IOException directorySyncFailure;

  /**
   * Opens the blobs of {@code directory}.
   *
   * @param directIo whether to bypass the page cache where the file system allows it
   */
  public FileBlobDisk(DataDirectory directory, boolean directIo) throws IOException {
    diskId = directory.getDiskId();
    blobDirectory = directory.getPath().resolve("blobs");
    metadataIdFile = new RedundantFile(directory.getPath().resolve("metadata-id"));
    checkpointWatermarkFile = directory.getPath().resolve("checkpoint-mark");
    DurableFiles.createDirectories(blobDirectory);
    fileStore = Files.getFileStore(blobDirectory);
    access = directIo ? selectAccess(blobDirectory) : new BufferedFileAccess();
    deletionPause = new MaintenancePause(System.nanoTime());
  }

  private FileBlobDisk(FileBlobDisk parent, String directoryName) throws IOException {
    diskId = parent.diskId;
    blobDirectory = parent.blobDirectory.resolveSibling(directoryName);
    metadataIdFile = parent.metadataIdFile;
    checkpointWatermarkFile = parent.checkpointWatermarkFile;
    DurableFiles.createDirectories(blobDirectory);
    fileStore = parent.fileStore;
    access = parent.access;
    deletionPause = parent.deletionPause;
  }

  @Override
  public BlobFiles getRunFiles() throws IOException {
    return new FileBlobDisk(this, "runs");
  }

  @Override
  public String getDiskId() {
    return diskId;
  }

  @Override
  public List<StoredBlob> loadBlobs() throws IOException {
    List<StoredBlob> blobs = new ArrayList<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(blobDirectory)) {
      for (Path file : files) {
        String name = file.getFileName().toString();
        BlobId id = parseBlobId(name);
        if (id != null) {
          long size = Files.size(file);
          blobs.add(new StoredBlob(id, size, size % DirectFileAccess.BLOCK_BYTES == 0));
        } else if (name.endsWith(REPLACEMENT_SUFFIX)) {
          Files.delete(file);
        }
      }
    }
    // The previous process may have died between a rename and its directory fsync.
    syncDirectory();
    return blobs;
  }

  @Override
  public Writer createBlob(BlobId id) throws IOException {
    return createFile(getBlobPath(id));
  }

  @Override
  public Writer reopenBlob(BlobId id, long length) throws IOException {
    return new SpaceCheckingWriter(access.openWriter(getBlobPath(id), length));
  }

  @Override
  public void readExtents(BlobId id, List<Extent> extents, ByteBuffer destination)
      throws IOException {
    Path file = getBlobPath(id);
    try {
      access.readExtents(file, extents, destination);
    } catch (EOFException failure) {
      // A deletion shrinks the file under its readers.
      throw Files.exists(file) ? failure : new NoSuchFileException(file.toString());
    }
  }

  @Override
  public Writer createReplacement(BlobId id) throws IOException {
    deleteReplacement(id);
    return createFile(getReplacementPath(id));
  }

  @Override
  public void commitReplacement(BlobId id) throws IOException {
    Files.move(getReplacementPath(id), getBlobPath(id), StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void deleteReplacement(BlobId id) throws IOException {
    Files.deleteIfExists(getReplacementPath(id));
  }

  @Override
  public void truncateBlob(BlobId id, long length) throws IOException {
    try (FileChannel channel = FileChannel.open(getBlobPath(id), StandardOpenOption.WRITE)) {
      shrinkFile(channel, length);
      channel.truncate(length);
    }
  }

  @Override
  public void deleteBlob(BlobId id) throws IOException {
    Path file = getBlobPath(id);
    if (!Files.exists(file)) {
      return;
    }
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      Files.delete(file);
      shrinkFile(channel, 0);
    }
  }

  /**
   * Frees all but the last step above {@code minLength}, one step at a time, because freeing many
   * blocks at once stalls the fsyncs of others.
   */
  private void shrinkFile(FileChannel channel, long minLength) throws IOException {
    // A size inside a block would make the file system read that block and zero its end.
    for (long step = (channel.size() - 1) / DELETE_STEP_BYTES;
        step > minLength / DELETE_STEP_BYTES;
        step--) {
      LockSupport.parkNanos(deletionPause.getRemainingNanos(System.nanoTime()));
      channel.truncate(step * DELETE_STEP_BYTES);
    }
  }

  @Override
  public void announceBarrier(Duration delay) {
    deletionPause.scheduleAround(System.nanoTime() + delay.toNanos());
  }

  /** After a failure the kernel may have dropped entries, so no later success proves anything. */
  @Override
  public void syncDirectory() throws IOException {
    try (FileChannel channel = FileChannel.open(blobDirectory)) {
      try {
        channel.force(true);
      } catch (IOException failure) {
        directorySyncFailure = failure;
      }
    }
    IOException failure = directorySyncFailure;
    if (failure != null) {
      throw new IOException(
          "fsync of %s failed (%s); check the disk and restart the node"
              .formatted(blobDirectory, failure.getMessage()),
          failure);
    }
  }

  @Override
  public long getFreeBytes() throws IOException {
    return fileStore.getUsableSpace();
  }

  @Override
  public Optional<String> loadMetadataId() throws IOException {
    return metadataIdFile.readValues().map(List::getFirst);
  }

  @Override
  public void storeMetadataId(String metadataId) throws IOException {
    metadataIdFile.writeValues(List.of(metadataId));
  }

  @Override
  public Optional<CheckpointWatermark> loadCheckpointWatermark() throws IOException {
    try {
      List<String> values = DurableFiles.readValues(checkpointWatermarkFile);
      return Optional.of(
          CheckpointWatermark.newBuilder()
              .setLogId(values.get(0))
              .setEpoch(Long.parseLong(values.get(1)))
              .setHistoryId(Long.parseLong(values.get(2)))
              .setLogIndex(Long.parseLong(values.get(3)))
              // Releases before 0.5.0 store four values.
              .setFingerprint(values.size() > 4 ? Long.parseLong(values.get(4)) : 0)
              .setVerifiedCommandCount(values.size() > 5 ? Long.parseLong(values.get(5)) : 0)
              .build());
    } catch (NoSuchFileException | CorruptDataException unusable) {
      return Optional.empty();
    }
  }

  @Override
  public void storeCheckpointWatermark(CheckpointWatermark watermark) throws IOException {
    DurableFiles.writeValues(
        checkpointWatermarkFile,
        List.of(
            watermark.getLogId(),
            Long.toString(watermark.getEpoch()),
            Long.toString(watermark.getHistoryId()),
            Long.toString(watermark.getLogIndex()),
            Long.toString(watermark.getFingerprint()),
            Long.toString(watermark.getVerifiedCommandCount())));
  }

  private Writer createFile(Path file) throws IOException {
    try {
      Files.createFile(file);
    } catch (IOException failure) {
      throw classifyFailure(failure);
    }
    return new SpaceCheckingWriter(access.openWriter(file, 0));
  }

  private IOException classifyFailure(IOException failure) throws IOException {
    String message = String.valueOf(failure.getMessage());
    return message.contains("No space left") || getFreeBytes() < FULL_DISK_FREE_BYTES
        ? new DiskFullException(message)
        : failure;
  }

  private Path getBlobPath(BlobId id) {
    return blobDirectory.resolve(id + BLOB_SUFFIX);
  }

  private Path getReplacementPath(BlobId id) {
    return blobDirectory.resolve(id + REPLACEMENT_SUFFIX);
  }

  private static @Nullable BlobId parseBlobId(String fileName) {
    Long value =
        fileName.endsWith(BLOB_SUFFIX)
            ? Longs.tryParse(fileName.substring(0, fileName.length() - BLOB_SUFFIX.length()))
            : null;
    return value == null ? null : new BlobId(value);
  }

  /** Tries a direct write and read, because support and alignment differ by file system. */
  private static FileAccess selectAccess(Path directory) throws IOException {
    Path probe = directory.resolve("direct-io-probe");
    try {
      FileAccess direct = new DirectFileAccess();
      Files.write(probe, new byte[0]);
      try (Writer writer = direct.openWriter(probe, 0)) {
        writer.appendBuffers(List.of(ByteBuffer.allocate(1)));
      }
      direct.readExtents(probe, List.of(new Extent(0, 1)), ByteBuffer.allocate(1));
      return direct;
    } catch (IOException | ReflectiveOperationException | UnsupportedOperationException failure) {
      LOG.info(
          "using buffered I/O, because direct I/O failed in {}: {}", directory, failure.toString());
      return new BufferedFileAccess();
    } finally {
      Files.deleteIfExists(probe);
    }
  }

  /** Tells a full disk from a broken one. */
  private final class SpaceCheckingWriter implements Writer {
    private final Writer delegate;

    SpaceCheckingWriter(Writer delegate) {
      this.delegate = delegate;
    }

    @Override
    public void appendBuffers(List<ByteBuffer> buffers) throws IOException {
      try {
        delegate.appendBuffers(buffers);
      } catch (IOException failure) {
        throw classifyFailure(failure);
      }
    }

    @Override
    public void syncData() throws IOException {
      try {
        delegate.syncData();
      } catch (IOException failure) {
        throw classifyFailure(failure);
      }
    }

    @Override
    public void close() throws IOException {
      delegate.close();
    }
  }
}
