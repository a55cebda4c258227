package io.epochlog.connector.flink.source;

import io.epochlog.connector.flink.LogAddress;
import java.util.List;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.connector.source.Boundedness;
import org.apache.flink.api.connector.source.Source;
import org.apache.flink.api.connector.source.SourceReader;
import org.apache.flink.api.connector.source.SourceReaderContext;
import org.apache.flink.api.connector.source.SplitEnumerator;
import org.apache.flink.api.connector.source.SplitEnumeratorContext;
import org.apache.flink.api.java.typeutils.ResultTypeQueryable;
import org.apache.flink.core.io.SimpleVersionedSerializer;
import org.jspecify.annotations.Nullable;

/**
 * Reads a job's consumer, exactly once and in order within each vnode. Each completed checkpoint
 * commits the epochs that it covers.
 */
public final class EpochlogSource<T>
    implements Source<T, ReadProgress, ProgressList>, ResultTypeQueryable<T> {
  private static final long serialVersionUID = 1L;

  private final LogAddress address;
  private final String consumerName;
  private final TypeInformation<T> type;
  private final RowReader<T> rowReader;
  private final @Nullable UpdateResolver<T> resolver;

  /**
   * Creates a source.
   *
   * @param configFile the path of the cluster's {@code consumer.yaml} on every task manager
   */
  public EpochlogSource(
      String configFile,
      String jobName,
      String consumerName,
      TypeInformation<T> type,
      RowReader<T> rowReader) {
    this(new LogAddress(configFile, jobName), consumerName, type, rowReader, null);
  }

  private EpochlogSource(
      LogAddress address,
      String consumerName,
      TypeInformation<T> type,
      RowReader<T> rowReader,
      @Nullable UpdateResolver<T> resolver) {
    this.address = address;
    this.consumerName = consumerName;
    this.type = type;
    this.rowReader = rowReader;
    this.resolver = resolver;
  }

  /** Returns a source for a Flink table with a key, which must not get half of an update. */
  public EpochlogSource<T> withUpdateResolver(UpdateResolver<T> newResolver) {
    return new EpochlogSource<>(address, consumerName, type, rowReader, newResolver);
  }

  @Override
  public Boundedness getBoundedness() {
    return Boundedness.CONTINUOUS_UNBOUNDED;
  }

  @Override
  public TypeInformation<T> getProducedType() {
    return type;
  }

  @Override
  public SourceReader<T, ReadProgress> createReader(SourceReaderContext context) {
    return new SubtaskReader<>(
        context,
        address
            .createReaderConfig(consumerName)
            .withPart(context.getIndexOfSubtask(), context.currentParallelism()),
        rowReader,
        resolver);
  }

  @Override
  public SplitEnumerator<ReadProgress, ProgressList> createEnumerator(
      SplitEnumeratorContext<ReadProgress> context) {
    return new ProgressEnumerator(context, List.of());
  }

  @Override
  public SplitEnumerator<ReadProgress, ProgressList> restoreEnumerator(
      SplitEnumeratorContext<ReadProgress> context, ProgressList stored) {
    return new ProgressEnumerator(context, stored.entries());
  }

  @Override
  public SimpleVersionedSerializer<ReadProgress> getSplitSerializer() {
    return ProgressList.ENTRY_SERIALIZER;
  }

  @Override
  public SimpleVersionedSerializer<ProgressList> getEnumeratorCheckpointSerializer() {
    return ProgressList.SERIALIZER;
  }
}
