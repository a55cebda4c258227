package io.epochlog.coordinator;

import io.epochlog.coordinator.proto.BlobRecord;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.BlobPlacement;
import io.epochlog.rpc.proto.OpenWriterRequest;
import io.epochlog.rpc.proto.OpenWriterResponse;
import io.epochlog.rpc.proto.PhaseKind;
import io.epochlog.rpc.proto.PollWriterRequest;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.SegmentReport;
import io.epochlog.rpc.proto.StagedCutMessage;
import io.epochlog.rpc.proto.VnodeRangeMessage;
import io.epochlog.rpc.proto.WriterId;
import org.jspecify.annotations.Nullable;

/** An outside engine's writer that sends each request by hand. Every row takes 100 bytes. */
final class ScriptedAttempt {
  static final int ROW_BYTES = 100;

  final WriterId id;
  final VnodeRangeMessage vnodes;
  final BlobPlacement blob;
  private final ScriptedCoordinator coordinator;
  private final String owner;
  private long segmentNumber;
  private long rowCount;
  private long pollNumber;
  private long heldBytes;

  ScriptedAttempt(ScriptedCoordinator coordinator, String name, int start, int end) {
    this(coordinator, name, start, end, OpenWriterRequest.newBuilder());
  }

  ScriptedAttempt(
      ScriptedCoordinator coordinator,
      String name,
      int start,
      int end,
      OpenWriterRequest.Builder request) {
    owner = request.getOwner();
    this.coordinator = coordinator;
    vnodes = VnodeRanges.toMessage(new VnodeRange(start, end));
    OpenWriterRequest open =
        request
            .setLogId(ScriptedCoordinator.LOG_ID)
            .setWorker(ScriptedCoordinator.getWorker(name))
            .setVnodes(vnodes)
            .build();
    OpenWriterResponse opened =
        coordinator.call(Request.newBuilder().setOpenWriter(open)).getOpenWriter();
    id =
        WriterId.newBuilder()
            .setLogId(open.getLogId())
            .setWorker(open.getWorker())
            .setGeneration(opened.getAttempt())
            .build();
    blob = opened.getBlobs(0);
  }

  /**
   * Returns the request that stages the next segment, with {@code rows} rows in the first vnode.
   */
  Request.Builder createStageRequest(int rows) {
    Request.Builder request = Request.newBuilder();
    ReportPhaseRequest.Builder report = request.getStageCutBuilder().setWorker(id.getWorker());
    report
        .getPhaseBuilder()
        .setLogId(id.getLogId())
        .setKind(PhaseKind.CHECKPOINT)
        .setGeneration(id.getGeneration())
        .setEpoch(++segmentNumber);
    SegmentReport.Builder segment = report.getSegmentBuilder().setSegmentNumber(segmentNumber);
    if (rows > 0) {
      segment
          .getCountsBuilder()
          .addVnodes(vnodes.getStart())
          .addFirstSequences(rowCount)
          .addRowCounts(rows)
          .addStoredBytes((long) rows * ROW_BYTES);
      rowCount += rows;
      long length = rowCount * ROW_BYTES;
      segment
          .addExtentsBuilder()
          .setBlobId(blob.getBlobId())
          .setLength(length)
          .getIndexBuilder()
          .setSegmentNumber(segmentNumber)
          .setLength(1);
      blob.getReplicasList()
          .forEach(
              replica ->
                  coordinator
                      .getHeartbeat(replica.getNodeId())
                      .addReplicasBuilder()
                      .setBlobId(blob.getBlobId())
                      .setLength(length));
    }
    return request;
  }

  StagedCutMessage stageCut(int rows) {
    coordinator.call(createStageRequest(rows));
    return getLastSegment();
  }

  StagedCutMessage getLastSegment() {
    return StagedCutMessage.newBuilder()
        .setWriter(id)
        .setVnodes(vnodes)
        .setSegmentNumber(segmentNumber)
        .build();
  }

  /** Polls, and returns the credit beyond the bytes that are staged. */
  long pollCredit(boolean backpressured) {
    PollWriterRequest.Builder poll =
        PollWriterRequest.newBuilder()
            .setWriter(id)
            .setOwner(owner)
            .setPollNumber(++pollNumber)
            .setHeldCreditBytes(Math.max(heldBytes, rowCount * ROW_BYTES))
            .setBackpressured(backpressured);
    heldBytes =
        coordinator
            .call(Request.newBuilder().setPollWriter(poll))
            .getPollWriter()
            .getCreditLimitBytes();
    return heldBytes - rowCount * ROW_BYTES;
  }

  void closeWriter() {
    coordinator.call(Request.newBuilder().setCloseWriter(id));
  }

  @Nullable BlobRecord findBlob() {
    return coordinator.getState().getBlobs().findBlob(blob.getBlobId());
  }
}
