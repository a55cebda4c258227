package io.epochlog.rpc.exchange;

import com.google.common.collect.TreeMultiset;
import io.epochlog.rpc.proto.PhaseId;
import io.epochlog.rpc.proto.PollAssignmentsRequest;
import io.epochlog.rpc.proto.PollLogRequest;
import io.epochlog.rpc.proto.PollWriterRequest;
import io.epochlog.rpc.proto.PollWriterResponse;
import io.epochlog.rpc.proto.ReportSinkTaskRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.SinkTaskState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Decides how long a call may wait for the worker's next checkpoint report. It learns the barriers'
 * times from the writers' polls. No call waits unless a report is expected, and none waits longer
 * than until that report is late. Where barriers are planned ahead, no commit needs a routine call
 * in time, so it waits as long as the leader allows. Times are nanoseconds since the policy's
 * creation.
 */
final class CallDelayPolicy {
  /** From its barrier. Most reports take under half of this. */
  private static final long MAX_REPORT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** With the leader's limit on delays, the longest silence that a delayed heartbeat may cause. */
  private static final long EXTRA_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long NONE = -1;

  /** The barriers of one log that has a writer on this worker. */
  private static final class Barriers {
    /** The generations whose last poll announced a barrier, and that have not polled since. */
    final Set<Long> announcedGenerations = new HashSet<>();

    boolean plannedAhead;
    long reportedEpoch;
    long reportDeadlineNanos = NONE;

    /** The deadline of the report after the announced one. */
    long nextReportDeadlineNanos = NONE;
  }

  private final Map<String, Barriers> barriersByLogId = new HashMap<>();
  private final TreeMultiset<Long> reportDeadlinesNanos = TreeMultiset.create();

  /** For each sink, the first epoch of its polls that wait for the next exchange. */
  private final Map<String, Long> waitingEpochsBySinkId = new HashMap<>();

  private int plannedAheadCount;
  private PollAssignmentsRequest lastHeartbeat = PollAssignmentsRequest.getDefaultInstance();
  private long maxDelayNanos;
  private long lastExchangeNanos;

  void setMaxDelayMillis(long delayMillis) {
    maxDelayNanos = TimeUnit.MILLISECONDS.toNanos(delayMillis);
  }

  void recordExchange(long nowNanos) {
    lastExchangeNanos = nowNanos;
    waitingEpochsBySinkId.clear();
  }

  /** Records a new call, and returns the time by which it must be sent. */
  long recordCall(Request request, long nowNanos) {
    if (ExchangeRules.isCheckpointReport(request)) {
      recordReport(request.getReportPhase().getPhase());
      return nowNanos;
    }
    long deadlineNanos =
        switch (request.getBodyCase()) {
          case POLL_WRITER -> recordWriterPoll(request.getPollWriter(), nowNanos);
          case POLL_LOG -> recordLogPoll(request.getPollLog(), nowNanos);
          case POLL_ASSIGNMENTS ->
              recordHeartbeat(request.getPollAssignments())
                  ? findHeartbeatDeadline(nowNanos)
                  : NONE;
          case REPORT_SINK_TASKS ->
              request.getReportSinkTasks().getSinkTasksList().stream()
                      .allMatch(CallDelayPolicy::isRoutineReport)
                  ? findNextReport(nowNanos)
                  : NONE;
          default -> NONE;
        };
    return Math.max(nowNanos, deadlineNanos);
  }

  /** Records the answer to a call, which may be an error. */
  void recordAnswer(Request request, Response response, long nowNanos) {
    if (!request.hasPollWriter()) {
      return;
    }
    String logId = request.getPollWriter().getWriter().getLogId();
    Barriers barriers = barriersByLogId.computeIfAbsent(logId, id -> new Barriers());
    if (!response.hasPollWriter()) {
      setReportDeadline(barriers, NONE);
      setPlannedAhead(barriers, false);
      barriersByLogId.remove(logId);
      return;
    }
    PollWriterResponse poll = response.getPollWriter();
    setPlannedAhead(barriers, poll.getEarlierBarrierDelaysUsCount() > 0);
    barriers.nextReportDeadlineNanos =
        nowNanos + TimeUnit.MILLISECONDS.toNanos(poll.getNextBarrierInMs()) + MAX_REPORT_NANOS;
    if (poll.getBarrierEpoch() > request.getPollWriter().getBarrierEpoch()) {
      barriers.announcedGenerations.add(request.getPollWriter().getWriter().getGeneration());
      setReportDeadline(
          barriers,
          nowNanos + TimeUnit.MICROSECONDS.toNanos(poll.getBarrierDelayUs()) + MAX_REPORT_NANOS);
    } else if (poll.getBarrierEpoch() <= barriers.reportedEpoch) {
      setReportDeadline(barriers, barriers.nextReportDeadlineNanos);
    }
  }

