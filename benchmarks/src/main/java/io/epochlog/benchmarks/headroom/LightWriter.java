package io.epochlog.benchmarks.headroom;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.epochlog.client.writer.SplitOffset;
import io.epochlog.rpc.proto.AllocateBlobsRequest;
import io.epochlog.rpc.proto.BlobConstraint;
import io.epochlog.rpc.proto.BlobExtent;
import io.epochlog.rpc.proto.BlobPlacement;
import io.epochlog.rpc.proto.CutReport;
import io.epochlog.rpc.proto.IndexLocation;
import io.epochlog.rpc.proto.PhaseId;
import io.epochlog.rpc.proto.PhaseKind;
import io.epochlog.rpc.proto.PollWriterRequest;
import io.epochlog.rpc.proto.PollWriterResponse;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.SplitState;
import io.epochlog.rpc.proto.WorkerIdentity;
import io.epochlog.rpc.proto.WriterAssignment;
import io.epochlog.rpc.proto.WriterId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.concurrent.ThreadLocalRandom;

/** Answers each barrier at once, with rows in every vnode and a new offset for every split. */
final class LightWriter {
  private static final int INDEX_BYTES = 1_000;

  /** From a barrier's announcement. A real writer replaces its standby 100 ms after the cut. */
  private static final Duration ROTATION_DELAY = Duration.ofMillis(200);

  private final PollingClient client;
  private final WriterAssignment assignment;
  private final WriterId id;
  private final BlobLengthSender lengthSender;
  private final int cutsPerBlob;
  private final Deque<BlobPlacement> blobs = new ArrayDeque<>();
  private long pollNumber;
  private long barrierEpoch;
  private long creditLimitBytes;
  private long lastCutEpoch;
  private long blobLength;
  private int blobCutCount;

  LightWriter(
      PollingClient client,
      WorkerIdentity worker,
      WriterAssignment assignment,
      BlobLengthSender lengthSender,
      int cutsPerBlob) {
    this.client = client;
    this.assignment = assignment;
    this.lengthSender = lengthSender;
    this.cutsPerBlob = cutsPerBlob;
    id =
        WriterId.newBuilder()
            .setLogId(assignment.getStartPhase().getLogId())
            .setGeneration(assignment.getStartPhase().getGeneration())
            .setWorker(worker)
            .build();
    lastCutEpoch = findStartEpoch(assignment);
    // As in a real writer, the first blob lasts between half and all of the usual time.
    blobCutCount = ThreadLocalRandom.current().nextInt(cutsPerBlob / 2);
  }

  /** An aborted epoch's number is not used again, so it may lie before the start phase's. */
  private static long findStartEpoch(WriterAssignment assignment) {
    long epoch = assignment.getStartPhase().getEpoch();
    while (LightLog.computeSequence(assignment.getVnodes().getStart(), epoch)
        > assignment.getNextSequences(0)) {
      epoch--;
    }
    return epoch;
  }

  /** Records an open blob and a standby, and then reports the start phase. */
  void start() {
    allocateBlobs(
        2,
        () -> {
          sendReport(createReport(assignment.getStartPhase()).build());
          client.repeatPoll(this::createPoll, reply -> handlePollResponse(reply.getPollWriter()));
        });
  }

  private Request.Builder createPoll() {
    return Request.newBuilder()
        .setPollWriter(
            PollWriterRequest.newBuilder()
                .setWriter(id)
                .setPollNumber(++pollNumber)
                .setBarrierEpoch(barrierEpoch)
                .setHeldCreditBytes(creditLimitBytes)
                .setUnfinishedSplitCount(assignment.getSplitsCount()));
  }

