package io.epochlog.coordinator.leader;

import io.epochlog.coordinator.proto.ActorGroup;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.coordinator.term.StageTimes;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.id.VnodeRange;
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
  private final LogState log;
  private final ToLongFunction<Epoch> lagMillisOfEpoch;

  /** {@code lagMillisOfEpoch} returns the lag of a reader that has committed through an epoch. */
  TimingReporter(StageTimes times, LogState log, ToLongFunction<Epoch> lagMillisOfEpoch) {
    this.times = times;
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
}
