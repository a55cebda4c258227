package io.epochlog.cli.report;

import io.epochlog.cli.verify.GeneratorJob;
import io.epochlog.connector.generator.GeneratorSource;
import io.epochlog.connector.generator.OfferSchedule;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.proto.GetStatusResponse;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.NodeStatus;
import io.epochlog.rpc.proto.SinkStatus;
import io.epochlog.rpc.proto.TruncationPoints;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reduces the status of a cluster and of one job to a {@link Sample}. */
final class Sampler {
  private final @Nullable OfferSchedule schedule;

  Sampler(JobSpec job) {
    schedule =
        GeneratorJob.findSource(job)
            .map(GeneratorSource::getSchedule)
            .filter(OfferSchedule::isPaced)
            .orElse(null);
  }

  /** {@code job} must be a detailed status, received at {@code timeMillis}. */
  Sample createSample(long timeMillis, GetStatusResponse cluster, JobStatus job) {
    return new Sample(
        Sample.FORMAT_VERSION,
        timeMillis,
        job.getState(),
        job.getGeneration(),
        job.getParallelism(),
        job.getCommittedEpoch(),
        job.getSavedRows(),
        job.getBacklogRows(),
        job.getBackpressured(),
        job.getRejectedReports(),
        cluster.getNodesList().stream()
            .filter(node -> !node.getState().equals("down"))
            .mapToLong(NodeStatus::getUsedBytes)
            .sum(),
        cluster.getUnderReplicatedBlobs(),
        cluster.getHistoricalReadBudget(),
        findOldestUnsavedMillis(job),
        job.getSinksList().stream().map(sink -> createSinkSample(timeMillis, job, sink)).toList(),
        new Sample.HealthSample(
            cluster.getLeader(),
            job.getRollbackCount(),
            cluster.getNodesList().stream()
                .filter(node -> !HealthPeriod.isHealthy(node))
                .map(NodeStatus::getId)
                .toList()));
  }

  private @Nullable Long findOldestUnsavedMillis(JobStatus job) {
    if (schedule == null || job.getState().equals("paused")) {
      return null;
    }
    IntToLongFunction offerMillis = getOfferMillis(schedule, job.getNextSequencesList());
    return offerMillis.applyAsLong(findLowestVnode(job.getNextSequencesCount(), offerMillis));
  }

  private Sample.SinkSample createSinkSample(long timeMillis, JobStatus job, SinkStatus sink) {
    TruncationPoints points = sink.getTruncation();
    int vnodeCount = points.getNextSequencesCount();
    IntToLongFunction position =
        schedule == null
            ? points::getEpochs
            : getOfferMillis(schedule, points.getNextSequencesList());
    int slowestVnode = findLowestVnode(vnodeCount, position);
    return new Sample.SinkSample(
        sink.getName(),
        sink.getState(),
        sink.getCommittedRows(),
        sink.getBacklogRows(),
        schedule == null || job.getState().equals("paused")
            ? sink.getLagMs()
            : Math.max(0, timeMillis - position.applyAsLong(slowestVnode)),
        slowestVnode,
        IntStream.range(0, sink.getShardCount())
            .mapToObj(shard -> new VnodeRange(0, vnodeCount).getPart(shard, sink.getShardCount()))
            .map(
                range ->
                    IntStream.range(range.start(), range.end())
                        .mapToLong(points::getNextSequences)
                        .sum())
            .toList());
  }

  private static IntToLongFunction getOfferMillis(OfferSchedule schedule, List<Long> sequences) {
    return vnode -> schedule.getOfferTimeMicros(vnode, sequences.get(vnode)) / 1000;
  }

  private static int findLowestVnode(int vnodeCount, IntToLongFunction value) {
    return IntStream.range(0, vnodeCount)
        .boxed()
        .min(Comparator.comparingLong(value::applyAsLong))
        .orElseThrow();
  }
}
