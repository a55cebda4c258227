package io.epochlog.client.writer;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.epochlog.client.writer.SlowReplicaPolicy.Decision;
import io.epochlog.client.writer.SlowReplicaPolicy.Rotate;
import io.epochlog.client.writer.SlowReplicaPolicy.Switch;
import io.epochlog.client.writer.SlowReplicaPolicy.Wait;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.core.runtime.GuardedLoop;
import io.epochlog.core.runtime.ScheduledTask;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.BlobPlacement;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.Replica;
import io.epochlog.rpc.proto.WriterId;
import io.netty.buffer.CompositeByteBuf;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a sequence of frames durable, in order, through pipelined appends to every replica of one
 * open blob. Confined to the writer's loop.
 *
 * <p>A frame is durable once all replicas have acknowledged it and every earlier frame is durable.
 * A <em>rotation</em> ends the open blob and lets its appends finish. A <em>switch</em> ends every
 * blob with an append in flight and queues those frames again. An ended blob gets no more appends.
 * {@link SlowReplicaPolicy} decides when a replica is the reason for either.
 */
final class BlobUploader implements StandbyBlobs.Listener, AppendSender.Listener {
  /** Receives the progress of an uploader. */
  interface Listener {
    /** Called in frame order, after the frames have released their {@code heldBytes}. */
    void handleDurableFrames(List<Frame> frames, long heldBytes, long latencyNanos, long diskNanos);

    void handleFenced();
  }

  private static final Logger LOG = LoggerFactory.getLogger(BlobUploader.class);

  /** Lets a checkpoint finish before the allocation and the TLS handshakes of a rotation start. */
  private static final Duration ROTATION_DELAY = Duration.ofMillis(100);

  /**
   * Without a standby, a blob grows to this multiple of its maximum size. A larger one could take
   * so much of a node that no move of replicas evens out the disks.
   */
  private static final int MAX_OVERSIZE_FACTOR = 4;

  /**
   * After this many switches without a durable frame, one append is sent at a time. Each attempt
   * leaves a copy of its appends on the replicas that work.
   */
  private static final int MAX_FAILED_SWITCH_COUNT = 3;

  private final WriterContext context;
  private final UploadOptions options;
  private final GuardedLoop loop;
  private final Listener listener;
  private final SlowReplicaPolicy policy;
  private final StandbyBlobs standbys;
  private final AppendSender sender;

  private final Deque<Frame> queuedFrames = new ArrayDeque<>();
  private final Deque<Append> inFlightAppends = new ArrayDeque<>();
  private final List<TargetBlob> endedBlobs = new ArrayList<>();
  private @Nullable TargetBlob openBlob;
  private @Nullable ScheduledTask lingerTimer;
  private @Nullable ScheduledTask policyTimer;
  private long policyDueNanos;
  private long maxBlobBytes;
  private Duration maxBlobAge;
  private boolean allowsIndexPages;
  private OptionalLong lastSegmentNanos = OptionalLong.empty();
  private long queuedBytes;
  private long inFlightBytes;
  private int failedSwitchCount;
  private boolean flushRequested;
  private boolean openedFirstBlob;
  private boolean sentFirstAppend;
  private boolean progressedSinceSwitch;
  private String lastSwitchReason = "";

  BlobUploader(WriterContext context, GuardedLoop loop, WriterId writer, Listener listener) {
    this.context = context;
    this.options = context.uploadOptions;
    this.maxBlobBytes = options.maxBlobBytes();
    this.maxBlobAge = options.maxBlobAge();
    this.loop = loop;
    this.listener = listener;
    this.policy = context.replicaPolicy;
    this.standbys = new StandbyBlobs(context, loop, writer, this);
    this.sender = new AppendSender(context, loop, writer, inFlightAppends, this);
  }

  /** Allocates the first blob ahead of the first frame, unless {@code recorded} has one. */
  void prepareBlobs(List<BlobPlacement> recorded) {
    policy.recordWriterStart();
    context.blobNodeReporter.offerToObserve();
    recorded.forEach(standbys::addStandby);
    standbys.requestStandbys();
  }

