package io.epochlog.coordinator.state;

import static io.epochlog.coordinator.state.CheckpointChunk.packRecords;
import static io.epochlog.coordinator.state.CheckpointChunk.unpackRecords;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.epochlog.coordinator.proto.LogRecord;
import io.epochlog.coordinator.proto.RecordCompletion;
import io.epochlog.core.id.Epoch;
import io.epochlog.rpc.proto.CheckpointRecord;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedCollection;
import java.util.function.ToLongFunction;

/**
 * The most recent completed checkpoints of a log. The newest are objects, and the others are packed
 * into immutable chunks. Epochs alone decide where a chunk ends, so all members have equal chunks.
 */
public final class CheckpointHistory {
  /** The number of checkpoints that are kept. */
  public static final int CAPACITY = 10_000;

  private static final int EPOCHS_PER_CHUNK = 64;
  private static final int CHUNK_OVERHEAD_BYTES = 96;

  private final List<CheckpointChunk> chunks = new ArrayList<>();
  private final List<CheckpointRecord> recentRecords = new ArrayList<>();

  /** The records below this index are evicted, although the first chunk may still hold them. */
  private long firstIndex;

  private long firstRecentIndex;
  private long chunkBytes;

  CheckpointHistory(LogRecord stored) {
    for (ByteString bytes : stored.getPackedHistoryList()) {
      List<CheckpointRecord> records = unpackRecords(bytes);
      addChunk(packRecords(firstRecentIndex, records));
      firstRecentIndex += records.size();
    }
    stored.getHistoryList().forEach(this::addRecord);
  }

  /** Returns a record with only the history. It shares the chunks, so it is cheap to create. */
  LogRecord toRecord() {
    LogRecord.Builder record = LogRecord.newBuilder().addAllHistory(recentRecords);
    for (CheckpointChunk chunk : chunks) {
      record.addPackedHistory(removeEvictedRecords(chunk).bytes());
    }
    return record.build();
  }

  /** Converts the result of {@link #toRecord} to the format of feature levels 0.4 and 0.5. */
  static LogRecord decompressHistory(LogRecord compressed) {
    LogRecord.Builder record = compressed.toBuilder().clearPackedHistory();
    for (ByteString bytes : compressed.getPackedHistoryList()) {
      record.addPackedHistory(CheckpointChunk.parseChunk(bytes).toByteString());
    }
    return record.build();
  }

  /** Converts the result of {@link #toRecord} to the format of feature levels below 0.4. */
  static LogRecord unpackHistory(LogRecord packed) {
    LogRecord.Builder record = LogRecord.newBuilder();
    packed.getPackedHistoryList().forEach(bytes -> record.addAllHistory(unpackRecords(bytes)));
    return record.addAllHistory(packed.getHistoryList()).build();
  }

  /** Returns the checkpoints after {@code epoch}, oldest first, valid until the history changes. */
  public SequencedCollection<CheckpointRecord> getRecordsAfter(Epoch epoch) {
    return new RecordView(findIndexAfter(epoch.value()));
  }

  /** Returns the last checkpoint, if there is one. */
  public Optional<CheckpointRecord> findLastRecord() {
    return recentRecords.isEmpty() ? Optional.empty() : Optional.of(recentRecords.getLast());
  }

  /** Returns the epoch before the oldest of the history if none of those has rows. */
  public long findLastEpochWithRows(Epoch committedEpoch) {
    long epoch = committedEpoch.value();
    for (CheckpointRecord record : getRecordsAfter(new Epoch(0)).reversed()) {
      if (record.getRowCount() > 0) {
        break;
      }
      epoch = record.getEpoch() - 1;
    }
    return epoch;
  }

  /** Returns whether the checkpoint that follows {@code epoch} may have been evicted. */
  public boolean isEvictedAfter(Epoch epoch) {
    return getRecordCount() == CAPACITY && findIndexAfter(epoch.value() + 1) == firstIndex;
  }

  /** Returns a hash that tells {@code checkpoint} from another history's of the same epoch. */
  public static long computeFingerprint(CheckpointRecord checkpoint) {
    return Hashing.farmHashFingerprint64()
        .newHasher()
        .putLong(checkpoint.getEpoch())
        .putLong(checkpoint.getGeneration())
        .putLong(checkpoint.getDueAtMs())
        .putLong(checkpoint.getRowCount())
        .putLong(checkpoint.getStoredBytes())
        .putLong(checkpoint.getDigest())
        .hash()
        .asLong();
  }

  /** Returns whether the log has never had the checkpoint of {@code epoch} with that hash. */
  public boolean lacksCheckpoint(long epoch, long fingerprint) {
    return findIndexAfter(epoch - 1) == getEndIndex()
        || findFingerprint(epoch).orElse(fingerprint) != fingerprint;
  }

  /**
   * Returns the hash of the checkpoint of {@code epoch}, or 0 if the log has skipped that epoch.
   * There is none beyond the last checkpoint, or after an eviction.
   */
  public OptionalLong findFingerprint(long epoch) {
    long index = findIndexAfter(epoch - 1);
    if (index == getEndIndex()) {
      return OptionalLong.empty();
    }
    CheckpointRecord found = new RecordView(index).getFirst();
    if (found.getEpoch() == epoch) {
      return OptionalLong.of(computeFingerprint(found));
    }
    boolean isEvicted = index == firstIndex && getRecordCount() == CAPACITY;
    return isEvicted ? OptionalLong.empty() : OptionalLong.of(0);
  }

