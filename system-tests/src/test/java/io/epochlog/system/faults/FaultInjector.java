package io.epochlog.system.faults;

import com.google.common.collect.ImmutableList;
import io.epochlog.cli.cluster.LocalNode;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.Sink;
import io.epochlog.jobs.common.Polling;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.SinkStatus;
import io.epochlog.rpc.proto.UpdateJobRequest;
import io.epochlog.rpc.proto.UpdateSinkRequest;
import io.epochlog.rpc.tls.Role;
import io.epochlog.system.faults.FaultControl.Setting;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** Begins and ends faults. Faults on different nodes may be injected from different threads. */
final class FaultInjector {
  private interface NodeAction {
    void applyTo(LocalNode node) throws IOException;
  }

  private static final ImmutableList<Long> CLOCK_OFFSETS_SECONDS =
      ImmutableList.of(-7_200L, -60L, -2L, 2L, 60L, 7_200L, 30 * 86_400L);

  private final FaultCluster cluster;
  private final JobControl job;
  private final FaultProxy proxy;
  private final List<NodeDisks.BitFlip> latentFlips = new CopyOnWriteArrayList<>();

  FaultInjector(FaultCluster cluster) {
    this.cluster = cluster;
    this.job = cluster.getJob();
    this.proxy = cluster.getProxy();
  }

  /** Returns once the fault has ended and its nodes run again. */
  void injectFault(Fault fault) throws Exception {
    Polling.sleepFor(fault.delay());
    RecordedJob.printEvent("begin " + fault);
    AutoCloseable ending = beginFault(fault, new SplittableRandom(fault.seed()));
    Polling.sleepFor(fault.duration());
    ending.close();
    RecordedJob.printEvent("end " + fault);
  }

  /** Undoes the flips that no read has found, so that a later loss stays within the model. */
  void removeLatentCorruption() throws IOException {
    for (NodeDisks.BitFlip flip : latentFlips.reversed()) {
      flip.undoFlip();
    }
    latentFlips.clear();
  }

  private AutoCloseable beginFault(Fault fault, RandomGenerator random) throws IOException {
    List<LocalNode> nodes = fault.nodes();
    List<String> ids = nodes.stream().map(node -> node.getId().value()).toList();
    Predicate<FaultProxy.Route> toSink = route -> route.to().equals(FaultProxy.SINK);
    Predicate<FaultProxy.Route> fromSink = route -> route.from().equals(FaultProxy.SINK);
    return switch (fault.kind()) {
      case KILL, KILL_ALL -> killNodes(nodes, _ -> {});
      case ROLLING_RESTART -> {
        for (LocalNode node : nodes) {
          node.stopProcess();
          node.startProcess();
        }
        yield () -> {};
      }
      case SINK_UPDATE -> {
        replaceBufferSizes("2KiB");
        yield () -> replaceBufferSizes("4MiB");
      }
      case FREEZE -> {
        nodes.getFirst().freezeProcess();
        yield nodes.getFirst()::resumeProcess;
      }
      case PARTITION -> cluster.isolateNode(nodes.getFirst());
      case PARTITION_INBOUND -> proxy.blockTraffic(route -> ids.contains(route.to()));
      case PARTITION_OUTBOUND -> proxy.blockTraffic(route -> ids.contains(route.from()));
      case PARTITION_RANDOM_LINKS ->
          proxy.blockTraffic(
              route -> new SplittableRandom(fault.seed() + route.hashCode()).nextInt(6) == 0);
      case CLOCK_JUMP -> changeClock(nodes.getFirst(), random);
      case DISK_SLOW ->
          changeSetting(nodes.getFirst(), Setting.SYNC_DELAY_MILLIS, random.nextInt(50, 3_000));
      case DISK_FULL -> failDisk(nodes.getFirst(), Setting.DISK_FULL);
      case FSYNC_FAILURE -> failDisk(nodes.getFirst(), Setting.SYNC_FAILURE);
      case BLOB_WIPE, COORDINATOR_WIPE -> killNodes(nodes, NodeDisks::wipeDisk);
      case BLOB_ROLLBACK, COORDINATOR_ROLLBACK -> {
        applyToNodes(nodes, NodeDisks::takeSnapshot);
        yield () -> killNodes(nodes, NodeDisks::restoreSnapshot).close();
      }
      case BLOB_CORRUPTION -> {
        applyToNodes(nodes, node -> latentFlips.addAll(NodeDisks.corruptBlobs(node, random)));
        yield () -> {};
      }
      case COORDINATOR_CORRUPTION ->
          killNodes(
              nodes,
              node -> RecordedJob.printEvent("flipped " + NodeDisks.corruptMetadata(node, random)));
      case RESCALE, SINK_RESCALE, BACKLOG_CAP -> changeJob(fault.kind(), random);
      case DRAIN -> {
        job.admin().setNodeDraining(ids.getFirst(), true);
        yield () -> job.admin().setNodeDraining(ids.getFirst(), false);
      }
      case SINK_REFUSAL -> proxy.refuseConnections(toSink);
      case SINK_HANG -> proxy.blockTraffic(toSink.or(fromSink));
      case SINK_LOST_REPLIES -> proxy.dropCommitReplies();
      case SINK_HALF_OPEN -> proxy.makeHalfOpen(toSink, random.nextBoolean());
      case SINK_CRASH -> {
        cluster.getPostgres().stopImmediately();
        yield cluster.getPostgres()::start;
      }
    };
  }