  /** Takes ownership of {@code frame}, which waits for {@link #sendFrames}. */
  void queueFrame(Frame frame) {
    queuedFrames.add(frame);
    queuedBytes += frame.getHeldBytes();
  }

  /** Sends all queued frames without waiting for a full append. */
  void flushFrames() {
    flushRequested = true;
    sendFrames();
  }

  /** Sends the full appends that are queued, and the rest after the linger delay. */
  void sendFrames() {
    while (!queuedFrames.isEmpty() && (flushRequested || queuedBytes >= options.appendBytes())) {
      TargetBlob blob = findOpenBlob();
      standbys.requestStandbys();
      if (blob == null || (isProbing() && !inFlightAppends.isEmpty())) {
        return;
      }
      sendAppend(blob);
    }
    flushRequested = false;
    if (queuedFrames.isEmpty()) {
      if (lingerTimer != null) {
        lingerTimer.cancel();
      }
      lingerTimer = null;
    } else if (lingerTimer == null) {
      lingerTimer = loop.schedule(options.lingerDelay(), this::flushFrames);
    }
  }

  /** Returns whether every frame is durable. */
  boolean isIdle() {
    return queuedFrames.isEmpty() && inFlightAppends.isEmpty();
  }

  /** Returns why uploads wait, or an empty string. */
  String getError() {
    String cause = standbys.getAllocationError();
    if (openBlob != null || !standbys.isEmpty() || queuedFrames.isEmpty() || cause.isEmpty()) {
      return "";
    }
    return "uploads wait for a blob: "
        + cause
        + (lastSwitchReason.isEmpty() ? "" : "; the last blob ended because " + lastSwitchReason);
  }

  /** Sets the size at which a blob ends, up to {@link UploadOptions#maxBlobBytes}. */
  void setMaxBlobBytes(long byteCount) {
    maxBlobBytes = Math.min(byteCount, options.maxBlobBytes());
    endOpenBlobIfDue();
  }

  void setMaxBlobAge(Duration age, FeatureLevel level) {
    allowsIndexPages =
        age.compareTo(options.maxBlobAge()) > 0 && level.isAtLeast(FeatureLevel.V0_6);
    maxBlobAge = Comparators.max(age, options.maxBlobAge());
  }

  void endBlobs(List<Long> blobIds) {
    if (openBlob != null && blobIds.contains(openBlob.id.value())) {
      expireBlob(openBlob);
    }
  }

  void setUnusableNodes(List<String> nodeIds) {
    policy.recordUnusableNodes(nodeIds);
    context.blobNodeReporter.recordUnusableNodes(nodeIds);
    if (standbys.setUnusableNodes(nodeIds) && openBlob != null && openBlob.reducedSpread) {
      openBlob.rotationNanos = loop.getNanoTime();
    }
    if ((openBlob != null && openBlob.hasReplicaOn(nodeIds))
        || inFlightAppends.stream().anyMatch(append -> append.blob.hasReplicaOn(nodeIds))) {
      switchBlob("the coordinator lists " + nodeIds + " as unusable");
      flushFrames();
    }
  }

  /**
   * Returns, once each, the blobs that hold no frame after {@code segmentNumber} and never will.
   */
  List<Long> takeClosedBlobIds(long segmentNumber) {
    List<TargetBlob> closed =
        endedBlobs.stream()
            .filter(
                blob -> blob.inFlightAppendCount == 0 && blob.lastSegmentNumber <= segmentNumber)
            .toList();
    endedBlobs.removeAll(closed);
    return closed.stream().map(blob -> blob.id.value()).toList();
  }

  /** Releases the frames that are not durable. The loop view must be closed first. */
  void releaseFrames() {
    requeueInFlightFrames();
    queuedFrames.forEach(Frame::releaseBytes);
    queuedFrames.clear();
  }

