package io.epochlog.connector.flink;

import com.google.common.collect.Iterables;
import io.epochlog.client.embedded.Checkpoint;
import io.epochlog.client.embedded.LogClient;
import io.epochlog.client.embedded.StagedCut;
import java.util.List;
import java.util.Set;
import java.util.concurrent.FutureTask;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.state.OperatorStateStore;
import org.apache.flink.api.common.typeutils.base.IntSerializer;
import org.apache.flink.api.common.typeutils.base.array.BytePrimitiveArraySerializer;
import org.apache.flink.api.common.typeutils.base.array.LongPrimitiveArraySerializer;
import org.apache.flink.configuration.CheckpointingOptions;
import org.apache.flink.runtime.checkpoint.CheckpointException;
import org.apache.flink.runtime.checkpoint.CheckpointFailureReason;
import org.apache.flink.runtime.checkpoint.CheckpointOptions;
import org.apache.flink.runtime.checkpoint.SavepointType;
import org.apache.flink.runtime.execution.SuppressRestartsException;
import org.apache.flink.runtime.state.CheckpointStreamFactory;
import org.apache.flink.runtime.state.OperatorStateHandle;
import org.apache.flink.runtime.state.SnapshotResult;
import org.apache.flink.runtime.state.StateInitializationContext;
import org.apache.flink.runtime.state.StateSnapshotContext;
import org.apache.flink.streaming.api.connector.sink2.CommittableMessage;
import org.apache.flink.streaming.api.connector.sink2.CommittableSummary;
import org.apache.flink.streaming.api.connector.sink2.CommittableWithLineage;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.api.operators.OperatorSnapshotFutures;
import org.apache.flink.streaming.api.operators.util.SimpleVersionedListState;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.jspecify.annotations.Nullable;

/**
 * Joins the writers' cuts into one {@link Checkpoint} for each barrier. Its state is the last one,
 * which the next names as its predecessor, so the chain does not depend on Flink's checkpoint ids.
 *
 * <p>A cut covers its writer's earlier cuts, so only the latest counts. That makes the rows of an
 * aborted checkpoint part of the next, and lets a writer whose input has ended stay silent.
 */
