package io.epochlog.client.ownership;

import io.epochlog.client.assignment.JobSources;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.InputRequirement;
import io.epochlog.client.connector.SourceFactory;
import io.epochlog.client.connector.SourceState;
import io.epochlog.client.connector.Split;
import io.epochlog.rpc.GroupSharding;
import io.epochlog.rpc.Schemas;
import io.epochlog.rpc.proto.JobRecord;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.SplitState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;

/** Decides whether two jobs may write one table. The command line and each claim apply it. */
public record SharingRules(ConnectorRegistry connectors) {
  /** The option that lifts every rule. */
  public static final String REPLAY_OPTION = "--allow-replay";

  /** The option that states that each key is in the shard to which the job sends it. */
  public static final String ROWS_MOVED_OPTION = "--rows-moved";

  /**
   * Another job that writes or has written the table.
   *
   * @param job its detailed record
   * @param isWriting whether its sink may still get more input
   * @param table describes the table in messages
   * @param sinkId the job's sink that writes the table, or empty if it is unknown
   * @param shardKey see {@link GroupSharding#listShardKey}
   */
  public record OtherWriter(
      JobRecord job,
      boolean isWriting,
      int shardCount,
      String table,
      String sinkId,
      List<String> shardKey) {
    /** Describes a writer with {@code shard_by: vnode}. */
    public OtherWriter(
        JobRecord job, boolean isWriting, int shardCount, String table, String sinkId) {
      this(job, isWriting, shardCount, table, sinkId, List.of());
    }

    /** Describes a writer whose table may have all of the job's input. */
    public OtherWriter(JobRecord job, boolean isWriting, int shardCount, String table) {
      this(job, isWriting, shardCount, table, "");
    }

    /** See {@link SourceState#startSplits}. */
    public List<Split> listStartSplits() {
      return job.getTargetsList().stream()
          .filter(target -> target.getSinkId().equals(sinkId))
          .limit(1)
          .flatMap(target -> target.getStartSplitsList().stream())
          .map(JobSources::createSplit)
          .toList();
    }
  }

  /** Returns whether each key of {@code sink} must always reach the same shard. */
  public static boolean needsFixedShards(SinkSpec sink) {
    return sink.getShardCount() > 1
        && sink.getInputRequirementsList().contains(InputRequirement.KEY_ORDER.name());
  }

  /**
   * Returns whether another writer of the tables of {@code sink} must give each key the same shard.
   */
  public static boolean needsSameShards(SinkSpec sink) {
    return needsFixedShards(sink) || (sink.getShardCount() > 1 && GroupSharding.isEnabled(sink));
  }

  /** Returns the number of vnode ranges, which is the split count of the job's submission. */
  public static long countSplitRanges(JobRecord job) {
    return job.getSplitsList().stream().map(SplitState::getVnodes).distinct().count();
  }

  /**
   * Returns whether the added splits of a detailed record rotate the vnodes of their keys, which
   * then differ from those in any other job.
   */
  public static boolean hasRotatedVnodes(JobRecord job) {
    return job.getSpec().hasVnodeOffsetEpoch() && job.getSplitsCount() > countSplitRanges(job);
  }

  /**
   * Describes two jobs of which {@code rotatingJob} {@linkplain #hasRotatedVnodes rotates vnodes}.
   */
  public static String describeRotationConflict(
      OtherWriter other, JobSpec job, JobSpec rotatingJob) {
    return ("job %s would send keys to other shards of %s than job %s, because job %s has had a keyed"
            + " sink of one shard, and so gives a key another vnode in each split that was added after"
            + " its submission. Keep all rows in one shard, or load the input again into new tables."
            + " Pass %s only if the jobs have no key in common")
        .formatted(
            job.getName(),
            other.table(),
            other.job().getSpec().getName(),
            rotatingJob.getName(),
            REPLAY_OPTION);
  }

  /** Returns the ids of the splits of a detailed record. */
  public static List<String> listSplitIds(JobRecord job) {
    return job.getSplitsList().stream().map(SplitState::getSplitId).toList();
  }

