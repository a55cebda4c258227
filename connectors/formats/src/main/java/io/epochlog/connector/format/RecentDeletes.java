package io.epochlog.connector.format;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * The log positions of one partition's last deletes that no tombstone has followed. PostgreSQL logs
 * an insert before it waits for the transaction that deletes its key, so the insert's position can
 * be the lower one.
 */
final class RecentDeletes {
  static final int MAX_KEY_COUNT = 1024;

  /** Bounds the size of each checkpoint. */
  static final int MAX_STORED_KEY_COUNT = 16;

  private final SequencedMap<Long, Long> positionsByKeyHash = new LinkedHashMap<>();
  private long lastOffset = Long.MIN_VALUE;

  void readDeletes(CodedInputStream input) throws IOException {
    for (int count = input.readInt32(); count > 0; count--) {
      positionsByKeyHash.put(input.readFixed64(), input.readInt64());
    }
  }

  void writeDeletes(CodedOutputStream output) throws IOException {
    List<Map.Entry<Long, Long>> stored =
        positionsByKeyHash.reversed().entrySet().stream().limit(MAX_STORED_KEY_COUNT).toList();
    output.writeInt32NoTag(stored.size());
    for (Map.Entry<Long, Long> entry : stored.reversed()) {
      output.writeFixed64NoTag(entry.getKey());
      output.writeInt64NoTag(entry.getValue());
    }
  }

  boolean isEmpty() {
    return positionsByKeyHash.isEmpty();
  }

  void addDelete(long keyHash, long position, long offset) {
    positionsByKeyHash.putLast(keyHash, position);
    lastOffset = offset;
    if (positionsByKeyHash.size() > MAX_KEY_COUNT) {
      positionsByKeyHash.pollFirstEntry();
    }
  }

  /** Returns the higher of {@code position} and that of the key's delete. */
  long raisePosition(long keyHash, long position) {
    return Math.max(position, positionsByKeyHash.getOrDefault(keyHash, position));
  }

  /** Returns whether the record before {@code offset} has deleted the key. */
  boolean followsDelete(long keyHash, long offset) {
    return offset == lastOffset + 1
        && !isEmpty()
        && positionsByKeyHash.lastEntry().getKey() == keyHash;
  }

  void removeDelete(long keyHash) {
    positionsByKeyHash.remove(keyHash);
  }
}
