package io.epochlog.cli.admin;

import io.epochlog.cli.admin.ReplayGuard.SharedTarget;
import io.epochlog.cli.common.Formats;
import io.epochlog.cli.jobfile.SinkTargets;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.TargetHistory;
import io.epochlog.core.id.SinkId;
import io.epochlog.rpc.KeyVersions;
import io.epochlog.rpc.proto.JobRecord;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.TargetRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the sinks of the catalog that have written one sink's table, or a table of which it is a
 * copy. It reads the sink's store at most once, and only when the locations do not decide.
 */
final class TargetSearch {
  private final ConnectorRegistry connectors;
  private final Optional<Sink> sink;
  private final Optional<String> tableName;
  private final List<SharedTarget> sameLocation = new ArrayList<>();

  /** Tables with the same name elsewhere. Their ids are the name. */
  private final List<SharedTarget> sameName = new ArrayList<>();

  /** Tables with another name, which may have been renamed. Their ids are empty. */
  private final List<SharedTarget> otherName = new ArrayList<>();

  /** The ended sinks of all jobs. Their ids are empty. */
  private final List<SharedTarget> ended = new ArrayList<>();

  private final Set<SinkId> knownSinkIds = new HashSet<>();

  private @Nullable TargetHistory history;
  private Optional<String> readFailure = Optional.empty();

  TargetSearch(ConnectorRegistry connectors, List<JobRecord> jobs, JobSpec job, SinkSpec spec) {
    this.connectors = connectors;
    sink = SinkTargets.createSink(connectors, job, spec);
    tableName = sink.flatMap(Sink::getTableName);
    Set<String> ids = SinkTargets.identifyTargets(connectors, job, spec);
    for (JobRecord other : jobs) {
      for (TargetRecord target : other.getTargetsList()) {
        knownSinkIds.add(SinkId.parse(target.getSinkId()));
        if (target.hasLastEpoch()) {
          ended.add(new SharedTarget(other, target, ""));
        }
        boolean hasEndedWithoutRows = target.hasLastEpoch() && target.getLastEpoch() == 0;
        if (!hasEndedWithoutRows
            && target
                .getSpec()
                .getConnector()
                .getType()
                .equalsIgnoreCase(spec.getConnector().getType())) {
          SinkTargets.identifyTargets(connectors, other.getSpec(), target.getSpec()).stream()
              .filter(ids::contains)
              .findFirst()
              .ifPresentOrElse(
                  id -> sameLocation.add(new SharedTarget(other, target, id)),
                  () ->
                      tableName
                          .filter(_ -> hasSameName(other.getSpec(), target.getSpec()))
                          .ifPresentOrElse(
                              name -> sameName.add(new SharedTarget(other, target, name)),
                              () -> otherName.add(new SharedTarget(other, target, ""))));
        }
      }
    }
  }

  List<SharedTarget> getTargetsAtLocation() {
    return List.copyOf(sameLocation);
  }

  /**
   * Returns the targets at the same location, and those of which the table is a copy.
   *
   * @param includesPossibleCopies whether a store that cannot be read counts as a copy
   */
  List<SharedTarget> findTargets(boolean includesPossibleCopies) {
    List<SharedTarget> targets = new ArrayList<>(sameLocation);
    for (SharedTarget other : sameName) {
      if (hasProgress(other.target().getSinkId())) {
        targets.add(describeCopy(other, "found at the new location with that sink's progress"));
      } else if (hasSameId(other)) {
        targets.add(describeCopy(other, "in another schema or at another address"));
      } else if (isAboutToWrite(other)) {
        targets.add(describeCopy(other, "through another search path or address"));
      } else if (readFailure.isPresent() && includesPossibleCopies) {
        targets.add(
            describeCopy(
                other,
                "or another of that name; this command must be able to read the target to tell, but: "
                    + readFailure.get()));
      }
    }
    for (SharedTarget other : otherName) {
      if (hasSameId(other)) {
        targets.add(
            new SharedTarget(
                other.job(),
                other.target(),
                "table %s (under its former name)".formatted(tableName.orElse(""))));
      }
    }
    return targets;
  }

