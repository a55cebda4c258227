package io.epochlog.worker.sink;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.epochlog.rpc.Reply;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.ObservedCheckpoint;
import io.epochlog.rpc.proto.Replica;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.RunRequest;
import io.epochlog.rpc.proto.RunResponse;
import io.epochlog.rpc.proto.RunSection;
import io.epochlog.rpc.proto.SyncRunsRequest;
import io.epochlog.rpc.proto.SyncRunsResponse;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The runs of a {@link ScriptedServer}, for one sink task at a time. */
final class ScriptedRuns {
  final Map<Long, byte[]> filesByRunId = new LinkedHashMap<>();
  List<RunSection> published = List.of();
  boolean isDiskFull;
  long appendedBytes;
  long readBytes;
  int syncCount;

  private ByteString digest = ByteString.EMPTY;

  SyncRunsResponse syncRuns(SyncRunsRequest request, ObservedCheckpoint head) {
    syncCount++;
    if (request.getPublishes()) {
      published = request.getSectionsList();
      digest = request.getDigest();
    }
    return SyncRunsResponse.newBuilder()
        .addAllSections(digest.equals(request.getDigest()) ? published : List.of())
        .setHeadCheckpoint(head)
        .addTargets(Replica.newBuilder().setNodeId("blob-1").setAddress(ScriptedServer.ADDRESS))
        .build();
  }

  Reply accessRun(RunRequest request, ByteBuf payload) {
    byte[] appended = ByteBufUtil.getBytes(payload);
    payload.release();
    RunResponse.Builder response = RunResponse.newBuilder();
    ByteBuf bytes = Unpooled.EMPTY_BUFFER;
    if (request.hasRead()) {
      byte[] file = filesByRunId.get(request.getRunId());
      if (file == null) {
        throw new RpcException(ErrorCode.NOT_FOUND, "no run");
      }
      int length = (int) request.getRead().getLength();
      bytes = Unpooled.copiedBuffer(file, (int) request.getRead().getOffset(), length);
      readBytes += length;
    } else if (request.hasLeases()) {
      request.getLeases().getDeletedRunIdsList().forEach(filesByRunId::remove);
      request.getLeases().getRenewedRunIdsList().stream()
          .filter(filesByRunId::containsKey)
          .forEach(response::addPresentRunIds);
    } else if (isDiskFull) {
      throw new RpcException(ErrorCode.DISK_FULL, "no space");
    } else {
      filesByRunId.merge(request.getRunId(), appended, Bytes::concat);
      appendedBytes += appended.length;
    }
    return new Reply(Response.newBuilder().setAccessRun(response).build(), bytes);
  }
}
