package io.epochlog.jobs;

import com.google.common.collect.Iterables;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.TargetHistory;
import io.epochlog.client.ownership.RecordingSink;
import io.epochlog.client.ownership.RecordingSink.RecordedWriters;
import io.epochlog.core.id.SinkId;
import io.epochlog.jobs.ReplayGuard.SharedTarget;
import io.epochlog.jobs.common.Formats;
import io.epochlog.jobs.jobfile.SinkTargets;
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

  private final List<JobRecord> jobs;

  private final Set<SinkId> knownSinkIds = new HashSet<>();

  private @Nullable RecordedWriters writers;
  private Optional<String> readFailure = Optional.empty();

  TargetSearch(ConnectorRegistry connectors, List<JobRecord> jobs, JobSpec job, SinkSpec spec) {
    this.connectors = connectors;
    this.jobs = jobs;
    sink = SinkTargets.createSink(connectors, job, spec);
    tableName = sink.flatMap(Sink::getTableName);
    Set<String> ids = SinkTargets.identifyTargets(connectors, job, spec);
    for (JobRecord other : jobs) {
      for (TargetRecord target : other.getTargetsList()) {
        knownSinkIds.add(SinkId.parse(target.getSinkId()));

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
      if (hasWriter(other.target().getSinkId())) {
        targets.add(describeCopy(other, "in another schema, at another address, or a copy"));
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
      if (hasWriter(other.target().getSinkId())) {
        targets.add(
            new SharedTarget(
                other.job(),
                other.target(),
                "table %s (under its former name, through a partition, or as a possible copy of a dropped table)"
                    .formatted(tableName.orElse(""))));
      }
    }
    for (JobRecord job : fetchWriters().foreignJobs()) {
      targets.add(
          new SharedTarget(
              job,
              job.getTargets(0),
              "table %s (by its own record of a job that this cluster does not know)"
                  .formatted(tableName.orElse("")),
              /* isForeign= */ true));
    }
    return targets;
  }

  /**
   * Returns whether the records in the store show that the table has no row of the ended {@code
   * target}, because a later sink found it empty or created it again.
   */
  boolean isObsolete(TargetRecord target) {
    return target.hasLastEpoch()
        && hasStoreWriter(target.getSinkId())
        && !hasWriter(target.getSinkId())
        && sameLocation.stream().anyMatch(other -> hasWriter(other.target().getSinkId()));
  }

  /** Says why the table may have rows of a log whose input is not known. */
  Optional<String> findUnrecordedRows() {
    return fetchWriters().unrecordedRows();
  }

  /** A present sink that has not committed yet has left no evidence in the store. */
  private boolean isAboutToWrite(SharedTarget other) {
    TargetRecord target = other.target();
    return !target.hasLastEpoch()
        && readFailure.isEmpty()
        && target.getTableIdsCount() == 0
        && SinkTargets.createSink(connectors, other.job().getSpec(), target.getSpec())
            .flatMap(otherSink -> SinkTargets.findResolvedTarget(sink.orElseThrow(), otherSink))
            .isPresent();
  }

  /**
   * Returns whether the table now has the ids that {@code target} records, of which it needs one.
   */
  boolean hasTableIds(TargetRecord target) {
    return target.getTableIdsCount() > 0
        && fetchWriters().tableIds().containsAll(target.getTableIdsList());
  }

  boolean hasStoreWriter(String sinkId) {
    return fetchWriters().storeSinkIds().contains(SinkId.parse(sinkId));
  }

  private boolean hasWriter(String sinkId) {
    return fetchWriters().sinkIds().contains(SinkId.parse(sinkId));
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

  private RecordedWriters fetchWriters() {
    if (writers == null) {
      writers = new RecordedWriters(Set.of(), Set.of(), List.of(), Optional.empty(), Set.of());
      try {
        if (sink.isPresent()) {
          writers =
              sink.get() instanceof RecordingSink recording
                  ? recording.readWriters(jobs)
                  : deriveWriters(sink.get());
        }
      } catch (SinkException e) {
        readFailure = Optional.of(Formats.formatSingleLine(String.valueOf(e.getMessage())));
      }
    }
    return writers;
  }

  /** Derives the writers of a target without records from its progress and its table ids. */
  private RecordedWriters deriveWriters(Sink inspected) throws SinkException {
    TargetHistory history =
        inspected.inspectTarget(
            sameName.stream()
                .map(other -> new ConnectorOptions(other.target().getSpec().getConnector()))
                .toList());
    Set<SinkId> sinkIds = new HashSet<>();
    for (SharedTarget other : Iterables.concat(sameLocation, sameName, otherName)) {
      SinkId id = SinkId.parse(other.target().getSinkId());
      boolean hasProgress = history.committedSinkIds().contains(id);
      if (Collections.disjoint(other.target().getTableIdsList(), history.tableIds())
          ? hasProgress && !other.id().isEmpty()
          : hasProgress || history.hasLoggedRows() || history.mayHaveLoggedRows()) {
        sinkIds.add(id);
      }
    }
    boolean hasUnknownRows =
        sameLocation.isEmpty()
            && sinkIds.isEmpty()
            && (history.hasLoggedRows()
                || (history.mayHaveLoggedRows()
                    && !knownSinkIds.containsAll(history.committedSinkIds())));
    return new RecordedWriters(
        sinkIds,
        history.committedSinkIds(),
        List.of(),
        hasUnknownRows
            ? Optional.of(
                "was copied, or written by another cluster or by a job that is no longer recorded")
            : Optional.empty(),
        history.tableIds());
  }
}
