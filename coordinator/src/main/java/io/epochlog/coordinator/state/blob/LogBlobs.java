package io.epochlog.coordinator.state.blob;

import io.epochlog.coordinator.proto.BlobRecord;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.VnodeRanges;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** The blobs of one log, ordered so that no query's work depends on the size of the backlog. */
public final class LogBlobs {
  private record Key(long lastEpoch, long blobId) implements Comparable<Key> {
    @Override
    public int compareTo(Key other) {
      return lastEpoch == other.lastEpoch
          ? Long.compare(blobId, other.blobId)
          : Long.compare(lastEpoch, other.lastEpoch);
    }
  }

  private final NavigableMap<Key, BlobRecord> blobs = new TreeMap<>();
  private final SortedSet<Long> openBlobIds = new TreeSet<>();

  /** An upper bound of the last epoch minus the first epoch of any blob. */
  private long maxEpochSpan;

  private long storedBytes;

  LogBlobs() {}

  public int getBlobCount() {
    return blobs.size();
  }

  public int getClosedBlobCount() {
    return blobs.size() - openBlobIds.size();
  }

  /** Returns the sum of the blobs' committed lengths, which include staged segments. */
  public long getStoredBytes() {
    return storedBytes;
  }

  /** Returns the blob with the lowest last epoch above {@code epoch}, if there is one. */
  public Optional<BlobRecord> findFirstBlobAfter(Epoch epoch) {
    return Optional.ofNullable(blobs.higherEntry(createKeyAfter(epoch.value())))
        .map(Map.Entry::getValue);
  }

  /** Returns the blobs with frames of {@code vnodes} in an epoch of (after, through]. */
  public List<BlobRecord> findBlobs(VnodeRange vnodes, Epoch after, Epoch through) {
    List<BlobRecord> found = new ArrayList<>();
    if (after.compareTo(through) >= 0) {
      return found;
    }
    for (BlobRecord blob :
        blobs
            .subMap(createKeyAfter(after.value()), createKeyAfter(through.value() + maxEpochSpan))
            .values()) {
      if (blob.getFirstEpoch() <= through.value()
          && vnodes.overlaps(VnodeRanges.fromMessage(blob.getVnodes()))) {
        found.add(blob);
      }
    }
    return found;
  }

  /** Returns a view of the blobs with no committed epoch above {@code epoch}, oldest first. */
  Collection<BlobRecord> getBlobsThrough(Epoch epoch) {
    return blobs.headMap(createKeyAfter(epoch.value())).values();
  }

  List<Long> copyOpenBlobIds() {
    return List.copyOf(openBlobIds);
  }

  void addBlob(BlobRecord blob) {
    indexBlob(blob);
    if (!blob.getClosed()) {
      openBlobIds.add(blob.getBlobId());
    }
  }

  void removeBlob(BlobRecord blob) {
    blobs.remove(new Key(blob.getLastEpoch(), blob.getBlobId()));
    openBlobIds.remove(blob.getBlobId());
    storedBytes -= blob.getCommittedLength();
  }

  /** Replaces a record with one of the same blob that is equally open or closed. */
  void replaceBlob(BlobRecord previous, BlobRecord next) {
    blobs.remove(new Key(previous.getLastEpoch(), previous.getBlobId()));
    storedBytes -= previous.getCommittedLength();
    indexBlob(next);
  }

  private void indexBlob(BlobRecord blob) {
    blobs.put(new Key(blob.getLastEpoch(), blob.getBlobId()), blob);
    storedBytes += blob.getCommittedLength();
    maxEpochSpan = Math.max(maxEpochSpan, blob.getLastEpoch() - blob.getFirstEpoch());
  }

  private static Key createKeyAfter(long epoch) {
    return new Key(epoch, Long.MAX_VALUE);
  }
}