  private void allocateBlobs(int count, Runnable onAllocated) {
    AllocateBlobsRequest.Builder request =
        AllocateBlobsRequest.newBuilder()
            .setWriter(id)
            .addAllConstraints(Collections.nCopies(count, BlobConstraint.getDefaultInstance()));
    client.sendRequest(
        () -> Request.newBuilder().setAllocateBlobs(request),
        reply -> {
          if (reply.getAllocateBlobs().getBlobsCount() == 0) {
            client
                .getLoop()
                .schedule(Duration.ofMillis(100), () -> allocateBlobs(count, onAllocated));
          } else {
            blobs.addAll(reply.getAllocateBlobs().getBlobsList());
            onAllocated.run();
          }
        });
  }

  private void handlePollResponse(PollWriterResponse poll) {
    creditLimitBytes = poll.getCreditLimitBytes();
    if (poll.getBarrierEpoch() > barrierEpoch && !blobs.isEmpty()) {
      barrierEpoch = poll.getBarrierEpoch();
      long dueNanos = client.getLoop().getNanoTime() + poll.getBarrierDelayUs() * 1_000;
      // Built ahead, or the writers of one machine would queue for its processors at the cut.
      ReportPhaseRequest report = createCutReport(barrierEpoch);
      client
          .getLoop()
          .schedule(
              Duration.ofNanos(dueNanos - client.getLoop().getNanoTime()),
              () -> sendReport(report));
    }
  }

  private ReportPhaseRequest createCutReport(long epoch) {
    CutReport.Builder cut = CutReport.newBuilder().setCutNumber(epoch);
    for (int vnode = assignment.getVnodes().getStart();
        vnode < assignment.getVnodes().getEnd();
        vnode++) {
      long firstSequence = LightLog.computeSequence(vnode, lastCutEpoch);
      long storedBytes =
          LightLog.computeStoredBytes(vnode, epoch)
              - LightLog.computeStoredBytes(vnode, lastCutEpoch);
      cut.getCountsBuilder()
          .addVnodes(vnode)
          .addFirstSequences(firstSequence)
          .addRowCounts(LightLog.computeSequence(vnode, epoch) - firstSequence)
          .addStoredBytes(storedBytes);
      blobLength += storedBytes;
    }
    lastCutEpoch = epoch;
    cut.setOffsets(
        SplitOffset.packOffsets(
            assignment.getSplitsList().stream().map(split -> createOffset(split, epoch)).toList()));
    addExtent(cut);
    return createReport(
            assignment.getStartPhase().toBuilder()
                .setKind(PhaseKind.CHECKPOINT)
                .setEpoch(epoch)
                .build())
        .setCut(cut)
        .build();
  }

  private static SplitOffset createOffset(SplitState split, long epoch) {
    long sequence = LightLog.computeSequence(split.getVnodes().getStart(), epoch);
    return new SplitOffset(split.getSplitIndex(), ByteString.copyFrom(Longs.toByteArray(sequence)));
  }

  private void addExtent(CutReport.Builder cut) {
    BlobPlacement blob = blobs.element();
    IndexLocation.Builder index =
        IndexLocation.newBuilder()
            .setCutNumber(cut.getCutNumber())
            .setOffset(blobLength)
            .setLength(INDEX_BYTES);
    blobLength += INDEX_BYTES;
    cut.addExtents(
        BlobExtent.newBuilder().setBlobId(blob.getBlobId()).setLength(blobLength).setIndex(index));
    lengthSender.recordLength(blob, blobLength);
    if (++blobCutCount == cutsPerBlob) {
      cut.addClosedBlobIds(blobs.remove().getBlobId());
      blobCutCount = 0;
      blobLength = 0;
      client.getLoop().schedule(ROTATION_DELAY, () -> allocateBlobs(1, () -> {}));
    }
  }

  private ReportPhaseRequest.Builder createReport(PhaseId phase) {
    return ReportPhaseRequest.newBuilder()
        .setPhase(phase)
        .setWorker(id.getWorker())
        .addAllActors(assignment.getActorsList());
  }

  private void sendReport(ReportPhaseRequest report) {
    client.sendRequest(() -> Request.newBuilder().setReportPhase(report), _ -> {});
  }
}
