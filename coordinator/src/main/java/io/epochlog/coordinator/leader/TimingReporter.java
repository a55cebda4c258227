package io.epochlog.coordinator.leader;

import io.epochlog.coordinator.proto.ActorGroup;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.coordinator.term.StageTimes;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.GroupSharding;
import io.epochlog.rpc.proto.CheckpointRecord;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.ShardTiming;
import io.epochlog.rpc.proto.SinkStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;

/** Adds the stages' durations and the shards' lags to the status of a job. */
final class TimingReporter {
  private final StageTimes times;
  private final JobController controller;
  private final LogState log;
  private final ToLongFunction<Epoch> lagMillisOfEpoch;

  /** {@code lagMillisOfEpoch} returns the lag of a reader that has committed through an epoch. */
  TimingReporter(
      StageTimes times,
      JobController controller,
      LogState log,
      ToLongFunction<Epoch> lagMillisOfEpoch) {
    this.times = times;
    this.controller = controller;
    this.log = log;
    this.lagMillisOfEpoch = lagMillisOfEpoch;
  }

  void addTiming(JobStatus.Builder job) {
    job.addAllStages(times.describeStages(List.of(StageTimes.Owner.ofJob(job.getLogId()))));
    for (SinkStatus.Builder status : job.getSinksBuilderList()) {
      SinkState sink = Objects.requireNonNull(log.findSink(status.getSinkId()));
      List<StageTimes.Owner> owners = new ArrayList<>();
      for (int index = 0; index < sink.getSpec().getShardCount(); index++) {
        owners.add(new StageTimes.Owner(status.getSinkId(), index));
        status.addShards(
            describeShard(sink, index)
                .addAllStages(times.describeStages(List.of(owners.getLast()))));
      }
      status.addAllStages(times.describeStages(owners));
      for (ActorGroup group : sink.getReaders().getPlan().getGroupsList()) {
        ShardTiming.Builder shard = status.getShardsBuilder(group.getShardIndex());
        if (!shard.getWorkersList().contains(group.getWorker().getNodeId())) {
          shard.addWorkers(group.getWorker().getNodeId());
        }
      }
    }
  }

  private ShardTiming.Builder describeShard(SinkState sink, int index) {
    VnodeRange vnodes = log.getAllVnodes().getPart(index, sink.getSpec().getShardCount());
    if (GroupSharding.isEnabled(sink.getSpec())) {
      return describeBuckets(sink, vnodes).setShardIndex(index);
    }
    long backlogRows = 0;
    for (int vnode = vnodes.start(); vnode < vnodes.end(); vnode++) {
      backlogRows += log.getSaved().getSequence(vnode) - sink.getTruncated().getSequence(vnode);
    }
    return ShardTiming.newBuilder()
        .setShardIndex(index)
        .setBacklogRows(backlogRows)
        .setLagMs(
            backlogRows == 0 ? 0 : lagMillisOfEpoch.applyAsLong(sink.getTruncatedEpoch(vnodes)));
  }

  /** A shard may be ahead of the truncation. Its backlog is all rows of the log after its epoch. */
  private ShardTiming.Builder describeBuckets(SinkState sink, VnodeRange buckets) {
    Epoch truncated = sink.getTruncatedEpoch(log.getAllVnodes());
    Epoch epoch =
        new Epoch(
            Math.max(
                truncated.value(),
                controller.getSinkEntry(sink).readers().getBucketEpoch(buckets)));
    long backlogRows =
        epoch.equals(truncated) || log.getHistory().isEvictedAfter(epoch)
            ? log.getBacklogRows(sink)
            : log.getHistory().getRecordsAfter(epoch).stream()
                .mapToLong(CheckpointRecord::getRowCount)
                .sum();
    return ShardTiming.newBuilder()
        .setBacklogRows(backlogRows)
        .setLagMs(backlogRows == 0 ? 0 : lagMillisOfEpoch.applyAsLong(epoch));
  }
}
