package io.epochlog.jobs;

import com.google.common.base.Suppliers;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.ownership.SharingRules;
import io.epochlog.client.ownership.SharingRules.OtherWriter;
import io.epochlog.jobs.common.CommandException;
import io.epochlog.jobs.jobfile.JobUpdateParser.ParsedUpdate;
import io.epochlog.jobs.jobfile.SinkTargets;
import io.epochlog.jobs.jobfile.StoredJob;
import io.epochlog.rpc.GroupSharding;
import io.epochlog.rpc.KeyVersions;
import io.epochlog.rpc.proto.JobRecord;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.NewSink;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.SubmitJobRequest;
import io.epochlog.rpc.proto.TableAdoption;
import io.epochlog.rpc.proto.TargetRecord;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Refuses, with a {@link CommandException}, a change that would write rows into a table twice. */
public final class ReplayGuard {
  public static final String OPTION = SharingRules.REPLAY_OPTION;
  public static final String DESCRIPTION =
      "Go ahead even if a table may get rows that it already has.";
  static final String ADVICE =
      "pass " + OPTION + " only if the table does not have those rows, or is to get them again";

  static final String EMPTY_TABLE_ADVICE =
      "If the table was emptied for a reload, set deleted_keys: forget";

  /**
   * A table that a sink shares with a present or former sink of {@code job}.
   *
   * @param isForeign whether only the table records that job, and not this cluster's catalog
   */
  record SharedTarget(JobRecord job, TargetRecord target, String id, boolean isForeign) {
    SharedTarget(JobRecord job, TargetRecord target, String id) {
      this(job, target, id, false);
    }

    String getSinkName() {
      return target.getSpec().getName();
    }
  }

  private final ConnectorRegistry connectors;
  private final SharingRules rules;
  private final List<JobRecord> jobs;
  private final Function<String, Optional<JobRecord>> detailFinder;
  private boolean allowsReplay;
  private boolean areRowsMoved;

  /** Creates a guard for a catalog of {@code jobs}, whose details are found by log id. */
  ReplayGuard(
      ConnectorRegistry connectors,
      List<JobRecord> jobs,
      Function<String, Optional<JobRecord>> detailFinder) {
    this.connectors = connectors;
    this.rules = new SharingRules(connectors);
    this.jobs = jobs;
    this.detailFinder = detailFinder;
  }

  /**
   * Returns a guard that relies on the operator's options {@link #OPTION} and {@link
   * ShardLayout#OPTION}. Neither says whether another job's deletes still apply.
   */
  ReplayGuard withStatements(boolean allowsReplay, boolean areRowsMoved) {
    ReplayGuard guard = new ReplayGuard(connectors, jobs, detailFinder);
    guard.allowsReplay = allowsReplay;
    guard.areRowsMoved = areRowsMoved;
    return guard;
  }

  /** Returns the statements that the options of a command make to the claims of its sinks. */
  public static TableAdoption.Builder createAdoption(boolean allowsReplay, boolean areRowsMoved) {
    return TableAdoption.newBuilder()
        .setReplayPermitCount(allowsReplay ? 1 : 0)
        .setRowsMoved(areRowsMoved);
  }

  /** Refuses two sinks of one job file that write the same table. */
  static void checkDistinctTargets(ConnectorRegistry connectors, SubmitJobRequest request) {
    List<SinkSpec> sinks = getSinks(request);
    for (int index = 0; index < sinks.size(); index++) {
      checkDistinctTarget(connectors, request.getJob(), sinks.get(index), sinks.subList(0, index));
    }
  }

  private static void checkDistinctTarget(
      ConnectorRegistry connectors, JobSpec job, SinkSpec sink, List<SinkSpec> otherSinks) {
    for (SinkSpec other : otherSinks) {
      Optional<String> id = SinkTargets.findCommonTarget(connectors, job, sink, other);
      if (id.isPresent()) {
        throw new CommandException(
            "sinks %s and %s both write %s, which would get each row twice; give one of them another table, or pass %s"
                .formatted(other.getName(), sink.getName(), id.get(), OPTION));
      }
    }
  }

