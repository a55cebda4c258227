package io.epochlog.jobs.jobfile;

import com.google.common.base.Suppliers;
import com.google.common.collect.Sets;
import io.epochlog.client.assignment.JobSources;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.InputRequirement;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.client.connector.Source;
import io.epochlog.client.connector.SourceFactory;
import io.epochlog.client.connector.SourceState;
import io.epochlog.client.connector.Split;
import io.epochlog.client.ownership.SharingRules;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.jobs.common.CommandException;
import io.epochlog.jobs.common.ErrorMessages;
import io.epochlog.rpc.KeyOrderChecks;
import io.epochlog.rpc.Schemas;
import io.epochlog.rpc.proto.ChangeJobRequest;
import io.epochlog.rpc.proto.JobRecord;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.JobUpdate;
import io.epochlog.rpc.proto.SchemaMessage;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.TargetRecord;
import io.epochlog.rpc.proto.UnprovenRequirement;
import io.epochlog.rpc.proto.UpdateJobRequest;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A present or dropped job, from its detailed record in the coordinator's catalog. */
public record StoredJob(JobRecord record) {
  private static final Logger NOTICES = LoggerFactory.getLogger(SourceFactory.NOTICE_LOGGER);

  public JobSpec getSpec() {
    return record.getSpec();
  }

  /** Returns the job's present sinks. */
  public List<SinkSpec> getSinks() {
    return record.getTargetsList().stream()
        .filter(target -> !target.hasLastEpoch())
        .map(TargetRecord::getSpec)
        .toList();
  }

  /** Returns the present sink named {@code name}, if there is one. */
  public Optional<SinkSpec> findSink(String name) {
    return findTarget(name).map(TargetRecord::getSpec);
  }

  /** Like {@link #findSink}, with the sink's id. */
  public Optional<TargetRecord> findTarget(String name) {
    return record.getTargetsList().stream()
        .filter(target -> !target.hasLastEpoch() && target.getSpec().getName().equals(name))
        .findFirst();
  }

  /** Returns whether {@code sinks} require anything of the input that the present sinks do not. */
  boolean gainsRequirement(ConnectorRegistry connectors, List<SinkSpec> sinks) {
    return !findGainedRequirements(connectors, sinks).isEmpty();
  }

  /**
   * If {@code sinks} add requirements, returns a function that checks the rows before the offsets
   * of a record of this job, and returns the request fields that hold the result.
   */
  public Optional<Function<StoredJob, ChangeJobRequest>> createRequirementCheck(
      ConnectorRegistry connectors, List<SinkSpec> sinks) {
    if (!getSpec().hasSource() && hasUpsertSink(sinks) && !hasUpsertSink(getSinks())) {
      return Optional.of(
          _ ->
              ChangeJobRequest.newBuilder()
                  .addUnprovenRequirements(KeyOrderChecks.PAIRED_UPDATES)
                  .build());
    }
    Set<InputRequirement> gained = findGainedRequirements(connectors, sinks);
    if (!getSpec().hasSource() || gained.isEmpty()) {
      return Optional.empty();
    }
    Set<InputRequirement> previous = collectRequirements(connectors, getSinks());
    Supplier<Source> source =
        Suppliers.memoize(() -> JobSources.createSource(connectors, getSpec(), sinks));
    Set<String> printedConflicts = new HashSet<>();
    return Optional.of(
        job -> {
          List<Split> splits = job.getSourceState().splits();
          ChangeJobRequest.Builder result =
              ChangeJobRequest.newBuilder().setOffsetsDigest(job.record().getOffsetsDigest());
          try {
            Set<InputRequirement> unproven =
                new TreeSet<>(source.get().findUnprovenRequirements(gained, splits));
            if (!unproven.contains(InputRequirement.KEY_ORDER)
                && job.mayHideSharedKey(source.get(), gained, sinks)) {
              Optional<String> conflict =
                  source.get().findSharedKey(job.getSourceState().getSplitIds());
              conflict.ifPresent(_ -> unproven.add(InputRequirement.KEY_ORDER));
              conflict
                  .filter(printedConflicts::add)
                  .ifPresent(
                      reason ->
                          NOTICES.info(
                              "No sink that needs key order can get the saved rows: {}", reason));
            }
            unproven.forEach(requirement -> result.addUnprovenRequirements(requirement.name()));
            source
                .get()
                .createRequirementOptions(previous, splits)
                .forEach(
                    (key, values) ->
                        result.addSourceOptionsBuilder().setKey(key).addAllValues(values));
            return result.build();
          } catch (IOException | InvalidOptionException e) {
            throw new CommandException("the job's source: " + ErrorMessages.describeFailure(e), e);
          }
        });
  }

