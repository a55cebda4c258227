package io.epochlog.jobs;

import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.InputRequirement;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.ownership.SharingRules;
import io.epochlog.jobs.common.CommandException;
import io.epochlog.jobs.common.Formats;
import io.epochlog.jobs.jobfile.SinkTargets;
import io.epochlog.jobs.jobfile.StoredJob;
import io.epochlog.rpc.GroupSharding;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.TargetRecord;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** Compares the tables to which a new sink of {@code job} sends each vnode with those of others. */
public record ShardLayout(ConnectorRegistry connectors, StoredJob job, SinkSpec sink) {
  public static final String OPTION = SharingRules.ROWS_MOVED_OPTION;
  public static final String DESCRIPTION =
      "State that the rows of a keyed table are already in the shards of the new sink.";

  /** Returns whether {@code other} sends every key to the same table. */
  boolean hasSameTables(SinkSpec other) {
    List<Set<String>> own = identifyShards(sink);
    List<Set<String>> others = identifyShards(other);
    return own.size() == others.size()
        && (own.size() == 1
            || GroupSharding.listShardKey(sink.getConnector())
                .equals(GroupSharding.listShardKey(other.getConnector())))
        && IntStream.range(0, own.size())
            .noneMatch(index -> Collections.disjoint(own.get(index), others.get(index)));
  }

  /** Refuses a keyed sink that would look for a key in another shard than the one that has it. */
  void checkKeysStay() {
    if (!isKeyed()) {
      return;
    }
    List<Set<String>> own = identifyShards(sink);
    job.record().getTargetsList().stream()
        .filter(target -> sharesTable(own, identifyShards(target.getSpec())))
        .max(
            Comparator.comparingLong(
                target -> target.hasLastEpoch() ? target.getLastEpoch() : Long.MAX_VALUE))
        .filter(target -> !hasSameTables(target.getSpec()))
        .filter(
            target ->
                !target.hasLastEpoch()
                    || ReplayGuard.mayKeepDeletedKeys(sink, target.getSpec())
                    || !isTargetEmpty())
        .map(TargetRecord::getSpec)
        .ifPresent(
            other -> {
              throw new CommandException(
                  ("sink %s (shards: %d) shares a table with sink %s (shards: %d), but sends some"
                          + " keys to another shard, so updates and deletes would miss their rows."
                          + " Load the input again into new tables, or move each row to its new"
                          + " shard while the job is paused and pass %s%s")
                      .formatted(
                          sink.getName(),
                          sink.getShardCount(),
                          other.getName(),
                          other.getShardCount(),
                          OPTION,
                          ReplayGuard.mayKeepDeletedKeys(sink, other)
                              ? ". " + ReplayGuard.EMPTY_TABLE_ADVICE
                              : ""));
            });
  }

  /**
   * Refuses a keyed sink whose shards have each other's rows, unless a present sink has that
   * layout.
   *
   * @param areRowsMoved whether the rows are known to have been moved, so that they must be read
   */
  void checkRowsAreInTheirShards(boolean areRowsMoved) {
    if (!isKeyed()
        || sink.getShardCount() == 1
        || GroupSharding.isEnabled(sink)
        || job.getSinks().stream().anyMatch(this::hasSameTables)) {
      return;
    }
    Optional<String> problem;
    try {
      problem =
          SinkTargets.createSink(connectors, job.getSpec(), sink)
              .orElseThrow()
              .findMisplacedRow(job.getSpec().getVnodeCount());
    } catch (SinkException e) {
      if (!areRowsMoved) {
        return;
      }
      throw new CommandException(
          "cannot check that the rows of sink %s are in their shards: %s. Repeat the command where it can read them, or pass %s to skip the check"
              .formatted(
                  sink.getName(),
                  Formats.formatSingleLine(String.valueOf(e.getMessage())),
                  ReplayGuard.OPTION));
    }
    if (problem.isPresent()) {
      throw new CommandException(
          "sink %s would store keys in two shards, because %s. Move each such row to the shard of its vnode. Pass %s only if this job never writes their keys"
              .formatted(sink.getName(), problem.get(), ReplayGuard.OPTION));
    }
  }

  /**
   * Refuses a sharded sink on rows whose keys may have had other vnodes when they were written.
   * Such a row is in the shard of its former vnode, which gets no later row of the key.
   *
   * @param replacedName the sink that it replaces, or an empty string
   */
  void checkStoredVnodes(String replacedName) {
    // No key has changed its vnode since the predecessor passed this check.
    if (!SharingRules.needsFixedShards(sink)
        || job.findSink(replacedName).filter(SharingRules::needsFixedShards).isPresent()) {
      return;
    }
    long lastEpoch = job.findLastMoveEpoch(connectors);
    String problem;
    try {
      if (lastEpoch == 0
          || !SinkTargets.createSink(connectors, job.getSpec(), sink)
              .orElseThrow()
              .mayHaveRowsThrough(lastEpoch)) {
        return;
      }
      problem = "its tables may have rows from before that";
    } catch (SinkException e) {
      problem =
          "its tables cannot be read: " + Formats.formatSingleLine(String.valueOf(e.getMessage()));
    }
    throw new CommandException(
        ("sink %s could store keys in two shards, because keys of job %s %s, as they do at a partition"
                + " increase or a new key mapping, and %s. The _vnode of such a row does not show its shard. Keep all rows"
                + " in one shard, or load the input into new tables with a new job. Pass %s only if"
                + " each key is in the shard that gets its next row")
            .formatted(
                sink.getName(),
                job.getSpec().getName(),
                lastEpoch == Long.MAX_VALUE
                    ? "may have changed their vnodes"
                    : "may have changed their vnodes after epoch " + lastEpoch,
                problem,
                ReplayGuard.OPTION));
  }

  private boolean isKeyed() {
    return !List.of(InputRequirement.EVERY_RECORD.name())
        .containsAll(sink.getInputRequirementsList());
  }

  private boolean isTargetEmpty() {
    return SinkTargets.createSink(connectors, job.getSpec(), sink).orElseThrow().isTargetEmpty();
  }

  private static boolean sharesTable(List<Set<String>> own, List<Set<String>> others) {
    return own.stream()
        .anyMatch(ids -> others.stream().anyMatch(other -> !Collections.disjoint(ids, other)));
  }

  private List<Set<String>> identifyShards(SinkSpec spec) {
    return spec.getConnector().getType().equalsIgnoreCase(sink.getConnector().getType())
        ? SinkTargets.identifyShardTargets(connectors, job.getSpec(), spec)
        : List.of();
  }
}
