package io.epochlog.simulation;

import io.epochlog.client.connector.SinkException;
import io.epochlog.client.consumer.Barrier;
import io.epochlog.client.consumer.ReaderSession;
import io.epochlog.client.stream.DecodeStep;
import io.epochlog.client.stream.ReaderContext;
import io.epochlog.client.stream.ReaderOptions;
import io.epochlog.client.stream.SegmentSchedule;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.runtime.GuardedLoop;
import io.epochlog.core.schema.ColumnSelection;
import io.epochlog.fake.FakeNode;
import io.epochlog.rpc.CoordinatorClient;
import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.Schemas;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.config.ClusterConfig;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.OpenReaderRequest;
import io.epochlog.rpc.proto.OpenReaderResponse;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.SinkTaskId;
import io.epochlog.rpc.proto.WorkerIdentity;
import io.epochlog.simulation.model.Coverage;
import io.epochlog.simulation.model.SavedRows;
import io.epochlog.simulation.model.SimulatedJob;
import io.epochlog.simulation.model.World;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.Objects;

/** An application's reader, which checks its rows and commits. It runs until it is fenced. */
final class SimulatedReader {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

  private final World world;
  private final SimulatedJob job;
  private final VnodeRange vnodes;
  private final ReaderContext context;
  private final SinkTaskId.Builder id = SinkTaskId.newBuilder();
  private final long[] storedEpochs;
  private final long[] nextSequences;

  /** {@code storedEpochs} is the application's position for each vnode, or -1 for none. */
  SimulatedReader(
      World world,
      FakeNode node,
      ClusterConfig config,
      SimulatedJob job,
      VnodeRange vnodes,
      long[] storedEpochs) {
    this.world = world;
    this.job = job;
    this.vnodes = vnodes;
    this.storedEpochs = storedEpochs;
    nextSequences = new long[job.getVnodeCount()];
    Endpoint endpoint = node.createEndpoint("reader");
    context =
        ReaderContext.create(
            node,
            endpoint,
            new GuardedLoop(endpoint.getLoop(), this::handleFailure),
            new CoordinatorClient(endpoint, config, node.createRandom()),
            ReaderOptions.DEFAULT,
            new SegmentSchedule(),
            /* sharedFrameBytes= */ 0);
    id.setLogId(job.getLogId())
        .setSinkId(job.getSinks().getFirst().getId())
        .setFirstVnode(vnodes.start())
        .setWorker(
            WorkerIdentity.newBuilder()
                .setNodeId("external")
                .setIncarnation(world.getDraws().drawLong()));
  }

  void openReader() {
    long knownEpoch = findHighestStoredEpoch();
    OpenReaderRequest.Builder request =
        OpenReaderRequest.newBuilder()
            .setLogId(id.getLogId())
            .setSinkId(id.getSinkId())
            .setReader(id.getWorker())
            .setKnownGeneration(getSink().getReaders().getGeneration().value())
            .setVnodes(VnodeRanges.toMessage(vnodes));
    context
        .loop()
        .handleOutcome(
            context
                .coordinator()
                .call(Request.newBuilder().setOpenReader(request).build(), CALL_TIMEOUT),
            response -> startSession(response.getOpenReader(), knownEpoch),
            this::handleFailure);
  }

  private long findHighestStoredEpoch() {
    return Arrays.stream(storedEpochs, vnodes.start(), vnodes.end()).max().orElseThrow();
  }

  /** {@code knownEpoch} is the highest epoch that was stored before the request. */
  private void startSession(OpenReaderResponse opened, long knownEpoch) {
    // An application reads its positions before it opens a reader, and this class afterwards. So a
    // successor may have stored a later epoch while the response was delayed.
    if (!getSink().getReaders().isOwner(opened.getGeneration(), vnodes)
        && knownEpoch <= opened.getHeadEpoch()
        && findHighestStoredEpoch() > opened.getHeadEpoch()) {
      context.loop().close();
      return;
    }
    for (int vnode = vnodes.start(); vnode < vnodes.end(); vnode++) {
      nextSequences[vnode] = job.getSavedRows().countRowsThrough(vnode, storedEpochs[vnode]);
    }
    ReaderSession session =
        new ReaderSession(
            context,
            id.setGeneration(opened.getGeneration()).build(),
            opened,
            ColumnSelection.selectAll(Schemas.fromMessage(opened.getJob().getSchema())),
            Arrays.copyOfRange(storedEpochs, vnodes.start(), vnodes.end()),
            () -> {});
    waitForStart(session);
  }

