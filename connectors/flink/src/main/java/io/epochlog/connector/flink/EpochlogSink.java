package io.epochlog.connector.flink;

import io.epochlog.client.embedded.Checkpoint;
import org.apache.flink.api.connector.sink2.Committer;
import org.apache.flink.api.connector.sink2.CommitterInitContext;
import org.apache.flink.api.connector.sink2.Sink;
import org.apache.flink.api.connector.sink2.SinkWriter;
import org.apache.flink.api.connector.sink2.SupportsCommitter;
import org.apache.flink.api.connector.sink2.WriterInitContext;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.api.java.functions.KeySelector;
import org.apache.flink.core.io.SimpleVersionedSerializer;
import org.apache.flink.streaming.api.connector.sink2.CommittableMessage;
import org.apache.flink.streaming.api.connector.sink2.CommittableMessageTypeInfo;
import org.apache.flink.streaming.api.connector.sink2.SupportsPreCommitTopology;
import org.apache.flink.streaming.api.connector.sink2.SupportsPreWriteTopology;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.SingleOutputStreamOperator;

/**
 * Writes a stream to an epochlog job with source type {@code external}. A row is saved exactly when
 * its Flink checkpoint completes, and the rows of one key reach the job's sinks in order.
 * Immutable.
 *
 * <pre>{@code
 * events.sinkTo(
 *         new EpochlogSink<Event>("/etc/epochlog/writer.yaml", "card-events", Event::cardId,
 *             (event, row) -> row.setString(0, event.cardId()).setLong(1, event.amount())))
 *     .uid("epochlog");
 * }</pre>
 */
public final class EpochlogSink<T>
    implements Sink<T>,
        SupportsPreWriteTopology<T>,
        SupportsPreCommitTopology<WriterCut, Checkpoint>,
        SupportsCommitter<Checkpoint> {
  private static final long serialVersionUID = 1L;

  private final LogAddress address;
  private final KeySelector<T, ?> keySelector;
  private final RowMapper<T> mapper;
  private final boolean inputPartitioned;
  private final boolean startWithoutState;

  /**
   * Creates a sink that partitions its input by key.
   *
   * @param configFile the path of the cluster's {@code writer.yaml} on every task manager
   * @param keySelector selects the values of the schema's key, as for {@link DataStream#keyBy}
   */
  public EpochlogSink(
      String configFile, String jobName, KeySelector<T, ?> keySelector, RowMapper<T> mapper) {
    this(new LogAddress(configFile, jobName), keySelector, mapper, false, false);
  }

  private EpochlogSink(
      LogAddress address,
      KeySelector<T, ?> keySelector,
      RowMapper<T> mapper,
      boolean inputPartitioned,
      boolean startWithoutState) {
    this.address = address;
    this.keySelector = keySelector;
    this.mapper = mapper;
    this.inputPartitioned = inputPartitioned;
    this.startWithoutState = startWithoutState;
  }

  /**
   * Returns a sink without a shuffle, for input from an operator that has the same key, parallelism
   * and maximum parallelism. A row that arrives at another subtask than its key's fails the job.
   */
  public EpochlogSink<T> withPartitionedInput() {
    return new EpochlogSink<>(address, keySelector, mapper, true, startWithoutState);
  }

  /**
   * Returns a sink that may start without a checkpoint or savepoint although the log has rows. By
   * default that is refused, because a source that starts over would write its rows twice.
   */
  public EpochlogSink<T> withStartWithoutState() {
    return new EpochlogSink<>(address, keySelector, mapper, inputPartitioned, true);
  }

  @Override
  public DataStream<T> addPreWriteTopology(DataStream<T> input) {
    // A plain stream of the keyed partitions, because a writer needs no keyed state backend.
    return inputPartitioned
        ? input
        : new DataStream<>(
            input.getExecutionEnvironment(), input.keyBy(keySelector).getTransformation());
  }

  @Override
  public SinkWriter<T> createWriter(WriterInitContext context) {
    LogLease log = new LogLease(context.getJobInfo().getJobId(), address);
    try {
      return new SubtaskWriter<>(log, context, keySelector, mapper);
    } catch (RuntimeException failure) {
      log.close();
      throw failure;
    }
  }

  @Override
  public DataStream<CommittableMessage<Checkpoint>> addPreCommitTopology(
      DataStream<CommittableMessage<WriterCut>> cuts) {
    SingleOutputStreamOperator<CommittableMessage<WriterCut>> gatedCuts =
        cuts.transform("Staging gate", cuts.getType(), new StagingGate());
    SingleOutputStreamOperator<CommittableMessage<Checkpoint>> checkpoints =
        gatedCuts
            .global()
            .transform(
                "Checkpoint assembler",
                CommittableMessageTypeInfo.of(() -> Serializers.CHECKPOINT),
                new CheckpointAssembler(address, startWithoutState))
            .forceNonParallel();
    Transformation<?> writer = cuts.getTransformation().getInputs().get(0);
    // Unless the parallelism counts as configured, the batch scheduler divides the key groups among
    // the subtasks by data volume, and not into the equal ranges that the writers open.
    writer.setParallelism(writer.getParallelism(), true);
    // Flink prefixes these uids with the sink's, and refuses them if the sink has none.
    if (writer.getUid() != null) {
      gatedCuts.uid("staging-gate");
      checkpoints.uid("checkpoint-assembler");
    }
    return new CommitterInput(checkpoints);
  }

  @Override
  public Committer<Checkpoint> createCommitter(CommitterInitContext context) {
    return new CheckpointCommitter(new LogLease(context.getJobInfo().getJobId(), address));
  }

  @Override
  public SimpleVersionedSerializer<WriterCut> getWriteResultSerializer() {
    return Serializers.WRITER_CUT;
  }

  @Override
  public SimpleVersionedSerializer<Checkpoint> getCommittableSerializer() {
    return Serializers.CHECKPOINT;
  }
}
