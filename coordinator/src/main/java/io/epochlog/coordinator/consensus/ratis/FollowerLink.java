package io.epochlog.coordinator.consensus.ratis;

import io.epochlog.rpc.proto.RaftResponse;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.raftlog.RaftLog;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a leader's match index for one follower true across restarts of that follower. Thread-safe.
 *
 * <p>Ratis only ever raises a match index. After a rollback it would count entries that the
 * follower no longer has toward a commit, and never send them again. Here a match index belongs to
 * one boot of the follower, and is discarded on any sign of another. Only the appender's own thread
 * changes the indexes, because it reads and writes them without a lock.
 */
final class FollowerLink {
  private static final int PROMPT_RETRY_COUNT = 2;
  private static final Duration RETRY_DELAY = Duration.ofMillis(400);

  private int failureCount;
  private @Nullable LogAppender appender;
  private @Nullable Long matchedBootId;
  private long announcedBootId;
  private boolean caughtUp;

  synchronized void attachAppender(LogAppender newAppender) {
    appender = newAppender;
    matchedBootId = null;
  }

  /**
   * Records that the follower has started.
   *
   * @return false while acknowledgements from an earlier boot still count
   */
  synchronized boolean announceBoot(long bootId) {
    announcedBootId = bootId;
    failureCount = 0;
    notifyAll();
    return matchedBootId == null
        || matchedBootId == bootId
        || appender == null
        || !appender.isRunning();
  }

  synchronized long getAnnouncedBootId() {
    return announcedBootId;
  }

  /**
   * Checks a reply before Ratis sees it.
   *
   * @param bootIdAtSend the result of {@link #getAnnouncedBootId} before the request was sent
   * @throws IOException if the follower has restarted
   */
  synchronized void acceptReply(RaftResponse response, long bootIdAtSend) throws IOException {
    long bootId = response.getBootId();
    boolean overtakenByRestart = announcedBootId != bootIdAtSend && announcedBootId != bootId;
    if (overtakenByRestart || (matchedBootId != null && matchedBootId != bootId)) {
      throw new IOException("the follower has restarted");
    }
    matchedBootId = bootId;
    caughtUp = response.getCaughtUp();
    failureCount = 0;
  }

  /**
   * Delays the next attempt after repeated failures, because each costs a new connection. A
   * follower that starts ends the delay. Must be called on the appender's thread.
   */
  @SuppressWarnings("WaitNotInLoop") // A spurious wake-up only causes an earlier attempt.
  synchronized void delayRetry() throws InterruptedIOException {
    if (++failureCount > PROMPT_RETRY_COUNT) {
      try {
        wait(RETRY_DELAY.toMillis());
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("the appender is stopping");
      }
    }
  }

  /** Discards the match index. Must be called on the appender's thread. */
  synchronized void resetMatchIndex() {
    matchedBootId = null;
    if (appender == null || appender.getFollower().getMatchIndex() < 0) {
      return;
    }
    FollowerInfo follower = appender.getFollower();
    // A heartbeat sets no match index, so the last matched entry is sent again to restore it.
    long nextIndex = Math.min(follower.getNextIndex(), follower.getMatchIndex());
    // This is the only method of FollowerInfo that can lower the match index.
    follower.setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);
    follower.setNextIndex(nextIndex);
  }

  /**
   * Makes the leader step down for a follower's higher term, and returns the exception that
   * replaces the reply. The appender would take the server's lock for this, which a leader that is
   * already stepping down holds for 5 s while it waits for that appender to end.
   */
  synchronized IOException reportFollowerTerm(long term) {
    if (appender != null && appender.isRunning()) {
      appender.getLeaderState().onFollowerTerm(appender.getFollower(), term);
    }
    return new IOException("the follower is in term " + term);
  }

  /** Returns whether the follower has answered this leader within {@code timeout}. */
  synchronized boolean hasResponded(Duration timeout) {
    return appender != null
        && appender.getFollower().getLastRpcResponseTime().elapsedTimeMs() < timeout.toMillis();
  }

  /** Sends a heartbeat now, unless the follower has responded within {@code minInterval}. */
  void sendHeartbeat(Duration minInterval) {
    LogAppender current;
    synchronized (this) {
      current = appender;
    }
    // A heartbeat goes before waiting entries, so a slow follower would never get them.
    if (current != null
        && current.isRunning()
        && !current.hasAppendEntries()
        && !hasResponded(minInterval)) {
      current.triggerHeartbeat();
    }
  }

  synchronized boolean isCaughtUp() {
    return caughtUp;
  }

  /**
   * Returns whether Ratis has replaced the appender after an exception. It treats the follower of a
   * replacement as a newcomer for the rest of the term, and ignores the terms that it reports.
   */
  synchronized boolean hasReplacedAppender() {
    return appender != null
        && appender.getLeaderState().isFollowerBootstrapping(appender.getFollower());
  }
}
