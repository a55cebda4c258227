package io.epochlog.worker.run;

import io.epochlog.client.connector.ChangeBatch;
import io.epochlog.core.block.EncodedBlock;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.Replica;
import io.epochlog.rpc.proto.RunLocation;
import io.epochlog.rpc.proto.RunRange;
import io.epochlog.rpc.proto.RunSection;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Writes one run, section by section. Changes may be added on any thread, and the other methods are
 * called on the reader loop between such calls.
 */
public final class RunWriter {
  private final RunClient client;
  private final RunCodec codec;
  private final RunLocation target;
  private final int blockBytes;

  /** The nodes that have taken every append. */
  private final List<Replica> replicas;

  private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
  private CompletableFuture<?> lastAppend = CompletableFuture.completedFuture(true);
  private String lastError = "no blob node takes runs";
  private long flushedBytes;
  private long sectionOffset;
  private long sectionChangeCount;

  /** Creates the writer of {@code target}, whose blocks have about {@code blockBytes} of values. */
  public RunWriter(RunClient client, RunCodec codec, RunLocation target, int blockBytes) {
    this.client = client;
    this.codec = codec;
    this.target = target;
    this.blockBytes = blockBytes;
    replicas = new ArrayList<>(target.getReplicasList());
  }

  /** Adds changes to the open section, which is that of {@code vnode}. Each must fit in a row. */
  public void addChanges(int vnode, ChangeBatch changes) {
    RunCodec.BlockPosition position =
        new RunCodec.BlockPosition(target.getRunId(), vnode, sectionChangeCount);
    for (EncodedBlock block : codec.encodeChanges(changes, position, blockBytes)) {
      buffer.write(block.frame().array(), 0, block.frame().limit());
    }
    sectionChangeCount += changes.getRows().getRowCount();
  }

  /** Ends the open section, and returns its range and its change count. */
  public RunSection.Builder finishSection() {
    long endOffset = flushedBytes + buffer.size();
    RunSection.Builder section =
        RunSection.newBuilder()
            .setRange(
                RunRange.newBuilder().setOffset(sectionOffset).setLength(endOffset - sectionOffset))
            .setChangeCount(sectionChangeCount);
    sectionOffset = endOffset;
    sectionChangeCount = 0;
    return section;
  }

  public int getBufferedBytes() {
    return buffer.size();
  }

  /**
   * Sends the buffered bytes after the earlier ones. The result completes when those earlier ones
   * are stored, so that one append is in flight while the next is encoded.
   */
  public CompletableFuture<?> flushBytes() {
    CompletableFuture<?> previous = lastAppend;
    if (buffer.size() > 0) {
      byte[] bytes = buffer.toByteArray();
      long offset = flushedBytes;
      lastAppend = previous.thenCompose(_ -> appendBytes(offset, bytes));
      flushedBytes += bytes.length;
      buffer.reset();
    }
    return previous;
  }

  /** Completes once the run is stored. A run without changes has no replica. */
  public CompletableFuture<RunLocation> finishRun() {
    CompletableFuture<?> _ = flushBytes();
    return lastAppend.thenApply(
        _ ->
            target.toBuilder()
                .clearReplicas()
                .addAllReplicas(flushedBytes == 0 ? List.of() : replicas)
                .build());
  }

  /** Deletes what was written. */
  public void abortRun() {
    CompletableFuture<?> _ = lastAppend.whenComplete((_, _) -> client.deleteRun(target));
  }

  private CompletableFuture<?> appendBytes(long offset, byte[] bytes) {
    return CompletableFuture.allOf(
            List.copyOf(replicas).stream()
                .map(node -> appendToReplica(node, offset, bytes))
                .toArray(CompletableFuture<?>[]::new))
        .thenRun(
            () -> {
              if (replicas.isEmpty()) {
                throw new RunException(lastError);
              }
            });
  }

  private CompletableFuture<?> appendToReplica(Replica node, long offset, byte[] bytes) {
    return client
        .appendBytes(node, target.getRunId(), offset, Unpooled.wrappedBuffer(bytes))
        .handle(
            (_, failure) -> {
              if (failure != null) {
                lastError =
                    node.getNodeId() + ": " + RpcException.convertFailure(failure).getMessage();
                replicas.remove(node);
              }
              return true;
            });
  }
}
