package io.epochlog.client.writer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.fake.FakeCluster;
import io.epochlog.fake.FakeNetwork;
import io.epochlog.fake.FakeNode;
import io.epochlog.fake.write.MemoryBlobNodes;
import io.epochlog.fake.write.ScriptedCoordinator;
import io.epochlog.fake.write.WriterAssignments;
import io.epochlog.rpc.CoordinatorClient;
import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.BlobExtent;
import io.epochlog.rpc.proto.PollWriterRequest;
import io.epochlog.rpc.proto.PollWriterResponse;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.SegmentReport;
import io.epochlog.rpc.proto.WorkerIdentity;
import io.epochlog.rpc.proto.WriterAssignment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** A writer with two actors, which the test thread runs, and scripted peers. */
final class WriterFixture implements CoordinatorSession.Driver, AutoCloseable {
  static final BufferOptions BUFFERS =
      new BufferOptions(4096, 1, 1 << 20, 1 << 20, 1 << 20, 64 << 20, 1000);
  static final UploadOptions UPLOADS = createUploadOptions(512 << 20, 256);
  static final Duration FAULT_TIMEOUT = Duration.ofMillis(500);
  static final long FIRST_EPOCH = 10;

  final FakeCluster cluster;
  final MemoryBlobNodes blobNodes;
  final ScriptedCoordinator coordinator;
  final FakeNode node;
  final SegmentWriter writer;
  boolean fenced;
  boolean segmentsAtBarrier = true;
  private final List<Throwable> failures = new ArrayList<>();
  private final Random payloads = new Random(1);
  private final Map<Long, List<Long>> expectedIdsByEpoch = new TreeMap<>();
  private final CoordinatorSession session;
  private long barrierEpoch;
  private long nextId;
  private long nextEpoch = FIRST_EPOCH;

  WriterFixture(int blobNodeCount) {
    this(1, blobNodeCount, BUFFERS, UPLOADS);
  }

  WriterFixture(long seed, int blobNodeCount, BufferOptions buffers, UploadOptions uploads) {
    cluster = new FakeCluster(seed);
    blobNodes = new MemoryBlobNodes(cluster, blobNodeCount);
    coordinator = new ScriptedCoordinator(cluster, blobNodes);
    node = cluster.createNode("worker");
    Endpoint endpoint = node.createEndpoint("writer");
    WriterContext context =
        new WriterContext(
            endpoint,
            new CoordinatorClient(endpoint, coordinator.getClusterConfig(), node.createRandom()),
            WorkerIdentity.getDefaultInstance(),
            node.createRandom(),
            buffers,
            uploads,
            failures::add);
    WriterAssignment.Builder assignment = WriterAssignments.createAssignment(3, FIRST_EPOCH, 2);
    session =
        new CoordinatorSession(
            context, WriterPlan.fromAssignment(assignment.setNextSequences(0, 700).build()), this);
    writer = session.getSegments();
    runForMillis(100);
  }

  static UploadOptions createUploadOptions(long maxBlobBytes, int maxSegmentsPerBlob) {
    UploadOptions defaults = UploadOptions.DEFAULT;
    return new UploadOptions(
        8192,
        defaults.lingerDelay(),
        defaults.appendTimeout(),
        defaults.minHedgeDelay(),
        defaults.maxHedgeDelay(),
        maxBlobBytes,
        defaults.maxBlobAge(),
        maxSegmentsPerBlob);
  }

  void runForMillis(long millis) {
    cluster.runFor(Duration.ofMillis(millis));
  }

  /** Appends one incompressible row to the actor's first vnode, and returns whether it could. */
  boolean appendRow(int actorIndex, int payloadBytes) {
    ActorWriter actor = writer.getActors().get(actorIndex);
    byte[] payload = new byte[payloadBytes];
    payloads.nextBytes(payload);
    Consumer<RowBatch> producer =
        buffer -> {
          buffer
              .beginRow()
              .setLong(0, nextId)
              .setBytes(1, payload)
              .endRow(Operation.INSERT, actor.getVnodes().start());
          expectedIdsByEpoch
              .computeIfAbsent(actor.getSegmentNumber(), epoch -> new ArrayList<>())
              .add(nextId++);
        };
    return appendRows(actor, producer);
  }