  /** Names input of {@code other} that {@code job} reads again in the splits {@code splitIds}. */
  public Optional<String> findReplayedInput(OtherWriter other, JobSpec job, List<String> splitIds) {
    JobRecord otherJob = other.job();
    if (!job.hasSource()) {
      // An engine cannot restore its state into a new log, so it starts its input again.
      return otherJob.getDropped() && !otherJob.getSpec().hasSource()
          ? Optional.of("whatever input its engine reads again")
          : Optional.empty();
    }
    Optional<SourceState> state = findComparableState(other, job);
    if (splitIds.isEmpty() || state.isEmpty()) {
      return Optional.empty();
    }
    try {
      return getSourceFactory(job).findReplayedInput(state.get(), getSourceOptions(job), splitIds);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** See {@link SourceFactory#findOlderInput}. */
  public Optional<String> findOlderInput(OtherWriter other, JobSpec job, List<String> splitIds) {
    return findComparableState(other, job)
        .flatMap(
            state -> getSourceFactory(job).findOlderInput(state, getSourceOptions(job), splitIds));
  }

  /** See {@link SourceFactory#describeBackfillOptions}. */
  public Optional<String> describeBackfillOptions(OtherWriter other, JobSpec job) {
    return findComparableState(other, job)
        .flatMap(
            state -> getSourceFactory(job).describeBackfillOptions(state, getSourceOptions(job)));
  }

  /** Returns the source of {@code other}, if {@code job} has a source of the same type. */
  private static Optional<SourceState> findComparableState(OtherWriter other, JobSpec job) {
    JobRecord otherJob = other.job();
    ConnectorOptions otherOptions = getSourceOptions(otherJob.getSpec());
    if (!job.hasSource()
        || !otherOptions.getType().equalsIgnoreCase(getSourceOptions(job).getType())) {
      return Optional.empty();
    }
    return Optional.of(
        new SourceState(
            otherOptions,
            otherJob.getSplitsList().stream().map(JobSources::createSplit).toList(),
            other.isWriting() && !otherJob.getInputEnded(),
            Schemas.fromMessage(otherJob.getSpec().getSchema()),
            otherJob.getDrained(),
            other.listStartSplits()));
  }

  /** Is {@link #findReplayedInput} for what {@code job} adds to the input of {@code accepted}. */
  public Optional<String> findAddedReplay(
      OtherWriter other, JobRecord accepted, JobSpec job, List<String> addedSplitIds) {
    Optional<String> input =
        job.hasSource() ? findReplayedInput(other, job, addedSplitIds) : Optional.empty();
    if (input.isPresent() || job.getSource().equals(accepted.getSpec().getSource())) {
      return input;
    }
    List<String> splitIds = listSplitIds(accepted);
    return findReplayedInput(other, accepted.getSpec(), splitIds).isPresent()
        ? Optional.empty()
        : findReplayedInput(other, job, splitIds);
  }

  /**
   * Says why {@code sink} may send a key to another shard than {@code other} did. A key's shard
   * follows from its split's vnodes, which follow from {@code rangeCount}.
   */
  public Optional<String> findShardConflict(
      OtherWriter other, JobSpec job, long rangeCount, SinkSpec sink, boolean areRowsMoved) {
    JobSpec otherSpec = other.job().getSpec();
    List<String> shardKey = GroupSharding.listShardKey(sink.getConnector());
    if (!shardKey.isEmpty() || !other.shardKey().isEmpty()) {
      return areRowsMoved
              || (shardKey.equals(other.shardKey()) && other.shardCount() == sink.getShardCount())
          ? Optional.empty()
          : Optional.of(
              "job %s (%s) would send groups to other shards of %s than job %s (%s). Use that job's shard_by, order of GROUP BY and shards, or new tables. Pass %s only if each group is in the shard of the new sink"
                  .formatted(
                      job.getName(),
                      describeShards(sink.getShardCount(), shardKey),
                      other.table(),
                      otherSpec.getName(),
                      describeShards(other.shardCount(), other.shardKey()),
                      ROWS_MOVED_OPTION));
    }
    long otherRangeCount = countSplitRanges(other.job());
    Optional<String> conflict =
        Math.max(rangeCount, otherRangeCount) > 1
            ? findSplitConflict(other, job)
            : Optional.empty();
    if (conflict.isPresent() || !job.hasSource()) {
      return conflict;
    }
    if (hasRotatedVnodes(other.job())) {
      return Optional.of(describeRotationConflict(other, job, otherSpec));
    }
    if (otherRangeCount > 0
        && (otherRangeCount != rangeCount
            || otherSpec.getVnodeCount() != job.getVnodeCount()
            || other.shardCount() != sink.getShardCount())) {
      return Optional.of(
          ("job %s (%d splits, %d vnodes, %d shards) would send keys to other shards of %s than"
                  + " job %s (%d splits at its submission, %d vnodes, %d shards), so updates and"
                  + " deletes would miss their rows. Submit it with those counts and add further"
                  + " input with job update, or load the input again into new tables. Pass %s only"
                  + " if the jobs have no key in common")
              .formatted(
                  job.getName(),
                  rangeCount,
                  job.getVnodeCount(),
                  sink.getShardCount(),
                  other.table(),
                  otherSpec.getName(),
                  otherRangeCount,
                  otherSpec.getVnodeCount(),
                  other.shardCount(),
                  REPLAY_OPTION));
    }
    if (rangeCount > 1 && !areRowsMoved && !hasStableKeyPlacement(job)) {
      return Optional.of(
          ("job %s may send keys to other shards of %s than job %s, because a key's shard follows"
                  + " from the index of its split. Use new tables or a sink of one shard. Pass %s"
                  + " only if the jobs have no key in common, or each key is in the split of the"
                  + " same index in both")
              .formatted(job.getName(), other.table(), otherSpec.getName(), ROWS_MOVED_OPTION));
    }
    return Optional.empty();
  }

  /** Says why equal split counts do not give a key the split of the same index in both jobs. */
  public Optional<String> findSplitConflict(OtherWriter other, JobSpec job) {
    JobSpec otherSpec = other.job().getSpec();
    if (getSourceOptions(job).getType().equalsIgnoreCase(getSourceOptions(otherSpec).getType())) {
      return findReorderedInput(other, job);
    }
    return Optional.of(
        ("job %s may send keys to other shards of %s than job %s, because a key's shard follows"
                + " from its split, and their sources have different types. Use new tables or a"
                + " sink of one shard. Pass %s only if the jobs have no key in common, or each key"
                + " is in the split of the same index in both")
            .formatted(job.getName(), other.table(), otherSpec.getName(), REPLAY_OPTION));
  }

  /** Describes input that two jobs of one source type list at different positions. */
  public Optional<String> findReorderedInput(OtherWriter other, JobSpec job) {
    JobSpec otherSpec = other.job().getSpec();
    ConnectorOptions options = getSourceOptions(job);
    if (!options.getType().equalsIgnoreCase(getSourceOptions(otherSpec).getType())) {
      return Optional.empty();
    }
    return getSourceFactory(job)
        .findReorderedInput(getSourceOptions(otherSpec), options)
        .map(
            input ->
                ("job %s would send keys to other shards of %s than job %s, which has another position"
                        + " for %s. List the input in that order. Pass %s only if the jobs have no key in common")
                    .formatted(
                        job.getName(), other.table(), otherSpec.getName(), input, REPLAY_OPTION));
  }

  /** Describes two jobs that list the same shards in different orders. */
  public static String describeShardOrderConflict(OtherWriter other, JobSpec job) {
    return ("job %s would send keys to other shards of %s than job %s. List the shards in that"
            + " job's order. Pass %s only if the jobs have no key in common")
        .formatted(job.getName(), other.table(), other.job().getSpec().getName(), REPLAY_OPTION);
  }

  /** {@code partitioned_by_key} says that a key stays in one file, but not which one that is. */
  public boolean hasStableKeyPlacement(JobSpec job) {
    return getSourceFactory(job).hasStableKeyPlacement();
  }

  private static String describeShards(int shardCount, List<String> shardKey) {
    return "%d shards by %s"
        .formatted(shardCount, shardKey.isEmpty() ? "vnode" : String.join(", ", shardKey));
  }

  private SourceFactory getSourceFactory(JobSpec job) {
    return connectors.getSourceFactory(job.getSource().getConnector().getType());
  }

  private static ConnectorOptions getSourceOptions(JobSpec job) {
    return new ConnectorOptions(job.getSource().getConnector());
  }
}
