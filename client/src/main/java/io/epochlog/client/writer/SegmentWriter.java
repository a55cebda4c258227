package io.epochlog.client.writer;

import com.google.common.collect.ImmutableList;
import com.google.common.primitives.Longs;
import io.epochlog.core.block.BlockKey;
import io.epochlog.core.block.BlockTag;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.core.id.ActorId;
import io.epochlog.core.runtime.GuardedLoop;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.Actor;
import io.epochlog.rpc.proto.SegmentIndex;
import io.epochlog.rpc.proto.SegmentReport;
import io.epochlog.rpc.proto.WriterId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Turns the rows of many actors into durable segments. It does not know who decides on cuts or what
 * becomes of their reports, and any number of segments may be in flight. Confined to its context's
 * loop, except where a method says otherwise.
 */
public final class SegmentWriter implements AutoCloseable {
  /** Receives a writer's events, on its loop. */
  public interface Listener {
    /** Called once for each segment, in order, when all its frames are durable. */
    void handleDurableSegment(SegmentReport report, List<Integer> endedActorIds);

    /** Actors that had no capacity may have some now. */
    void handleCapacity();

    /** The generation is over. The listener closes the writer. */
    void handleFenced();
  }

  final GuardedLoop loop;
  final WriteBudget budget;
  final BufferPool buffers;
  final EncoderPool encoders;
  final RowValidator validator;
  private final WriterContext context;
  private final WriterPlan plan;
  private final WriterId writerId;
  private final Listener listener;
  private final BlobUploader uploader;
  private final List<ActorWriter> actors;
  private final SegmentIndex indexIdentity;
  private final long[] nextSequences;

  /** One queue for all threads keeps an actor's submissions in order when it changes threads. */
  private final Queue<Submission> submissions = new ConcurrentLinkedQueue<>();

  private final AtomicBoolean drainScheduled = new AtomicBoolean();
  private final TreeMap<Long, EpochSegment> openSegments = new TreeMap<>();
  private final Deque<EpochSegment> sealedSegments = new ArrayDeque<>();
  private long lastDurableIndexSegmentNumber = Long.MIN_VALUE;
  private @Nullable Runnable flushCallback;
  private volatile @Nullable BlockKey key;
  private boolean closed;

  /** Creates a writer without credit, and allocates its first blobs. */
  public SegmentWriter(WriterContext context, WriterPlan plan, Listener listener) {
    this.context = context;
    this.plan = plan;
    this.listener = listener;
    loop = context.createGuardedLoop();
    budget = new WriteBudget(context);
    buffers = new BufferPool(context, plan.schema());
    encoders = context.encoders;
    validator = new RowValidator(plan.schema());
    writerId =
        WriterId.newBuilder()
            .setLogId(plan.logId().toString())
            .setGeneration(plan.generation().value())
            .setWorker(context.worker)
            .build();
    boolean absolute = !plan.nextSequences().isEmpty();
    indexIdentity =
        SegmentIndex.newBuilder()
            .setLogId(writerId.getLogId())
            .setGeneration(writerId.getGeneration())
            .setAbsoluteSequences(absolute)
            .build();
    nextSequences =
        absolute ? Longs.toArray(plan.nextSequences()) : new long[plan.vnodes().getSize()];
    actors = plan.actors().stream().map(this::createActor).collect(ImmutableList.toImmutableList());
    uploader = new BlobUploader(context, loop, writerId, new UploadListener());
    context.writerCount.incrementAndGet();
    if (!plan.vnodes().isEmpty()) {
      uploader.prepareBlobs(plan.firstBlobs());
    }
  }

  public WriterId getWriterId() {
    return writerId;
  }

  /** Returns the actors in the order of the plan. Thread-safe. */
  public List<ActorWriter> getActors() {
    return actors;
  }

  /** Returns whether an actor may take a row now. Thread-safe. */
  public boolean hasCapacity() {
    return budget.hasCapacity();
  }

  /** Returns whether the bytes used are below the credit limit. Thread-safe. */
  public boolean hasCredit() {
    return budget.hasCredit();
  }

  /** Returns how many actors may append at one time within the memory limit. Thread-safe. */
  public int getConcurrencyLimit() {
    return budget.getConcurrencyLimit();
  }

  /** Returns the value bytes of the largest recent flush, or of one block. Thread-safe. */
  public long getPeakFlushBytes() {
    return budget.getPeakFlushBytes();
  }

  /** Returns by how much the frames that are not yet durable exceed their share. Thread-safe. */
  public long getExcessFrameBytes() {
    return budget.getExcessFrameBytes();
  }

  /** Returns the credit limit, or the bytes used if they are more. */
  public long getHeldCreditBytes() {
    return budget.getHeldCreditBytes();
  }

  /** Sets the total of block frame bytes that this writer may produce. It may fall. */
  public void setCreditLimit(long limitBytes) {
    budget.setCreditLimit(limitBytes);
  }

  /** Ends every blob that has a replica on one of {@code nodeIds}, and avoids those nodes. */
  public void setUnusableNodes(List<String> nodeIds) {
    uploader.setUnusableNodes(nodeIds);
  }

  /** Ends the open blob if it is among {@code blobIds}, because only a closed one is repaired. */
  public void endBlobs(List<Long> blobIds) {
    uploader.endBlobs(blobIds);
  }

  /** Sets the size at which a blob ends. 0 keeps the current size. */
  public void setMaxBlobBytes(long byteCount) {
    if (byteCount > 0) {
      uploader.setMaxBlobBytes(byteCount);
    }
  }

  /** Sets the age at which later blobs end, if it exceeds {@link UploadOptions#maxBlobAge}. */
  void setMaxBlobAge(Duration age) {
    uploader.setMaxBlobAge(age, plan.featureLevel());
  }

