package io.epochlog.client.writer;

import java.util.ArrayList;
import java.util.List;

/** Consecutive frames that are sent to every replica of a blob in one request each. */
final class Append {
  final TargetBlob blob;
  final long offset;
  final long sentNanos;
  final List<Frame> frames = new ArrayList<>();
  long endOffset;
  int missingReplicaCount;
  long lastAcknowledgementNanos;

  /** Whether a hedge was postponed because this process had been paused. */
  boolean deferred;

  /** Whether the frames are durable or queued again. Replies are then ignored. */
  boolean retired;

  /** Starts an append at the end of {@code blob}. */
  Append(TargetBlob blob, long sentNanos) {
    this.blob = blob;
    this.offset = blob.sentLength;
    this.sentNanos = sentNanos;
    this.missingReplicaCount = blob.replicas.size();
  }

  long getLength() {
    return endOffset - offset;
  }

  boolean isAwaiting(int replicaIndex) {
    return !retired && blob.acknowledgedLengths[replicaIndex] < endOffset;
  }
}