  @Override
  public void handleStandbyChange() {
    if (!openedFirstBlob) {
      findOpenBlob();
    }
    sendFrames();
    restartPolicyTimer();
  }

  @Override
  public void handleDiscardedStandby(TargetBlob blob) {
    endedBlobs.add(blob);
  }

  @Override
  public List<Long> listAbandonedBlobIds() {
    return endedBlobs.stream()
        .filter(blob -> blob.inFlightAppendCount == 0 && blob.lastSegmentNumber == Long.MIN_VALUE)
        .map(blob -> blob.id.value())
        .toList();
  }

  @Override
  public void handleClosedBlobs(List<Long> blobIds) {
    endedBlobs.removeIf(blob -> blobIds.contains(blob.id.value()));
  }

  private boolean isProbing() {
    return failedSwitchCount >= MAX_FAILED_SWITCH_COUNT;
  }

  @Override
  public void handleFenced() {
    listener.handleFenced();
  }

  /** Without a standby, a blob that is due for rotation stays open until it is oversized. */
  private @Nullable TargetBlob findOpenBlob() {
    if (openBlob != null
        && isRotationDue(openBlob)
        && (!standbys.isEmpty() || openBlob.sentLength / MAX_OVERSIZE_FACTOR >= maxBlobBytes)) {
      endOpenBlob();
    }
    if (openBlob == null) {
      openBlob = standbys.takeStandby();
      openedFirstBlob |= openBlob != null;
    }
    return openBlob;
  }

  private boolean isRotationDue(TargetBlob blob) {
    return blob.expired || blob.sentLength >= maxBlobBytes || blob.blobIndex.isFull();
  }

  private void expireBlob(TargetBlob blob) {
    blob.expired = true;
    endOpenBlobIfDue();
  }

  /** This cannot wait for the next append, whose credit may depend on the deletion of this blob. */
  private void endOpenBlobIfDue() {
    if (openBlob != null
        && (openBlob.expired || openBlob.sentLength >= maxBlobBytes)
        && (isIdle() || !standbys.isEmpty())) {
      endOpenBlob();
    }
  }

  private void endOpenBlob() {
    if (openBlob != null) {
      if (openBlob.sentLength >= maxBlobBytes && progressedSinceSwitch) {
        standbys.resetBackoff();
      }
      endedBlobs.add(openBlob);
      openBlob = null;
    }
  }

  private void sendAppend(TargetBlob blob) {
    if (blob.sentLength == 0) {
      if (allowsIndexPages) {
        blob.blobIndex.allowPages();
      }
      loop.schedule(maxBlobAge, () -> expireBlob(blob));
      blob.rotationNanos = loop.getNanoTime() + drawRotationAgeNanos();
    }
    List<Frame> frames = new ArrayList<>();
    CompositeByteBuf payload = context.endpoint.getAllocator().compositeBuffer(Integer.MAX_VALUE);
    // A short remainder joins this append, because each append costs every replica an fsync.
    do {
      Frame frame = queuedFrames.remove();
      queuedBytes -= frame.getHeldBytes();
      frames.add(frame);
      payload.addComponent(true, frame.assignLocation(blob));
    } while (!queuedFrames.isEmpty()
        && payload.readableBytes() + queuedFrames.element().getHeldBytes()
            <= 2L * options.appendBytes());
    inFlightBytes += payload.readableBytes();
    Duration timeout = options.appendTimeout().plusSeconds(inFlightBytes >> 20);
    Append append = new Append(blob, frames, payload, loop.getNanoTime(), timeout);
    inFlightAppends.add(append);
    blob.inFlightAppendCount++;
    sender.sendAppend(append);
    if (append.endsSegment) {
      restartPolicyTimer();
    }
  }

  /** The writers of a generation start together, so the first age is random to spread them out. */
  private long drawRotationAgeNanos() {
    long ageNanos = maxBlobAge.toNanos() / 20 * 19;
    boolean first = !sentFirstAppend;
    sentFirstAppend = true;
    return first ? context.random.nextLong(ageNanos / 2, ageNanos + 1) : ageNanos;
  }