  void checkSubmission(SubmitJobRequest request) {
    // The coordinator refuses a name that is in use, and that is the clearer error.
    if (jobs.stream()
        .noneMatch(
            job ->
                !job.getDropped() && job.getSpec().getName().equals(request.getJob().getName()))) {
      for (SinkSpec sink : getSinks(request)) {
        Supplier<Boolean> isEmpty = Suppliers.memoize(() -> isTargetEmpty(request.getJob(), sink));
        TargetSearch search = createSearch(request.getJob(), sink);
        if (!allowsReplay) {
          checkEarlierWriters(request, sink, search, isEmpty);
        }
        if (KeyVersions.hasVersions(sink)) {
          checkDeletedVersions(search.findTargets(false), sink, isEmpty);
        }
      }
    }
  }

  private void checkEarlierWriters(
      SubmitJobRequest request, SinkSpec sink, TargetSearch search, Supplier<Boolean> isEmpty) {
    for (SharedTarget shared : search.findTargets(true)) {
      // A job that was dropped with a backlog may still have a commit in flight.
      boolean hasEnded = shared.job().getDropped() && shared.job().getDrained();
      long rangeCount = Math.clamp(request.getSplitIdsCount(), 1, request.getJob().getVnodeCount());
      if (!search.isObsolete(shared.target()) && (!hasEnded || !isEmpty.get())) {
        checkInput(shared, search, request.getJob(), request.getSplitIdsList(), sink);
        checkSplitLayout(shared, request.getJob(), rangeCount, sink);
      } else if (mayKeepDeletedKeys(sink, shared.target().getSpec())) {
        try {
          checkSplitLayout(shared, request.getJob(), rangeCount, sink);
        } catch (CommandException refusal) {
          throw new CommandException(refusal.getMessage() + ". " + EMPTY_TABLE_ADVICE);
        }
      }
    }
    checkWritersAreKnown(search, sink);
  }

  /** An empty table can have deleted versions, and each is only in its key's shard. */
  static boolean mayKeepDeletedKeys(SinkSpec sink, SinkSpec former) {
    return KeyVersions.hasVersions(sink)
        && KeyVersions.hasVersions(former)
        && !hasChoice(sink, "forget");
  }

  /**
   * Only one sink can have the versions of a table's deleted keys. Whether those of an ended one
   * still apply is the operator's statement, because a reloaded table does not show it.
   *
   * @param targets those of other jobs
   */
  private static void checkDeletedVersions(
      List<SharedTarget> targets, SinkSpec sink, Supplier<Boolean> isEmpty) {
    if (hasChoice(sink, "forget")) {
      return;
    }
    // The sink itself asks at an empty table whose last job has deleted every key.
    for (SharedTarget shared : targets) {
      boolean isRunning = !shared.target().hasLastEpoch();
      if (KeyVersions.hasVersions(shared.target().getSpec())
          && (isRunning || (!hasChoice(sink, "keep") && !isEmpty.get()))) {
        throw new CommandException(
            "sink %s would not know the versions of the keys that job %s has deleted from %s, and could bring them back at an older version. %s"
                .formatted(
                    sink.getName(),
                    shared.job().getSpec().getName(),
                    shared.id(),
                    isRunning
                        ? "Drop that job first, or add the input to it with job update. Set deleted_keys: forget only if the jobs have no key in common"
                        : "Set the sink option deleted_keys: keep if the table is as that job left it, or forget if it was restored or loaded again since"));
      }
    }
  }

  private void checkSplitLayout(SharedTarget shared, JobSpec job, long rangeCount, SinkSpec sink) {
    // Only the claim reads the shard key of another cluster's sink.
    if (shared.isForeign()
        ? SharingRules.needsFixedShards(sink)
        : SharingRules.needsSameShards(sink)) {
      OtherWriter other = describeWriter(shared);
      if (hasOtherShardOrder(shared, job, sink)) {
        throw new CommandException(SharingRules.describeShardOrderConflict(other, job));
      }
      refuseConflict(rules.findShardConflict(other, job, rangeCount, sink, areRowsMoved));
    }
  }

