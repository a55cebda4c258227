package io.epochlog.connector.kafka.source;

import com.google.common.collect.Maps;
import com.google.common.math.IntMath;
import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
import io.epochlog.client.connector.SourceReader;
import io.epochlog.client.connector.SplitError;
import io.epochlog.core.row.RowBatch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Reads an actor's partitions in turn. It only converts records that are already in memory. */
final class KafkaSourceReader implements SourceReader {
  /** Bounds the time of a poll among large records that yield small rows. */
  private static final long MAX_INPUT_BYTES_PER_POLL = 8 << 20;

  private final List<PartitionReader> partitions;
  private Runnable inputListener = () -> {};
  private int nextIndex;

  /** A worker's poll calls {@link #pollRows} until it appends no row, so the limit spans calls. */
  private long remainingBytes = MAX_INPUT_BYTES_PER_POLL;

  KafkaSourceReader(List<PartitionReader> partitions) {
    this.partitions = partitions;
  }

  @Override
  public void pollRows(RowBatch output, int maxRowCount, long maxBytes) {
    if (remainingBytes <= 0) {
      remainingBytes = MAX_INPUT_BYTES_PER_POLL;
      inputListener.run();
      return;
    }
    int rowCountLimit = IntMath.saturatedAdd(output.getRowCount(), maxRowCount);
    long valueBytesLimit = LongMath.saturatedAdd(output.getValueBytes(), Math.max(1, maxBytes));
    for (int count = 0;
        count < partitions.size()
            && remainingBytes > 0
            && output.getRowCount() < rowCountLimit
            && output.getValueBytes() < valueBytesLimit;
        count++) {
      remainingBytes -=
          partitions
              .get(nextIndex)
              .readRows(output, rowCountLimit, valueBytesLimit, remainingBytes, inputListener);
      nextIndex = (nextIndex + 1) % partitions.size();
    }
    if (remainingBytes <= 0) {
      inputListener.run();
    }
  }

  @Override
  public void setInputListener(Runnable listener) {
    inputListener = listener;
  }

  @Override
  public boolean hasBlockedInput() {
    return partitions.stream().anyMatch(PartitionReader::isBlocked);
  }

  @Override
  public Map<String, Long> getUnreadRowCounts() {
    Map<String, Long> counts = new HashMap<>();
    for (PartitionReader partition : partitions) {
      long count = partition.countUnreadRecords();
      if (count > 0) {
        counts.put(partition.getSplitId(), count);
      }
    }
    return counts;
  }

  @Override
  public Map<String, ByteString> getOffsets() {
    Map<String, ByteString> offsets = Maps.newLinkedHashMapWithExpectedSize(partitions.size());
    partitions.forEach(partition -> offsets.put(partition.getSplitId(), partition.getOffset()));
    return offsets;
  }

  @Override
  public int getUnfinishedSplitCount() {
    return (int) partitions.stream().filter(partition -> !partition.isFinished()).count();
  }

  @Override
  public List<SplitError> getErrors() {
    return partitions.stream()
        .map(PartitionReader::getError)
        .filter(Objects::nonNull)
        .distinct()
        .toList();
  }

  @Override
  public void close() {
    partitions.forEach(PartitionReader::closeQueue);
  }
}
