package io.epochlog.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.client.isolation.ConnectorThreads;
import io.epochlog.client.memory.MemoryBudget;
import io.epochlog.client.stream.ReaderOptions;
import io.epochlog.client.stream.SegmentSchedule;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.id.NodeId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.fake.FakeCluster;
import io.epochlog.fake.FakeNode;
import io.epochlog.rpc.CoordinatorClient;
import io.epochlog.rpc.Schemas;
import io.epochlog.rpc.config.ClusterConfig;
import io.epochlog.rpc.config.CoordinatorAddress;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.PhaseId;
import io.epochlog.rpc.proto.ReaderAssignment;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.SinkTaskState;
import io.epochlog.rpc.proto.TruncationPoints;
import io.epochlog.rpc.proto.WorkerIdentity;
import io.epochlog.worker.shuffle.DirectTransport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;

/** A worker with sink tasks, a scripted log and a scripted sink. Every test must leak nothing. */
abstract class SinkTaskFixture {
  static final ReaderOptions SMALL_MEMORY = createOptions(16_000, 1 << 30);

  final FakeCluster cluster = new FakeCluster(getSeed());
  final FakeNode worker = cluster.createNode("worker");
  final ScriptedLog log = new ScriptedLog(getVnodeCount());
  final ScriptedServer server =
      new ScriptedServer(cluster.createNode("server").createEndpoint("server"), log);
  final ScriptedSink sink = new ScriptedSink(cluster);
  final SegmentSchedule segments = new SegmentSchedule();
  ReaderOptions options = ReaderOptions.DEFAULT;
  long commitIntervalMs;

  /** If present, the sink tasks use it in place of their scripted sink. */
  Optional<Sink> coordinatedSink = Optional.empty();

  ByteString claimedVnodes = ByteString.EMPTY;

  private final List<SinkTaskController> readers = new ArrayList<>();
  private final List<ScriptedSink> sinks = new ArrayList<>();
  private final List<Throwable> failures = new ArrayList<>();
  private ReaderHost host;

  /**
   * Returns options with {@code blockBytes} for frames, for the sink tasks' heap and for large
   * blocks, and a first transaction of whole epochs.
   */
  static ReaderOptions createOptions(long blockBytes, long connectionBytes) {
    return ReaderOptions.DEFAULT.withSizes(
        new MemoryBudget.ReadPart(
            connectionBytes, blockBytes, blockBytes, blockBytes / 2, blockBytes / 2),
        1,
        1 << 20,
        1 << 20);
  }

  long getSeed() {
    return 1;
  }

  int getVnodeCount() {
    return 8;
  }

  @AfterEach
  void checkResourcesReleased() {
    readers.forEach(SinkTaskController::closeSinkTask);
    runForSeconds(60);
    assertThat(failures).isEmpty();
    assertThat(readers).allMatch(reader -> reader.getTermination().isDone());
    assertThat(worker.getLiveBufferCount()).isZero();
    assertThat(sink.violations).isEmpty();
    assertThat(sinks).allMatch(each -> each.openConnectionCount == 0);
  }

  SinkTaskController startSinkTask() {
    return startSinkTask(sink, log.getPoints(log.vnodes, 0));
  }

  SinkTaskController startSinkTask(ScriptedSink target, TruncationPoints truncation) {
    if (host == null) {
      CoordinatorAddress coordinator =
          new CoordinatorAddress(new NodeId("server"), ScriptedServer.ADDRESS);
      ClusterConfig config = new ClusterConfig("test", List.of(coordinator), null);
      host =
          new ReaderHost(
              worker,
              endpoint -> new CoordinatorClient(endpoint, config, worker.createRandom()),
              WorkerIdentity.getDefaultInstance(),
              options,
              ConnectorRegistry.load(),
              segments,
              endpoint -> new DirectTransport(endpoint, "worker:1", "worker:1"),
              failures::add);
    }
    if (!sinks.contains(target)) {
      sinks.add(target);
    }
    ReaderAssignment assignment =
        ReaderAssignment.newBuilder()
            .setJob(JobSpec.newBuilder().setSchema(Schemas.toMessage(ScriptedLog.SCHEMA)))
            .setStartPhase(
                PhaseId.newBuilder()
                    .setLogId(ScriptedLog.LOG_ID.toString())
                    .setSinkId(new UUID(2, sinks.indexOf(target)).toString())
                    .setGeneration(1))
            .setSink(
                SinkSpec.newBuilder()
                    .setCommitIntervalMs(commitIntervalMs)
                    .setCoordinated(coordinatedSink.isPresent()))
            .setTruncation(truncation)
            .setClaimedVnodes(claimedVnodes)
            .addAllStartingSequences(Collections.nCopies(truncation.getEpochsCount(), 0L))
            .build();
    server.addSinkTask(assignment);
    SinkTaskController reader = host.startSinkTask(assignment, _ -> coordinatedSink.orElse(target));
    readers.add(reader);
    return reader;
  }

  /** Requires a started sink task. */
  ConnectorThreads getThreads() {
    return host.getThreads();
  }

  void setSinkProgress(VnodeRange range, long epoch, long nextSequence) {
    for (int vnode = range.start(); vnode < range.end(); vnode++) {
      sink.progress.put(vnode, new VnodeProgress(vnode, new Epoch(epoch), nextSequence));
    }
  }

  void runForSeconds(long seconds) {
    cluster.runFor(Duration.ofSeconds(seconds));
  }

  /** Waits until the reported truncation points and the sink's sequences are at the head. */
  void assertDeliveredWithin(long seconds) {
    TruncationPoints expected = log.getPoints(log.vnodes, log.headEpoch);
    cluster.runUntil(() -> server.truncation.equals(expected), Duration.ofSeconds(seconds));
    assertThat(server.truncation).as(server.lastReport.getError()).isEqualTo(expected);
    assertThat(sink.progress.values())
        .allMatch(item -> item.nextSequence() == expected.getNextSequences(item.vnode()));
  }

  void assertReported(SinkTaskState state, String... errorParts) {
    assertThat(server.lastReport.getState()).as(server.lastReport.getError()).isEqualTo(state);
    for (String part : errorParts) {
      assertThat(server.lastReport.getError()).contains(part);
    }
  }
}