@SuppressWarnings("NullAway.Init") // Flink calls initializeState before any other method.
final class CheckpointAssembler extends AbstractStreamOperator<CommittableMessage<Checkpoint>>
    implements OneInputStreamOperator<
        CommittableMessage<WriterCut>, CommittableMessage<Checkpoint>> {
  private static final long serialVersionUID = 1L;

  private final LogAddress address;
  private final Set<SinkFlag> flags;
  private transient ListState<Checkpoint> checkpointState;
  private transient ListState<Integer> keyGroupCountState;
  private transient ListState<byte[]> keyOrderState;
  private transient ListState<long[]> keyChangeState;
  private transient CutCollector cutCollector;
  private transient KeyChangeCheck keyChangeCheck;
  private transient KeyOrderCheck keyOrderCheck;
  private transient List<String> keyColumnNames;
  private transient Checkpoint lastCheckpoint;
  private transient int vnodeCount;
  private transient int keyGroupCount;
  private transient long lastBarrierId;

  CheckpointAssembler(LogAddress address, Set<SinkFlag> flags) {
    this.address = address;
    this.flags = flags;
  }

  @Override
  public void initializeState(StateInitializationContext context) throws Exception {
    super.initializeState(context);
    JobValidation.verifyTask(getContainingTask().getEnvironment());
    OperatorStateStore store = context.getOperatorStateStore();
    checkpointState =
        new SimpleVersionedListState<>(
            store.getListState(
                new ListStateDescriptor<>("checkpoint", BytePrimitiveArraySerializer.INSTANCE)),
            Serializers.CHECKPOINT);
    keyGroupCountState =
        store.getListState(new ListStateDescriptor<>("key-group-count", IntSerializer.INSTANCE));
    keyGroupCountState.get().forEach(stored -> keyGroupCount = stored);
    cutCollector = new CutCollector();
    keyOrderState =
        store.getListState(
            new ListStateDescriptor<>("key-order", BytePrimitiveArraySerializer.INSTANCE));
    keyChangeState =
        store.getListState(
            new ListStateDescriptor<>("key-changes", LongPrimitiveArraySerializer.INSTANCE));
    keyChangeCheck = new KeyChangeCheck();
    keyChangeState.get().forEach(keyChangeCheck::restoreState);
    lastBarrierId = context.getRestoredCheckpointId().orElse(0);
    try (LogLease lease = new LogLease(getRuntimeContext().getJobInfo().getJobId(), address)) {
      LogClient log = lease.getClient();
      keyColumnNames = log.getSchema().key();
      keyOrderCheck = new KeyOrderCheck(log.getSchema());
      if (!flags.contains(SinkFlag.UNCHECKED_KEY_SELECTOR)) {
        keyOrderState.get().forEach(keyOrderCheck::addReport);
      }
      vnodeCount = log.getVnodes().getSize();
      lastCheckpoint = verifyStart(log, Iterables.getFirst(checkpointState.get(), null));
    }
  }

  @Override
  @SuppressWarnings("removal") // In Flink 1.20, getCheckpointId has another return type.
  public void processElement(StreamRecord<CommittableMessage<WriterCut>> element) {
    if (element.getValue() instanceof CommittableWithLineage<WriterCut> message) {
      WriterCut next = message.getCommittable();
      if (keyGroupCount != 0 && keyGroupCount != next.keyGroupCount()) {
        throw new SuppressRestartsException(
            new IllegalStateException(
                "the sink's maximum parallelism changed from %d to %d, which would move keys to other vnodes; set it to %d"
                    .formatted(keyGroupCount, next.keyGroupCount(), keyGroupCount)));
      }
      keyGroupCount = next.keyGroupCount();
      keyOrderCheck.addReport(next.keyReport());
      verifyKeyOrder();
      keyChangeCheck.addReport(message.getCheckpointIdOrEOI(), next.updateReport());
      cutCollector.addCut(message.getCheckpointIdOrEOI(), next.cut());
    }
  }

  @Override
  public void prepareSnapshotPreBarrier(long checkpointId) {
    lastBarrierId = checkpointId;
    verifyUpdates(checkpointId);
    emitCheckpoint(checkpointId, cutCollector.takeCuts(checkpointId));
  }

  /** The final checkpoint's id is unknown here, but it is above that of the last barrier. */
  @Override
  public void finish() {
    verifyUpdates(Long.MAX_VALUE);
    emitCheckpoint(lastBarrierId + 1, cutCollector.takeCuts(Long.MAX_VALUE));
  }

  @Override
  public void snapshotState(StateSnapshotContext context) throws Exception {
    super.snapshotState(context);
    checkpointState.update(List.of(lastCheckpoint));
    keyGroupCountState.update(List.of(keyGroupCount));
    keyOrderState.update(List.of(keyOrderCheck.toBytes()));
    keyChangeState.update(List.of(keyChangeCheck.toState()));
  }

  /** A failure of the asynchronous part declines a savepoint and does not fail the task. */
  @Override
  public OperatorSnapshotFutures snapshotState(
      long checkpointId, long timestamp, CheckpointOptions options, CheckpointStreamFactory streams)
      throws Exception {
    OperatorSnapshotFutures snapshot =
        super.snapshotState(checkpointId, timestamp, options, streams);
    // No record follows the barrier of a savepoint that stops the job, so it needs no alignment.
    boolean stopsJob =
        options.getCheckpointType() instanceof SavepointType savepoint && savepoint.isSynchronous();
    if (!stopsJob && !JobValidation.isCheckpointingEnabled(getContainingTask().getEnvironment())) {
      snapshot.setOperatorStateRawFuture(new FutureTask<>(CheckpointAssembler::declineSavepoint));
    }
    return snapshot;
  }

  /** Without checkpointing Flink aligns no barrier, as in the mode {@code AT_LEAST_ONCE}. */
  private static SnapshotResult<OperatorStateHandle> declineSavepoint() throws CheckpointException {
    // Flink does not count this reason against tolerable-failed-checkpoints, so the job continues.
    throw new CheckpointException(
        "checkpointing is disabled, so restoring this savepoint could write rows twice; use flink stop, or set "
            + CheckpointingOptions.CHECKPOINTING_INTERVAL.key(),
        CheckpointFailureReason.CHECKPOINT_DECLINED_TASK_NOT_READY);
  }

  private void verifyKeyOrder() {
    if (keyOrderCheck.isProven()) {
      return;
    }
    String finding =
        keyOrderCheck.hasConflict()
            ? "returns"
            : "matches no known hash function of the key columns for all rows, and the keys are too many to compare. It may return";
    throw new SuppressRestartsException(
        new IllegalStateException(
            "the key selector %s different hash codes for rows with equal values in the schema's key %s, which a sink of job %s would apply out of order; select exactly those columns, as a value, tuple, list or record. To restore the newest checkpoint with a correct selector, use withUncheckedKeySelector(); if the selector has changed, first wait until the job has no backlog"
                .formatted(finding, keyColumnNames, address.jobName())));
  }

  /** Allows restarts, because each holds the record for another timeout, which outlasts a stall. */
  private void verifyUpdates(long barrierId) {
    if (!keyChangeCheck.tryApplyReports(barrierId)
        && !flags.contains(SinkFlag.DELETE_ON_UPDATE_TIMEOUT)) {
      throw new IllegalStateException(
          "an UPDATE_BEFORE has had no UPDATE_AFTER for the update timeout and is no evident key change, so an upsert sink of job %s would delete its key; if the source can stall within an update, raise withUpdateTimeout; if the key is to be deleted, as after a filter, emit DELETE or use withDeleteOnUpdateTimeout()"
              .formatted(address.jobName()));
    }
  }

  /** A restart would meet the same refusal, so it ends the job before any row is committed. */
  private Checkpoint verifyStart(LogClient log, @Nullable Checkpoint restored) {
    if (restored == null) {
      Checkpoint head = log.fetchLastCheckpoint();
      if (head.getEpoch() > 0 && !flags.contains(SinkFlag.START_WITHOUT_STATE)) {
        throw new SuppressRestartsException(
            new IllegalStateException(
                "the sink has no state, but job %s has already committed epoch %d; restore the newest checkpoint or savepoint, or use withStartWithoutState() if the input is new"
                    .formatted(address.jobName(), head.getEpoch())));
      }
      return head;
    }
    CheckpointCommitter.suppressRestartsIfRefused(() -> log.verifyCheckpoint(restored));
    return restored;
  }

  @SuppressWarnings("deprecation") // Flink 1.20 has no other constructor of CommittableSummary.
  private void emitCheckpoint(long checkpointId, List<StagedCut> cuts) {
    if (!cuts.isEmpty()) {
      lastCheckpoint = lastCheckpoint.createNext(cuts, vnodeCount);
      output.collect(new StreamRecord<>(new CommittableSummary<>(0, 1, checkpointId, 1, 0, 0)));
      output.collect(
          new StreamRecord<>(new CommittableWithLineage<>(lastCheckpoint, checkpointId, 0)));
    }
  }
}
