package io.epochlog.benchmarks.headroom;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.epochlog.client.writer.SplitOffset;
import io.epochlog.client.writer.UploadOptions;
import io.epochlog.rpc.AnsweredReports;
import io.epochlog.rpc.BarrierTimer;
import io.epochlog.rpc.proto.AllocateBlobsRequest;
import io.epochlog.rpc.proto.BlobConstraint;
import io.epochlog.rpc.proto.BlobExtent;
import io.epochlog.rpc.proto.BlobPlacement;
import io.epochlog.rpc.proto.IndexLocation;
import io.epochlog.rpc.proto.PhaseId;
import io.epochlog.rpc.proto.PhaseKind;
import io.epochlog.rpc.proto.PollWriterRequest;
import io.epochlog.rpc.proto.PollWriterResponse;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.SegmentReport;
import io.epochlog.rpc.proto.SplitState;
import io.epochlog.rpc.proto.WorkerIdentity;
import io.epochlog.rpc.proto.WriterAssignment;
import io.epochlog.rpc.proto.WriterId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.concurrent.ThreadLocalRandom;

/** Answers each barrier, with rows in every vnode and a new offset for every split. */
final class LightWriter {
  private static final int INDEX_BYTES = 1_000;

  /** From a barrier's announcement. A real writer replaces its standby 100 ms after the segment. */
  private static final Duration ROTATION_DELAY = Duration.ofMillis(200);

  private final PollingClient client;
  private final WriterAssignment assignment;
  private final WriterId id;
  private final BlobLengthSender lengthSender;

  private final Deque<BlobPlacement> blobs = new ArrayDeque<>();
  private final BarrierTimer barriers;
  private final AnsweredReports answeredReports = new AnsweredReports();

  /** Built ahead, or the writers of one machine would queue for its processors at the barrier. */
  private final Deque<ReportPhaseRequest> plannedReports = new ArrayDeque<>();

  private long pollNumber;
  private long barrierEpoch;
  private long creditLimitBytes;
  private long lastSegmentEpoch;
  private long blobLength;
  private long blobSegmentCount;
  private int fillIntervalCount;
  private long segmentsPerBlob;

  LightWriter(
      PollingClient client,
      WorkerIdentity worker,
      WriterAssignment assignment,
      BlobLengthSender lengthSender,
      int maxReportDelayMillis) {
    this.client = client;
    this.assignment = assignment;
    this.lengthSender = lengthSender;

    id =
        WriterId.newBuilder()
            .setLogId(assignment.getStartPhase().getLogId())
            .setGeneration(assignment.getStartPhase().getGeneration())
            .setWorker(worker)
            .build();
    lastSegmentEpoch = findStartEpoch(assignment);
    barrierEpoch = assignment.getStartPhase().getEpoch() - 1;
    barriers =
        new BarrierTimer(
            client.getLoop(),
            barrierEpoch + 1,
            epoch ->
                client
                    .getLoop()
                    .schedule(
                        Duration.ofMillis(
                            ThreadLocalRandom.current().nextInt(maxReportDelayMillis + 1)),
                        () -> sendPlannedReports(epoch)));
    // As in a real writer, the first blob lasts between half and all of the usual time.
    blobSegmentCount = ThreadLocalRandom.current().nextLong(computeSegmentsPerBlob(0) / 2 + 1);
  }

  private long computeSegmentsPerBlob(long maxBlobAgeMillis) {
    UploadOptions options = UploadOptions.DEFAULT;
    long intervalMillis = assignment.getJob().getCheckpointIntervalMs();
    return maxBlobAgeMillis > options.maxBlobAge().toMillis()
        ? maxBlobAgeMillis / intervalMillis
        : Math.min(options.maxSegmentsPerBlob(), options.maxBlobAge().toMillis() / intervalMillis);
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
                .setBarrierEpoch(barriers.getAnnouncedEpoch())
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
    answeredReports.takeMissingReports(poll).forEach(this::sendReport);
    while (poll.getBarrierEpoch() > barrierEpoch) {
      if (blobs.isEmpty()) {
        return;
      }
      long intervalMillis = poll.getNextBarrierInMs() - poll.getBarrierDelayUs() / 1_000;
      // A late barrier can have any interval, but only once.
      fillIntervalCount =
          Math.abs(intervalMillis - LightNodes.FILL_INTERVAL.toMillis()) <= 2
              ? fillIntervalCount + 1
              : 0;
      segmentsPerBlob = fillIntervalCount > 3 ? 1 : computeSegmentsPerBlob(poll.getMaxBlobAgeMs());
      plannedReports.add(createSegmentReport(++barrierEpoch));
    }
    barriers.applyResponse(poll);
  }

  private void sendPlannedReports(long lastEpoch) {
    while (!plannedReports.isEmpty()
        && plannedReports.element().getPhase().getEpoch() <= lastEpoch) {
      sendReport(plannedReports.remove());
    }
  }

  private ReportPhaseRequest createSegmentReport(long epoch) {
    SegmentReport.Builder segment = SegmentReport.newBuilder().setSegmentNumber(epoch);
    for (int vnode = assignment.getVnodes().getStart();
        vnode < assignment.getVnodes().getEnd();
        vnode++) {
      long firstSequence = LightLog.computeSequence(vnode, lastSegmentEpoch);
      long storedBytes =
          LightLog.computeStoredBytes(vnode, epoch)
              - LightLog.computeStoredBytes(vnode, lastSegmentEpoch);
      segment
          .getCountsBuilder()
          .addVnodes(vnode)
          .addFirstSequences(firstSequence)
          .addRowCounts(LightLog.computeSequence(vnode, epoch) - firstSequence)
          .addStoredBytes(storedBytes);
      blobLength += storedBytes;
    }
    lastSegmentEpoch = epoch;
    segment.setOffsets(
        SplitOffset.packOffsets(
            assignment.getSplitsList().stream().map(split -> createOffset(split, epoch)).toList()));
    addExtent(segment);
    return createReport(
            assignment.getStartPhase().toBuilder()
                .setKind(PhaseKind.CHECKPOINT)
                .setEpoch(epoch)
                .build())
        .setSegment(segment)
        .build();
  }

  private static SplitOffset createOffset(SplitState split, long epoch) {
    long sequence = LightLog.computeSequence(split.getVnodes().getStart(), epoch);
    return new SplitOffset(split.getSplitIndex(), ByteString.copyFrom(Longs.toByteArray(sequence)));
  }

  private void addExtent(SegmentReport.Builder segment) {
    BlobPlacement blob = blobs.element();
    IndexLocation.Builder index =
        IndexLocation.newBuilder()
            .setSegmentNumber(segment.getSegmentNumber())
            .setOffset(blobLength)
            .setLength(INDEX_BYTES);
    blobLength += INDEX_BYTES;
    segment.addExtents(
        BlobExtent.newBuilder().setBlobId(blob.getBlobId()).setLength(blobLength).setIndex(index));
    lengthSender.recordLength(blob, blobLength);
    if (++blobSegmentCount >= segmentsPerBlob) {
      segment.addClosedBlobIds(blobs.remove().getBlobId());
      blobSegmentCount = 0;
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
    client.sendRequest(
        () -> Request.newBuilder().setReportPhase(report), _ -> answeredReports.addReport(report));
  }
}
