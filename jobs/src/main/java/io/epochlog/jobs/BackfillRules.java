package io.epochlog.jobs;

import com.google.common.collect.Sets;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.ownership.SharingRules;
import io.epochlog.client.ownership.SharingRules.OtherWriter;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.Schema;
import io.epochlog.jobs.common.CommandException;
import io.epochlog.jobs.jobfile.SinkTargets;
import io.epochlog.rpc.KeyOrderChecks;
import io.epochlog.rpc.QueryPlans;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.QueryColumn;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.TargetRecord;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Decides whether {@code sink} of {@code job} may add older input to a table that {@code other}
 * writes, and where that input ends.
 */
record BackfillRules(SharingRules rules, OtherWriter other, JobSpec job, SinkSpec sink) {
  /** Refuses input in {@code splitIds} that would replace the newer values of the other job. */
  void checkOlderInput(List<String> splitIds) {
    Optional<String> conflict =
        findOrderConflict()
            .flatMap(
                reason ->
                    rules
                        .findOlderInput(other, job, splitIds)
                        .map(
                            input ->
                                "job %s reads %s, which is older than the rows that job %s writes into %s, and %s. Pass %s only if that input has none of their keys"
                                    .formatted(
                                        job.getName(),
                                        input,
                                        other.job().getSpec().getName(),
                                        other.table(),
                                        reason,
                                        ReplayGuard.OPTION)));
    if (conflict.isPresent()) {
      throw new CommandException(conflict.get());
    }
  }

  /**
   * No order exists between the rows of two jobs, unless the other one has ended before all input
   * of this one.
   */
  void checkLastValues(TargetRecord target) {
    Set<String> names = Sets.intersection(listLastColumns(sink), listLastColumns(target.getSpec()));
    if (!names.isEmpty() && (!target.hasLastEpoch() || !other.listStartSplits().isEmpty())) {
      throw new CommandException(
          "sink %s could replace the columns %s of %s, which sink %s of job %s also computes with last, by older values. Remove them from the query. Pass %s only if the jobs have no key in common, or this one has the later rows"
              .formatted(
                  sink.getName(),
                  names,
                  other.table(),
                  target.getSpec().getName(),
                  other.job().getSpec().getName(),
                  ReplayGuard.OPTION));
    }
  }

  /**
   * Returns a note for the refusal of a replay that says how to backfill the table, or an empty
   * string if the other sink has no recorded start.
   */
  String describeRange(TargetSearch search) {
    Optional<String> options =
        other.listStartSplits().isEmpty()
            ? Optional.empty()
            : rules.describeBackfillOptions(other, job);
    if (options.isEmpty()) {
      return "";
    }
    return findOrderConflict()
        .map(reason -> " (in a backfill, %s)".formatted(reason))
        .orElseGet(
            () ->
                hasExactStart(search)
                    ? " (a backfill needs %s)".formatted(options.get())
                    : " (the end of a backfill is unknown, because the table has had several sinks of job %s, or its sink another table; add a sink with a new table and --from latest, and backfill that one)"
                        .formatted(other.job().getSpec().getName()));
  }

  /** Returns whether the table has the job's input from the other sink's start, and none before. */
  private boolean hasExactStart(TargetSearch search) {
    Set<String> sinkIds =
        search.findTargets(true).stream()
            .map(shared -> shared.target().getSinkId())
            .collect(Collectors.toSet());
    List<TargetRecord> targets =
        other.job().getTargetsList().stream()
            .filter(target -> sinkIds.contains(target.getSinkId()))
            .toList();
    TargetRecord refused =
        targets.stream()
            .filter(target -> target.getSinkId().equals(other.sinkId()))
            .findFirst()
            .orElseThrow();
    // A sink keeps its start through sink update, and passes it to a replacement even if the table
    // was emptied.
    return targets.stream()
        .allMatch(
            target -> {
              boolean hasSameStart =
                  target.getStartSplitsList().equals(refused.getStartSplitsList());
              return search.isObsolete(target)
                  ? !hasSameStart
                  : hasSameStart && haveSameTables(search, target, refused);
            });
  }

  /**
   * Equal ids alone prove nothing, because an updated sink keeps those of its former table until
   * its next claim.
   */
  private boolean haveSameTables(TargetSearch search, TargetRecord first, TargetRecord second) {
    JobSpec spec = other.job().getSpec();
    return (search.hasTableIds(first) && search.hasTableIds(second))
        || hasMoved(first, second)
        || SinkTargets.identifyTargets(rules.connectors(), spec, first.getSpec())
            .equals(SinkTargets.identifyTargets(rules.connectors(), spec, second.getSpec()));
  }

  /**
   * Returns whether a sink has continued in a table of the same name on another system. Its claim
   * there needed its progress, which is copied only together with the table.
   */
  private static boolean hasMoved(TargetRecord first, TargetRecord second) {
    return first.getSinkId().equals(second.getSinkId())
        && first.getTableIdsCount() > 0
        && second.getTableIdsCount() > 0
        && Collections.disjoint(listSystemIds(first), listSystemIds(second))
        && listTableNames(first).equals(listTableNames(second));
  }

  private static List<String> listSystemIds(TargetRecord target) {
    return target.getTableIdsList().stream().map(id -> id.substring(0, id.indexOf('/'))).toList();
  }

  private static List<String> listTableNames(TargetRecord target) {
    return new ConnectorOptions(target.getSpec().getConnector()).getList("table");
  }

  /** Says what the sink would replace if it got a key's older rows after its newer ones. */
  private Optional<String> findOrderConflict() {
    Set<String> names = listLastColumns(sink);
    if (KeyOrderChecks.hasMode(sink, "increment")) {
      Schema schema = QueryPlans.getOutputSchema(job, sink.getConnector());
      schema.columns().stream()
          .filter(column -> !column.type().isNumber())
          .map(Column::name)
          .filter(name -> !schema.key().contains(name))
          .forEach(names::add);
    } else if (!sink.getConnector().getQuery().hasGrouping()
        && !KeyOrderChecks.hasVersionColumn(sink)
        && (KeyOrderChecks.requiresKeyOrder(sink)
            || sink.getConnector().getQuery().getDeletesFilteredKeys())) {
      return Optional.of(
          "sink %s would replace or delete rows by older values; load the whole input into a new table with one job"
              .formatted(sink.getName()));
    }
    return names.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "sink %s would replace the columns %s by older values; leave them out of its query"
                .formatted(sink.getName(), names));
  }

  /** The names are in lower case, because a target may match its columns in any case. */
  private static Set<String> listLastColumns(SinkSpec sink) {
    return sink.getConnector().getQuery().getColumnsList().stream()
        .filter(column -> column.getAggregate() == QueryColumn.Aggregate.LAST)
        .map(column -> column.getName().toLowerCase(Locale.ROOT))
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
