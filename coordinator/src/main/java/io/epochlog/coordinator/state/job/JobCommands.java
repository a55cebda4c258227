package io.epochlog.coordinator.state.job;

import static io.epochlog.coordinator.state.Refusals.createError;
import static io.epochlog.coordinator.state.Refusals.require;
import static java.util.Objects.requireNonNull;

import io.epochlog.coordinator.proto.LogRecord;
import io.epochlog.coordinator.proto.SinkRecord;
import io.epochlog.coordinator.state.ClusterState;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.StateMachineOnly;
import io.epochlog.coordinator.state.sink.SinkRemoval;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.coordinator.state.sink.StartingPoints;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.proto.AddSinkRequest;
import io.epochlog.rpc.proto.ColumnMessage;
import io.epochlog.rpc.proto.ConnectorOption;
import io.epochlog.rpc.proto.DropJobRequest;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.NewSink;
import io.epochlog.rpc.proto.RemoveSinkRequest;
import io.epochlog.rpc.proto.RewindSinkRequest;
import io.epochlog.rpc.proto.SinkAddition;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.SubmitJobRequest;
import io.epochlog.rpc.proto.TruncationPoints;
import io.epochlog.rpc.proto.UpdateJobRequest;
import io.epochlog.rpc.proto.UpdateSinkRequest;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Applies an administrator's changes to jobs and sinks. Each method validates before it writes. */
public final class JobCommands {
  /** The option with which a sink names where it keeps its progress. */
  private static final String PROGRESS_OPTION = "progress_table";

  private static final int MAX_PARALLELISM = VnodeRange.MAX_VNODE_COUNT;

  private final ClusterState state;

  /** False for the entry of an earlier release, which must have the result that it had there. */
  private final boolean hasIdentity;

  @StateMachineOnly
  public JobCommands(ClusterState state, boolean hasIdentity) {
    this.state = state;
    this.hasIdentity = hasIdentity;
  }

  @StateMachineOnly
  public void submitJob(SubmitJobRequest request) {
    if (state.findLog(request.getLogId()) != null || state.isRetired(request.getLogId())) {
      return;
    }
    JobSpec spec = request.getJob();
    checkUuid("log_id", request.getLogId());
    require(
        state.findJob(spec.getName()).isEmpty(),
        ErrorCode.ALREADY_EXISTS,
        "a job named %s exists; change it with job update, or choose another name",
        spec.getName());
    checkSpec(spec);
    require(
        request.getSinksCount() > 0,
        ErrorCode.INVALID_ARGUMENT,
        "job %s has no sink",
        spec.getName());
    require(
        request.getSplitIdsCount() > 0 || !spec.hasSource(),
        ErrorCode.INVALID_ARGUMENT,
        "the source of job %s has no split",
        spec.getName());
    List<Long> zeros = Collections.nCopies(spec.getVnodeCount(), 0L);
    LogState log =
        new LogState(
            LogRecord.newBuilder()
                .setLogId(request.getLogId())
                .setSpec(spec)
                .setSplitRangeCount(Math.clamp(request.getSplitIdsCount(), 1, spec.getVnodeCount()))
                .addAllNextSequences(zeros)
                .addAllStoredBytes(zeros)
                .build());
    log.getSplits().addSplits(request.getSplitIdsList());
    request.getSinksList().forEach(sink -> addSink(log, sink));
    state.addLog(log);
  }

  @StateMachineOnly
  public void updateJob(UpdateJobRequest update) {
    LogState log = state.getJob(update.getJobName());
    updateJob(log, log.getSpec().toBuilder(), update);
  }

