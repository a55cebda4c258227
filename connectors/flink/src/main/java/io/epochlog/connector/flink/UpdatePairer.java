package io.epochlog.connector.flink;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Longs;
import io.epochlog.client.embedded.LogClient;
import io.epochlog.client.embedded.OpenUpdates;
import io.epochlog.client.embedded.SinkRequirements;
import io.epochlog.connector.flink.HeldRecordState.StoredRecord;
import io.epochlog.core.row.Operation;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.common.typeutils.base.IntSerializer;
import org.apache.flink.api.java.functions.KeySelector;
import org.apache.flink.runtime.execution.SuppressRestartsException;
import org.apache.flink.runtime.state.StateInitializationContext;
import org.apache.flink.runtime.state.StateSnapshotContext;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.types.Either;
import org.jspecify.annotations.Nullable;

/**
 * While the job has an upsert sink, holds each {@code UPDATE_BEFORE} until the next record of its
 * key, in Flink's state if a barrier comes first. Both halves of an update then have one epoch, so
 * no upsert sink commits the first alone, as a delete.
 *
 * <p>A key change, a filtered update and a stalled source all leave an {@code UPDATE_BEFORE}
 * without such a record. At the timeout, or at the end of the input, it fails the job unless the
 * user has declared it a delete.
 */
