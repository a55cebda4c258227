package io.epochlog.client.writer;

import com.google.common.primitives.Booleans;
import com.google.common.primitives.Ints;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.List;

/** Consecutive frames that are sent to every replica of a blob in one request each. */
final class Append {
  final TargetBlob blob;
  final List<Frame> frames;

  /** The frames' own buffers, without a copy. It is released when the append is retired. */
  final ByteBuf payload;

  final long offset;
  final long endOffset;
  final long sentNanos;
  final Duration timeout;

  /** Whether the frames include an index, for which a checkpoint waits. */
  final boolean endsSegment;

  /** By replica index, identifies the only request whose failure counts. */
  final int[] attemptNumbers;

  /** By replica index, whether the append waits for that replica to have room. */
  final boolean[] withheld;

  /** By replica index, when the last request was sent. */
  final long[] replicaSentNanos;

  int missingReplicaCount;
  long lastAcknowledgementNanos;

  /** Whether a switch was postponed because this process had been paused. */
  boolean deferred;

  /** Whether the frames are durable or queued again. Replies are then ignored. */
  boolean retired;

  /** Creates an append of the frames that were last assigned to {@code blob}. */
  Append(TargetBlob blob, List<Frame> frames, ByteBuf payload, long sentNanos, Duration timeout) {
    this.blob = blob;
    this.frames = frames;
    this.payload = payload;
    this.offset = blob.sentLength - payload.readableBytes();
    this.endOffset = blob.sentLength;
    this.sentNanos = sentNanos;
    this.timeout = timeout;
    this.endsSegment = frames.stream().anyMatch(IndexFrame.class::isInstance);
    this.missingReplicaCount = blob.replicas.size();
    this.attemptNumbers = new int[missingReplicaCount];
    this.replicaSentNanos = new long[missingReplicaCount];
    this.withheld = new boolean[missingReplicaCount];
  }

  long getLength() {
    return endOffset - offset;
  }

  /** Returns whether a replica has refused this append or an earlier one for lack of room. */
  boolean wasWithheld() {
    return Booleans.contains(withheld, true) || Ints.max(attemptNumbers) > 0;
  }

  boolean isAwaiting(int replicaIndex) {
    return !retired && blob.acknowledgedLengths[replicaIndex] < endOffset;
  }
}
