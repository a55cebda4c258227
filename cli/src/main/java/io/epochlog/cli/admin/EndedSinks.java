package io.epochlog.cli.admin;

import io.epochlog.cli.common.Formats;
import io.epochlog.cli.common.Plugins;
import io.epochlog.cli.jobfile.SinkTargets;
import io.epochlog.client.admin.AdminClient;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.FormerSink;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkException;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.core.id.SinkId;
import io.epochlog.rpc.proto.JobRecord;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.SinkStatus;
import io.epochlog.rpc.proto.TargetRecord;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Fences removed sinks in their targets, where a commit may be on its way. */
final class EndedSinks {
  private EndedSinks() {}

  /**
   * Runs {@code removal}, and then fences the sinks that it has ended. The removal stands even if a
   * target cannot be reached.
   *
   * @param isEnded selects those sinks by name
   */
  static void fenceAfterRemoval(
      AdminClient admin,
      String jobName,
      Predicate<String> isEnded,
      Runnable removal,
      Consumer<String> warningPrinter) {
    JobStatus job = admin.getJobStatus(jobName);
    List<String> sinkIds =
        job.getSinksList().stream()
            .filter(sink -> isEnded.test(sink.getName()) && !sink.getState().equals("finished"))
            .map(SinkStatus::getSinkId)
            .toList();
    removal.run();
    // The catalog has every target that a reader of an ended sink may have written.
    Optional<JobRecord> record = admin.findJobRecord(job.getLogId());
    if (record.isPresent()) {
      ConnectorRegistry connectors =
          Plugins.loadConnectors()
              .withFeatureLevel(FeatureLevel.fromNumber(record.get().getFeatureLevel()));
      JobSpec spec = record.get().getSpec();
      for (String sinkId : sinkIds) {
        listTargets(connectors, record.get(), sinkId)
            .forEach(target -> fenceSink(connectors, spec, target, warningPrinter));
      }
    }
  }

  /**
   * Returns the latest options for each location of an ended sink, because a frozen reader may be
   * connected to one that an update has left.
   */
  private static List<TargetRecord> listTargets(
      ConnectorRegistry connectors, JobRecord job, String sinkId) {
    Map<List<Set<String>>, TargetRecord> targetsByLocation = new LinkedHashMap<>();
    for (TargetRecord target : job.getTargetsList().reversed()) {
      if (target.getSinkId().equals(sinkId)) {
        if (!target.hasLastEpoch()) {
          return List.of();
        }
        targetsByLocation.putIfAbsent(
            SinkTargets.identifyShardTargets(connectors, job.getSpec(), target.getSpec()), target);
      }
    }
    return List.copyOf(targetsByLocation.values());
  }

  private static void fenceSink(
      ConnectorRegistry connectors,
      JobSpec job,
      TargetRecord target,
      Consumer<String> warningPrinter) {
    // The result is empty if this machine lacks the plug-in.
    Optional<Sink> sink = SinkTargets.createSink(connectors, job, target.getSpec());
    FormerSink ended =
        new FormerSink(
            SinkId.parse(target.getSinkId()),
            new ConnectorOptions(target.getSpec().getConnector()),
            FormerSink.Succession.REMOVED);
    for (int shardIndex = 0;
        sink.isPresent() && shardIndex < target.getSpec().getShardCount();
        shardIndex++) {
      try {
        sink.get().fenceReaders(ended, shardIndex);
      } catch (SinkException e) {
        warningPrinter.accept(
            "Warning: a commit of sink %s that is on its way can still arrive, because this command cannot fence shard %d: %s"
                .formatted(
                    target.getSpec().getName(),
                    shardIndex,
                    Formats.formatSingleLine(String.valueOf(e.getMessage()))));
      }
    }
  }
}