  private AutoCloseable killNodes(List<LocalNode> nodes, NodeAction diskChange) throws IOException {
    nodes.forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroyForcibly));
    nodes.forEach(LocalNode::killProcess);
    applyToNodes(nodes, diskChange);
    return () -> cluster.startNodes(nodes);
  }

  private AutoCloseable changeClock(LocalNode node, RandomGenerator random) {
    long offsetSeconds = CLOCK_OFFSETS_SECONDS.get(random.nextInt(CLOCK_OFFSETS_SECONDS.size()));
    return changeSetting(node, Setting.CLOCK_OFFSET_SECONDS, offsetSeconds);
  }

  private AutoCloseable changeSetting(LocalNode node, Setting setting, long value) {
    cluster.getControl(node).setValue(setting, value);
    return () -> cluster.getControl(node).setValue(setting, 0);
  }

  /** As documented, a coordinator exits on either fault, and a failed fsync needs a restart. */
  private AutoCloseable failDisk(LocalNode node, Setting setting) {
    AutoCloseable repair = changeSetting(node, setting, 1);
    return () -> {
      repair.close();
      if (node.getRole() == Role.COORDINATOR || setting == Setting.SYNC_FAILURE) {
        killNodes(List.of(node), _ -> {}).close();
      }
    };
  }

  private AutoCloseable changeJob(FaultKind kind, RandomGenerator random) {
    if (kind == FaultKind.BACKLOG_CAP) {
      job.updateJob(UpdateJobRequest.newBuilder().setBacklogCapBytes(random.nextInt(1, 1 << 20)));
      return () ->
          job.updateJob(
              UpdateJobRequest.newBuilder().setBacklogCapBytes(RecordedJob.BACKLOG_CAP_BYTES));
    }
    IntConsumer rescale =
        kind == FaultKind.RESCALE
            ? count -> job.updateJob(UpdateJobRequest.newBuilder().setParallelism(count))
            : count -> job.updateSink(UpdateSinkRequest.newBuilder().setParallelism(count));
    rescale.accept(random.nextBoolean() ? random.nextInt(1, 16) : random.nextInt(16, 1_000));
    return () -> rescale.accept(RecordedJob.PARALLELISM);
  }

  /** A small buffer makes each transaction of a SQL sink span several writes. */
  private void replaceBufferSizes(String bufferSize) {
    for (SinkStatus sink : job.admin().getDetailedJobStatus(job.jobName()).getSinksList()) {
      if (sink.getConnector().getType().equals("iceberg")) {
        continue;
      }
      ConnectorOptions options =
          new ConnectorOptions(sink.getConnector()).withOption("buffer_size", bufferSize);
      Sink connector =
          ConnectorRegistry.load()
              .getSinkFactory(options.getType())
              .createSink(options, ChainedSourceFactory.SCHEMA);
      job.admin()
          .updateSink(
              UpdateSinkRequest.newBuilder()
                  .setJobName(job.jobName())
                  .setSinkName(sink.getName())
                  .setSpec(
                      SinkSpec.newBuilder()
                          .setName(sink.getName())
                          .setConnector(options.toSpec())
                          .setShardCount(connector.getShardCount())
                          .setMaxConnections(connector.getMaxConnections()))
                  .build());
    }
  }

  private static void applyToNodes(List<LocalNode> nodes, NodeAction action) throws IOException {
    for (LocalNode node : nodes) {
      action.applyTo(node);
    }
  }
}