  private void waitForStart(ReaderSession session) {
    Barrier start = session.findStart();
    if (start != null && world.hasOrderBarriers()) {
      commitBarrier(session, start);
    }
    schedulePoll(start == null ? () -> waitForStart(session) : () -> pollRows(session));
  }

  private void pollRows(ReaderSession session) {
    Barrier barrier = session.skipEmptyEpochs();
    DecodeStep step = barrier == null ? session.takeStep() : null;
    if (step != null) {
      try {
        step.decodeRows(this::checkRows);
      } catch (SinkException e) {
        throw new IllegalStateException(e);
      }
      barrier = session.finishStep(step);
    }
    if (barrier != null) {
      handleBarrier(session, barrier);
    }
    schedulePoll(() -> pollRows(session));
  }

  private void schedulePoll(Runnable poll) {
    context.loop().schedule(world.getDraws().drawMillis(5, 100), poll);
  }

  private void checkRows(RowBatch rows) {
    checkOrderBarrier(rows.getEpoch().value());
    for (int row = 0; row < rows.getRowCount(); row++) {
      long rowId = rows.getColumn(0).getLong(row);
      SavedRows.Position actual =
          new SavedRows.Position(rows.getEpoch().value(), nextSequences[rows.getVnode(row)]++);
      SavedRows.Position expected = job.getSavedRows().findPosition(rowId);
      if (!actual.equals(expected)) {
        world.recordViolation(
            "ConsumersReadRowsInOrder: row %d is at %s; expected %s"
                .formatted(rowId, actual, expected));
      }
    }
  }

  private void checkOrderBarrier(long epoch) {
    long barrierEpoch = job.findBarrierBefore(epoch);
    for (int vnode = 0; vnode < job.getVnodeCount(); vnode++) {
      long deliveredRowCount =
          vnodes.contains(vnode)
              ? nextSequences[vnode]
              : getSink().getTruncated().getSequence(vnode);
      if (deliveredRowCount < job.getSavedRows().countRowsThrough(vnode, barrierEpoch)) {
        world.recordViolation(
            "ConsumersFollowOrderBarriers: epoch %d precedes rows of vnode %d up to barrier %d"
                .formatted(epoch, vnode, barrierEpoch));
      }
    }
  }

  private void handleBarrier(ReaderSession session, Barrier barrier) {
    long epoch = barrier.getEpoch();
    // No later barrier may follow an order barrier until it is committed.
    boolean isOrderBarrier = job.findBarrierBefore(epoch + 1) == epoch;
    boolean isStored = world.getDraws().drawChance(0.7) || isOrderBarrier;
    for (int vnode = vnodes.start(); vnode < vnodes.end(); vnode++) {
      if (nextSequences[vnode] < job.getSavedRows().countRowsThrough(vnode, epoch)) {
        world.recordViolation(
            "ConsumersReadRowsInOrder: barrier %d precedes rows of vnode %d"
                .formatted(epoch, vnode));
      }
      if (isStored) {
        storedEpochs[vnode] = Math.max(storedEpochs[vnode], epoch);
      }
    }
    if (isStored && (world.getDraws().drawChance(0.7) || isOrderBarrier)) {
      commitBarrier(session, barrier);
    }
  }

  private void commitBarrier(ReaderSession session, Barrier barrier) {
    context
        .loop()
        .handleOutcome(
            context.coordinator().call(session.createCommit(barrier).build(), CALL_TIMEOUT),
            _ -> checkCommit(barrier.getEpoch()),
            this::handleFailure);
  }

  private void checkCommit(long epoch) {
    long committedEpoch = Collections.min(getSink().getTruncationPoints(vnodes).getEpochsList());
    if (committedEpoch < epoch) {
      world.recordViolation(
          "ConsumerCommitsAreReplicated: epoch %d was confirmed, but the state has epoch %d"
              .formatted(epoch, committedEpoch));
    }
  }

  private void handleFailure(Throwable failure) {
    context.loop().close();
    RpcException cause = RpcException.convertFailure(failure);
    if (cause.getCode() == ErrorCode.FENCED) {
      world.recordCoverage(Coverage.CONSUMER_READER_FENCED);
    } else if (cause.getCode() != ErrorCode.TIMEOUT) {
      world.recordViolation("ConsumersOutlastFaults: a reader failed with " + failure);
    }
  }

  private SinkState getSink() {
    return Objects.requireNonNull(world.findSink(id.getLogId(), id.getSinkId()));
  }
}