  int getRecordCount() {
    return (int) (getEndIndex() - firstIndex);
  }

  /** Returns the heap of the chunks. Snapshots share them with the state. */
  long estimatePackedBytes() {
    return chunkBytes + (long) chunks.size() * CHUNK_OVERHEAD_BYTES;
  }

  private void addChunk(CheckpointChunk chunk) {
    chunks.add(chunk);
    chunkBytes += chunk.bytes().size();
  }

  void addRecord(CheckpointRecord checkpoint) {
    recentRecords.add(checkpoint);
    while (getChunkNumber(recentRecords.getFirst()) < getChunkNumber(checkpoint) - 1) {
      int count =
          countThrough(
              recentRecords,
              CheckpointHistory::getChunkNumber,
              getChunkNumber(recentRecords.getFirst()));
      List<CheckpointRecord> oldest = recentRecords.subList(0, count);
      addChunk(packRecords(firstRecentIndex, oldest));
      firstRecentIndex += count;
      oldest.clear();
    }
    firstIndex = Math.max(firstIndex, getEndIndex() - CAPACITY);
    if (chunks.size() > 1 && chunks.get(1).firstIndex() <= firstIndex) {
      chunkBytes -= chunks.removeFirst().bytes().size();
    }
  }

  void recordCompletion(RecordCompletion completion) {
    int chunkIndex = countThrough(chunks, CheckpointChunk::lastEpoch, completion.getEpoch() - 1);
    if (chunkIndex == chunks.size()) {
      setCompletionTime(recentRecords, completion);
    } else {
      CheckpointChunk chunk = chunks.get(chunkIndex);
      List<CheckpointRecord> records = unpackRecords(chunk.bytes());
      setCompletionTime(records, completion);
      CheckpointChunk completed = packRecords(chunk.firstIndex(), records);
      chunks.set(chunkIndex, completed);
      chunkBytes += completed.bytes().size() - chunk.bytes().size();
    }
  }

  private static void setCompletionTime(
      List<CheckpointRecord> records, RecordCompletion completion) {
    int index = countThrough(records, CheckpointRecord::getEpoch, completion.getEpoch()) - 1;
    if (index >= 0 && records.get(index).getEpoch() == completion.getEpoch()) {
      records.set(
          index,
          records.get(index).toBuilder().setCompletedAtMs(completion.getCompletedAtMs()).build());
    }
  }

  private CheckpointChunk removeEvictedRecords(CheckpointChunk chunk) {
    if (chunk.firstIndex() >= firstIndex) {
      return chunk;
    }
    List<CheckpointRecord> records = unpackRecords(chunk.bytes());
    return packRecords(
        firstIndex, records.subList((int) (firstIndex - chunk.firstIndex()), records.size()));
  }

  private long getEndIndex() {
    return firstRecentIndex + recentRecords.size();
  }

  private long findIndexAfter(long epoch) {
    if (epoch <= 0) {
      return firstIndex;
    }
    int chunkIndex = countThrough(chunks, CheckpointChunk::lastEpoch, epoch);
    if (chunkIndex == chunks.size()) {
      return firstRecentIndex + countThrough(recentRecords, CheckpointRecord::getEpoch, epoch);
    }
    CheckpointChunk chunk = chunks.get(chunkIndex);
    return Math.max(
        firstIndex,
        chunk.firstIndex()
            + countThrough(unpackRecords(chunk.bytes()), CheckpointRecord::getEpoch, epoch));
  }

  private static long getChunkNumber(CheckpointRecord record) {
    return record.getEpoch() / EPOCHS_PER_CHUNK;
  }

  /** Counts the elements whose {@code key}, by which they are sorted, is at most {@code maxKey}. */
  private static <T> int countThrough(List<T> elements, ToLongFunction<T> key, long maxKey) {
    int low = 0;
    int high = elements.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (key.applyAsLong(elements.get(middle)) <= maxKey) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** The records from {@code startIndex} on. It unpacks one chunk at a time. */
  private final class RecordView extends AbstractList<CheckpointRecord> {
    private final long startIndex;
    private List<CheckpointRecord> unpackedRecords = List.of();
    private long firstUnpackedIndex;

    RecordView(long startIndex) {
      this.startIndex = startIndex;
    }

    @Override
    public int size() {
      return (int) (getEndIndex() - startIndex);
    }

    @Override
    public CheckpointRecord get(int offset) {
      long index = startIndex + Objects.checkIndex(offset, size());
      if (index >= firstRecentIndex) {
        return recentRecords.get((int) (index - firstRecentIndex));
      }
      if (index < firstUnpackedIndex || index >= firstUnpackedIndex + unpackedRecords.size()) {
        CheckpointChunk chunk =
            chunks.get(countThrough(chunks, CheckpointChunk::firstIndex, index) - 1);
        unpackedRecords = unpackRecords(chunk.bytes());
        firstUnpackedIndex = chunk.firstIndex();
      }
      return unpackedRecords.get((int) (index - firstUnpackedIndex));
    }
  }
}
