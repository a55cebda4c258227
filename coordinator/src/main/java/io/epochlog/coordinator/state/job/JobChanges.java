package io.epochlog.coordinator.state.job;

import static io.epochlog.coordinator.state.Refusals.require;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.epochlog.coordinator.state.ClusterState;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.OrderBarriers;
import io.epochlog.coordinator.state.Refusals;
import io.epochlog.coordinator.state.StateMachineOnly;
import io.epochlog.coordinator.state.sink.SinkRemoval;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.coordinator.state.sink.StartingPoints;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.rpc.KeyOrderChecks;
import io.epochlog.rpc.proto.ChangeJobRequest;
import io.epochlog.rpc.proto.ConnectorOption;
import io.epochlog.rpc.proto.ConnectorSpec;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.JobUpdate;
import io.epochlog.rpc.proto.SinkAddition;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.SinkStart;
import io.epochlog.rpc.proto.SplitState;
import io.epochlog.rpc.proto.TableAdoption;
import io.epochlog.rpc.proto.TruncationPoints;
import io.epochlog.rpc.proto.UpdateSinkRequest;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Applies the changes that connectors have checked against the {@link JobCatalog}. Each method
 * validates before it writes.
 */
public final class JobChanges {
  private final ClusterState state;
  private final JobCommands jobs;

  /** False for the entry of an earlier release, which must keep its result. */
  private final boolean comparesVersionColumns;

  @StateMachineOnly
  public JobChanges(ClusterState state, JobCommands jobs, boolean comparesVersionColumns) {
    this.comparesVersionColumns = comparesVersionColumns;
    this.state = state;
    this.jobs = jobs;
  }

  @StateMachineOnly
  public void applyChange(ChangeJobRequest request) {
    if (isRepeated(request)) {
      return;
    }
    JobCatalog catalog = state.getCatalog();
    require(
        !request.hasExpectedVersion() || request.getExpectedVersion() == catalog.getVersion(),
        ErrorCode.FENCED,
        "the job catalog has version %d; expected version %d",
        catalog.getVersion(),
        request.getExpectedVersion());
    switch (request.getChangeCase()) {
      case SUBMIT_JOB -> jobs.submitJob(request.getSubmitJob());
      case UPDATE_JOB ->
          changeLog(request.getUpdateJob().getSettings().getJobName(), request, this::updateJob);
      case ADD_SINK -> changeLog(request.getAddSink().getJobName(), request, this::addSink);
      case UPDATE_SINK ->
          changeLog(request.getUpdateSink().getJobName(), request, this::updateSink);
      case REMOVE_SINK ->
          changeLog(
              request.getRemoveSink().getJobName(),
              request,
              (_, _) -> jobs.removeSink(request.getRemoveSink()));
      case CHANGE_NOT_SET ->
          throw Refusals.createError(ErrorCode.INVALID_ARGUMENT, "the request has no change");
    }
    if (state.getFeatureLevel().isAtLeast(FeatureLevel.V0_4)
        && request.getAdoption().getSerializedSize() > 0) {
      listChangedSinks(request).forEach(sink -> addAdoption(sink, request.getAdoption()));
    }
    catalog.incrementVersion();
  }

  private void addAdoption(SinkState sink, TableAdoption adoption) {
    sink.addAdoption(adoption);
    if (adoption.getReplayPermitCount() > 0
        && state.getFeatureLevel().isAtLeast(FeatureLevel.V0_5)) {
      state.getLogs().stream()
          .filter(log -> log.getSinks().contains(sink))
          .forEach(sink::recordExemptInput);
    }
  }

  private Collection<SinkState> listChangedSinks(ChangeJobRequest request) {
    return switch (request.getChangeCase()) {
      case SUBMIT_JOB -> state.getJob(request.getSubmitJob().getJob().getName()).getSinks();
      case UPDATE_JOB -> state.getJob(request.getUpdateJob().getSettings().getJobName()).getSinks();
      case ADD_SINK ->
          List.of(
              JobCommands.getSink(
                  state.getJob(request.getAddSink().getJobName()),
                  request.getAddSink().getSink().getSpec().getName()));
      case UPDATE_SINK ->
          List.of(
              JobCommands.getSink(
                  state.getJob(request.getUpdateSink().getJobName()),
                  request.getUpdateSink().getSinkName()));
      case REMOVE_SINK, CHANGE_NOT_SET -> List.of();
    };
  }