  /**
   * Rotates just after a segment, so that the next barrier finds the new blob and its standbys
   * ready.
   */
  private void rotateAfterSegment(TargetBlob blob) {
    if (blob == openBlob && !standbys.isEmpty()) {
      endOpenBlob();
      findOpenBlob();
    }
  }

  /** An acknowledgement covers every earlier append of its blob, whose reply may have been lost. */
  @Override
  public void handleAcknowledgement(Append acknowledged, int replicaIndex) {
    long nowNanos = loop.getNanoTime();
    detectPause();
    Rotate rotation = null;
    for (Append append : inFlightAppends) {
      if (append.blob == acknowledged.blob
          && append.endOffset <= acknowledged.endOffset
          && append.isAwaiting(replicaIndex)) {
        if (--append.missingReplicaCount == 0
            && policy.evaluateCompletedAppend(append, replicaIndex, nowNanos)
                instanceof Rotate decision) {
          rotation = decision;
        }
        append.lastAcknowledgementNanos = nowNanos;
      }
    }
    acknowledged.blob.acknowledgedLengths[replicaIndex] = acknowledged.endOffset;
    acknowledged.blob.acknowledgementNanos[replicaIndex] = nowNanos;
    boolean wasProbing = isProbing();
    if (rotation != null) {
      rotateFromSlowReplica(acknowledged.blob, rotation.replica());
    }
    while (!inFlightAppends.isEmpty() && inFlightAppends.element().missingReplicaCount == 0) {
      completeAppend(inFlightAppends.remove(), nowNanos);
    }
    if (wasProbing && !isProbing()) {
      flushFrames();
    }
    endOpenBlobIfDue();
    restartPolicyTimer();
  }

  private void completeAppend(Append append, long nowNanos) {
    retireAppend(append);
    progressedSinceSwitch = true;
    failedSwitchCount = 0;
    if (append.endsSegment) {
      lastSegmentNanos.ifPresent(lastNanos -> policy.recordSegmentInterval(nowNanos - lastNanos));
      lastSegmentNanos = OptionalLong.of(nowNanos);
    }
    if (append.endsSegment && nowNanos - append.blob.rotationNanos >= 0) {
      loop.schedule(ROTATION_DELAY, () -> rotateAfterSegment(append.blob));
    }
    long heldBytes = 0;
    for (Frame frame : append.frames) {
      append.blob.lastSegmentNumber = Math.max(append.blob.lastSegmentNumber, frame.segmentNumber);
      heldBytes += frame.getHeldBytes();
      frame.releaseBytes();
    }
    listener.handleDurableFrames(
        append.frames, heldBytes, nowNanos - append.sentNanos, Longs.max(append.blob.diskNanos));
  }

  private void retireAppend(Append append) {
    append.retired = true;
    append.payload.release();
    append.blob.inFlightAppendCount--;
    inFlightBytes -= append.getLength();
  }

  @Override
  public void handleAppendFailure(Append append, int replicaIndex, RpcException failure) {
    String nodeId = append.blob.nodeIds.get(replicaIndex);
    Replica replica = append.blob.replicas.get(replicaIndex);
    if (failure.getCode() == ErrorCode.TIMEOUT || failure.getCode() == ErrorCode.UNAVAILABLE) {
      reportSuspicion(replica, /* failed= */ true);
    } else {
      // The node's own heartbeats report a restart, a full disk or a failed one.
      policy.suspectReplica(replica, /* failed= */ true, loop.getNanoTime());
    }
    standbys.discardStandbysOn(List.of(nodeId));
    switchBlob(
        "an append to blob %s on %s failed: %s"
            .formatted(append.blob.id, nodeId, failure.getMessage()));
    flushFrames();
  }

  private void reportSuspicion(Replica replica, boolean failed) {
    policy.suspectReplica(replica, failed, loop.getNanoTime());
    context.blobNodeReporter.recordSuspicion(replica);
  }