  /** Applies {@code update} to {@code spec}, which then replaces the spec of {@code log}. */
  void updateJob(LogState log, JobSpec.Builder spec, UpdateJobRequest update) {
    if (update.hasParallelism()) {
      spec.setParallelism(update.getParallelism());
    }
    if (update.hasCheckpointIntervalMs()) {
      spec.setCheckpointIntervalMs(update.getCheckpointIntervalMs());
    }
    if (update.hasMaxBarrierWaitMs()) {
      spec.setMaxBarrierWaitMs(update.getMaxBarrierWaitMs());
      if (update.getMaxBarrierWaitMs() < 0) {
        spec.clearMaxBarrierWaitMs();
      }
    }
    if (update.hasRetentionMs()) {
      spec.setRetentionMs(update.getRetentionMs());
    }
    if (update.hasBacklogCapBytes()) {
      spec.setBacklogCapBytes(update.getBacklogCapBytes());
    }
    if (update.hasHistoricalReadLimit()) {
      spec.setHistoricalReadLimit(update.getHistoricalReadLimit());
      if (update.getHistoricalReadLimit() < 0) {
        spec.clearHistoricalReadLimit();
      }
    }
    if (update.hasAddedColumn()
        && !spec.getSchema().getColumnsList().contains(update.getAddedColumn())) {
      spec.getSchemaBuilder().addColumns(update.getAddedColumn());
    }
    boolean addsColumn = !spec.getSchema().equals(log.getSpec().getSchema());
    if (addsColumn && hasIdentity && spec.getInitialColumnCount() == 0) {
      // An earlier release has submitted the job.
      spec.setInitialColumnCount(log.getSpec().getSchema().getColumnsCount());
    }
    checkSpec(spec.build());
    if (addsColumn && recordsSinkHistory()) {
      log.getSinks()
          .forEach(
              sink ->
                  sink.recordFormerOptions(
                      log.getSpec(),
                      sink.getSpec(),
                      /* addsColumn= */ true,
                      state.getLedger().getCommandCount()));
    }
    log.setSpec(spec.build());
    if (update.hasPaused()) {
      log.setPaused(update.getPaused());
    }
    for (SinkState sink : log.getSinks()) {
      if (update.hasParallelism()) {
        sink.applyUpdate(
            UpdateSinkRequest.newBuilder().setParallelism(update.getParallelism()).build());
      }
      if (addsColumn) {
        // A reader with the old schema must never see a block that has the new column.
        sink.getReaders().endGeneration();
      }
    }
  }

  @StateMachineOnly
  public void dropJob(DropJobRequest request) {
    LogState log = state.getJob(request.getJobName());
    checkDiscard(
        request.getDiscardUndelivered(),
        log.getBacklogRows() + log.getAttempts().getStagedRows(),
        "job " + request.getJobName());
    if (!request.getDiscardUndelivered()) {
      log.getSinks().forEach(sink -> SinkRemoval.checkVerified(log, sink));
      long epoch = log.getCommittedEpoch().value();
      log.getSinks().forEach(sink -> checkRetained(log, sink, epoch, request.getDiscardRetained()));
    }
    state.removeLog(log);
  }

  @StateMachineOnly
  public void addSink(AddSinkRequest request) {
    LogState log = state.getJob(request.getJobName());
    String sinkId = request.getSink().getSinkId();
    if (log.findSink(sinkId) == null && !state.isRetired(sinkId)) {
      addSink(log, request.getSink());
    }
  }

  private static void addSink(LogState log, NewSink sink) {
    addSink(log, sink, createRecord(StartingPoints.findBacklogPoints(log)), null);
  }

  /** Returns the state of a sink that starts at {@code start}. */
  static SinkRecord.Builder createRecord(TruncationPoints start) {
    return SinkRecord.newBuilder()
        .setTruncation(start)
        .addAllStartingSequences(start.getNextSequencesList());
  }

  /**
   * Removes {@code replaced}, which has no backlog, and adds a sink that starts at {@code start}.
   */
  void replaceSink(
      LogState log, SinkState replaced, SinkAddition addition, TruncationPoints start) {
    SinkRecord.Builder record = createRecord(start);
    boolean inherits =
        addition.getInheritsProgress()
            && canInherit(replaced.getSpec(), addition.getSink().getSpec());
    if (inherits) {
      SinkRemoval.checkTargetReached(log, replaced);
      record = replaced.createSuccessorRecord();
      if (recordsSinkHistory()) {
        SinkSpec next = addition.getSink().getSpec();
        replaced
            .getClaims()
            .copyTableIds(
                record, findProgressOption(next).equals(findProgressOption(replaced.getSpec())));
      }
    } else {
      checkRetained(log, replaced, log.getCommittedEpoch().value(), addition.getDiscardRetained());
    }
    if (state.getFeatureLevel().isAtLeast(FeatureLevel.V0_5)) {
      // In the same table, the successor compares its rows with the positions of the accepted ones.
      record.setAcceptedOrderEpoch(replaced.getAcceptedOrderEpoch());
    }
    if (hasIdentity) {
      record.addAllReplacedSinks(replaced.listAsReplaced(inherits));
    }
    addSink(log, addition.getSink(), record, replaced);
    if (inherits && recordsSinkHistory()) {
      requireNonNull(log.findSink(addition.getSink().getSinkId()))
          .inheritOptions(log.getSpec(), replaced, state.getLedger().getCommandCount());
    }
    state.removeSink(log, replaced);
  }

  /** Returns whether the feature level allows to record former options, and inherited table ids. */
  private boolean recordsSinkHistory() {
    return state.getFeatureLevel().isAtLeast(FeatureLevel.V0_5);
  }

  /** After a failover the successor delivers rows that were saved for its predecessor. */
  private static boolean canInherit(SinkSpec replaced, SinkSpec next) {
    return hasSameLayout(replaced, next)
        && (replaced.getInputRequirementsCount() == 0
            || replaced.getInputRequirementsList().equals(next.getInputRequirementsList()));
  }

