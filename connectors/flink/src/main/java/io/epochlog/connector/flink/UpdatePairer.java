package io.epochlog.connector.flink;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Longs;
import io.epochlog.client.embedded.LogClient;
import io.epochlog.client.embedded.SinkRequirements;
import io.epochlog.connector.flink.HeldRecordState.StoredRecord;
import io.epochlog.core.row.Operation;
import java.time.Duration;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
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
 * <p>An update that changes the key has no such record. Its {@code UPDATE_BEFORE} is emitted after
 * a timeout, or at the end of the input. The output has an {@link UpdateReport} before each
 * barrier, from which {@link KeyChangeCheck} decides whether such a record may be committed.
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

  /** Which held records are emitted, and whether they must prove to be key changes. */
  private enum Release {
    AT_TIMEOUT,
    AS_TIMED_OUT,
    UNCHECKED
  }

  private static final class HeldRecord<T> {
    final T record;
    final long interval;
    final long tag;

    /** The column values of a restored record. */
    byte @Nullable [] values;

    /** Set by a completed checkpoint, which shows that no backpressure delays the successor. */
    OptionalLong timeoutStartNanos = OptionalLong.empty();

    HeldRecord(T record, long interval, long tag) {
      this.tag = tag;
      this.interval = interval;
      this.record = record;
    }
  }

  private final LogAddress address;
  private final KeySelector<T, ?> keySelector;
  private final RowMapper<T> mapper;
  private final Duration timeout;

  /** Whether the timestamps of the input are the tags of an {@link UpdateTagger}. */
  private final boolean hasTags;

  private transient LogLease log;
  private transient SinkRequirements requirements;
  private transient TypeSerializer<T> serializer;
  private transient HeldRows<T> rows;
  private transient UpdateReport report;
  private transient long lastBarrierId;

  /** In order of arrival. A collision of two hashes only emits a record earlier. */
  private transient Map<Long, HeldRecord<T>> heldRecordsByKeyHash;

  /**
   * The keys whose last record since the barrier is an {@code UPDATE_BEFORE} that was not held. An
   * upsert sink may have been added just before it.
   */
  private transient Set<Long> unheldKeyHashes;

  private transient long untrackedRecordCount;

  private transient HeldRecordState<T> state;

  UpdatePairer(
      LogAddress address,
      KeySelector<T, ?> keySelector,
      RowMapper<T> mapper,
      Duration timeout,
      boolean hasTags) {
    this.hasTags = hasTags;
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
    unheldKeyHashes = new HashSet<>();
    requirements = client.getSinkRequirements();
    report = new UpdateReport();
    // Flink does not learn that a subtask without any state has finished. If another has union
    // state, it then refuses the final checkpoint and the savepoint that stops the job.
    context
        .getOperatorStateStore()
        .getListState(new ListStateDescriptor<>("empty", IntSerializer.INSTANCE));
    state = new HeldRecordState<>(context.getOperatorStateStore(), serializer, rows);
    KeyPartitioning partitioning =
        new KeyPartitioning(client.getVnodes(), getRuntimeContext().getTaskInfo());
    for (StoredRecord<T> stored : state.restoreRecords(getUserCodeClassloader())) {
      T record = stored.record;
      if (partitioning.ownsKey(keySelector.getKey(record))) {
        HeldRecord<T> held =
            new HeldRecord<>(record, UpdateReport.RESTORED_INTERVAL, UpdateTagger.NO_PREDECESSOR);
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
    long tag = hasTags ? element.getTimestamp() : UpdateTagger.NO_PREDECESSOR;
    long keyHash = isUpdateBefore || hasOpenUpdate() ? rows.computeKeyHash(record) : 0;
    boolean followsUnheldRecord = !unheldKeyHashes.isEmpty() && unheldKeyHashes.remove(keyHash);
    HeldRecord<T> predecessor = heldRecordsByKeyHash.remove(keyHash);
    if (predecessor != null) {
      emitHeldRecord(predecessor);
    }
    if (operation == Operation.UPDATE_AFTER && !followsUnheldRecord) {
      report.hasDistantHalves |= tag == UpdateTagger.NO_PREDECESSOR;
      if (predecessor == null) {
        report.addUnpairedAfter(tag);
      } else {
        report.addPairedAfter(tag, predecessor.interval, predecessor.tag);
      }
    }
    if (!isUpdateBefore || !requirements.requiresPairedUpdates()) {
      if (isUpdateBefore) {
        trackUnheldRecord(keyHash);
      }
      output.collect(new StreamRecord<>(Either.Left(record)));
      return;
    }
    report.getCounts(lastBarrierId).arrivedCount++;
    T retained = getExecutionConfig().isObjectReuseEnabled() ? serializer.copy(record) : record;
    heldRecordsByKeyHash.put(keyHash, new HeldRecord<>(retained, lastBarrierId, tag));
    if (heldRecordsByKeyHash.size() > MAX_HELD_RECORD_COUNT) {
      emitExcessRecords();
    }
  }

  @Override
  public void prepareSnapshotPreBarrier(long checkpointId) {
    emitDueRecords(0, confirmRequiresPairs() ? Release.AT_TIMEOUT : Release.UNCHECKED);
    for (HeldRecord<T> held : heldRecordsByKeyHash.values()) {
      if (hasTags && held.interval == lastBarrierId) {
        report.getCounts(held.interval).heldTags.add(held.tag);
      }
    }
    emitReport();
    lastBarrierId = checkpointId;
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
    emitDueRecords(0, confirmRequiresPairs() ? Release.AS_TIMED_OUT : Release.UNCHECKED);
    emitReport();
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
    emitDueRecords(
        MAX_HELD_RECORD_COUNT, timeout.isZero() ? Release.UNCHECKED : Release.AT_TIMEOUT);
    if (heldRecordsByKeyHash.size() > MAX_HELD_RECORD_COUNT) {
      throw new SuppressRestartsException(
          new IllegalStateException(
              "a subtask holds more than %d UPDATE_BEFORE records without an UPDATE_AFTER, and an upsert sink of job %s would delete their keys; raise the sink's parallelism or the task heap, or, if the keys are to be deleted, emit DELETE or use withUpdateTimeout(Duration.ZERO)"
                  .formatted(MAX_HELD_RECORD_COUNT, address.jobName())));
    }
  }

  private boolean hasOpenUpdate() {
    return !heldRecordsByKeyHash.isEmpty() || !unheldKeyHashes.isEmpty();
  }

  private void trackUnheldRecord(long keyHash) {
    if (unheldKeyHashes.size() < MAX_HELD_RECORD_COUNT) {
      unheldKeyHashes.add(keyHash);
    } else {
      untrackedRecordCount++;
    }
  }

  /** Returns whether the held records must stay so at a cut, and fails if others should have. */
  private boolean confirmRequiresPairs() {
    boolean hasUnheldRecord = untrackedRecordCount > 0 || !unheldKeyHashes.isEmpty();
    boolean requiresPairs =
        (hasUnheldRecord || hasOpenUpdate()) && requirements.fetchRequiresPairedUpdates();
    checkState(
        !hasUnheldRecord || !requiresPairs,
        "an upsert sink was added to job %s between an UPDATE_BEFORE and its UPDATE_AFTER, and would delete that key; the restart of the Flink job writes the update again",
        address.jobName());
    report.unheldBeforeCount += unheldKeyHashes.size() + untrackedRecordCount;
    unheldKeyHashes.clear();
    untrackedRecordCount = 0;
    return requiresPairs;
  }

  /**
   * Emits the oldest records that {@code release} allows, while more than {@code retainedCount} are
   * held.
   */
  private void emitDueRecords(long retainedCount, Release release) {
    Iterator<HeldRecord<T>> heldRecords = heldRecordsByKeyHash.values().iterator();
    while (heldRecordsByKeyHash.size() > retainedCount) {
      HeldRecord<T> held = heldRecords.next();
      if (release == Release.AT_TIMEOUT && !isExpired(held)) {
        return;
      }
      if (release != Release.UNCHECKED) {
        report.getCounts(held.interval).expiredCount++;
      }
      heldRecords.remove();
      emitHeldRecord(held);
    }
  }

  private void emitHeldRecord(HeldRecord<T> held) {
    report.getCounts(held.interval).emittedCount++;
    if (held.values != null) {
      output.collect(new StreamRecord<>(PairedInputWriter.createValuesMessage(held.values)));
    }
    output.collect(new StreamRecord<>(Either.Left(held.record)));
  }

  /** Emits nothing at a barrier that follows the end of the input. */
  private void emitReport() {
    if (!report.isEmpty()) {
      output.collect(new StreamRecord<>(PairedInputWriter.createReportMessage(report)));
      report = new UpdateReport();
    }
  }
}
