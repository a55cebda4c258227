package io.epochlog.worker.shuffle;

import com.google.protobuf.ByteString;
import io.epochlog.client.connector.ChangeBatch;
import io.epochlog.client.stream.SinkTaskFailure;
import io.epochlog.core.block.EncodedBlock;
import io.epochlog.core.runtime.GuardedLoop;
import io.epochlog.core.runtime.ScheduledTask;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.FailedRow;
import io.epochlog.rpc.proto.FetchChunksRequest;
import io.epochlog.rpc.proto.FetchChunksResponse;
import io.epochlog.rpc.proto.ShuffleChunk;
import io.epochlog.rpc.proto.SinkTaskId;
import io.epochlog.rpc.proto.SinkTaskState;
import io.epochlog.worker.run.RunCodec;
import io.epochlog.worker.shuffle.ChunkBuilder.Chunk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Answers the owners' requests for the changes of one sink task's vnodes, whether or not its own
 * shard is up. Confined to the reader loop.
 *
 * <p>Owners at about the same position share a {@link ChunkScan}. One that is behind, as after an
 * outage of its shard, gets a second scan and delays nobody. An owner that is further behind still
 * takes that scan back to its own position, and those ahead of it wait.
 */
public final class ChunkProducer {
  private static final int MAX_SCAN_COUNT = 2;
  private static final long MAX_WAIT_NANOS = Duration.ofSeconds(1).toNanos();
  private static final Duration TICK_INTERVAL = Duration.ofMillis(250);
  static final int BLOCK_BYTES = 256 << 10;

  /** The scans' windows together take this part of the sink task's memory. */
  private static final int MEMORY_DIVISOR = 4;

  private record Poll(
      FetchChunksRequest request, long startNanos, CompletableFuture<FetchChunksResponse> result) {}

  private final ShuffleContext context;
  private final GuardedLoop loop;
  private final SinkTaskId id;
  private final List<ChunkScan> scans = new ArrayList<>();
  private final List<Poll> polls = new ArrayList<>();
  private final Queue<RunCodec> idleCodecs = new ConcurrentLinkedQueue<>();
  private @Nullable ScheduledTask timer;
  private boolean isAdvanceScheduled;

  /** Starts to answer the requests for {@code id}. */
  public ChunkProducer(ShuffleContext context, SinkTaskId id) {
    this.context = context;
    this.id = id;
    loop = context.reader().loop();
    context.transport().addProducer(id, this::handleRequest);
  }

  public long getAllocatedBytes() {
    return scans.stream().mapToLong(ChunkScan::getAllocatedBytes).sum();
  }

  /** Fails the waiting requests, and frees the scans. */
  public void closeProducer() {
    context.transport().removeProducer(id);
    scans.forEach(ChunkScan::closeScan);
    scans.clear();
    RpcException error = new RpcException(ErrorCode.NOT_FOUND, "the sink task has ended");
    polls.forEach(poll -> loop.execute(() -> poll.result().completeExceptionally(error)));
    polls.clear();
  }

  private CompletableFuture<FetchChunksResponse> handleRequest(FetchChunksRequest request) {
    if (request.getHistoryId() != context.assignment().getHistoryId()
        || !request
            .getStart()
            .getPoints()
            .getVnodes()
            .equals(context.assignment().getTruncation().getVnodes())) {
      return CompletableFuture.failedFuture(
          new RpcException(
              ErrorCode.FAILED_PRECONDITION,
              "the sink task has other vnodes or another history id"));
    }
    Poll poll = new Poll(request, loop.getNanoTime(), new CompletableFuture<>());
    // An owner has one request at a time, so it has abandoned an earlier one.
    for (Poll earlier : List.copyOf(polls)) {
      if (earlier.request().getOwnerId() == request.getOwnerId()) {
        polls.remove(earlier);
        loop.execute(() -> earlier.result().complete(FetchChunksResponse.getDefaultInstance()));
      }
    }
    if (!tryAnswerPoll(poll)) {
      polls.add(poll);
    }
    scheduleAdvance();
    return poll.result();
  }

  private void scheduleAdvance() {
    if (!isAdvanceScheduled) {
      isAdvanceScheduled = true;
      loop.execute(this::advanceState);
    }
  }

  private void advanceState() {
    isAdvanceScheduled = false;
    polls.removeIf(this::tryAnswerPoll);
    scans.stream().filter(ChunkScan::isExpired).toList().forEach(this::closeScan);
    for (ChunkScan scan : scans) {
      scan.advanceState(context.memoryLimit().getAsLong() / MEMORY_DIVISOR / scans.size());
    }
    if (timer == null && !(scans.isEmpty() && polls.isEmpty())) {
      timer =
          loop.schedule(
              TICK_INTERVAL,
              () -> {
                timer = null;
                advanceState();
              });
    }
  }

  private void closeScan(ChunkScan scan) {
    scans.remove(scan);
    scan.closeScan();
  }

