package io.epochlog.connector.flink;

import com.google.common.collect.Iterables;
import io.epochlog.client.embedded.Checkpoint;
import io.epochlog.client.embedded.CheckpointSession;
import io.epochlog.client.embedded.LogClient;
import io.epochlog.client.embedded.SinkRequirements;
import io.epochlog.client.embedded.StagedCut;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.CheckpointLocation;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.KeyMapping;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.FutureTask;
import org.apache.flink.api.common.JobID;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.state.OperatorStateStore;
import org.apache.flink.api.common.typeutils.base.IntSerializer;
import org.apache.flink.api.common.typeutils.base.array.BytePrimitiveArraySerializer;
import org.apache.flink.configuration.CheckpointingOptions;
import org.apache.flink.configuration.ExternalizedCheckpointRetention;
import org.apache.flink.runtime.checkpoint.CheckpointException;
import org.apache.flink.runtime.checkpoint.CheckpointFailureReason;
import org.apache.flink.runtime.checkpoint.CheckpointOptions;
import org.apache.flink.runtime.checkpoint.SavepointType;
import org.apache.flink.runtime.execution.Environment;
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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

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
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointAssembler.class);

  /** A checkpoint of the log, which is saved once Flink completes {@code checkpointId} or later. */
  private record Committable(long checkpointId, Checkpoint checkpoint) {}

  private final LogAddress address;
  private final long graphToken;
  private final Set<SinkFlag> flags;
  private transient SinkRun run;
  private transient LogLease lease;
  private transient CheckpointSession session;
  private transient ListState<Checkpoint> checkpointState;
  private transient ListState<Integer> keyGroupCountState;
  private transient ListState<byte[]> keyOrderState;
  private transient CutCollector cutCollector;
  private transient KeyOrderCheck keyOrderCheck;
  private transient List<String> keyColumnNames;
  private transient Checkpoint lastCheckpoint;
  private transient long startEpoch;
  private transient int keyGroupCount;
  private transient long lastBarrierId;
  private transient boolean hasUnrecordedKeys;

  /** Other submissions' checkpoints that were not stored at the last check. */
  private transient List<String> absentLocations;

  /** The Flink checkpoints that are not known to be aborted or subsumed. */
  private transient NavigableMap<Long, CheckpointLocation> locationsByCheckpointId;

  /** The last prepared checkpoint, with the id of its last barrier. */
  private transient @Nullable Committable lastPrepared;

  /** Whether the task knows no file of {@link #lastPrepared}. */
  private transient boolean lacksLocation;

  /** The emitted checkpoints that may be uncommitted, oldest first. */
  private transient List<Committable> committables;

  private transient long lastCompletedId;

  CheckpointAssembler(LogAddress address, long graphToken, Set<SinkFlag> flags) {
    this.graphToken = graphToken;
    this.address = address;
    this.flags = flags;
  }

  @Override
  public void initializeState(StateInitializationContext context) throws Exception {
    super.initializeState(context);
    committables = new ArrayList<>();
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
    absentLocations = List.of();
    locationsByCheckpointId = new TreeMap<>();
    keyOrderState =
        store.getListState(
            new ListStateDescriptor<>("key-order", BytePrimitiveArraySerializer.INSTANCE));
    lastBarrierId = context.getRestoredCheckpointId().orElse(0);
    JobID flinkJob = getRuntimeContext().getJobInfo().getJobId();
    run =
        SinkRun.create(
            flinkJob, graphToken, address, getRuntimeContext().getTaskInfo().getAttemptNumber());
    lease = new LogLease(flinkJob, address);
    LogClient log = lease.getClient();
    session = log.createSession(run.owner(), run.id());
    keyColumnNames = log.getSchema().key();
    keyOrderCheck = new KeyOrderCheck(log.getSchema());
    if (!flags.contains(SinkFlag.UNCHECKED_KEY_SELECTOR)) {
      keyOrderState.get().forEach(keyOrderCheck::addReport);
    }
    Checkpoint restored = Iterables.getFirst(checkpointState.get(), null);
    lastCheckpoint = run.callAsOwner(() -> verifyStart(restored));
    startEpoch = lastCheckpoint.getEpoch();
  }

  @Override
  public void close() throws Exception {
    try (LogLease unused = lease) {
      super.close();
      // Flink also closes an operator whose initialization has not begun.
      if (committables != null && !committables.isEmpty()) {
        resolveCheckpointsOfEndingJob();
      }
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
      hasUnrecordedKeys |= next.hasUnrecordedKeys();
      verifyKeyOrder();
      cutCollector.addCut(message.getCheckpointIdOrEOI(), next.cut());
    }
  }

  @Override
  public void prepareSnapshotPreBarrier(long checkpointId) {
    lastBarrierId = checkpointId;
    emitCheckpoint(checkpointId, cutCollector.takeCuts(checkpointId), /* endsRun= */ false);
  }

  /** The final checkpoint's id is unknown here, but it is above that of the last barrier. */
  @Override
  public void finish() {
    emitCheckpoint(
        lastBarrierId + 1,
        cutCollector.takeCuts(Long.MAX_VALUE),
        /* endsRun= */ !isCheckpointingEnabled());
  }

  @Override
  public void snapshotState(StateSnapshotContext context) throws Exception {
    super.snapshotState(context);
    checkpointState.update(List.of(lastCheckpoint));
    keyGroupCountState.update(List.of(keyGroupCount));
    keyOrderState.update(List.of(keyOrderCheck.toBytes()));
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
    if (!stopsJob && !isCheckpointingEnabled()) {
      snapshot.setOperatorStateRawFuture(new FutureTask<>(CheckpointAssembler::declineSavepoint));
    } else if (lastCheckpoint.getEpoch() > startEpoch) {
      CheckpointLocation.Builder location =
          CheckpointLocation.newBuilder().setEpoch(lastCheckpoint.getEpoch());
      Optional<String> locationName =
          MetadataFiles.findLocation(
              getContainingTask().getEnvironment(), checkpointId, options, streams);
      locationName.ifPresent(
          name -> locationsByCheckpointId.put(checkpointId, location.setName(name).build()));
      lastPrepared = new Committable(checkpointId, lastCheckpoint);
      lacksLocation = locationName.isEmpty();
      if (!absentLocations.isEmpty()) {
        checkLocations(absentLocations);
      }
      // A refusal fails the task before Flink stores the checkpoint, and the restart decides.
      session.prepareCheckpoint(lastCheckpoint, locationsByCheckpointId.values());
      absentLocations = List.of();
    }
    return snapshot;
  }

  @Override
  public void notifyCheckpointComplete(long checkpointId) throws Exception {
    super.notifyCheckpointComplete(checkpointId);
    locationsByCheckpointId.headMap(checkpointId).clear();
    // This call also follows a commit that has failed, so only the previous notice proves one.
    committables.removeIf(committable -> committable.checkpointId() <= lastCompletedId);
    lastCompletedId = checkpointId;
  }

  @Override
  public void notifyCheckpointAborted(long checkpointId) throws Exception {
    super.notifyCheckpointAborted(checkpointId);
    locationsByCheckpointId.remove(checkpointId);
  }

  /**
   * Commits the completed checkpoints that Flink deletes with this job, because its sources may
   * have committed their positions. Only then may the next submission replace the others.
   */
  private void resolveCheckpointsOfEndingJob() throws InterruptedException {
    Environment task = getContainingTask().getEnvironment();
    ExternalizedCheckpointRetention retention =
        task.getJobConfiguration().get(CheckpointingOptions.EXTERNALIZED_CHECKPOINT_RETENTION);
    boolean isRetained = retention == ExternalizedCheckpointRetention.RETAIN_ON_CANCELLATION;
    // A program can set a storage that retains checkpoints at a path that no task knows.
    Committable releasable =
        lacksLocation && retention != ExternalizedCheckpointRetention.NO_EXTERNALIZED_CHECKPOINTS
            ? null
            : lastPrepared;
    if (!isCheckpointingEnabled()
        || (isRetained && (releasable == null || releasable.checkpointId() <= lastCompletedId))) {
      return;
    }
    JobTermination termination = JobTermination.fetchTermination(task, lastBarrierId).orElse(null);
    if (termination == null) {
      return;
    }
    try {
      for (Committable committable : committables) {
        if (!isRetained && committable.checkpointId() <= termination.lastCompletedId()) {
          session.commitCheckpoint(committable.checkpoint(), /* isStored= */ true);
        }
      }
      if (releasable != null && termination.isFinal()) {
        releaseCheckpoint(releasable.checkpoint(), termination.lastCompletedId());
      }
    } catch (RpcException failure) {
      LOG.warn(
          "Checkpoint {} has completed and ends with this job, but job {} may lack its rows",
          termination.lastCompletedId(),
          address.jobName(),
          failure);
    }
  }

  /**
   * Records that no checkpoint after {@code completedId} is stored, apart from savepoints. Has no
   * effect if {@code prepared} is committed.
   */
  private void releaseCheckpoint(Checkpoint prepared, long completedId) {
    locationsByCheckpointId
        .tailMap(completedId, /* inclusive= */ false)
        .values()
        .removeIf(location -> MetadataFiles.isCheckpointFile(location.getName()));
    List<CheckpointLocation> locations = new ArrayList<>(locationsByCheckpointId.values());
    locations.add(
        CheckpointLocation.newBuilder()
            .setEpoch(prepared.getEpoch())
            .setName(MetadataFiles.ENDED_JOB_LOCATION)
            .build());
    session.prepareCheckpoint(prepared, locations);
  }

  private boolean isCheckpointingEnabled() {
    return JobValidation.isCheckpointingEnabled(getContainingTask().getEnvironment());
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
    SinkRequirements sinks = lease.getClient().getSinkRequirements();
    if (keyOrderCheck.isProven()
        || (!keyOrderCheck.hasConflict() && !sinks.requiresKeyOrder())
        || (keyOrderCheck.hasTooManyKeys() && sinks.canSinksCheckKeyOrder())) {
      return;
    }
    String finding =
        keyOrderCheck.hasConflict()
            ? "returns"
            : "matches no known hash function of the key columns for all rows, and the keys are too many to compare. It may return";
    throw new SuppressRestartsException(
        new IllegalStateException(
            "the key selector %s different hash codes for rows with equal values in the schema's key %s, which a sink of job %s would apply out of order; select exactly those columns, as a value, tuple, list or record. To restore the newest checkpoint with a correct selector, use withUncheckedKeySelector(); a sharded or coordinated sink cannot follow a changed selector, and needs new tables"
                .formatted(finding, keyColumnNames, address.jobName())));
  }

  /** Returns the checkpoint to continue from, or refuses the job before any row is committed. */
  private Checkpoint verifyStart(@Nullable Checkpoint restored) {
    CheckpointSession.Head head =
        session.fetchHead(restored == null ? run.id() : restored.toMessage().getChainId());
    if (head.runEnded()) {
      // A failover after the commit repeats the writers, and the log ignores their output.
      return head.checkpoint();
    }
    Checkpoint start =
        restored == null ? selectFirstStart(head) : selectRestoredStart(head, restored);
    // A file is also absent after Flink has deleted it, or before a slow job manager writes it. The
    // sources have then committed a position after its rows, which only a restored state overrides.
    checkLocations(
        head.pendingLocations().stream()
            .map(CheckpointLocation::getName)
            .filter(name -> restored != null || name.equals(MetadataFiles.ENDED_JOB_LOCATION))
            .toList());
    if (flags.contains(SinkFlag.DISCARD_PENDING_CHECKPOINT)) {
      session.discardPendingCheckpoint(start);
    }
    if (restored != null && start.getEpoch() == restored.getEpoch()) {
      session.verifyCheckpoint(start);
    } else {
      verifyHead(start, /* mayLoseRows= */ restored == null && !head.pendingLocations().isEmpty());
    }
    boolean mayHaveNewSelector =
        flags.contains(SinkFlag.UNCHECKED_KEY_SELECTOR) && start.toMessage().getRunId() != run.id();
    return mayHaveNewSelector ? start.withMovedKeys() : start;
  }

  private void verifyHead(Checkpoint start, boolean mayLoseRows) {
    try {
      session.verifyHead(start);
    } catch (RpcException refusal) {
      if (!mayLoseRows || refusal.getCode() != ErrorCode.ALREADY_EXISTS) {
        throw refusal;
      }
      throw new RpcException(
          refusal.getCode(),
          refusal.getMessage()
              + ". Flink may have completed and deleted that checkpoint, so start the source before its rows; in SQL the option is 'sink.discard-pending-checkpoint'");
    }
  }

  /**
   * Lets this run replace the checkpoints that another submission had prepared and never stored. A
   * job manager may store one after its tasks have ended, so the check is repeated just before this
   * run's first checkpoint replaces them.
   */
  private void checkLocations(List<String> locations) {
    absentLocations = locations.stream().filter(MetadataFiles::isAbsent).toList();
    session = session.withCheckedLocations(absentLocations);
  }

  private Checkpoint selectFirstStart(CheckpointSession.Head head) {
    long epoch = head.checkpoint().getEpoch();
    if (head.runCommitted()) {
      throw new SuppressRestartsException(
          new IllegalStateException(
              "the sink has no state, but this submission has already committed to job %s, as at a flink stop before a failover, and would write those rows again; restore its savepoint or its newest checkpoint"
                  .formatted(address.jobName())));
    }
    if (epoch > 0 && !flags.contains(SinkFlag.START_WITHOUT_STATE)) {
      throw new SuppressRestartsException(
          new IllegalStateException(
              "the sink has no state, but job %s has already committed epoch %d; restore the newest checkpoint or savepoint, or use withStartWithoutState(), in SQL 'sink.start-without-state', if the input is new"
                  .formatted(address.jobName(), epoch)));
    }
    return head.checkpoint();
  }

  /** Passes the epochs that are empty, or that another job has added during a restart. */
  private Checkpoint selectRestoredStart(CheckpointSession.Head head, Checkpoint restored) {
    if (restored.getEpoch() < head.minContinuableEpoch()
        || restored.getEpoch() >= head.checkpoint().getEpoch()) {
      return restored;
    }
    // This adds no epoch, and throws unless the log's history has that very checkpoint.
    session.commitCheckpoint(restored, /* isStored= */ true);
    return head.checkpoint();
  }

  @SuppressWarnings("deprecation") // Flink 1.20 has no other constructor of CommittableSummary.
  private void emitCheckpoint(long checkpointId, List<StagedCut> cuts, boolean endsRun) {
    if (!cuts.isEmpty()) {
      KeyMapping.Builder keyMapping =
          flags.contains(SinkFlag.UNCHECKED_KEY_SELECTOR)
              ? KeyMapping.newBuilder().setIsTrusted(true)
              : keyOrderCheck.describeMapping(hasUnrecordedKeys);
      hasUnrecordedKeys = false;
      lastCheckpoint =
          session.createNext(
              lastCheckpoint, cuts, keyMapping.setKeyGroupCount(keyGroupCount).build(), endsRun);
      committables.add(new Committable(checkpointId, lastCheckpoint));
      output.collect(new StreamRecord<>(new CommittableSummary<>(0, 1, checkpointId, 1, 0, 0)));
      output.collect(
          new StreamRecord<>(new CommittableWithLineage<>(lastCheckpoint, checkpointId, 0)));
    }
  }
}
