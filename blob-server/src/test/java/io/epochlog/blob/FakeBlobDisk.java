package io.epochlog.blob;

import com.google.common.primitives.Bytes;
import io.epochlog.blob.disk.BlobDisk;
import io.epochlog.blob.disk.BlobFiles;
import io.epochlog.core.id.BlobId;
import io.epochlog.rpc.proto.CheckpointWatermark;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** A disk in memory whose operations, such as {@code "sync 1"}, can be blocked or made to fail. */
final class FakeBlobDisk implements BlobDisk {
  private final Map<BlobId, FakeFile> blobs = new ConcurrentHashMap<>();
  private final Map<BlobId, FakeFile> replacements = new ConcurrentHashMap<>();
  private final Map<String, CompletableFuture<Void>> gates = new ConcurrentHashMap<>();
  private final Map<String, IOException> failures = new ConcurrentHashMap<>();
  private final List<String> operations = new CopyOnWriteArrayList<>();
  private volatile Map<BlobId, FakeFile> durableBlobs = Map.of();
  private volatile Optional<String> metadataId = Optional.empty();
  private volatile Optional<CheckpointWatermark> checkpointWatermark = Optional.empty();
  private volatile long freeBytes = 1L << 40;

  /** Blocks {@code operation} until the returned future is completed. */
  CompletableFuture<Void> blockOperation(String operation) {
    return gates.computeIfAbsent(operation, ignored -> new CompletableFuture<>());
  }

  void failOnce(String operation, IOException failure) {
    failures.put(operation, failure);
  }

  /** Returns the operations that have started and whose name begins with {@code prefix}. */
  List<String> listOperations(String prefix) {
    return operations.stream().filter(operation -> operation.startsWith(prefix)).toList();
  }

  void setFreeBytes(long freeBytes) {
    this.freeBytes = freeBytes;
  }

  void putBlob(long id, byte[] content) {
    FakeFile file = new FakeFile(new BlobId(id));
    file.content = content.clone();
    file.durableLength = content.length;
    blobs.put(file.id, file);
  }

  void flipBit(long id, int offset) {
    blobs.get(new BlobId(id)).content[offset] ^= 1;
  }

  /** Returns the content of a blob, or null if it does not exist. */
  byte[] getContent(long id) {
    FakeFile file = blobs.get(new BlobId(id));
    return file == null ? null : file.content;
  }

  /** Returns what a power loss at this moment would leave. */
  FakeBlobDisk copyDurableState() {
    FakeBlobDisk copy = new FakeBlobDisk();
    durableBlobs.forEach(
        (id, file) -> copy.putBlob(id.value(), Arrays.copyOf(file.content, file.durableLength)));
    copy.metadataId = metadataId;
    copy.checkpointWatermark = checkpointWatermark;
    return copy;
  }

  @Override
  public BlobFiles getRunFiles() {
    return new FakeBlobDisk();
  }

  @Override
  public String getDiskId() {
    return "disk";
  }

  @Override
  public List<StoredBlob> loadBlobs() {
    durableBlobs = Map.copyOf(blobs);
    List<StoredBlob> stored = new ArrayList<>();
    blobs.forEach((id, file) -> stored.add(new StoredBlob(id, file.content.length, false)));
    return stored;
  }

  @Override
  public Writer createBlob(BlobId id) throws IOException {
    startOperation("create " + id);
    return blobs.computeIfAbsent(id, FakeFile::new);
  }

  @Override
  public Writer reopenBlob(BlobId id, long length) throws IOException {
    startOperation("reopen " + id);
    return blobs.get(id);
  }

  @Override
  public void readExtents(BlobId id, List<Extent> extents, ByteBuffer destination)
      throws IOException {
    startOperation("read " + id);
    byte[] content = getContent(id.value());
    if (content == null) {
      throw new NoSuchFileException(id.toString());
    }
    for (Extent extent : extents) {
      if (extent.getEnd() > content.length) {
        throw new EOFException(id.toString());
      }
      destination.put(content, (int) extent.offset(), extent.length());
    }
  }

  @Override
  public Writer createReplacement(BlobId id) throws IOException {
    startOperation("replace " + id);
    replacements.put(id, new FakeFile(id));
    return replacements.get(id);
  }

  @Override
  public void commitReplacement(BlobId id) throws IOException {
    startOperation("commit " + id);
    blobs.put(id, replacements.remove(id));
  }

  @Override
  public void deleteReplacement(BlobId id) throws IOException {
    startOperation("discard " + id);
    replacements.remove(id);
  }

  @Override
  public void truncateBlob(BlobId id, long length) throws IOException {
    startOperation("truncate " + id);
    FakeFile file = blobs.get(id);
    file.content = Arrays.copyOf(file.content, (int) length);
    file.durableLength = file.content.length;
  }

  @Override
  public void deleteBlob(BlobId id) throws IOException {
    startOperation("delete " + id);
    blobs.remove(id);
    startOperation("shrink " + id);
  }

  @Override
  public void syncDirectory() throws IOException {
    startOperation("directory sync");
    synchronized (this) {
      durableBlobs = Map.copyOf(blobs);
    }
  }

  @Override
  public long getFreeBytes() {
    return freeBytes;
  }

  @Override
  public Optional<String> loadMetadataId() {
    return metadataId;
  }

  @Override
  public Optional<CheckpointWatermark> loadCheckpointWatermark() {
    return checkpointWatermark;
  }

  @Override
  public void storeCheckpointWatermark(CheckpointWatermark watermark) {
    checkpointWatermark = Optional.of(watermark);
  }

  @Override
  public void storeMetadataId(String id) {
    metadataId = Optional.of(id);
  }

  private void startOperation(String operation) throws IOException {
    operations.add(operation);
    gates.getOrDefault(operation, CompletableFuture.completedFuture(null)).join();
    IOException failure = failures.remove(operation);
    if (failure != null) {
      throw failure;
    }
  }

  private final class FakeFile implements Writer {
    private final BlobId id;
    private volatile byte[] content = {};
    private volatile int durableLength;

    FakeFile(BlobId id) {
      this.id = id;
    }

    @Override
    public void appendBuffers(List<ByteBuffer> buffers) throws IOException {
      startOperation("write " + id);
      byte[] extended = content;
      for (ByteBuffer buffer : buffers) {
        byte[] bytes = new byte[buffer.remaining()];
        buffer.get(bytes);
        extended = Bytes.concat(extended, bytes);
      }
      content = extended;
    }

    @Override
    public void syncData() throws IOException {
      startOperation("sync " + id);
      durableLength = content.length;
    }

    @Override
    public void close() throws IOException {
      startOperation("close " + id);
    }
  }
}