@SuppressWarnings("NullAway.Init") // Flink calls initializeState before any other method.
final class UpdatePairer<T> extends AbstractStreamOperator<Either<T, byte[]>>
    implements OneInputStreamOperator<T, Either<T, byte[]>> {
  private static final long serialVersionUID = 1L;

  private static final int HEAP_BYTES_PER_HELD_RECORD = 4096;

  /** The limit for each subtask. It leaves heap for the task manager's other slots. */
  static final long MAX_HELD_RECORD_COUNT =
      Longs.constrainToRange(
          Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_HELD_RECORD, 1 << 16, 1 << 21);

  private static final class HeldRecord<T> {
    final T record;

    /** The column values of a restored record. */
    byte @Nullable [] values;

    /** Set by a completed checkpoint, which shows that no backpressure delays the successor. */
    OptionalLong timeoutStartNanos = OptionalLong.empty();

    HeldRecord(T record) {
      this.record = record;
    }
  }

  private final LogAddress address;
  private final KeySelector<T, ?> keySelector;
  private final RowMapper<T> mapper;
  private final Duration timeout;
  private final Set<SinkFlag> flags;

  private transient LogLease log;
  private transient SinkRequirements requirements;
  private transient TypeSerializer<T> serializer;
  private transient HeldRows<T> rows;

  /** In order of arrival. A collision of two hashes only emits a record earlier. */
  private transient Map<Long, HeldRecord<T>> heldRecordsByKeyHash;

  /**
   * The keys whose last record since the barrier is an {@code UPDATE_BEFORE} that was not held. An
   * upsert sink may have been added just before it.
   */
  private transient OpenUpdates unheldUpdates;

  private transient HeldRecordState<T> state;

  UpdatePairer(
      LogAddress address,
      KeySelector<T, ?> keySelector,
      RowMapper<T> mapper,
      Duration timeout,
      Set<SinkFlag> flags) {
    this.flags = flags;
    this.address = address;
    this.keySelector = keySelector;
    this.mapper = mapper;
    this.timeout = timeout;
  }

  @Override
  public void initializeState(StateInitializationContext context) throws Exception {
    super.initializeState(context);
    log = new LogLease(getRuntimeContext().getJobInfo().getJobId(), address);
    LogClient client = log.getClient();
    serializer = getOperatorConfig().getTypeSerializerIn(0, getUserCodeClassloader());
    rows = new HeldRows<>(client.getSchema(), mapper);
    heldRecordsByKeyHash = new LinkedHashMap<>();
    unheldUpdates = new OpenUpdates();
    requirements = client.getSinkRequirements();
    // Flink does not learn that a subtask without any state has finished. If another has union
    // state, it then refuses the final checkpoint and the savepoint that stops the job.
    context
        .getOperatorStateStore()
        .getListState(new ListStateDescriptor<>("empty", IntSerializer.INSTANCE));
    state =
        new HeldRecordState<>(
            context.getOperatorStateStore(),
            serializer,
            rows,
            flags.contains(SinkFlag.UNCHANGED_RECORD_TYPE));
    KeyPartitioning partitioning =
        new KeyPartitioning(client.getVnodes(), getRuntimeContext().getTaskInfo());
    for (StoredRecord<T> stored : state.restoreRecords(getUserCodeClassloader())) {
      T record = stored.record;
      if (partitioning.ownsKey(keySelector.getKey(record))) {
        HeldRecord<T> held = new HeldRecord<>(record);
        held.values = stored.values;
        heldRecordsByKeyHash.put(rows.computeKeyHash(record), held);
      }
    }
  }

  @Override
  public void processElement(StreamRecord<T> element) {
    T record = element.getValue();
    Operation operation = mapper.getOperation(record);
    boolean isUpdateBefore = operation == Operation.UPDATE_BEFORE;
    boolean isHeld = isUpdateBefore && requirements.requiresPairedUpdates();
    long keyHash = isUpdateBefore || hasOpenUpdate() ? rows.computeKeyHash(record) : 0;
    HeldRecord<T> predecessor = heldRecordsByKeyHash.remove(keyHash);
    if (predecessor != null) {
      emitHeldRecord(predecessor);
    }
    if (!isHeld) {
      unheldUpdates.addRow(operation, keyHash, MAX_HELD_RECORD_COUNT);
      output.collect(new StreamRecord<>(Either.Left(record)));
      return;
    }
    T retained = getExecutionConfig().isObjectReuseEnabled() ? serializer.copy(record) : record;
    heldRecordsByKeyHash.put(keyHash, new HeldRecord<>(retained));
    if (heldRecordsByKeyHash.size() > MAX_HELD_RECORD_COUNT) {
      emitExcessRecords();
    }
  }

  @Override
  public void prepareSnapshotPreBarrier(long checkpointId) {
    prepareCut(this::isExpired);
  }

  @Override
  public void snapshotState(StateSnapshotContext context) throws Exception {
    super.snapshotState(context);
    state.storeRecords(
        heldRecordsByKeyHash.values().stream()
            .map(
                held ->
                    new StoredRecord<>(
                        held.record,
                        held.values != null ? held.values : rows.encodeValues(held.record)))
            .toList());
  }

  @Override
  public void notifyCheckpointComplete(long checkpointId) throws Exception {
    super.notifyCheckpointComplete(checkpointId);
    OptionalLong nowNanos = OptionalLong.of(System.nanoTime());
    for (HeldRecord<T> held : heldRecordsByKeyHash.values()) {
      if (held.timeoutStartNanos.isEmpty()) {
        held.timeoutStartNanos = nowNanos;
      }
    }
  }

  @Override
  public void notifyCheckpointAborted(long checkpointId) throws Exception {
    super.notifyCheckpointAborted(checkpointId);
    heldRecordsByKeyHash.values().forEach(held -> held.timeoutStartNanos = OptionalLong.empty());
  }

  @Override
  public void finish() {
    prepareCut(held -> true);
  }

  @Override
  public void close() throws Exception {
    try (LogLease unused = log) {
      super.close();
    }
  }

  private boolean isExpired(HeldRecord<T> held) {
    return held.timeoutStartNanos.isPresent()
        && Duration.ofNanos(System.nanoTime() - held.timeoutStartNanos.getAsLong())
                .compareTo(timeout)
            >= 0;
  }

  /** Fails if the oldest record may still get its successor, since a sink would delete its key. */
  private void emitExcessRecords() {
    emitExpiredRecords(MAX_HELD_RECORD_COUNT, held -> timeout.isZero() || isExpired(held));
    if (heldRecordsByKeyHash.size() > MAX_HELD_RECORD_COUNT) {
      throw new SuppressRestartsException(
          new IllegalStateException(
              "a subtask holds more than %d UPDATE_BEFORE records without an UPDATE_AFTER, and an upsert sink of job %s would delete their keys; raise the sink's parallelism or the task heap, or, if the keys are to be deleted, emit DELETE or use withUpdateTimeout(Duration.ZERO)"
                  .formatted(MAX_HELD_RECORD_COUNT, address.jobName())));
    }
  }

  private boolean hasOpenUpdate() {
    return !heldRecordsByKeyHash.isEmpty() || !unheldUpdates.isEmpty();
  }

  /**
   * Emits the held records that belong to the next cut, and fails if that would split an update.
   */
  private void prepareCut(Predicate<HeldRecord<T>> isExpired) {
    if (hasOpenUpdate() && requirements.fetchRequiresPairedUpdates()) {
      checkState(
          unheldUpdates.isEmpty(),
          "an upsert sink was added to job %s between an UPDATE_BEFORE and its UPDATE_AFTER, and would delete that key; the restart of the Flink job writes the update again",
          address.jobName());
      emitExpiredRecords(0, isExpired);
    } else {
      heldRecordsByKeyHash.values().forEach(this::emitHeldRecord);
      heldRecordsByKeyHash.clear();
      unheldUpdates.clear();
    }
  }

  /**
   * Emits the oldest records while they are expired and more than {@code retainedCount} are held.
   * The failure allows restarts, because each holds the record for another timeout, which outlasts
   * a stall.
   */
  private void emitExpiredRecords(long retainedCount, Predicate<HeldRecord<T>> isExpired) {
    Iterator<HeldRecord<T>> heldRecords = heldRecordsByKeyHash.values().iterator();
    while (heldRecordsByKeyHash.size() > retainedCount) {
      HeldRecord<T> held = heldRecords.next();
      if (!isExpired.test(held)) {
        return;
      }
      checkState(
          flags.contains(SinkFlag.DELETE_ON_UPDATE_TIMEOUT),
          "an UPDATE_BEFORE has had no later record of its key for the update timeout of %s ms, or until the end of the input, so an upsert sink of job %s would delete that key. If the key is to be deleted, as after a key change or a filter, restore the newest checkpoint with withDeleteOnUpdateTimeout(), in SQL 'sink.delete-on-update-timeout'; a stream that emits DELETE for such keys needs no option. If the source can stall within an update, raise withUpdateTimeout, in SQL 'sink.update-timeout', and stop the job without --drain",
          timeout.toMillis(),
          address.jobName());
      heldRecords.remove();
      emitHeldRecord(held);
    }
  }

  private void emitHeldRecord(HeldRecord<T> held) {
    if (held.values != null) {
      output.collect(new StreamRecord<>(Either.Right(held.values)));
    }
    output.collect(new StreamRecord<>(Either.Left(held.record)));
  }
}
