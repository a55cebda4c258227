package io.epochlog.simulation;

import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.protobuf.ByteString;
import io.epochlog.client.connector.SourceReader;
import io.epochlog.client.connector.Split;
import io.epochlog.client.embedded.Checkpoint;
import io.epochlog.client.embedded.StagedCut;
import io.epochlog.client.writer.StagingWriter;
import io.epochlog.client.writer.WriterContext;
import io.epochlog.core.id.LogId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.runtime.GuardedLoop;
import io.epochlog.core.schema.Schema;
import io.epochlog.fake.FakeNode;
import io.epochlog.rpc.CoordinatorClient;
import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.Schemas;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.CheckpointLocation;
import io.epochlog.rpc.proto.CheckpointSender;
import io.epochlog.rpc.proto.DescribeLogRequest;
import io.epochlog.rpc.proto.DescribeLogResponse;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.ExternalCheckpoint;
import io.epochlog.rpc.proto.OpenWriterRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.StagedCutMessage;
import io.epochlog.rpc.proto.WorkerIdentity;
import io.epochlog.simulation.model.Draws;
import io.epochlog.simulation.model.EngineStore;
import io.epochlog.simulation.model.SimulatedSource;
import io.epochlog.simulation.model.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One run of an outside engine, from a restore to a failure. Like Flink it declines, prepares and
 * aborts checkpoints, loses completion notices, and starts its writers before it repeats its last
 * commits.
 */