  /** Forgets every barrier, because the answers that end them will not pass this policy. */
  void clearBarriers() {
    barriersByLogId.clear();
    reportDeadlinesNanos.clear();
    plannedAheadCount = 0;
  }

  private void recordReport(PhaseId phase) {
    Barriers barriers = barriersByLogId.get(phase.getLogId());
    if (barriers != null) {
      barriers.reportedEpoch = phase.getEpoch();
      setReportDeadline(barriers, barriers.nextReportDeadlineNanos);
    }
  }

  /** The writer needs no further barrier before it has reported the announced ones. */
  private long recordWriterPoll(PollWriterRequest poll, long nowNanos) {
    Barriers barriers = barriersByLogId.get(poll.getWriter().getLogId());
    if (barriers == null
        || !barriers.announcedGenerations.remove(poll.getWriter().getGeneration())
        || barriers.reportedEpoch >= poll.getBarrierEpoch()
        || poll.getBackpressured()) {
      return NONE;
    }
    return barriers.plannedAhead
        ? nowNanos + maxDelayNanos
        : limitDeadline(barriers.reportDeadlineNanos, nowNanos);
  }

  /** A poll two epochs past a waiting one shows that the latter is for the next commit. */
  private long recordLogPoll(PollLogRequest poll, long nowNanos) {
    if (!poll.getAhead()) {
      return findCommitBound(poll);
    }
    long waitingEpoch =
        waitingEpochsBySinkId.merge(
            poll.getSinkTask().getSinkId(), poll.getAfterEpoch(), Math::min);
    return poll.getAfterEpoch() - waitingEpoch < 2 ? findNextReport(nowNanos) : NONE;
  }

  /**
   * The next epoch waits for this worker's report, unless that is late. So a poll that travels with
   * the report is answered as early as one that was sent at once.
   */
  private long findCommitBound(PollLogRequest poll) {
    Barriers barriers = barriersByLogId.get(poll.getSinkTask().getLogId());
    return barriers != null
            && !barriers.plannedAhead
            && barriers.reportedEpoch == poll.getAfterEpoch()
        ? barriers.reportDeadlineNanos
        : NONE;
  }

  /** Returns whether {@code heartbeat} tells the leader nothing that it waits for. */
  private boolean recordHeartbeat(PollAssignmentsRequest heartbeat) {
    PollAssignmentsRequest previous = lastHeartbeat;
    lastHeartbeat = heartbeat;
    return heartbeat.getVersion() == previous.getVersion()
        && heartbeat.getClosedWriterGenerationsCount() == 0
        && !heartbeat.getReceived().getIncomplete()
        && !heartbeat.hasProbeResult();
  }

  private static boolean isRoutineReport(ReportSinkTaskRequest report) {
    return !report.hasClaim()
        && (report.getState() == SinkTaskState.SINK_TASK_RUNNING
            || report.getState() == SinkTaskState.SINK_TASK_RETRYING);
  }

  private long findHeartbeatDeadline(long nowNanos) {
    long startNanos = lastExchangeNanos + EXTRA_SILENCE_NANOS;
    return plannedAheadCount > 0
        ? Math.min(nowNanos, startNanos) + maxDelayNanos
        : limitDeadline(findNextReport(nowNanos), startNanos);
  }

  private long findNextReport(long nowNanos) {
    if (plannedAheadCount > 0) {
      return nowNanos + maxDelayNanos;
    }
    Long deadlineNanos = reportDeadlinesNanos.elementSet().ceiling(nowNanos);
    return deadlineNanos == null ? NONE : limitDeadline(deadlineNanos, nowNanos);
  }

  /** A call that cannot wait until the report gains nothing from a shorter wait. */
  private long limitDeadline(long deadlineNanos, long nowNanos) {
    return deadlineNanos - nowNanos <= maxDelayNanos ? deadlineNanos : NONE;
  }

  private void setPlannedAhead(Barriers barriers, boolean plannedAhead) {
    plannedAheadCount += Boolean.compare(plannedAhead, barriers.plannedAhead);
    barriers.plannedAhead = plannedAhead;
  }

  private void setReportDeadline(Barriers barriers, long deadlineNanos) {
    reportDeadlinesNanos.remove(barriers.reportDeadlineNanos);
    barriers.reportDeadlineNanos = deadlineNanos;
    if (deadlineNanos != NONE) {
      reportDeadlinesNanos.add(deadlineNanos);
    }
  }
}
