package io.epochlog.jobs;

import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkException;
import io.epochlog.jobs.common.CommandException;
import io.epochlog.jobs.common.Formats;
import io.epochlog.jobs.jobfile.SinkTargets;
import io.epochlog.rpc.proto.NewSink;
import io.epochlog.rpc.proto.SubmitJobRequest;
import java.util.function.Consumer;

/** Finds, for a dry run, the tables that would stop a new job's sinks. */
final class TargetCheck {
  private TargetCheck() {}

  /** Throws at the first such table, and warns of each shard that this process cannot check. */
  static void checkSinks(
      ConnectorRegistry connectors, SubmitJobRequest request, Consumer<String> warningPrinter) {
    for (NewSink entry : request.getSinksList()) {
      String name = entry.getSpec().getName();
      Sink sink =
          SinkTargets.createSink(connectors, request.getJob(), entry.getSpec()).orElseThrow();
      for (int shardIndex = 0; shardIndex < sink.getShardCount(); shardIndex++) {
        try {
          sink.checkTarget(shardIndex);
        } catch (SinkException failure) {
          String reason = Formats.formatSingleLine(String.valueOf(failure.getMessage()));
          if (failure.getKind() == SinkException.Kind.REJECTED) {
            throw new CommandException("sink %s would stop: %s".formatted(name, reason));
          }
          warningPrinter.accept(
              "Warning: the table of sink %s is not checked: %s".formatted(name, reason));
        }
      }
    }
  }
}