  private static boolean hasSameLayout(SinkSpec current, SinkSpec next) {
    return next.getConnector().getType().equalsIgnoreCase(current.getConnector().getType())
        && next.getShardCount() == current.getShardCount()
        && next.getCoordinated() == current.getCoordinated();
  }

  /** Adds a sink, which may take the name of {@code replaced}. The caller removes that one. */
  static void addSink(
      LogState log, NewSink sink, SinkRecord.Builder record, @Nullable SinkState replaced) {
    SinkSpec spec = sink.getSpec();
    checkUuid("sink_id", sink.getSinkId());
    require(
        findSink(log, spec.getName()).filter(other -> !other.equals(replaced)).isEmpty()
            && log.findSink(sink.getSinkId()) == null,
        ErrorCode.ALREADY_EXISTS,
        "job %s has a sink named %s; choose another name",
        log.getSpec().getName(),
        spec.getName());
    checkRange(
        "the shard count of sink " + spec.getName(),
        spec.getShardCount(),
        1,
        log.getSpec().getVnodeCount());
    checkSinkLimits(spec);
    long skippedRowCount =
        record.getStartingSequencesList().stream().mapToLong(Long::longValue).sum();
    if (spec.getConnector().hasQuery()
        && record.getInheritedSequencesCount() == 0
        && skippedRowCount > 0
        && skippedRowCount == log.getSaved().getTotalRows()) {
      // A backfill may write the input before these offsets into the sink's table.
      record.addAllStartSplits(log.getSplits().getSplits());
    }
    log.addSink(
        new SinkState(
            record
                .setSinkId(sink.getSinkId())
                .setSpec(spec)
                .setParallelism(log.getSpec().getParallelism())
                .build()));
  }

  @StateMachineOnly
  public void updateSink(UpdateSinkRequest update) {
    SinkState sink = getSink(state.getJob(update.getJobName()), update.getSinkName());
    if (update.hasParallelism()) {
      checkRange("parallelism", update.getParallelism(), 1, MAX_PARALLELISM);
    }
    checkRange("rows_per_second", update.getRowsPerSecond(), 0, Long.MAX_VALUE);
    boolean acceptsOrder =
        update.hasAcceptedOrderEpoch() && state.getFeatureLevel().isAtLeast(FeatureLevel.V0_4);
    if (acceptsOrder) {
      long committedEpoch = state.getJob(update.getJobName()).getCommittedEpoch().value();
      checkRange("accepted_order_epoch", update.getAcceptedOrderEpoch(), 0, committedEpoch);
    }
    if (update.hasSpec()) {
      checkReplacement(sink.getSpec(), update.getSpec());
      if (!update.getSpec().getConnector().equals(sink.getSpec().getConnector())) {
        state.getCatalog().recordFormerTarget(state.getJob(update.getJobName()), sink);
        if (hasIdentity && !sink.getSpec().getConsumer()) {
          sink.getClaims().requireNewClaims();
        }
        if (recordsSinkHistory()) {
          sink.recordFormerOptions(
              state.getJob(update.getJobName()).getSpec(),
              update.getSpec(),
              /* addsColumn= */ false,
              state.getLedger().getCommandCount());
        }
      }
    }
    sink.applyUpdate(update);
    if (acceptsOrder) {
      sink.acceptOrder(update.getAcceptedOrderEpoch());
    }
  }

  /** The sink's progress records stay valid only under the same type and the same shards. */
  static void checkReplacement(SinkSpec current, SinkSpec next) {
    checkSinkLimits(next);
    require(
        next.getName().equals(current.getName()) && hasSameLayout(current, next),
        ErrorCode.FAILED_PRECONDITION,
        "sink %s has type %s and %d shards, and cannot become sink %s with type %s and %d shards; add a new sink instead, with sink add --replace",
        current.getName(),
        current.getConnector().getType(),
        current.getShardCount(),
        next.getName(),
        next.getConnector().getType(),
        next.getShardCount());
    // Another table may hold an older copy of the progress, which no reader can recognize.
    require(
        findProgressOption(next).equals(findProgressOption(current)),
        ErrorCode.FAILED_PRECONDITION,
        "sink %s cannot change its option %s, because it could then write rows twice; use sink add --replace. If it has a backlog and has never written a row, add another sink with --allow-replay, and remove this one with --discard-undelivered",
        current.getName(),
        PROGRESS_OPTION);
  }

  private static List<ConnectorOption> findProgressOption(SinkSpec spec) {
    return spec.getConnector().getOptionsList().stream()
        .filter(option -> option.getKey().equals(PROGRESS_OPTION))
        .toList();
  }