  /** Returns why uploads wait, or an empty string. */
  public String getError() {
    return uploader.getError();
  }

  /**
   * Sends the blocks that actors have flushed, without waiting for a full append.
   *
   * @param callback runs once no frame is left to upload, unless a later call replaces it
   */
  public void flushBlocks(Runnable callback) {
    drainSubmissions();
    uploader.flushFrames();
    flushCallback = callback;
    runFlushCallbackIfIdle();
  }

  /** Drops everything that has not been reported. Actors may still call; their rows are lost. */
  @Override
  public void close() {
    if (!closed) {
      closed = true;
      loop.close();
      context.writerCount.decrementAndGet();
      buffers.closePool();
      uploader.releaseFrames();
      drainSubmissions();
    }
  }

  /** Sets the key of an encrypted log. The call must precede the first row. */
  public void setKey(@Nullable BlockKey newKey) {
    key = newKey;
  }

  @Nullable BlockKey getKey() {
    return key;
  }

  FeatureLevel getFeatureLevel() {
    return plan.featureLevel();
  }

  void submitBlocks(List<BlockFrame> blocks) {
    submit(new Submission(blocks, () -> addBlocks(blocks)));
  }

  void submitActorSegment(
      long segmentNumber, ActorId actor, List<SplitOffset> offsets, boolean ended) {
    submit(new Submission(List.of(), () -> addActorSegment(segmentNumber, actor, offsets, ended)));
  }

  private ActorWriter createActor(Actor actor) {
    return new ActorWriter(
        this,
        new ActorId(actor.getActorId()),
        VnodeRanges.fromMessage(actor.getVnodes()),
        new BlockTag(plan.logId(), plan.generation(), plan.firstSegmentNumber()),
        context.bufferOptions);
  }

  private void submit(Submission submission) {
    submissions.add(submission);
    if (drainScheduled.compareAndSet(false, true)) {
      // The unguarded loop, because frames that arrive after close() must still be released.
      context.endpoint.getLoop().execute(this::drainSubmissions);
    }
  }

  private void drainSubmissions() {
    drainScheduled.set(false);
    List<Submission> drained = new ArrayList<>();
    for (Submission next = submissions.poll(); next != null; next = submissions.poll()) {
      drained.add(next);
    }
    for (Submission submission : drained) {
      if (loop.isClosed()) {
        submission.blocks().forEach(Frame::releaseBytes);
      } else {
        loop.runGuarded(submission.action());
      }
    }
    loop.runGuarded(
        () -> {
          uploader.sendFrames();
          listener.handleCapacity();
        });
  }

  private EpochSegment getOpenSegment(long segmentNumber) {
    return openSegments.computeIfAbsent(
        segmentNumber, number -> new EpochSegment(number, plan.vnodes()));
  }

  private void addBlocks(List<BlockFrame> blocks) {
    EpochSegment segment = getOpenSegment(blocks.get(0).segmentNumber);
    for (BlockFrame block : blocks) {
      segment.addBlock(block);
      uploader.queueFrame(block);
    }
    if (isFull(segment)) {
      budget.setSegmentFull(true);
    }
  }

  private boolean isFull(EpochSegment segment) {
    return segment.getBlockCount() >= context.bufferOptions.maxBlocksPerSegment();
  }

  /**
   * Each actor ends its segments in order, so the last actor of a segment finds it the oldest open
   * one.
   */
  private void addActorSegment(
      long segmentNumber, ActorId actor, List<SplitOffset> offsets, boolean end) {
    EpochSegment segment = getOpenSegment(segmentNumber);
    segment.addActorSegment(actor.value(), offsets, end);
    if (segment.getSegmentActorCount() < actors.size()) {
      return;
    }
    openSegments.remove(segmentNumber);
    sealedSegments.add(segment);
    budget.setSegmentFull(openSegments.values().stream().anyMatch(this::isFull));
    IndexFrame index = segment.sealSegment(indexIdentity, nextSequences);
    if (index != null) {
      uploader.queueFrame(index);
      uploader.flushFrames();
    }
    reportDurableSegments();
  }

  private void reportDurableSegments() {
    while (!closed && !sealedSegments.isEmpty() && isDurable(sealedSegments.element())) {
      EpochSegment segment = sealedSegments.remove();
      SegmentReport report = segment.buildReport(uploader.takeClosedBlobIds(segment.number));
      listener.handleDurableSegment(report, segment.endedActorIds);
    }
  }

  private boolean isDurable(EpochSegment sealedSegment) {
    return sealedSegment.getBlockCount() == 0
        || sealedSegment.number <= lastDurableIndexSegmentNumber;
  }

  private void runFlushCallbackIfIdle() {
    Runnable callback = flushCallback;
    if (callback != null && uploader.isIdle()) {
      flushCallback = null;
      callback.run();
    }
  }

  /** Work from an actor's thread, and the frames that it owns. */
  private record Submission(List<BlockFrame> blocks, Runnable action) {}

  private final class UploadListener implements BlobUploader.Listener {
    @Override
    public void handleDurableFrames(
        List<Frame> frames, long heldBytes, long latencyNanos, long diskNanos) {
      budget.recordDurableBytes(heldBytes, latencyNanos, diskNanos);
      for (Frame frame : frames) {
        if (frame instanceof IndexFrame) {
          lastDurableIndexSegmentNumber = frame.segmentNumber;
        }
      }
      reportDurableSegments();
      runFlushCallbackIfIdle();
      listener.handleCapacity();
    }

    @Override
    public void handleFenced() {
      listener.handleFenced();
    }
  }
}
