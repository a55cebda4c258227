package io.epochlog.jobs;

import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkException;
import io.epochlog.jobs.common.CommandException;
import io.epochlog.jobs.common.Formats;
import io.epochlog.jobs.jobfile.SinkTargets;
import io.epochlog.rpc.QueryPlans;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.NewSink;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.SubmitJobRequest;
import java.util.Optional;
import java.util.function.Consumer;

/** Finds the tables that would stop a new job's sinks, or a sink that replaces another. */
final class TargetCheck {
  private TargetCheck() {}

  /** Throws at the first such table, and warns of each shard that this process cannot check. */
  static void checkSinks(
      ConnectorRegistry connectors, SubmitJobRequest request, Consumer<String> warningPrinter) {
    for (NewSink entry : request.getSinksList()) {
      Optional<String> reason =
          findRejection(connectors, request.getJob(), entry.getSpec(), warningPrinter);
      if (reason.isPresent()) {
        throw new CommandException(
            "sink %s would stop: %s".formatted(entry.getSpec().getName(), reason.get()));
      }
    }
  }

  /** Throws if {@code successor} would stop at its table while {@code replaced} would not. */
  static void checkReplacement(
      ConnectorRegistry connectors,
      JobSpec job,
      SinkSpec replaced,
      SinkSpec successor,
      Consumer<String> warningPrinter) {
    Optional<String> reason = findRunningRejection(connectors, job, successor, warningPrinter);
    if (reason.isEmpty()) {
      return;
    }
    // The check ignores what a successor inherits, such as the ids of renamed Iceberg columns.
    if (findRunningRejection(connectors, job, replaced, _ -> {}).isPresent()) {
      warningPrinter.accept(
          "Warning: sink %s may stop: %s".formatted(successor.getName(), reason.get()));
      return;
    }
    throw new CommandException(
        "sink %s is not replaced, because its successor would stop: %s"
            .formatted(replaced.getName(), reason.get()));
  }

  /** Accepts a table that lacks only the columns which the sink adds by itself. */
  private static Optional<String> findRunningRejection(
      ConnectorRegistry connectors, JobSpec job, SinkSpec sink, Consumer<String> warningPrinter) {
    Optional<String> reason = findRejection(connectors, job, sink, warningPrinter);
    int addedCount = QueryPlans.countAddedColumns(job, sink.getConnector());
    if (reason.isEmpty() || addedCount == 0) {
      return reason;
    }
    JobSpec.Builder initial = job.toBuilder();
    initial
        .getSchemaBuilder()
        .clearColumns()
        .addAllColumns(
            job.getSchema()
                .getColumnsList()
                .subList(0, job.getSchema().getColumnsCount() - addedCount));
    return findRejection(connectors, initial.build(), sink, _ -> {});
  }

  private static Optional<String> findRejection(
      ConnectorRegistry connectors, JobSpec job, SinkSpec spec, Consumer<String> warningPrinter) {
    Optional<Sink> sink = SinkTargets.createSink(connectors, job, spec);
    int shardCount = sink.map(Sink::getShardCount).orElse(0);
    for (int shardIndex = 0; shardIndex < shardCount; shardIndex++) {
      try {
        sink.orElseThrow().checkTarget(shardIndex);
      } catch (SinkException failure) {
        String reason = Formats.formatSingleLine(String.valueOf(failure.getMessage()));
        if (failure.getKind() == SinkException.Kind.REJECTED) {
          return Optional.of(reason);
        }
        warningPrinter.accept(
            "Warning: the table of sink %s is not checked: %s".formatted(spec.getName(), reason));
      }
    }
    return Optional.empty();
  }
}
