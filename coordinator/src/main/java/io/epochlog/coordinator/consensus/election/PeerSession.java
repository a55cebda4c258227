package io.epochlog.coordinator.consensus.election;

import io.epochlog.core.id.NodeId;
import io.epochlog.rpc.proto.MemberReport;
import io.epochlog.rpc.proto.RaftRequest;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/** What a member knows of one peer and of the link to it. Guarded by its {@link GroupMonitor}. */
final class PeerSession {
  private static final long NEVER = Long.MIN_VALUE / 2;
  private static final long NO_SAMPLE = -1;

  private final DelayWindow roundTrips = new DelayWindow();

  /** The send times of the unanswered reports that measure the link, oldest first. */
  private final Deque<Long> openSendNanos = new ArrayDeque<>();

  private MemberReport report = MemberReport.getDefaultInstance();
  private long bootId;
  private long lastSendNanos = NEVER;
  private long lastReportActiveNanos = NEVER;
  private long lastHeardActiveNanos = NEVER;
  private long lastConnectedActiveNanos = NEVER;
  private long unreportedRoundTripNanos = NO_SAMPLE;

  /** Requests and responses use different connections, so {@code received} may be outdated. */
  void recordReport(long activeNanos, long senderBootId, MemberReport received, NodeId self) {
    if (senderBootId != bootId || received.getSequenceNumber() >= report.getSequenceNumber()) {
      bootId = senderBootId;
      report = received;
    }
    lastReportActiveNanos = activeNanos;
    lastHeardActiveNanos = activeNanos;
    if (received.getHeardIdsList().contains(self.value())) {
      lastConnectedActiveNanos = activeNanos;
    }
  }

  /** Records that the peer refused a connection or a request, so that no timeout need pass. */
  void recordRefusal() {
    lastHeardActiveNanos = NEVER;
    lastConnectedActiveNanos = NEVER;
  }

  /** Returns whether the peer has not been heard since its last refusal, or since the start. */
  boolean isRefusing() {
    return lastHeardActiveNanos == NEVER && lastSendNanos != NEVER;
  }

  MemberReport getReport() {
    return report;
  }

  long getReportAgeNanos(long activeNanos) {
    return activeNanos - lastReportActiveNanos;
  }

  /** Returns the time since any report from the peer. After a refusal it exceeds every timeout. */
  long getSilenceNanos(long activeNanos) {
    return activeNanos - lastHeardActiveNanos;
  }

  /** Returns the time since the link was known to work in both directions. */
  long getDisconnectedNanos(long activeNanos) {
    return activeNanos - lastConnectedActiveNanos;
  }

  long getNanosSinceSend(long nowNanos) {
    return nowNanos - lastSendNanos;
  }

  void recordSend(long nowNanos) {
    lastSendNanos = nowNanos;
  }

  void startRoundTrip(long nowNanos) {
    openSendNanos.add(nowNanos);
  }

  /** Adds the longest round trip since the last call to {@code request}. */
  void reportRoundTrips(RaftRequest.Builder request) {
    if (unreportedRoundTripNanos != NO_SAMPLE) {
      request.setRoundTripMs((int) TimeUnit.NANOSECONDS.toMillis(unreportedRoundTripNanos));
      unreportedRoundTripNanos = NO_SAMPLE;
    }
  }

  void finishRoundTrip(long nowNanos, long sendNanos) {
    sampleOpenRoundTrip(nowNanos);
    openSendNanos.remove(sendNanos);
  }

  boolean hasOpenRoundTrip() {
    return !openSendNanos.isEmpty();
  }

  DelayWindow getRoundTrips() {
    return roundTrips;
  }

  void sampleOpenRoundTrip(long nowNanos) {
    if (hasOpenRoundTrip()) {
      long delayNanos = nowNanos - openSendNanos.getFirst();
      roundTrips.recordDelay(nowNanos, delayNanos);
      unreportedRoundTripNanos = Math.max(unreportedRoundTripNanos, delayNanos);
    }
  }
}