  private static void checkSinkLimits(SinkSpec spec) {
    checkRange("max_connections", spec.getMaxConnections(), 1, Integer.MAX_VALUE);
    checkRange("rows_per_second", spec.getRowsPerSecond(), 0, Long.MAX_VALUE);
  }

  @StateMachineOnly
  public void rewindSink(RewindSinkRequest request) {
    SinkState sink = getSink(state.getJob(request.getJobName()), request.getSinkName());
    // The ledger has absorbed the copies of a command with an identity, so this is another command.
    require(
        !hasIdentity
            || !state.getFeatureLevel().isAtLeast(FeatureLevel.V0_4)
            || request.getRewindNumber() > sink.getClaims().getRewindCount(),
        ErrorCode.FAILED_PRECONDITION,
        "another rewind of sink %s was applied first, so this one has no effect; check the sink's status, and repeat the command if the sink is still stopped",
        request.getSinkName());
    sink.requestRewind(request, hasIdentity);
  }

  @StateMachineOnly
  public void removeSink(RemoveSinkRequest request) {
    LogState log = state.getJob(request.getJobName());
    SinkState sink = getSink(log, request.getSinkName());
    require(
        log.getSinks().size() > 1,
        ErrorCode.FAILED_PRECONDITION,
        "%s is the only sink of job %s; add another sink first",
        request.getSinkName(),
        request.getJobName());
    long epoch =
        request.hasThroughEpoch() ? request.getThroughEpoch() : log.getCommittedEpoch().value();
    if (!request.hasThroughEpoch() || sink.getTruncatedEpoch(log.getAllVnodes()).value() < epoch) {
      checkDiscard(
          request.getDiscardUndelivered(),
          log.getBacklogRows(sink),
          "sink " + request.getSinkName());
    }
    if (!request.getDiscardUndelivered()) {
      SinkRemoval.checkVerified(log, sink);
      checkRetained(log, sink, epoch, request.getDiscardRetained());
    }
    state.removeSink(log, sink);
  }

  private static Optional<SinkState> findSink(LogState log, String name) {
    return log.getSinks().stream()
        .filter(sink -> sink.getSpec().getName().equals(name))
        .findFirst();
  }

  @StateMachineOnly
  public static SinkState getSink(LogState log, String name) {
    return findSink(log, name)
        .orElseThrow(
            () ->
                createError(
                    ErrorCode.NOT_FOUND,
                    "job %s has no sink named %s; its sinks are %s",
                    log.getSpec().getName(),
                    name,
                    log.getSinks().stream().map(sink -> sink.getSpec().getName()).toList()));
  }

  private void checkRetained(LogState log, SinkState sink, long epoch, boolean discardsRetained) {
    if (hasIdentity) {
      SinkRemoval.checkRetained(log, sink, epoch, discardsRetained);
    }
  }

  private static void checkDiscard(boolean allowed, long rowCount, String subject) {
    require(
        allowed || rowCount == 0,
        ErrorCode.FAILED_PRECONDITION,
        "%s has %d undelivered rows, which would be discarded",
        subject,
        rowCount);
  }

  private static void checkSpec(JobSpec spec) {
    require(!spec.getName().isBlank(), ErrorCode.INVALID_ARGUMENT, "the job has no name");
    checkRange("parallelism", spec.getParallelism(), 1, MAX_PARALLELISM);
    checkRange("vnodes", spec.getVnodeCount(), 1, VnodeRange.MAX_VNODE_COUNT);
    checkRange(
        "checkpoint_interval in milliseconds",
        spec.getCheckpointIntervalMs(),
        1,
        Duration.ofDays(1).toMillis());
    checkRange(
        "retention in milliseconds", spec.getRetentionMs(), 0, Duration.ofDays(3650).toMillis());
    checkRange("backlog_cap", spec.getBacklogCapBytes(), 1, Long.MAX_VALUE);
    Set<String> names = new HashSet<>();
    for (ColumnMessage column : spec.getSchema().getColumnsList()) {
      require(
          names.add(column.getName().toLowerCase(Locale.ROOT)),
          ErrorCode.ALREADY_EXISTS,
          "job %s already has a column named %s",
          spec.getName(),
          column.getName());
    }
  }

  private static void checkRange(String name, long value, long min, long max) {
    require(
        value >= min && value <= max,
        ErrorCode.INVALID_ARGUMENT,
        "%s is %d; expected %d to %d",
        name,
        value,
        min,
        max);
  }

  private static void checkUuid(String name, String value) {
    require(
        value.matches("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}"),
        ErrorCode.INVALID_ARGUMENT,
        "%s is %s; expected a UUID in lower case",
        name,
        value);
  }
}