  private boolean isRepeated(ChangeJobRequest request) {
    String logId = request.getSubmitJob().getLogId();
    String sinkId = request.getAddSink().getSink().getSinkId();
    return state.findLog(logId) != null
        || state.isRetired(logId)
        || state.isRetired(sinkId)
        || state.getLogs().stream().anyMatch(log -> log.findSink(sinkId) != null);
  }

  /**
   * Fences the writers with the change, so that no checkpoint follows it from an outdated source.
   */
  private void changeLog(
      String jobName, ChangeJobRequest request, BiConsumer<LogState, ChangeJobRequest> change) {
    LogState log = state.getJob(jobName);
    require(
        request.getOffsetsDigest().isEmpty()
            || request.getOffsetsDigest().equals(log.getSplits().computeOffsetsDigest()),
        ErrorCode.OFFSETS_CHANGED,
        "job %s has saved other offsets than those at which its rows were checked",
        jobName);
    Set<Object> previousArguments = collectSourceArguments(log);
    Map<SinkState, SinkSpec> previousSpecs = Maps.toMap(log.getSinks(), SinkState::getSpec);
    change.accept(log, request);
    // The options were computed for the previous source, whose offsets a new one may discard.
    if (request.getSourceOptionsCount() > 0
        && !request.getUpdateJob().hasSource()
        && log.getSinks().stream()
            .noneMatch(
                sink ->
                    gainsRequirementForSavedRows(
                        log,
                        sink,
                        previousSpecs.getOrDefault(sink, SinkSpec.getDefaultInstance())))) {
      setSourceOptions(log, request.getSourceOptionsList());
    }
    createHistory(log, request).storeEpochs();
    if (request.getUnprovenRequirementsList().contains(KeyOrderChecks.PAIRED_UPDATES)
        && state.getFeatureLevel().isAtLeast(FeatureLevel.V0_5)) {
      log.getAttempts().recordFirstUpsertSink();
    }
    if (log.getSpec().hasSource()
        && !log.hasInputEnded()
        && !collectSourceArguments(log).equals(previousArguments)) {
      log.getWriters().endGeneration();
    }
  }

  private static boolean gainsRequirementForSavedRows(
      LogState log, SinkState sink, SinkSpec previous) {
    return !previous
            .getInputRequirementsList()
            .containsAll(sink.getSpec().getInputRequirementsList())
        && StartingPoints.mayPrecedeRows(
            log, sink.getReleasedPoints(log.getAllVnodes()), log.getCommittedEpoch().value());
  }

  private static void setSourceOptions(LogState log, List<ConnectorOption> options) {
    JobSpec.Builder spec = log.getSpec().toBuilder();
    ConnectorSpec.Builder connector = spec.getSourceBuilder().getConnectorBuilder();
    Map<String, ConnectorOption> optionsByKey = new LinkedHashMap<>();
    Iterables.concat(connector.getOptionsList(), options)
        .forEach(option -> optionsByKey.put(option.getKey(), option));
    connector.clearOptions().addAllOptions(optionsByKey.values());
    log.setSpec(spec.build());
  }

  /** Returns what a worker creates the source from, apart from the schema. */
  private Set<Object> collectSourceArguments(LogState log) {
    Set<Object> arguments = new HashSet<>();
    arguments.add(log.getSpec().getSource());
    arguments.add(log.getSplits().getSplitCount());
    for (SinkState sink : log.getSinks()) {
      arguments.addAll(
          comparesVersionColumns
              ? RequirementHistory.listRequirements(sink.getSpec())
              : sink.getSpec().getInputRequirementsList());
      if (sink.getSpec().getInputRequirementsCount() == 0) {
        arguments.add(sink.getSpec().getConnector());
      }
    }
    return arguments;
  }

  private static RequirementHistory createHistory(LogState log, ChangeJobRequest request) {
    return new RequirementHistory(log, request.getUnprovenRequirementsList());
  }

  private static void checkRequirements(
      LogState log, ChangeJobRequest request, SinkState current, SinkSpec next) {
    createHistory(log, request).checkUpdatedSink(current, next);
    log.getChains().getOpenUpdates().checkUpdatedSink(log, current, next);
    // The entry of an earlier release has no command count, and must keep its result.
    if (request.hasCheckedCommandCount()) {
      OrderBarriers.checkUpdate(log, current, next);
    }
  }