  private boolean tryAnswerPoll(Poll poll) {
    FetchChunksRequest request = poll.request();
    ChunkScan scan = selectScan(request);
    int index = scan == null ? -1 : scan.findChunkIndex(request.getStart());
    List<Chunk> chunks = scan == null ? List.of() : scan.fetchChunks(request, index);
    if (chunks.isEmpty() && loop.getNanoTime() - poll.startNanos() < MAX_WAIT_NANOS) {
      return false;
    }
    FetchChunksResponse.Builder response =
        FetchChunksResponse.newBuilder()
            .addAllObservedCheckpoints(context.log().getObservedCheckpoints().listCheckpoints())
            .setAtHead(scan != null && scan.isAtHead());
    SinkTaskFailure failure = scan == null || !chunks.isEmpty() ? null : scan.findFailure();
    if (failure != null) {
      describeFailure(failure, response);
    }
    CompletableFuture.supplyAsync(() -> encodeChunks(request, chunks, response), context.executor())
        .exceptionally(
            cause ->
                describeFailure(
                        SinkTaskFailure.convertFailure(cause), FetchChunksResponse.newBuilder())
                    .build())
        .thenAccept(encoded -> loop.execute(() -> poll.result().complete(encoded)));
    return true;
  }

  private static FetchChunksResponse.Builder describeFailure(
      SinkTaskFailure failure, FetchChunksResponse.Builder response) {
    return response
        .setError(String.valueOf(failure.getMessage()))
        .setNeedsOperator(failure.getState() == SinkTaskState.SINK_TASK_STOPPED);
  }

  /** Returns the scan that has or will reach the request's cursor, unless the request must wait. */
  private @Nullable ChunkScan selectScan(FetchChunksRequest request) {
    List<ChunkScan> candidates =
        scans.stream()
            .filter(scan -> scan.hasSingleRows() == request.getSingleRows())
            .sorted(Comparator.comparingLong(ChunkScan::getEpoch).reversed())
            .toList();
    ChunkScan selected =
        candidates.stream()
            .filter(scan -> scan.findChunkIndex(request.getStart()) >= 0)
            .findFirst()
            .orElse(null);
    if (selected == null && candidates.size() == MAX_SCAN_COUNT) {
      ChunkScan last = candidates.getLast();
      if (last.getEpoch() < ShuffleCursors.getEpoch(request.getStart().getPoints())) {
        selected = last;
      } else if (last.hasServed()) {
        closeScan(last);
      } else {
        return null;
      }
    }
    if (selected == null) {
      selected = new ChunkScan(context, request, this::scheduleAdvance);
      scans.add(selected);
    }
    for (ChunkScan scan : candidates) {
      if (!scan.equals(selected)) {
        scan.removeOwner(request.getOwnerId());
      }
    }
    return selected;
  }

  /** Runs on the executor. */
  private FetchChunksResponse encodeChunks(
      FetchChunksRequest request, List<Chunk> chunks, FetchChunksResponse.Builder response) {
    BitSet buckets = new BitSet();
    BitSet.valueOf(request.getBuckets().asReadOnlyByteBuffer()).stream()
        .forEach(index -> buckets.set(request.getOwnerId() + index));
    RunCodec idle = idleCodecs.poll();
    RunCodec codec = idle == null ? context.createCodec() : idle;
    long memoryBytes = 0;
    for (Chunk chunk : chunks) {
      if (memoryBytes >= request.getMaxMemoryBytes()) {
        response.setAtHead(false);
        break;
      }
      ShuffleChunk.Builder encoded =
          response.addChunksBuilder().setEpoch(chunk.epoch()).setEnd(chunk.end());
      BitSet incomplete = (BitSet) chunk.incompleteBuckets().clone();
      incomplete.and(buckets);
      encoded
          .setIncompleteBuckets(
              ByteString.copyFrom(
                  incomplete.get(request.getOwnerId(), context.getBucketCount()).toByteArray()))
          .setMemoryBytes(ShuffleCursors.estimateMemoryBytes(chunk.end()));
      encodeChanges(chunk.changes().openReader(buckets, /* hasBuckets= */ false), codec, encoded);
      if (!chunk.failedRowsByBucket().isEmpty()) {
        buckets.stream()
            .forEach(bucket -> encoded.addAllFailedRows(chunk.failedRowsByBucket().get(bucket)));
        encoded.setMemoryBytes(
            encoded.getMemoryBytes()
                + encoded.getFailedRowsList().stream()
                    .mapToLong(FailedRow::getSerializedSize)
                    .sum());
      }
      memoryBytes += encoded.getMemoryBytes();
    }
    if (idleCodecs.isEmpty()) {
      idleCodecs.add(codec);
    }
    return response.build();
  }

  private static void encodeChanges(
      BucketBatch.Reader reader, RunCodec codec, ShuffleChunk.Builder chunk) {
    for (long changeCount = 0; reader.hasChanges(); ) {
      ChangeBatch changes = reader.readChanges(Long.MAX_VALUE, BLOCK_BYTES);
      for (EncodedBlock block :
          codec.encodeChanges(
              changes, new RunCodec.BlockPosition(chunk.getEpoch(), 0, changeCount), BLOCK_BYTES)) {
        chunk.addBlocks(ByteString.copyFrom(block.frame()));
      }
      changeCount += changes.getRows().getRowCount();
      chunk.setMemoryBytes(chunk.getMemoryBytes() + changes.getRows().estimateMemoryBytes());
    }
  }
}
