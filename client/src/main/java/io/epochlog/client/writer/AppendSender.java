package io.epochlog.client.writer;

import com.google.common.hash.Hashing;
import io.epochlog.core.runtime.GuardedLoop;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.WriterId;
import java.time.Duration;
import java.util.Collection;

/**
 * Sends appends to single replicas. {@code OVERLOADED} is flow control and not a failure: a switch
 * would send every byte three more times to a cluster that is already saturated. The refused append
 * and its successors go to the same replica again after a delay. Confined to the writer's loop.
 */
final class AppendSender {
  /** Receives the outcomes of appends that are still awaited. */
  interface Listener {
    void handleAcknowledgement(Append append, int replicaIndex);

    void handleAppendFailure(Append append, int replicaIndex, RpcException failure);
  }

  private static final Duration RESEND_DELAY = Duration.ofMillis(20);

  /** A full queue needs time to make room for the refused bytes, here at 250 MB/s. */
  private static final long RESEND_NANOS_PER_BYTE = 4;

  private final WriterContext context;
  private final GuardedLoop loop;
  private final long writerToken;
  private final Collection<Append> inFlightAppends;
  private final Listener listener;

  /** Creates a sender. {@code inFlightAppends} is a live view, in the order of sending. */
  AppendSender(
      WriterContext context,
      GuardedLoop loop,
      WriterId writer,
      Collection<Append> inFlightAppends,
      Listener listener) {
    this.context = context;
    this.loop = loop;
    writerToken = Hashing.farmHashFingerprint64().hashBytes(writer.toByteArray()).asLong();
    this.inFlightAppends = inFlightAppends;
    this.listener = listener;
  }

  /** Sends the newest append to every replica that has not refused an earlier one. */
  void sendAppend(Append append) {
    for (int index = 0; index < append.blob.replicas.size(); index++) {
      append.withheld[index] = append.blob.resendScheduled[index];
      if (!append.withheld[index]) {
        sendToReplica(append, index);
      }
    }
  }

  private void sendToReplica(Append append, int replicaIndex) {
    TargetBlob blob = append.blob;
    append.replicaSentNanos[replicaIndex] = loop.getNanoTime();
    int attemptNumber = append.attemptNumbers[replicaIndex];
    loop.handleOutcome(
        context.blobClient.appendFrames(
            blob.replicas.get(replicaIndex),
            blob.id,
            writerToken,
            append.offset,
            append.payload.retainedDuplicate(),
            append.timeout),
        diskTime -> {
          if (append.isAwaiting(replicaIndex)) {
            blob.diskNanos[replicaIndex] = diskTime.toNanos();
            listener.handleAcknowledgement(append, replicaIndex);
          }
        },
        failure -> {
          if (append.isAwaiting(replicaIndex)
              && append.attemptNumbers[replicaIndex] == attemptNumber) {
            handleFailure(append, replicaIndex, RpcException.convertFailure(failure));
          }
        });
  }

  private void handleFailure(Append refused, int replicaIndex, RpcException failure) {
    if (failure.getCode() != ErrorCode.OVERLOADED
        || loop.getNanoTime() - refused.sentNanos > refused.timeout.toNanos()) {
      listener.handleAppendFailure(refused, replicaIndex, failure);
      return;
    }
    TargetBlob blob = refused.blob;
    for (Append append : inFlightAppends) {
      // The replica refuses each successor because of the gap, and those failures are ignored.
      if (append.blob == blob && append.offset >= refused.offset) {
        append.attemptNumbers[replicaIndex]++;
        append.withheld[replicaIndex] = true;
      }
    }
    if (!blob.resendScheduled[replicaIndex]) {
      blob.resendScheduled[replicaIndex] = true;
      loop.schedule(
          RESEND_DELAY.plusNanos(refused.getLength() * RESEND_NANOS_PER_BYTE),
          () -> resendAppends(blob, replicaIndex));
    }
  }

  private void resendAppends(TargetBlob blob, int replicaIndex) {
    blob.resendScheduled[replicaIndex] = false;
    for (Append append : inFlightAppends) {
      if (append.blob == blob && append.withheld[replicaIndex]) {
        append.withheld[replicaIndex] = false;
        sendToReplica(append, replicaIndex);
      }
    }
  }
}
