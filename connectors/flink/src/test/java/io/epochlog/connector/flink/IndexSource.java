package io.epochlog.connector.flink;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.connector.source.ReaderOutput;
import org.apache.flink.api.connector.source.SourceReader;
import org.apache.flink.api.connector.source.SourceReaderContext;
import org.apache.flink.api.connector.source.lib.NumberSequenceSource;
import org.apache.flink.api.connector.source.lib.util.IteratorSourceReader;
import org.apache.flink.core.io.InputStatus;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.util.NumberSequenceIterator;
import org.apache.flink.util.function.SerializableSupplier;

/** Emits about 5,000 consecutive indexes a second, and can become idle before a given one. */
final class IndexSource extends NumberSequenceSource {
  private static final long serialVersionUID = 1L;
  private static final long POLL_DELAY_NANOS = 150_000;
  private static final AtomicLong CHECKPOINTED_INDEX = new AtomicLong();

  private final SerializableSupplier<Long> idleIndex;

  private IndexSource(long lastIndex, SerializableSupplier<Long> idleIndex) {
    super(0, lastIndex);
    this.idleIndex = idleIndex;
  }

  /** The stream ends only if {@code idleIndex} is above {@code indexCount}. */
  static DataStream<Long> addSource(
      StreamExecutionEnvironment environment, long indexCount, long idleIndex) {
    return addSource(environment, indexCount, () -> idleIndex);
  }

  /** The stream continues once {@code idleIndex} returns a higher index. */
  static DataStream<Long> addSource(
      StreamExecutionEnvironment environment,
      long indexCount,
      SerializableSupplier<Long> idleIndex) {
    CHECKPOINTED_INDEX.set(0);
    return environment
        .fromSource(
            new IndexSource(indexCount, idleIndex), WatermarkStrategy.noWatermarks(), "indexes")
        .uid("indexes")
        .setParallelism(1)
        .filter(index -> index < indexCount)
        .setParallelism(1);
  }

  /** Returns the next index at the latest barrier. */
  static long getCheckpointedIndex() {
    return CHECKPOINTED_INDEX.get();
  }

  @Override
  public SourceReader<Long, NumberSequenceSplit> createReader(SourceReaderContext readerContext) {
    return new Reader(readerContext, idleIndex);
  }

  private static final class Reader
      extends IteratorSourceReader<Long, NumberSequenceIterator, NumberSequenceSplit> {
    private final SerializableSupplier<Long> idleIndex;

    private long firstIndex = -1;

    Reader(SourceReaderContext context, SerializableSupplier<Long> idleIndex) {
      super(context);
      this.idleIndex = idleIndex;
    }

    @Override
    public void addSplits(List<NumberSequenceSplit> splits) {
      firstIndex = splits.get(0).from();
      super.addSplits(splits);
    }

    @Override
    public InputStatus pollNext(ReaderOutput<Long> output) {
      LockSupport.parkNanos(POLL_DELAY_NANOS);
      return (iterator == null ? firstIndex : iterator.getCurrent()) == idleIndex.get()
          ? InputStatus.MORE_AVAILABLE
          : super.pollNext(output);
    }

    @Override
    public List<NumberSequenceSplit> snapshotState(long checkpointId) {
      if (iterator != null) {
        CHECKPOINTED_INDEX.set(iterator.getCurrent());
      }
      return super.snapshotState(checkpointId);
    }
  }
}
