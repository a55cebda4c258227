package io.epochlog.simulation.model;

import io.epochlog.blob.disk.BlobDisk;
import io.epochlog.blob.disk.BlobFiles.Extent;
import io.epochlog.blob.disk.BlobFiles.StoredBlob;
import io.epochlog.blob.disk.BlobFiles.Writer;
import io.epochlog.blob.disk.DiskFullException;
import io.epochlog.core.id.BlobId;
import io.epochlog.rpc.proto.CheckpointWatermark;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A disk whose syncs take time and complete in order. A power loss undoes a random part of what has
 * not been synced. The methods that replace contents require a stopped node.
 */
public final class SimulatedDisk implements BlobDisk {
  public static final long LARGE_CAPACITY_BYTES = 1L << 30;

  /** A directory change, made once the syncs before it had returned. A null file is a deletion. */
  private record DirectoryChange(long blobId, @Nullable SimulatedFile file, long madeAtNanos) {}

  private final World world;
  private final Draws draws;
  private final String nodeId;
  private final SortedMap<Long, SimulatedFile> files = new TreeMap<>();
  private final SortedMap<Long, SimulatedFile> durableFiles = new TreeMap<>();
  private final ArrayDeque<DirectoryChange> unsyncedChanges = new ArrayDeque<>();
  private final Map<Long, SimulatedFile> replacements = new HashMap<>();
  private final Map<Long, Integer> highestDurableLengths = new HashMap<>();
  private final Set<Long> deletedBlobIds = new HashSet<>();
  private final SimulatedRunFiles runFiles;
  private SortedMap<Long, SimulatedFile> backup = new TreeMap<>();
  private @Nullable String metadataId;
  private Optional<CheckpointWatermark> checkpointWatermark = Optional.empty();
  private int formatCount;
  private int powerLossCount;
  private long busyUntilNanos;
  private long capacityBytes = LARGE_CAPACITY_BYTES;
  private int maxSyncMillis = 2;
  private Duration syncDelay = Duration.ZERO;
  private boolean failing;
  private boolean failsNextSync;

  SimulatedDisk(World world, String nodeId) {
    this.world = world;
    this.draws = world.getDraws();
    this.nodeId = nodeId;
    runFiles = new SimulatedRunFiles(world, this::getFreeBytes);
  }

  public String getNodeId() {
    return nodeId;
  }