final class EngineRun implements StagingWriter.Listener {
  private static final Duration TICK_INTERVAL = Duration.ofMillis(40);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);
  private static final int MAX_ROWS_PER_TICK = 30;

  /** A run of Flink keeps its id through failovers. */
  private static final long RUN_ID = 1;

  private record Subtask(
      StagingWriter writer, VnodeRange vnodes, SourceReader source, RowBatch rows) {}

  private record Barrier(List<StagedCutMessage> cuts, Map<String, ByteString> offsets) {}

  private final EngineHost host;
  private final World world;
  private final Draws draws;
  private final FakeNode node;
  private final Endpoint endpoint;
  private final GuardedLoop loop;
  private final CoordinatorClient coordinator;
  private final List<String> splitIds;
  private final int parallelism;
  private final boolean barriersWaitAtCap;
  private final double barrierProbability;
  private final List<Subtask> subtasks = new ArrayList<>();
  private final List<EngineStore.Snapshot> abortedSnapshots = new ArrayList<>();
  private final Set<Subtask> subtasksAheadOfBarrier = Sets.newIdentityHashSet();
  private boolean barrierQueued;
  private EngineStore.Snapshot lastSnapshot;
  private @Nullable Barrier barrier;
  private long notifiedEpoch;
  private long committedEpoch;
  private boolean preparing;
  private boolean committing;

  EngineRun(EngineHost host, FakeNode node) {
    this.host = host;
    this.node = node;
    world = host.world;
    draws = world.getDraws();
    endpoint = node.createEndpoint("engine");
    loop = new GuardedLoop(endpoint.getLoop(), this::recordFailure);
    coordinator = new CoordinatorClient(endpoint, host.config.cluster(), node.createRandom());
    splitIds = host.job.getSource().discoverSplits();
    parallelism = draws.drawInt(1, Math.min(4, host.job.getVnodeCount()));
    barriersWaitAtCap = draws.drawChance(0.5);
    barrierProbability = draws.drawMagnitude(5, 50) / 100.0;
    lastSnapshot = host.store.getLastSnapshot();
    notifiedEpoch = lastSnapshot.checkpoint().getEpoch();
    loop.execute(this::restoreCheckpoint);
  }

  @Override
  public void handleProgress() {}

  @Override
  public void handleRefusal(RpcException refusal) {
    loop.execute(this::failRun);
  }

  private void restoreCheckpoint() {
    loop.schedule(TICK_INTERVAL, this::runTick);
    callCoordinator(
        Request.newBuilder()
            .setDescribeLog(DescribeLogRequest.newBuilder().setJobName(host.job.getName())),
        response -> {
          DescribeLogResponse log = response.getDescribeLog();
          committedEpoch = Math.max(0, log.getHead().getEpoch() - draws.drawInt(0, 3));
          loop.schedule(draws.drawMillis(1, 1000), this::commitNextCheckpoint);
          Schema schema = Schemas.fromMessage(log.getJob().getSchema());
          ExternalCheckpoint restored =
              createMessage(lastSnapshot.checkpoint(), /* isStored= */ true);
          callCoordinator(
              Request.newBuilder().setVerifyRestore(restored),
              _ -> prepareCheckpoint(restored, () -> openWriter(schema)));
        });
  }

  private void prepareCheckpoint(ExternalCheckpoint checkpoint, Runnable onPrepared) {
    if (host.preparesCheckpoints && checkpoint.getSegmentsCount() > 0) {
      callCoordinator(Request.newBuilder().setPrepareCheckpoint(checkpoint), _ -> onPrepared.run());
    } else {
      onPrepared.run();
    }
  }

  private ExternalCheckpoint createMessage(Checkpoint checkpoint, boolean isStored) {
    return host.preparesCheckpoints
        ? checkpoint.toMessage().toBuilder()
            .setRunId(RUN_ID)
            .setSender(
                CheckpointSender.newBuilder()
                    .setRunId(RUN_ID)
                    .setIsStored(isStored)
                    .addLocations(
                        CheckpointLocation.newBuilder()
                            .setEpoch(checkpoint.getEpoch())
                            .setName("store")))
            .build()
        : checkpoint.toMessage();
  }

  private void openWriter(Schema schema) {
    int index = subtasks.size();
    VnodeRange vnodes = new VnodeRange(0, host.job.getVnodeCount()).getPart(index, parallelism);
    WorkerIdentity identity =
        WorkerIdentity.newBuilder()
            .setNodeId(host.getName())
            .setIncarnation(draws.drawLong())
            .build();
    OpenWriterRequest.Builder request =
        OpenWriterRequest.newBuilder()
            .setLogId(host.job.getLogId())
            .setWorker(identity)
            .setPreparesCheckpoints(host.preparesCheckpoints)
            .setVnodes(VnodeRanges.toMessage(vnodes));
    callCoordinator(
        Request.newBuilder().setOpenWriter(request),
        response -> {
          if (!host.isCurrent(this)) {
            return;
          }
          WriterContext context =
              new WriterContext(
                  endpoint,
                  coordinator,
                  identity,
                  node.createRandom(),
                  host.options.buffers(),
                  host.options.uploads(),
                  this::recordFailure);
          StagingWriter writer =
              new StagingWriter(
                  context,
                  LogId.parse(host.job.getLogId()),
                  response.getOpenWriter(),
                  schema,
                  vnodes,
                  this);
          List<Split> splits =
              splitIds.stream()
                  .filter(id -> splitIds.indexOf(id) % parallelism == index)
                  .map(
                      id ->
                          new Split(
                              id,
                              vnodes,
                              lastSnapshot.offsets().getOrDefault(id, ByteString.EMPTY)))
                  .toList();
          subtasks.add(
              new Subtask(
                  writer, vnodes, host.job.getSource().createReader(splits), new RowBatch(schema)));
          if (subtasks.size() < parallelism) {
            openWriter(schema);
          }
        });
  }

  private void runTick() {
    loop.schedule(TICK_INTERVAL, this::runTick);
    boolean mustStop =
        host.isCurrent(this)
            ? !splitIds.equals(host.job.getSource().discoverSplits())
            : draws.drawChance(0.02);
    if (mustStop || !subtasks.stream().allMatch(this::writeRows)) {
      failRun();
    } else if (barrier != null) {
      prepareCheckpointIfStaged(barrier);
    } else if (subtasks.size() == parallelism && barriersWaitAtCap && host.hasBoundedBuffers) {
      advanceQueuedBarrier();
    } else if (subtasks.size() == parallelism
        && draws.drawChance(barrierProbability)
        && (!barriersWaitAtCap
            || subtasks.stream().allMatch(subtask -> subtask.writer().getError().isEmpty()))) {
      sendBarrier();
    }
  }

  private void advanceQueuedBarrier() {
    subtasksAheadOfBarrier.removeIf(subtask -> subtask.writer().getError().isEmpty());
    if (barrierQueued && subtasksAheadOfBarrier.isEmpty()) {
      barrierQueued = false;
      sendBarrier();
    } else if (!barrierQueued && draws.drawChance(barrierProbability)) {
      barrierQueued = true;
      subtasksAheadOfBarrier.addAll(subtasks);
    }
  }

  /**
   * Writes batches while there is capacity, as {@code LogWriter} does, because a batch may hold a
   * single wide row. Returns false if the source has failed.
   */
  private boolean writeRows(Subtask subtask) {
    RowBatch rows = subtask.rows();
    int rowCount = 0;
    while (rowCount < MAX_ROWS_PER_TICK && subtask.writer().hasCapacity()) {
      subtasksAheadOfBarrier.remove(subtask);
      rows.clear();
      try {
        subtask
            .source()
            .pollRows(
                rows,
                host.hasBoundedBuffers ? 2 : MAX_ROWS_PER_TICK - rowCount,
                subtask.writer().getBatchBytes());
      } catch (SimulatedSource.InjectedPollException _) {
        return false;
      }
      subtask.writer().writeRows(rows, MoreExecutors.directExecutor()).join();
      if (rows.isEmpty()) {
        break;
      }
      rowCount += rows.getRowCount();
    }
    return true;
  }

  private void sendBarrier() {
    if (!host.completesEveryCheckpoint && draws.drawChance(0.15)) {
      // A declined checkpoint reaches only some writers.
      draws.drawElement(subtasks).writer().endSegment();
      return;
    }
    Barrier next = new Barrier(new ArrayList<>(), new TreeMap<>());
    for (Subtask subtask : subtasks) {
      next.offsets().putAll(subtask.source().getOffsets());
      next.cuts()
          .add(
              StagedCutMessage.newBuilder()
                  .setWriter(subtask.writer().getWriterId())
                  .setVnodes(VnodeRanges.toMessage(subtask.vnodes()))
                  .setSegmentNumber(subtask.writer().endSegment())
                  .build());
    }
    barrier = next;
  }

  private void prepareCheckpointIfStaged(Barrier open) {
    if (preparing
        || IntStream.range(0, parallelism)
            .anyMatch(
                i ->
                    subtasks.get(i).writer().getLastStagedSegment()
                        < open.cuts().get(i).getSegmentNumber())) {
      return;
    }
    preparing = true;
    lastSnapshot =
        new EngineStore.Snapshot(
            lastSnapshot
                .checkpoint()
                .createNext(Lists.transform(open.cuts(), StagedCut::new), host.job.getVnodeCount()),
            open.offsets());
    prepareCheckpoint(
        createMessage(lastSnapshot.checkpoint(), /* isStored= */ false), this::completeCheckpoint);
  }

  private void completeCheckpoint() {
    preparing = false;
    barrier = null;
    abortedSnapshots.add(lastSnapshot);
    if (host.isCurrent(this) && (host.completesEveryCheckpoint || draws.drawChance(0.8))) {
      abortedSnapshots.forEach(host.store::addSnapshot);
      abortedSnapshots.clear();
      if (host.completesEveryCheckpoint || draws.drawChance(0.8)) {
        notifiedEpoch = lastSnapshot.checkpoint().getEpoch();
        commitNextCheckpoint();
      }
    }
  }

  private void commitNextCheckpoint() {
    if (!committing && committedEpoch < notifiedEpoch) {
      committing = true;
      callCoordinator(
          Request.newBuilder()
              .setCommitSegments(
                  createMessage(
                      host.store.getCheckpoint(committedEpoch + 1), /* isStored= */ true)),
          _ -> {
            committing = false;
            committedEpoch++;
            commitNextCheckpoint();
          });
    }
  }

  private void failRun() {
    loop.close();
    subtasks.forEach(subtask -> subtask.writer().close());
    if (draws.drawChance(0.5)) {
      subtasks.forEach(
          subtask ->
              coordinator.call(
                  Request.newBuilder().setCloseWriter(subtask.writer().getWriterId()).build(),
                  CALL_TIMEOUT));
    }
    if (host.isCurrent(this)) {
      host.restartRun();
    }
  }

  /** Only the restore or the prepare of a run that was replaced meanwhile may be refused. */
  private void callCoordinator(Request.Builder request, Consumer<Response> onResponse) {
    loop.handleOutcome(
        coordinator.call(request.build(), CALL_TIMEOUT),
        onResponse,
        failure -> {
          if (RpcException.convertFailure(failure).getCode() != ErrorCode.FAILED_PRECONDITION) {
            loop.schedule(RETRY_DELAY, () -> callCoordinator(request, onResponse));
          } else if (host.isCurrent(this)
              || !(request.hasVerifyRestore() || request.hasPrepareCheckpoint())) {
            recordFailure(failure);
          }
        });
  }

  private void recordFailure(Throwable failure) {
    world.recordViolation("the engine failed: " + Throwables.getStackTraceAsString(failure));
  }
}