  /**
   * Rows are moved by the vnode of the job that last wrote them, and jobs that share a table of one
   * shard were never compared.
   */
  private void checkSameVnodes(SharedTarget shared, StoredJob job, SinkSpec sink) {
    JobSpec spec = job.getSpec();
    JobRecord other = detailFinder.apply(shared.job().getLogId()).orElse(shared.job());
    long rangeCount = Math.max(1, SharingRules.countSplitRanges(job.record()));
    if (other.getSpec().getVnodeCount() != spec.getVnodeCount()
        || Math.max(1, SharingRules.countSplitRanges(other)) != rangeCount
        || (rangeCount > 1 && !rules.hasStableKeyPlacement(spec))) {
      throw new CommandException(
          ("sink %s may look for keys in other shards than those that have the rows of job %s in"
                  + " %s, because that job may have given a key another _vnode. Keep all rows in one"
                  + " shard, or load the input again into new tables. Pass %s only if the jobs have"
                  + " no key in common, or have equal counts of vnodes and splits and each key in"
                  + " the split of the same index")
              .formatted(sink.getName(), other.getSpec().getName(), shared.id(), OPTION));
    }
    checkRotation(describeWriter(shared), spec, other);
    checkRotation(describeWriter(shared), spec, job.record());
    if (rangeCount > 1) {
      refuseConflict(rules.findSplitConflict(describeWriter(shared), spec));
    }
  }

  private boolean hasOtherShardOrder(SharedTarget shared, JobSpec job, SinkSpec sink) {
    List<Set<String>> shards = SinkTargets.identifyShardTargets(connectors, job, sink);
    List<Set<String>> otherShards =
        SinkTargets.identifyShardTargets(
            connectors, shared.job().getSpec(), shared.target().getSpec());
    return shards.size() == otherShards.size()
        && IntStream.range(0, shards.size())
            .anyMatch(
                index ->
                    Collections.disjoint(shards.get(index), otherShards.get(index))
                        && otherShards.stream()
                            .anyMatch(other -> !Collections.disjoint(shards.get(index), other)));
  }

  /** Returns whether the option {@code deleted_keys} of {@code sink} is {@code value}. */
  private static boolean hasChoice(SinkSpec sink, String value) {
    return new ConnectorOptions(sink.getConnector())
        .findString("deleted_keys")
        .filter(value::equalsIgnoreCase)
        .isPresent();
  }

  /** Refuses only input that the update adds, because the rest was accepted before. */
  void checkUpdate(StoredJob job, ParsedUpdate parsed) {
    List<String> addedIds = parsed.update().getAddedSplitIdsList();
    if (!job.getSpec().hasSource() || (addedIds.isEmpty() && !parsed.update().hasSource())) {
      return;
    }
    for (SinkSpec sink : job.getSinks()) {
      TargetSearch search = createSearch(job.getSpec(), sink);
      for (SharedTarget shared : search.findTargets(true)) {
        if (!belongsTo(shared, job) && !search.isObsolete(shared.target())) {
          OtherWriter other = describeWriter(shared);
          refuseReplay(
              shared,
              parsed.job(),
              rules.findAddedReplay(other, job.record(), parsed.job(), addedIds));
          new BackfillRules(rules, other, parsed.job(), sink).checkOlderInput(addedIds);
          if (!addedIds.isEmpty() && SharingRules.needsFixedShards(sink)) {
            refuseConflict(rules.findReorderedInput(other, parsed.job()));
            if (job.getSpec().hasVnodeOffsetEpoch()) {
              throw new CommandException(
                  SharingRules.describeRotationConflict(other, parsed.job(), parsed.job()));
            }
          }
        }
      }
    }
  }