  /**
   * Returns whether the table has rows of a log, although no sink of the catalog has written it.
   * Rows without a log position count if the store has the progress of an unknown sink.
   */
  boolean hasUnknownWriter() {
    if (!sameLocation.isEmpty()) {
      return false;
    }
    TargetHistory found = fetchHistory();
    return (found.hasLoggedRows()
            || (found.mayHaveLoggedRows() && !knownSinkIds.containsAll(found.committedSinkIds())))
        && findTargets(false).isEmpty();
  }

  /** A present sink that has not committed yet has left no evidence in the store. */
  private boolean isAboutToWrite(SharedTarget other) {
    TargetRecord target = other.target();
    return !target.hasLastEpoch()
        && readFailure.isEmpty()
        && (target.getTableIdsCount() == 0
            || !Collections.disjoint(target.getTableIdsList(), fetchHistory().tableIds()))
        && SinkTargets.createSink(connectors, other.job().getSpec(), target.getSpec())
            .flatMap(otherSink -> SinkTargets.findResolvedTarget(sink.orElseThrow(), otherSink))
            .isPresent();
  }

  /** Servers from one image share their ids, so the id of an empty table is no evidence. */
  private boolean hasSameId(SharedTarget other) {
    TargetRecord target = other.target();
    return target.getTableIdsCount() > 0
        && !Collections.disjoint(target.getTableIdsList(), fetchHistory().tableIds())
        && (hasProgress(target.getSinkId())
            || ((fetchHistory().hasLoggedRows() || fetchHistory().mayHaveLoggedRows())
                && !isElsewhere(other)));
  }

  /**
   * Databases from one template share their ids too. Then the other sink's options still lead to a
   * table with its id, and that is not this sink's.
   */
  private boolean isElsewhere(SharedTarget other) {
    Optional<Sink> otherSink =
        SinkTargets.createSink(connectors, other.job().getSpec(), other.target().getSpec());
    try {
      return otherSink.isPresent()
          && !Collections.disjoint(
              other.target().getTableIdsList(), otherSink.get().inspectTarget(List.of()).tableIds())
          && Collections.disjoint(
              sink.orElseThrow().resolveTargets(), otherSink.get().resolveTargets());
    } catch (SinkException _) {
      return false;
    }
  }

  /** Returns whether so many sinks have ended since {@code former} that a claim may omit it. */
  boolean mayClaimOmit(SharedTarget former) {
    return ended.stream()
            .filter(other -> other.target().getEndVersion() >= former.target().getEndVersion())
            .filter(
                other ->
                    KeyVersions.hasVersions(other.target().getSpec())
                        || hasSameName(other.job().getSpec(), other.target().getSpec()))
            .count()
        > KeyVersions.MAX_FORMER_SINK_COUNT;
  }

  boolean hasProgress(String sinkId) {
    return fetchHistory().committedSinkIds().contains(SinkId.parse(sinkId));
  }

  /** Options that the connector no longer accepts are compared by their option {@code table}. */
  boolean hasSameName(JobSpec job, SinkSpec other) {
    if (tableName.isEmpty()) {
      return false;
    }
    String name = tableName.get();
    return SinkTargets.createSink(connectors, job, other)
        .map(created -> created.getTableName().equals(tableName))
        .orElseGet(
            () ->
                new ConnectorOptions(other.getConnector())
                    .getList("table").stream()
                        .map(table -> ("." + table.replace("\"", "")).toLowerCase(Locale.ROOT))
                        .anyMatch(table -> table.endsWith("." + name.toLowerCase(Locale.ROOT))));
  }

  private static SharedTarget describeCopy(SharedTarget other, String evidence) {
    return new SharedTarget(
        other.job(), other.target(), "table %s (%s)".formatted(other.id(), evidence));
  }

  private TargetHistory fetchHistory() {
    if (history == null) {
      history = new TargetHistory(Set.of(), false);
      List<ConnectorOptions> otherSinks =
          sameName.stream()
              .map(other -> new ConnectorOptions(other.target().getSpec().getConnector()))
              .toList();
      try {
        if (sink.isPresent()) {
          history = sink.get().inspectTarget(otherSinks);
        }
      } catch (SinkException e) {
        readFailure = Optional.of(Formats.formatSingleLine(String.valueOf(e.getMessage())));
      }
    }
    return history;
  }
}
