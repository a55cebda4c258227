package io.epochlog.coordinator.state.blob;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.TreeMultiset;
import io.epochlog.coordinator.proto.BlobRecord;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.VnodeRanges;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The blobs of one log, ordered so that no query's work depends on the size of the backlog, or on
 * the number of writers.
 */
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

  /** The same blobs, by the vnodes of their writers. */
  private final NavigableMap<VnodeRange, NavigableMap<Key, BlobRecord>> blobsByVnodes =
      new TreeMap<>(Comparator.comparingInt(VnodeRange::start).thenComparingInt(VnodeRange::end));

  private final TreeMultiset<Integer> vnodeRangeSizes = TreeMultiset.create();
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

  /**
   * Returns the blobs with frames of {@code ranges} in an epoch of (after, through], oldest first.
   */
  public Collection<BlobRecord> findBlobs(List<VnodeRange> ranges, Epoch after, Epoch through) {
    NavigableMap<Key, BlobRecord> found = new TreeMap<>();
    if (after.compareTo(through) >= 0 || blobs.isEmpty()) {
      return found.values();
    }
    Key fromKey = createKeyAfter(after.value());
    Key toKey = createKeyAfter(through.value() + maxEpochSpan);
    for (VnodeRange range : ranges) {
      int minStart = Math.max(0, range.start() - vnodeRangeSizes.elementSet().last());
      blobsByVnodes
          .subMap(new VnodeRange(minStart, minStart), new VnodeRange(range.end(), range.end()))
          .forEach(
              (vnodes, candidates) -> {
                if (vnodes.overlaps(range)) {
                  found.putAll(candidates.subMap(fromKey, toKey));
                }
              });
    }
    found.values().removeIf(blob -> blob.getFirstEpoch() > through.value());
    return found.values();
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
    removeFromIndexes(blob);
    openBlobIds.remove(blob.getBlobId());
  }

  /** Replaces a record with one of the same blob that is equally open or closed. */
  void replaceBlob(BlobRecord previous, BlobRecord next) {
    removeFromIndexes(previous);
    indexBlob(next);
  }

  private void indexBlob(BlobRecord blob) {
    Key key = new Key(blob.getLastEpoch(), blob.getBlobId());
    blobs.put(key, blob);
    blobsByVnodes
        .computeIfAbsent(
            VnodeRanges.fromMessage(blob.getVnodes()),
            vnodes -> {
              vnodeRangeSizes.add(vnodes.getSize());
              return new TreeMap<>();
            })
        .put(key, blob);
    storedBytes += blob.getCommittedLength();
    maxEpochSpan = Math.max(maxEpochSpan, blob.getLastEpoch() - blob.getFirstEpoch());
  }

  private void removeFromIndexes(BlobRecord blob) {
    Key key = new Key(blob.getLastEpoch(), blob.getBlobId());
    blobs.remove(key);
    storedBytes -= blob.getCommittedLength();
    VnodeRange vnodes = VnodeRanges.fromMessage(blob.getVnodes());
    NavigableMap<Key, BlobRecord> sameVnodes = requireNonNull(blobsByVnodes.get(vnodes));
    sameVnodes.remove(key);
    if (sameVnodes.isEmpty()) {
      blobsByVnodes.remove(vnodes);
      vnodeRangeSizes.remove(vnodes.getSize());
    }
  }

  private static Key createKeyAfter(long epoch) {
    return new Key(epoch, Long.MAX_VALUE);
  }
}
