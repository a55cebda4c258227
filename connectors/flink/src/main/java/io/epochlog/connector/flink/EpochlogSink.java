package io.epochlog.connector.flink;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochlog.client.embedded.Checkpoint;
import io.epochlog.client.embedded.StagingLimitPolicy;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;
import org.apache.flink.api.common.JobInfo;
import org.apache.flink.api.common.TaskInfo;
import org.apache.flink.api.common.typeinfo.PrimitiveArrayTypeInfo;
import org.apache.flink.api.common.typeinfo.Types;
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
import org.apache.flink.streaming.api.operators.ChainingStrategy;
import org.apache.flink.streaming.api.transformations.PartitionTransformation;
import org.apache.flink.streaming.api.transformations.PhysicalTransformation;
import org.apache.flink.types.Either;

/**
 * Writes a stream to an epochlog job with source type {@code external}. A row is saved exactly when
 * its Flink checkpoint completes, and the rows of one key reach the job's sinks in order. Its
 * settings are immutable.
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
  private static final Duration DEFAULT_UPDATE_TIMEOUT = Duration.ofSeconds(10);

  private final LogAddress address;
  private final KeySelector<T, ?> keySelector;
  private final RowMapper<T> mapper;
  private final Set<SinkFlag> flags;
  private final Duration updateTimeout;

  /** Set while Flink builds the job's graph, because a writer cannot read the job's settings. */
  private StagingLimitPolicy stagingLimitPolicy = StagingLimitPolicy.EXCEED;

  /** Drawn while Flink builds the job's graph. See {@link SinkRun}. */
  private long graphToken;

  /**
   * Set while Flink builds the job's graph. A stream of inserts gets no {@link UpdatePairer}, for
   * which Flink would copy each record.
   */
  private boolean hasPairer;

  /**
   * Creates a sink that partitions its input by key.
   *
   * @param configFile the path of the cluster's {@code writer.yaml} on every task manager
   * @param keySelector selects the values of the schema's key, as for {@link DataStream#keyBy}
   */
  public EpochlogSink(
      String configFile, String jobName, KeySelector<T, ?> keySelector, RowMapper<T> mapper) {
    this(
        new LogAddress(configFile, jobName),
        keySelector,
        mapper,
        EnumSet.noneOf(SinkFlag.class),
        DEFAULT_UPDATE_TIMEOUT);
    FlinkVersions.verifyCurrentVersion();
  }

  private EpochlogSink(
      LogAddress address,
      KeySelector<T, ?> keySelector,
      RowMapper<T> mapper,
      Set<SinkFlag> flags,
      Duration updateTimeout) {
    this.address = address;
    this.keySelector = keySelector;
    this.mapper = mapper;
    this.flags = flags;
    this.updateTimeout = updateTimeout;
  }

  /**
   * Returns a sink without a shuffle, for input from an operator that has the same key, parallelism
   * and maximum parallelism. A row that arrives at another subtask than its key's fails the job.
   */
  public EpochlogSink<T> withPartitionedInput() {
    return withFlag(SinkFlag.PARTITIONED_INPUT);
  }

  /**
   * Returns a sink for rows that are all inserts, which saves the operator that pairs updates. A
   * row of another kind fails the job.
   */
  public EpochlogSink<T> withInsertOnlyInput() {
    return new EpochlogSink<>(
        address, keySelector, new InsertOnlyMapper<>(mapper), flags, updateTimeout);
  }

  /**
   * Returns a sink that may start without a checkpoint or savepoint although the log has rows. By
   * default that is refused, because a source that starts over would write its rows twice.
   */
  public EpochlogSink<T> withStartWithoutState() {
    return withFlag(SinkFlag.START_WITHOUT_STATE);
  }

  /**
   * Returns a sink that starts although another job may have completed a checkpoint that it has not
   * committed. The rows of that checkpoint never reach the sinks. By default that is refused.
   */
  public EpochlogSink<T> withDiscardPendingCheckpoint() {
    return withFlag(SinkFlag.DISCARD_PENDING_CHECKPOINT);
  }

  /**
   * Returns a sink that holds an {@code UPDATE_BEFORE} for {@code timeout}, and not for 10 s, while
   * no other record of its key follows. After that the job fails, unless {@link
   * #withDeleteOnUpdateTimeout} is set, which a timeout of zero implies.
   */
  public EpochlogSink<T> withUpdateTimeout(Duration timeout) {
    checkArgument(!timeout.isNegative(), "timeout is %s; expected at least 0", timeout);
    EpochlogSink<T> sink = new EpochlogSink<>(address, keySelector, mapper, flags, timeout);
    return timeout.isZero() ? sink.withDeleteOnUpdateTimeout() : sink;
  }

  /**
   * Returns a sink that lets an upsert sink delete the key of every {@code UPDATE_BEFORE} that has
   * timed out, or that the end of the input follows. Use it if updates change the key, or after a
   * filter that drops {@code UPDATE_AFTER} records. It is off by default, because a source that
   * stalls within an update looks the same (journal/decisions/flink-changelogs.md).
   */
  public EpochlogSink<T> withDeleteOnUpdateTimeout() {
    return withFlag(SinkFlag.DELETE_ON_UPDATE_TIMEOUT);
  }

  /**
   * Returns a sink that does not check its key selector, and discards the state of that check. Use
   * it for a correct selector that the check cannot prove, or to restore with a corrected one. It
   * is off by default, because sinks must then check the key order themselves, which is slower, and
   * a sharded sink cannot (journal/decisions/flink-changelogs.md).
   */
  public EpochlogSink<T> withUncheckedKeySelector() {
    return withFlag(SinkFlag.UNCHECKED_KEY_SELECTOR);
  }

  /**
   * Returns a sink that restores the held {@code UPDATE_BEFORE} records of a savepoint of release
   * 0.2.0. The caller declares that the record type has the same fields in the same order, which
   * that savepoint does not record. It is off by default, because other fields would give wrong
   * rows (journal/bugs/flink/flink-reordered-row-fields.md).
   */
  public EpochlogSink<T> withUnchangedRecordType() {
    return withFlag(SinkFlag.UNCHANGED_RECORD_TYPE);
  }

  @Override
  @SuppressWarnings("unchecked") // Flink passes the elements to createWriter's result as they are.
  public DataStream<T> addPreWriteTopology(DataStream<T> input) {
    JobValidation.verifyLogHasOneSink(input.getExecutionEnvironment(), address);
    stagingLimitPolicy = JobValidation.selectStagingLimitPolicy(input);
    graphToken = new SecureRandom().nextLong();
    hasPairer =
        !(mapper instanceof InsertOnlyMapper)
            && (overridesGetOperation() || RowKinds.mayHaveKind(input.getType()));
    DataStream<T> partitioned =
        flags.contains(SinkFlag.PARTITIONED_INPUT) ? input : partitionByKey(input);
    if (!hasPairer) {
      return partitioned;
    }
    SingleOutputStreamOperator<Either<T, byte[]>> paired =
        partitioned.transform(
            "Update pairer",
            Types.EITHER(input.getType(), PrimitiveArrayTypeInfo.BYTE_PRIMITIVE_ARRAY_TYPE_INFO),
            new UpdatePairer<>(address, keySelector, mapper, updateTimeout, flags));
    allowChaining(paired);
    return (DataStream<T>) paired;
  }

  @Override
  @SuppressWarnings("unchecked") // The writer takes the elements of addPreWriteTopology.
  public SinkWriter<T> createWriter(WriterInitContext context) {
    LogLease log = new LogLease(context.getJobInfo().getJobId(), address);
    try {
      SubtaskWriter<T> writer =
          new SubtaskWriter<>(
              log,
              createRun(context.getJobInfo(), context.getTaskInfo()),
              context,
              keySelector,
              mapper,
              stagingLimitPolicy,
              !flags.contains(SinkFlag.UNCHECKED_KEY_SELECTOR));
      return hasPairer ? (SinkWriter<T>) new PairedInputWriter<>(writer) : writer;
    } catch (RuntimeException failure) {
      log.close();
      throw failure;
    }
  }

  @Override
  public DataStream<CommittableMessage<Checkpoint>> addPreCommitTopology(
      DataStream<CommittableMessage<WriterCut>> cuts) {
    Transformation<?> writer = cuts.getTransformation().getInputs().get(0);
    String uid = writer.getUid();
    // Unless the parallelism counts as configured, the batch scheduler divides the key groups among
    // the subtasks by data volume, and not into the equal ranges that the writers open.
    writer.setParallelism(writer.getParallelism(), true);
    if (hasPairer) {
      Transformation<?> pairer = writer.getInputs().get(0);
      pairer.setParallelism(writer.getParallelism(), true);
      if (uid != null) {
        // An unaligned checkpoint stores in-flight records under the id of the first operator.
        pairer.setUid(uid);
        writer.setUid(uid + ": writer");
      }
    }
    // Without a uid, an operator's id depends on its index in the graph. The pairer then replaces
    // the gate, so that the state of a graph without a pairer can be restored.
    boolean hasGate = uid != null || !hasPairer;
    SingleOutputStreamOperator<CommittableMessage<Checkpoint>> checkpoints =
        (hasGate ? addStagingGate(cuts, uid != null) : cuts)
            .global()
            .transform(
                "Checkpoint assembler",
                CommittableMessageTypeInfo.of(() -> Serializers.CHECKPOINT),
                new CheckpointAssembler(address, graphToken, flags))
            .forceNonParallel();
    // Flink prefixes the uids of new operators with the sink's, and refuses them if it has none.
    if (uid != null) {
      checkpoints.uid("checkpoint-assembler");
    }
    return new CommitterInput(checkpoints);
  }

  @Override
  public Committer<Checkpoint> createCommitter(CommitterInitContext context) {
    return new CheckpointCommitter(
        new LogLease(context.getJobInfo().getJobId(), address),
        createRun(context.getJobInfo(), context.getTaskInfo()));
  }

  @Override
  public SimpleVersionedSerializer<WriterCut> getWriteResultSerializer() {
    return Serializers.WRITER_CUT;
  }

  @Override
  public SimpleVersionedSerializer<Checkpoint> getCommittableSerializer() {
    return Serializers.CHECKPOINT;
  }

  LogAddress getAddress() {
    return address;
  }

  private SinkRun createRun(JobInfo job, TaskInfo task) {
    return SinkRun.create(job.getJobId(), graphToken, address, task.getAttemptNumber());
  }

  private EpochlogSink<T> withFlag(SinkFlag flag) {
    Set<SinkFlag> newFlags = EnumSet.of(flag);
    newFlags.addAll(flags);
    return new EpochlogSink<>(address, keySelector, mapper, newFlags, updateTimeout);
  }

  private static DataStream<CommittableMessage<WriterCut>> addStagingGate(
      DataStream<CommittableMessage<WriterCut>> cuts, boolean sinkHasUid) {
    SingleOutputStreamOperator<CommittableMessage<WriterCut>> gatedCuts =
        cuts.transform("Staging gate", cuts.getType(), new StagingGate());
    allowChaining(gatedCuts);
    return sinkHasUid ? gatedCuts.uid("staging-gate") : gatedCuts;
  }

  private DataStream<T> partitionByKey(DataStream<T> input) {
    PartitionTransformation<T> shuffle =
        (PartitionTransformation<T>) input.keyBy(keySelector).getTransformation();
    // After a rescale any upstream subtask may replay the output buffers of an unaligned
    // checkpoint, while another already sends newer records of the same keys.
    shuffle.getPartitioner().disableUnalignedCheckpoints();
    // A plain stream of the keyed partitions, because a writer needs no keyed state backend.
    return new DataStream<>(input.getExecutionEnvironment(), shuffle);
  }

  private boolean overridesGetOperation() {
    return Arrays.stream(mapper.getClass().getMethods())
        .anyMatch(
            method ->
                method.getName().equals("getOperation")
                    && method.getDeclaringClass() != RowMapper.class);
  }

  /** In Flink 1.20 an operator starts a new chain by default. */
  private static void allowChaining(SingleOutputStreamOperator<?> operator) {
    ((PhysicalTransformation<?>) operator.getTransformation())
        .setChainingStrategy(ChainingStrategy.ALWAYS);
  }
}