  public void setCapacityBytes(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  public void setMaxSyncMillis(int maxSyncMillis) {
    this.maxSyncMillis = maxSyncMillis;
  }

  /** Sets the time that each sync takes in addition to its random duration. */
  public void setSyncDelay(Duration syncDelay) {
    this.syncDelay = syncDelay;
  }

  /** Makes syncs of data fail with an I/O error. */
  public void setFailing(boolean failing) {
    this.failing = failing;
  }

  /** Makes one fsync of a blob fail. */
  public void failNextSync() {
    failsNextSync = true;
  }

  public long getUsedBytes() {
    return files.values().stream().mapToLong(SimulatedFile::getLength).sum();
  }

  public Set<Long> getBlobIds() {
    return files.keySet();
  }

  /** Returns the most bytes of a blob that were ever durable here, whatever happened afterwards. */
  public long getHighestDurableLength(long blobId) {
    return highestDurableLengths.getOrDefault(blobId, 0);
  }

  /**
   * Returns whether the node has deleted its replica, and has neither copied nor found it since.
   */
  public boolean hasDeletedReplica(long blobId) {
    return deletedBlobIds.contains(blobId);
  }

  /** Returns whether the first {@code length} bytes of a blob are present and undamaged. */
  public boolean hasIntactReplica(long blobId, long length) {
    SimulatedFile file = files.get(blobId);
    return file != null && file.isIntact(0, length);
  }

  /** Drops what a power loss may drop. */
  public void losePower() {
    powerLossCount++;
    runFiles.losePower();
    long nowNanos = world.getCluster().getNanoTime();
    busyUntilNanos = nowNanos;
    for (DirectoryChange change : unsyncedChanges) {
      if (change.madeAtNanos <= nowNanos && draws.drawChance(0.5)) {
        applyChange(change, durableFiles);
        recordDurableLength(change.blobId);
      }
    }
    for (SimulatedFile file : durableFiles.values()) {
      if (file.getSyncedLength() < file.getLength()) {
        world.recordCoverage(Coverage.UNSYNCED_BYTES_LOST);
        file.loseUnsyncedBytes(draws);
      }
    }
    unsyncedChanges.clear();
    files.clear();
    files.putAll(durableFiles);
    deletedBlobIds.removeAll(files.keySet());
  }

  /** Replaces the disk with an empty one. */
  public void wipeDisk() {
    formatCount++;
    runFiles.deleteAll();
    metadataId = null;
    checkpointWatermark = Optional.empty();
    backup = new TreeMap<>();
    restoreBackup();
  }

  /** Records the durable contents for {@link #restoreBackup}. */
  public void takeBackup() {
    backup = new TreeMap<>();
    durableFiles.forEach((blobId, file) -> backup.put(blobId, file.copyDurableBytes()));
  }

  /** Returns to the last backup, with the same disk id. */
  public void restoreBackup() {
    unsyncedChanges.clear();
    durableFiles.clear();
    backup.forEach((blobId, file) -> durableFiles.put(blobId, file.copyDurableBytes()));
    losePower();
  }

  /** Changes one byte of a random blob. */
  public void corruptBlob() {
    runFiles.corruptRun();
    if (!files.isEmpty()) {
      draws.drawElement(List.copyOf(files.values())).corruptByte(draws);
    }
  }

  @Override
  public SimulatedRunFiles getRunFiles() {
    return runFiles;
  }

  @Override
  public String getDiskId() {
    return nodeId + "-disk-" + formatCount;
  }

  @Override
  public List<StoredBlob> loadBlobs() {
    replacements.clear();
    makeDurable(List.copyOf(unsyncedChanges));
    return files.entrySet().stream()
        .map(
            entry ->
                new StoredBlob(
                    new BlobId(entry.getKey()),
                    entry.getValue().getLength(),
                    entry.getValue().mayHavePadding()))
        .toList();
  }

  @Override
  public Writer createBlob(BlobId id) throws IOException {
    if (files.containsKey(id.value())) {
      throw new FileAlreadyExistsException("blob " + id);
    }
    SimulatedFile file = new SimulatedFile();
    changeDirectory(id, file);
    return new FileWriter(id, file);
  }

  @Override
  public Writer reopenBlob(BlobId id, long length) throws IOException {
    SimulatedFile file = getFile(files, id);
    if (file.getLength() != length) {
      throw new IOException("blob " + id + " has " + file.getLength() + " bytes, not " + length);
    }
    return new FileWriter(id, file);
  }

  @Override
  public void readExtents(BlobId id, List<Extent> extents, ByteBuffer destination)
      throws IOException {
    SimulatedFile file = getFile(files, id);
    for (Extent extent : extents) {
      if (extent.getEnd() > file.getLength()) {
        throw new EOFException("blob " + id + " ends at " + file.getLength());
      }
      if (!file.isIntact(extent.offset(), extent.getEnd())) {
        world.recordCoverage(Coverage.CORRUPT_BYTES_READ);
      }
      file.readBytes(extent.offset(), extent.length(), destination);
    }
  }

  @Override
  public Writer createReplacement(BlobId id) {
    SimulatedFile file = new SimulatedFile();
    replacements.put(id.value(), file);
    return new FileWriter(id, file);
  }

  @Override
  public void commitReplacement(BlobId id) throws IOException {
    changeDirectory(id, getFile(replacements, id));
    replacements.remove(id.value());
    deletedBlobIds.remove(id.value());
    world.recordCoverage(Coverage.REPLICA_REPAIRED);
  }

  @Override
  public void deleteReplacement(BlobId id) {
    replacements.remove(id.value());
  }

  @Override
  public void truncateBlob(BlobId id, long length) throws IOException {
    world.notifyObservers(
        observer -> observer.observeReplicaTruncation(nodeId, id.value(), length));
    getFile(files, id).truncateBytes((int) length);
  }

  @Override
  public void deleteBlob(BlobId id) {
    world.notifyObservers(observer -> observer.observeReplicaDeletion(nodeId, id.value()));
    deletedBlobIds.add(id.value());
    changeDirectory(id, null);
  }

  @Override
  public void syncDirectory() {
    List<DirectoryChange> changes = List.copyOf(unsyncedChanges);
    runSync(() -> makeDurable(changes));
  }

  @Override
  public long getFreeBytes() {
    return Math.max(0, capacityBytes - getUsedBytes() - runFiles.getUsedBytes());
  }

  @Override
  public Optional<String> loadMetadataId() {
    return Optional.ofNullable(metadataId);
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
    metadataId = id;
  }

  private static SimulatedFile getFile(Map<Long, SimulatedFile> directory, BlobId id)
      throws NoSuchFileException {
    SimulatedFile file = directory.get(id.value());
    if (file == null) {
      throw new NoSuchFileException("blob " + id);
    }
    return file;
  }

  private void changeDirectory(BlobId id, @Nullable SimulatedFile file) {
    DirectoryChange change = new DirectoryChange(id.value(), file, busyUntilNanos);
    applyChange(change, files);
    unsyncedChanges.add(change);
  }

  private static void applyChange(DirectoryChange change, Map<Long, SimulatedFile> directory) {
    if (change.file == null) {
      directory.remove(change.blobId);
    } else {
      directory.put(change.blobId, change.file);
    }
  }

  private void makeDurable(List<DirectoryChange> changes) {
    while (!unsyncedChanges.isEmpty() && changes.contains(unsyncedChanges.element())) {
      DirectoryChange change = unsyncedChanges.remove();
      applyChange(change, durableFiles);
      recordDurableLength(change.blobId);
    }
  }

  private void recordDurableLength(long blobId) {
    SimulatedFile file = durableFiles.get(blobId);
    if (file != null) {
      highestDurableLengths.merge(blobId, file.getSyncedLength(), Math::max);
    }
  }

  /** Blocks the calling task. {@code effect} runs at the end, unless the power fails first. */
  private void runSync(Runnable effect) {
    long nowNanos = world.getCluster().getNanoTime();
    long syncNanos = syncDelay.toNanos() + 1000L * draws.drawMagnitude(100, 1000 * maxSyncMillis);
    busyUntilNanos = Math.max(busyUntilNanos, nowNanos + syncNanos);
    int earlierPowerLossCount = powerLossCount;
    Runnable unblock = world.getCluster().blockCurrentTask();
    world
        .getCluster()
        .schedule(
            Duration.ofNanos(busyUntilNanos - nowNanos),
            () -> {
              if (powerLossCount == earlierPowerLossCount) {
                effect.run();
              }
              unblock.run();
            });
  }

  private final class FileWriter implements Writer {
    private final BlobId id;
    private final SimulatedFile file;

    FileWriter(BlobId id, SimulatedFile file) {
      this.id = id;
      this.file = file;
    }

    @Override
    public void appendBuffers(List<ByteBuffer> buffers) throws DiskFullException {
      for (ByteBuffer buffer : buffers) {
        int byteCount = (int) Math.min(buffer.remaining(), getFreeBytes());
        file.appendBytes(buffer, byteCount);
        if (byteCount < buffer.remaining()) {
          world.recordCoverage(Coverage.DISK_FULL_ON_WRITE);
          throw new DiskFullException(SimulatedSource.INJECTED_FAULT);
        }
      }
    }

    @Override
    public void syncData() throws IOException {
      if (failing || failsNextSync) {
        failsNextSync = false;
        throw new IOException(SimulatedSource.INJECTED_FAULT);
      }
      int length = file.getLength();
      runSync(
          () -> {
            file.recordSync(length);
            recordDurableLength(id.value());
          });
    }

    @Override
    public void close() {}
  }
}