  /**
   * Checks a sink that is added to {@code job}, or that continues from {@code predecessor}. A table
   * that the predecessor already shares was accepted before.
   *
   * @param needsOwnProgress whether the sink stops in a store without the predecessor's progress
   * @return the former target of this job that has the latest rows, after which the sink must start
   */
  Optional<SharedTarget> checkSink(
      StoredJob job, SinkSpec sink, Optional<TargetRecord> predecessor, boolean needsOwnProgress) {
    if (allowsReplay && !KeyVersions.hasVersions(sink)) {
      return Optional.empty();
    }
    TargetSearch search = createSearch(job.getSpec(), sink);
    boolean keepsName =
        predecessor.filter(old -> search.hasSameName(job.getSpec(), old.getSpec())).isPresent();
    // An updated sink that has committed rows stops unless the store is a copy of its own.
    boolean continuesTable =
        keepsName
            && (needsOwnProgress
                || hasSameLocation(job.getSpec(), sink, predecessor.orElseThrow().getSpec()));
    List<SharedTarget> targets = search.findTargets(!continuesTable);
    if (predecessor.isPresent()) {
      TargetSearch previous = createSearch(job.getSpec(), predecessor.get().getSpec());
      // A claim between two reads of the catalog may have recorded a table id.
      TargetRecord continued = predecessor.get().toBuilder().clearTableIds().build();
      targets.removeIf(
          shared -> shared.target().toBuilder().clearTableIds().build().equals(continued));
      if (!allowsReplay
          && SharingRules.needsFixedShards(sink)
          && !SharingRules.needsFixedShards(predecessor.get().getSpec())) {
        (areRowsMoved ? previous.findTargets(false) : targets)
            .stream()
                .filter(shared -> !belongsTo(shared, job))
                .forEach(shared -> checkSameVnodes(shared, job, sink));
      }
      removeAccepted(targets, previous.getTargetsAtLocation());
      if (!targets.isEmpty()) {
        removeAccepted(targets, previous.findTargets(false));
      }
    }
    if (!allowsReplay) {
      // A sink that continues in a copy of its table finds its own rows there.
      if (!keepsName
          && predecessor.filter(old -> search.hasStoreWriter(old.getSinkId())).isEmpty()
          && targets.stream().noneMatch(shared -> belongsTo(shared, job))) {
        checkWritersAreKnown(search, sink);
      }
      targets.forEach(shared -> checkSharedTarget(shared, search, job, sink));
      if (predecessor.isEmpty()) {
        // The search has missed a sink that spells the table in another way and has no progress
        // yet.
        checkDistinctTarget(connectors, job.getSpec(), sink, job.getSinks());
      }
    }
    if (KeyVersions.hasVersions(sink) && !(keepsName && needsOwnProgress)) {
      checkDeletedVersions(
          search.findTargets(false).stream()
              .filter(shared -> !belongsTo(shared, job) && targets.contains(shared))
              .toList(),
          sink,
          () -> isTargetEmpty(job.getSpec(), sink));
    }
    return targets.stream()
        .filter(shared -> !allowsReplay && belongsTo(shared, job) && !isOwnTarget(shared, sink))
        .max(Comparator.comparingLong(shared -> shared.target().getLastEpoch()));
  }

  /** Another user may have another search path. */
  private boolean hasSameLocation(JobSpec job, SinkSpec first, SinkSpec second) {
    return Stream.of("url", "user", "table")
            .allMatch(
                key ->
                    new ConnectorOptions(first.getConnector())
                        .getList(key)
                        .equals(new ConnectorOptions(second.getConnector()).getList(key)))
        && SinkTargets.identifyTargets(connectors, job, first)
            .equals(SinkTargets.identifyTargets(connectors, job, second));
  }

  private void checkSharedTarget(
      SharedTarget shared, TargetSearch search, StoredJob job, SinkSpec sink) {
    if (!belongsTo(shared, job)) {
      if (!search.isObsolete(shared.target())) {
        checkInput(shared, search, job.getSpec(), job.getSourceState().getSplitIds(), sink);
      }
      checkSplitLayout(shared, job.getSpec(), SharingRules.countSplitRanges(job.record()), sink);
      if (SharingRules.needsFixedShards(sink)) {
        checkRotation(describeWriter(shared), job.getSpec(), job.record());
      }
    } else if (!shared.target().hasLastEpoch()) {
      throw new CommandException(
          ("sink %1$s already writes %2$s, so sink %3$s would write rows twice. If the table was"
                  + " restored from a backup, run: epochlog sink rewind %4$s %1$s. To continue"
                  + " at another location or with other options, use sink update, or sink add --replace %1$s. Otherwise"
                  + " %5$s")
              .formatted(
                  shared.getSinkName(),
                  shared.id(),
                  sink.getName(),
                  job.getSpec().getName(),
                  ADVICE));
    }
  }