  private void updateJob(LogState log, ChangeJobRequest request) {
    JobUpdate update = request.getUpdateJob();
    require(
        update.getCheckedOffsetsCount() == 0
            || update
                .getCheckedOffsetsList()
                .equals(Lists.transform(log.getSplits().getSplits(), SplitState::getOffset)),
        ErrorCode.FENCED,
        "job %s has saved other offsets than those against which the update was checked",
        log.getSpec().getName());
    for (SinkSpec sink : update.getSinksList()) {
      SinkState current = JobCommands.getSink(log, sink.getName());
      JobCommands.checkReplacement(current.getSpec(), sink);
      checkRequirements(log, request, current, sink);
    }
    boolean changesInput = update.hasSource() || update.getAddedSplitIdsCount() > 0;
    require(
        !changesInput || log.getSpec().hasSource(),
        ErrorCode.FAILED_PRECONDITION,
        "job %s has the source type external, which cannot change",
        log.getSpec().getName());
    JobSpec.Builder spec = log.getSpec().toBuilder();
    if (update.hasSource()) {
      spec.setSource(update.getSource());
    }
    if (update.getOrderBarrier()) {
      OrderBarriers.addBarrier(log, spec, update.getSinksList());
    }
    update.getAddedColumnsList().forEach(column -> spec.getSchemaBuilder().addColumns(column));
    boolean changesCheck =
        spec.getSource().getChecksKeyPlacement()
            != log.getSpec().getSource().getChecksKeyPlacement();
    if (update.hasEncryption()) {
      spec.setEncryption(
          EncryptionChanges.resolveUpdate(log, update.getEncryption(), state.getFeatureLevel()));
    }
    jobs.updateJob(log, spec, update.getSettings());
    if (update.hasEncryption()) {
      EncryptionChanges.restartActors(log);
    }
    if (changesCheck) {
      log.getSinks().forEach(sink -> sink.getReaders().endGeneration());
    }
    if (changesInput) {
      log.getSplits().addSplits(update.getAddedSplitIdsList());
      reopenInput(log);
      if (state.getFeatureLevel().isAtLeast(FeatureLevel.V0_4)) {
        // A target that records its writers must check the new input before it gets rows of it.
        log.getSinks().stream()
            .filter(sink -> !sink.getSpec().getCoordinated())
            .forEach(SinkState::restartReaders);
      }
    }
    for (SinkSpec sink : update.getSinksList()) {
      jobs.updateSink(
          UpdateSinkRequest.newBuilder()
              .setJobName(log.getSpec().getName())
              .setSinkName(sink.getName())
              .setSpec(sink)
              .build());
    }
  }

  private static void reopenInput(LogState log) {
    if (log.hasInputEnded()) {
      // The sink tasks of a sink that has committed all rows have stopped.
      log.getSinks().stream()
          .filter(log::isDelivered)
          .forEach(sink -> sink.getReaders().endGeneration());
      log.reopenInput();
    }
  }

  private void addSink(LogState log, ChangeJobRequest request) {
    SinkAddition addition = request.getAddSink();
    if (addition.getStart() == SinkStart.START_AT_POINTS) {
      state.requireFeatureLevel(FeatureLevel.V0_4, "a start at a time or an epoch");
    }
    TruncationPoints start = StartingPoints.findPoints(log, addition);
    StartingPoints.checkNoReplay(log, start, request.getWrittenEpoch());
    createHistory(log, request).checkAddedSink(start, addition.getSink().getSpec());
    OrderBarriers.checkStart(log, start, addition.getSink().getSpec());
    log.getChains().getOpenUpdates().checkAddedSink(log, start, addition.getSink().getSpec());
    if (addition.getStart() == SinkStart.START_REPLACING_SINK) {
      SinkState replaced = JobCommands.getSink(log, addition.getOtherSinkName());
      SinkRemoval.checkVerified(log, replaced);
      require(
          log.getBacklogRows(replaced) == 0,
          ErrorCode.FAILED_PRECONDITION,
          "sink %s has %d undelivered rows, and is replaced only once it has none",
          addition.getOtherSinkName(),
          log.getBacklogRows(replaced));
      jobs.replaceSink(log, replaced, addition, start);
    } else {
      JobCommands.addSink(log, addition.getSink(), JobCommands.createRecord(start), null);
    }
  }

  private void updateSink(LogState log, ChangeJobRequest request) {
    UpdateSinkRequest update = request.getUpdateSink();
    SinkState sink = JobCommands.getSink(log, update.getSinkName());
    StartingPoints.checkNoReplay(
        log, sink.getTruncationPoints(log.getAllVnodes()), request.getWrittenEpoch());
    checkRequirements(log, request, sink, update.getSpec());
    jobs.updateSink(update);
  }
}
