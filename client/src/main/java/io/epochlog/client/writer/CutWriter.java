package io.epochlog.client.writer;

import com.google.common.collect.ImmutableList;
import com.google.common.primitives.Longs;
import io.epochlog.core.block.BlockTag;
import io.epochlog.core.id.ActorId;
import io.epochlog.core.runtime.GuardedLoop;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.Actor;
import io.epochlog.rpc.proto.CutIndex;
import io.epochlog.rpc.proto.CutReport;
import io.epochlog.rpc.proto.WriterId;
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
 * Turns the rows of many actors into durable cuts. It does not know who decides on cuts or what
 * becomes of their reports, and any number of cuts may be in flight. Confined to its context's
 * loop, except where a method says otherwise.
 */
public final class CutWriter implements AutoCloseable {
  /** Receives a writer's events, on its loop. */
  public interface Listener {
    /** Called once for each cut, in order, when all its frames are durable. */
    void handleDurableCut(CutReport report, List<Integer> endedActorIds);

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
  private final CutIndex indexIdentity;
  private final long[] nextSequences;

  /** One queue for all threads keeps an actor's submissions in order when it changes threads. */
  private final Queue<Submission> submissions = new ConcurrentLinkedQueue<>();

  private final AtomicBoolean drainScheduled = new AtomicBoolean();
  private final TreeMap<Long, Cut> openCuts = new TreeMap<>();
  private final Deque<Cut> sealedCuts = new ArrayDeque<>();
  private long lastDurableIndexCutNumber = Long.MIN_VALUE;
  private @Nullable Runnable flushCallback;
  private boolean closed;

  /** Creates a writer without credit, and allocates its first blobs. */
  public CutWriter(WriterContext context, WriterPlan plan, Listener listener) {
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
        CutIndex.newBuilder()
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

  /** Sets the size at which a blob ends. 0 keeps the current size. */
  public void setMaxBlobBytes(long byteCount) {
    if (byteCount > 0) {
      uploader.setMaxBlobBytes(byteCount);
    }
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

  void submitBlocks(List<BlockFrame> blocks) {
    submit(new Submission(blocks, () -> addBlocks(blocks)));
  }

  void submitActorCut(long cutNumber, ActorId actor, List<SplitOffset> offsets, boolean ended) {
    submit(new Submission(List.of(), () -> addActorCut(cutNumber, actor, offsets, ended)));
  }

  private ActorWriter createActor(Actor actor) {
    return new ActorWriter(
        this,
        new ActorId(actor.getActorId()),
        VnodeRanges.fromMessage(actor.getVnodes()),
        new BlockTag(plan.logId(), plan.generation(), plan.firstCutNumber()),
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

  private Cut getOpenCut(long cutNumber) {
    return openCuts.computeIfAbsent(cutNumber, number -> new Cut(number, plan.vnodes()));
  }

  private void addBlocks(List<BlockFrame> blocks) {
    Cut cut = getOpenCut(blocks.get(0).cutNumber);
    for (BlockFrame block : blocks) {
      cut.addBlock(block);
      uploader.queueFrame(block);
    }
    if (isFull(cut)) {
      budget.setCutFull(true);
    }
  }

  private boolean isFull(Cut cut) {
    return cut.getBlockCount() >= context.bufferOptions.maxBlocksPerCut();
  }

  /** Each actor ends its cuts in order, so the last actor of a cut finds it the oldest open one. */
  private void addActorCut(long cutNumber, ActorId actor, List<SplitOffset> offsets, boolean end) {
    Cut cut = getOpenCut(cutNumber);
    cut.addActorCut(actor.value(), offsets, end);
    if (cut.getCutActorCount() < actors.size()) {
      return;
    }
    openCuts.remove(cutNumber);
    sealedCuts.add(cut);
    budget.setCutFull(openCuts.values().stream().anyMatch(this::isFull));
    IndexFrame index = cut.sealCut(indexIdentity, nextSequences);
    if (index != null) {
      uploader.queueFrame(index);
      uploader.flushFrames();
    }
    reportDurableCuts();
  }

  private void reportDurableCuts() {
    while (!closed && !sealedCuts.isEmpty() && isDurable(sealedCuts.element())) {
      Cut cut = sealedCuts.remove();
      CutReport report = cut.buildReport(uploader.takeClosedBlobIds(cut.number));
      listener.handleDurableCut(report, cut.endedActorIds);
    }
  }

  private boolean isDurable(Cut sealedCut) {
    return sealedCut.getBlockCount() == 0 || sealedCut.number <= lastDurableIndexCutNumber;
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
          lastDurableIndexCutNumber = frame.cutNumber;
        }
      }
      reportDurableCuts();
      runFlushCallbackIfIdle();
      listener.handleCapacity();
    }

    @Override
    public void handleFenced() {
      listener.handleFenced();
    }
  }
}