  private static void removeAccepted(List<SharedTarget> targets, List<SharedTarget> accepted) {
    List<TargetRecord> records = accepted.stream().map(SharedTarget::target).toList();
    targets.removeIf(shared -> records.contains(shared.target()));
  }

  /** A sink that returns to a former target finds its own progress there. */
  private static boolean isOwnTarget(SharedTarget shared, SinkSpec sink) {
    return shared.job().getTargetsList().stream()
        .filter(target -> !target.hasLastEpoch())
        .filter(target -> target.getSpec().getName().equals(sink.getName()))
        .anyMatch(target -> target.getSinkId().equals(shared.target().getSinkId()));
  }

  private static boolean belongsTo(SharedTarget shared, StoredJob job) {
    return shared.job().getLogId().equals(job.record().getLogId());
  }

  private boolean isTargetEmpty(JobSpec job, SinkSpec sink) {
    return SinkTargets.createSink(connectors, job, sink).orElseThrow().isTargetEmpty();
  }

  private TargetSearch createSearch(JobSpec job, SinkSpec sink) {
    return new TargetSearch(connectors, jobs, job, sink);
  }

  private static void checkWritersAreKnown(TargetSearch search, SinkSpec sink) {
    refuseConflict(
        search
            .findUnrecordedRows()
            .map(
                evidence ->
                    ("the table of sink %s %s. Its rows may be from a log, but this cluster does not know their input,"
                            + " and the sink might write them again. Choose another table. Otherwise %s")
                        .formatted(sink.getName(), evidence, ADVICE)));
  }

  private static void refuseConflict(Optional<String> conflict) {
    if (conflict.isPresent()) {
      throw new CommandException(conflict.get());
    }
  }

  private void checkInput(
      SharedTarget shared, TargetSearch search, JobSpec job, List<String> splitIds, SinkSpec sink) {
    OtherWriter other = describeWriter(shared);
    BackfillRules backfill = new BackfillRules(rules, other, job, sink);
    refuseReplay(
        shared,
        job,
        rules
            .findReplayedInput(other, job, splitIds)
            .map(input -> input + backfill.describeRange(search)));
    backfill.checkLastValues(shared.target());
    backfill.checkOlderInput(splitIds);
  }

  /**
   * Refuses a sharded table of two jobs if {@code checked}, which is one of them, rotates vnodes.
   */
  private static void checkRotation(OtherWriter other, JobSpec job, JobRecord checked) {
    if (SharingRules.hasRotatedVnodes(checked)) {
      throw new CommandException(
          SharingRules.describeRotationConflict(other, job, checked.getSpec()));
    }
  }

  private static void refuseReplay(SharedTarget shared, JobSpec job, Optional<String> input) {
    if (input.isPresent()) {
      throw new CommandException(
          ("job %s would replay %s into %s, which sink %s of %s %s has filled from that input."
                  + " Choose other input or another table; job update changes a job's options"
                  + " without a replay. Otherwise %s")
              .formatted(
                  job.getName(),
                  input.get(),
                  shared.id(),
                  shared.getSinkName(),
                  shared.job().getDropped() && !shared.isForeign() ? "the dropped job" : "job",
                  shared.job().getSpec().getName(),
                  ADVICE));
    }
  }

  private OtherWriter describeWriter(SharedTarget shared) {
    // A job that was dropped without rows since the catalog was read has no input.
    JobRecord detail =
        shared.isForeign()
            ? shared.job()
            : detailFinder
                .apply(shared.job().getLogId())
                .orElseGet(
                    () ->
                        shared.job().toBuilder()
                            .setSpec(shared.job().getSpec().toBuilder().clearSource())
                            .build());
    return new OtherWriter(
        detail,
        shared.isForeign() || !shared.target().hasLastEpoch(),
        shared.target().getSpec().getShardCount(),
        shared.id(),
        shared.target().getSinkId(),
        GroupSharding.listShardKey(shared.target().getSpec().getConnector()));
  }

  private static List<SinkSpec> getSinks(SubmitJobRequest request) {
    return request.getSinksList().stream().map(NewSink::getSpec).toList();
  }
}
