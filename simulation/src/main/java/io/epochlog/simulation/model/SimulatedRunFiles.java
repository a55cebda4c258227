package io.epochlog.simulation.model;

import io.epochlog.blob.disk.BlobFiles;
import io.epochlog.blob.disk.DiskFullException;
import io.epochlog.core.id.BlobId;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/** The runs on a {@link SimulatedDisk}. None is synced, so a power loss may damage any. */
public final class SimulatedRunFiles implements BlobFiles {
  private final World world;
  private final LongSupplier freeBytes;
  private final SortedMap<Long, SimulatedFile> files = new TreeMap<>();

  SimulatedRunFiles(World world, LongSupplier freeBytes) {
    this.world = world;
    this.freeBytes = freeBytes;
  }

  public long getUsedBytes() {
    return files.values().stream().mapToLong(SimulatedFile::getLength).sum();
  }

  /** Deletes the files, also under a running node. */
  public void deleteAll() {
    files.clear();
  }

  /** Changes one byte of a random run. */
  public void corruptRun() {
    if (!files.isEmpty()) {
      world.getDraws().drawElement(List.copyOf(files.values())).corruptByte(world.getDraws());
    }
  }

  void losePower() {
    files.values().stream()
        .filter(file -> file.getLength() > 0)
        .forEach(file -> file.loseUnsyncedBytes(world.getDraws()));
  }

  @Override
  public List<StoredBlob> loadBlobs() {
    return files.entrySet().stream()
        .map(file -> new StoredBlob(new BlobId(file.getKey()), file.getValue().getLength(), false))
        .toList();
  }

  @Override
  public Writer createBlob(BlobId id) throws IOException {
    files.put(id.value(), new SimulatedFile());
    return reopenBlob(id, 0);
  }

  @Override
  public Writer reopenBlob(BlobId id, long length) throws IOException {
    SimulatedFile file = getFile(id);
    return new Writer() {
      @Override
      public void appendBuffers(List<ByteBuffer> buffers) throws DiskFullException {
        for (ByteBuffer buffer : buffers) {
          if (buffer.remaining() > freeBytes.getAsLong()) {
            throw new DiskFullException(SimulatedSource.INJECTED_FAULT);
          }
          file.appendBytes(buffer, buffer.remaining());
        }
      }

      @Override
      public void syncData() {
        throw new IllegalStateException("run " + id + " was synced");
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public void readExtents(BlobId id, List<Extent> extents, ByteBuffer destination)
      throws IOException {
    SimulatedFile file = getFile(id);
    for (Extent extent : extents) {
      if (extent.getEnd() > file.getLength()) {
        throw new EOFException("run " + id + " ends at " + file.getLength());
      }
      file.readBytes(extent.offset(), extent.length(), destination);
    }
  }

  @Override
  public void deleteBlob(BlobId id) {
    files.remove(id.value());
  }

  private SimulatedFile getFile(BlobId id) throws NoSuchFileException {
    SimulatedFile file = files.get(id.value());
    if (file == null) {
      throw new NoSuchFileException("run " + id);
    }
    return file;
  }
}
