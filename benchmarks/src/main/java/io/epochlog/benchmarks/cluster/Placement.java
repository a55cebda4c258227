package io.epochlog.benchmarks.cluster;

import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.RangeOwner;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.apache.kafka.common.TopicPartitionInfo;

/** Finds the processes that the rows of each partition pass on their way to a sink. */
final class Placement {
  private Placement() {}

  /** Returns the ids of the broker, the writer's worker and the sink tasks' workers. */
  static List<SortedSet<String>> listProcessesByPartition(
      JobStatus job, String sinkName, List<TopicPartitionInfo> partitions) {
    List<RangeOwner> owners = new ArrayList<>(job.getWritersList());
    job.getSinksList().stream()
        .filter(sink -> sink.getName().equals(sinkName))
        .forEach(sink -> owners.addAll(sink.getSinkTasksList()));
    List<SortedSet<String>> processesByPartition = new ArrayList<>();
    for (TopicPartitionInfo partition : partitions) {
      VnodeRange vnodes =
          new VnodeRange(0, job.getSpec().getVnodeCount())
              .getPart(partition.partition(), partitions.size());
      SortedSet<String> processIds = new TreeSet<>();
      // The topic has one replica, whose broker leads it whenever it is up.
      processIds.add("broker-" + partition.replicas().getFirst().id());
      owners.stream()
          .filter(owner -> owner.getVnodes().getStart() < vnodes.end())
          .filter(owner -> owner.getVnodes().getEnd() > vnodes.start())
          .forEach(owner -> processIds.add(owner.getWorker()));
      processesByPartition.add(processIds);
    }
    return processesByPartition;
  }
}