  /** Appends what {@code producer} writes, and returns whether the actor had capacity. */
  static boolean appendRows(ActorWriter actor, Consumer<RowBatch> producer) {
    ActorWriter.PendingRows pending = actor.beginAppend();
    if (pending == null) {
      return false;
    }
    try {
      producer.accept(pending.rows());
      actor.finishAppend(pending);
      return true;
    } catch (InvalidRowException failure) {
      actor.cancelAppend(pending);
      throw failure;
    }
  }

  /** Appends rows that each fill a block, to both actors in turn. */
  void appendBlocks(int blockCount) {
    for (int block = 0; block < blockCount; block++) {
      assertThat(appendRow(block % 2, 4096)).isTrue();
    }
  }

  /** Issues the next barrier without waiting for its report. */
  void issueBarrier() {
    coordinator.updateWriters(state -> state.setBarrierEpoch(nextEpoch));
  }

  SegmentReport completeCheckpoint() {
    return completeCheckpoint(FAULT_TIMEOUT);
  }

  /** Completes the next checkpoint, and checks that it holds exactly the rows of its epoch. */
  SegmentReport completeCheckpoint(Duration timeout) {
    SegmentReport report = coordinator.completeCheckpoint(nextEpoch, timeout).getSegment();
    RowBatch rows = blobNodes.readRows(report, WriterAssignments.SCHEMA);
    Map<Integer, Long> lastIds = new TreeMap<>();
    List<Long> ids = new ArrayList<>();
    for (int row = 0; row < rows.getRowCount(); row++) {
      long id = rows.getColumn(0).getLong(row);
      assertThat(id).isGreaterThan(lastIds.getOrDefault(rows.getVnode(row), -1L));
      lastIds.put(rows.getVnode(row), id);
      ids.add(id);
    }
    assertThat(ids)
        .containsExactlyInAnyOrderElementsOf(
            expectedIdsByEpoch.getOrDefault(nextEpoch++, List.of()));
    return report;
  }

  /** Drops the append messages that match. */
  void dropAppendMessages(Predicate<FakeNetwork.Message> predicate) {
    cluster
        .getNetwork()
        .setInterceptor(
            message ->
                message.request().hasAppendBlob() && predicate.test(message)
                    ? null
                    : Duration.ZERO);
  }

  void delayAppendReplies(Function<FakeNetwork.Message, Duration> delay) {
    cluster
        .getNetwork()
        .setInterceptor(
            message ->
                message.request().hasAppendBlob() && message.isReply()
                    ? delay.apply(message)
                    : Duration.ZERO);
  }

  static List<Long> getBlobIds(SegmentReport report) {
    return Lists.transform(report.getExtentsList(), BlobExtent::getBlobId);
  }

  @Override
  public boolean isWaitingForCapacity() {
    return true;
  }

  @Override
  public void completePoll(PollWriterRequest.Builder poll) {
    poll.setBarrierEpoch(barrierEpoch);
  }

  @Override
  public void handlePollResponse(PollWriterResponse response) {
    if (response.getBarrierEpoch() > barrierEpoch && segmentsAtBarrier) {
      writer.getActors().forEach(actor -> actor.endSegment(List.of(), false));
    }
    barrierEpoch = response.getBarrierEpoch();
  }

  @Override
  public void handleDurableSegment(ReportPhaseRequest.Builder report) {
    session.callCoordinator(Request.newBuilder().setReportPhase(report).build(), response -> {});
  }

  @Override
  public void handleCapacity() {}

  @Override
  public void handleRetry(RpcException failure) {}

  @Override
  public void handleRefusal(RpcException refusal) {
    fenced = true;
  }

  /** Checks that no task failed and that no buffer leaked. */
  @Override
  public void close() {
    writer.close();
    runForMillis(20_000);
    assertThat(failures).isEmpty();
    assertThat(node.getLiveBufferCount()).isZero();
  }
}