  /**
   * Returns whether {@code sinks} could not detect a key that the saved rows have in two splits.
   */
  private boolean mayHideSharedKey(
      Source source, Set<InputRequirement> gained, List<SinkSpec> sinks) {
    if (gained.contains(InputRequirement.FIXED_SPLIT_PER_KEY) && source.isPartitionedByKey()) {
      return true;
    }
    // Before the vnode offsets, an added split has the vnodes of an earlier one.
    boolean hasAlwaysHadOffsets =
        getSpec().hasVnodeOffsetEpoch() && getSpec().getVnodeOffsetEpoch() == 0;
    return gained.contains(InputRequirement.KEY_ORDER)
        && sinks.stream().anyMatch(sink -> SplitCheck.checksKeyOrder(getSpec(), sink))
        && record.getSplitsCount() > countRanges()
        && !hasAlwaysHadOffsets;
  }

  /** Returns whether one of {@code sinks} would not compare later rows with all that it has. */
  boolean hasUncomparedRows(ConnectorRegistry connectors, List<SinkSpec> sinks) {
    // The vnode offsets begin at an order barrier. No keyed sink has got an unproven row.
    return collectRequirements(connectors, sinks).contains(InputRequirement.FIXED_SPLIT_PER_KEY)
        || (getSpec().getVnodeOffsetEpoch() > getLastUnprovenEpoch()
            && sinks.stream().anyMatch(sink -> SplitCheck.checksKeyOrder(getSpec(), sink)));
  }

  private long getLastUnprovenEpoch() {
    return getSpec().getUnprovenRequirementsList().stream()
        .filter(unproven -> unproven.getName().equals(InputRequirement.KEY_ORDER.name()))
        .mapToLong(UnprovenRequirement::getLastEpoch)
        .reduce(0, Math::max);
  }

  /** Returns the number of vnode ranges that the job's splits share. */
  int countRanges() {
    return Math.clamp(SharingRules.countSplitRanges(record), 1, getSpec().getVnodeCount());
  }

  private static boolean hasUpsertSink(List<SinkSpec> sinks) {
    return sinks.stream().anyMatch(sink -> KeyOrderChecks.hasMode(sink, "upsert"));
  }

  private Set<InputRequirement> findGainedRequirements(
      ConnectorRegistry connectors, List<SinkSpec> sinks) {
    return Sets.difference(
        collectRequirements(connectors, sinks), collectRequirements(connectors, getSinks()));
  }

  Set<InputRequirement> collectRequirements(ConnectorRegistry connectors, List<SinkSpec> sinks) {
    return JobSources.collectRequirements(connectors, getSpec(), sinks);
  }

  /**
   * Returns the last epoch whose rows may not have the present vnodes of their keys: 0 if there is
   * none, and {@link Long#MAX_VALUE} if that may be any epoch.
   */
  public long findLastMoveEpoch(ConnectorRegistry connectors) {
    JobSpec spec = getSpec();
    if (!spec.hasSource()) {
      return record.getLastEpochWithOtherVnodes();
    }
    if (JobSources.createSource(connectors, spec, getSinks())
        .mayHaveMovedKeys(getSourceState().splits())) {
      return Long.MAX_VALUE;
    }
    return Stream.concat(
            Stream.of(spec.getReleasedBarrierEpoch()), spec.getOrderBarrierEpochsList().stream())
        .filter(epoch -> epoch != spec.getHistoryEndEpoch())
        .reduce(Math.max(spec.getVnodeOffsetEpoch(), getLastUnprovenEpoch()), Math::max);
  }

  /** Returns the update of {@code job skip}. */
  public JobUpdate createSkipUpdate(ConnectorRegistry connectors, List<String> records) {
    if (!getSpec().hasSource()) {
      throw new CommandException(
          "job " + getSpec().getName() + " has no source that could skip records");
    }
    SourceState state = getSourceState();
    try {
      ConnectorOptions options =
          connectors.getSourceFactory(state.options().getType()).skipRecords(state, records);
      return JobUpdate.newBuilder()
          .setSettings(UpdateJobRequest.newBuilder().setJobName(getSpec().getName()))
          .setSource(getSpec().getSource().toBuilder().setConnector(options.toSpec()))
          .build();
    } catch (IOException | InvalidOptionException e) {
      throw new CommandException(ErrorMessages.describeFailure(e), e);
    }
  }

  /** Returns the source's options and offsets. */
  public SourceState getSourceState() {
    return getSourceState(getSpec().getSchema());
  }

  SourceState getSourceState(SchemaMessage schema) {
    return new SourceState(
        new ConnectorOptions(getSpec().getSource().getConnector())
            .withFeatureLevel(FeatureLevel.fromNumber(record.getFeatureLevel())),
        record.getSplitsList().stream().map(JobSources::createSplit).toList(),
        !record.getDropped() && !record.getInputEnded(),
        Schemas.fromMessage(schema),
        record.getDrained());
  }
}
