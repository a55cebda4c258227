package io.epochlog.cli.report;

import com.google.common.primitives.Longs;
import io.epochlog.cli.verify.InputRows;
import io.epochlog.connector.generator.GeneratorSource;
import io.epochlog.connector.generator.OfferSchedule;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.proto.GetStatusResponse;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.NodeStatus;
import io.epochlog.rpc.proto.SinkStatus;
import io.epochlog.rpc.proto.TruncationPoints;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reduces the status of a cluster and of one job to a {@link Sample}. */
final class Sampler {
  private final @Nullable OfferSchedule schedule;
  private final @Nullable InputRows input;

  /**
   * Creates the sampler of a job whose rows {@code source} generates, if that is known. {@code
   * partitionCount} is 0 unless they pass through Kafka.
   */
  Sampler(Optional<GeneratorSource> source, int partitionCount) {
    schedule = source.map(GeneratorSource::getSchedule).filter(OfferSchedule::isPaced).orElse(null);
    input = source.map(found -> new InputRows(found.getGenerator(), partitionCount)).orElse(null);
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

  /** Returns, by vnode, the scheduled time of the next row of its split. */
  private IntToLongFunction getOfferMillis(OfferSchedule offers, List<Long> sequences) {
    long[] rowCounts = Objects.requireNonNull(input).sumBySplit(Longs.toArray(sequences));
    long[] millis = new long[sequences.size()];
    for (int split = 0; split < rowCounts.length; split++) {
      VnodeRange vnodes = new VnodeRange(0, millis.length).getPart(split, rowCounts.length);
      Arrays.fill(
          millis,
          vnodes.start(),
          vnodes.end(),
          offers.getOfferTimeMicros(split, rowCounts[split]) / 1000);
    }
    return vnode -> millis[vnode];
  }

  private static int findLowestVnode(int vnodeCount, IntToLongFunction value) {
    return IntStream.range(0, vnodeCount)
        .boxed()
        .min(Comparator.comparingLong(value::applyAsLong))
        .orElseThrow();
  }
}