  private void detectPause() {
    if (policyTimer != null) {
      policy.recordPendingTimer(policyDueNanos, loop.getNanoTime());
    }
  }

  /** A switch runs in a task of its own, after the replies that have already arrived. */
  private void restartPolicyTimer() {
    if (policyTimer != null) {
      policyTimer.cancel();
      policyTimer = null;
    }
    Append oldest = inFlightAppends.peek();
    if (oldest != null && oldest.missingReplicaCount < oldest.blob.replicas.size()) {
      schedulePolicyTimer(
          oldest, evaluateAppend(oldest) instanceof Wait wait ? wait.delayNanos() : 0);
    }
  }

  private void schedulePolicyTimer(Append append, long delayNanos) {
    policyDueNanos = loop.getNanoTime() + delayNanos;
    policyTimer = loop.schedule(Duration.ofNanos(delayNanos), () -> handlePolicyTimer(append));
  }

  private void handlePolicyTimer(Append append) {
    detectPause();
    policyTimer = null;
    Decision decision = evaluateAppend(append);
    if (decision instanceof Wait wait) {
      schedulePolicyTimer(append, wait.delayNanos());
    } else if (decision instanceof Switch slow) {
      switchFromSlowReplicas(append, slow);
    }
  }

  private Decision evaluateAppend(Append append) {
    return policy.evaluatePendingAppend(
        append,
        inFlightAppends.stream().anyMatch(other -> other.endsSegment),
        replica -> context.endpoint.getSilenceNanos(replica.getAddress()),
        loop.getNanoTime());
  }

  private void rotateFromSlowReplica(TargetBlob blob, Replica replica) {
    reportSuspicion(replica, /* failed= */ false);
    TargetBlob standby =
        blob == openBlob ? standbys.takeAlternative(List.of(replica), /* silent= */ false) : null;
    if (standby != null) {
      LOG.info("Rotating from blob {}, because {} is slow", blob.id, replica.getNodeId());
      endOpenBlob();
      openBlob = standby;
    }
  }

  /** Without a standby that avoids the slow replicas, waiting for them is the fastest option. */
  private void switchFromSlowReplicas(Append append, Switch slow) {
    long nowNanos = loop.getNanoTime();
    List<String> nodeIds = Lists.transform(slow.replicas(), Replica::getNodeId);
    slow.replicas().forEach(replica -> reportSuspicion(replica, slow.isFailure()));
    TargetBlob standby = standbys.takeAlternative(slow.replicas(), slow.silent());
    if (standby == null) {
      standbys.requestStandbyAvoiding(nodeIds);
      schedulePolicyTimer(append, options.maxHedgeDelay().toNanos());
      return;
    }
    policy.recordSwitch(slow, append, nowNanos);
    switchBlob(
        "%s lagged %d ms behind the other replicas of blob %s%s"
            .formatted(
                nodeIds,
                Duration.ofNanos(slow.lagNanos()).toMillis(),
                append.blob.id,
                slow.silent() ? " and sent no keepalive" : ""));
    openBlob = standby;
    flushFrames();
  }

  private void switchBlob(String reason) {
    LOG.info("Switching blobs with {} bytes in flight, because {}", inFlightBytes, reason);
    lastSwitchReason = reason;
    failedSwitchCount += inFlightAppends.isEmpty() ? 0 : 1;
    endOpenBlob();
    requeueInFlightFrames();
    restartPolicyTimer();
    if (progressedSinceSwitch) {
      standbys.resetBackoff();
      progressedSinceSwitch = false;
    }
  }

  private void requeueInFlightFrames() {
    while (!inFlightAppends.isEmpty()) {
      Append append = inFlightAppends.removeLast();
      retireAppend(append);
      for (int index = append.frames.size() - 1; index >= 0; index--) {
        queuedFrames.addFirst(append.frames.get(index));
        queuedBytes += append.frames.get(index).getHeldBytes();
      }
    }
  }
}
