package io.epochlog.worker.sink;

import io.epochlog.core.runtime.GuardedLoop;
import io.epochlog.core.runtime.ScheduledTask;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.ReportSinkTaskRequest;
import io.epochlog.rpc.proto.ReportSinkTaskResponse;
import io.epochlog.rpc.proto.ReportSinkTasksRequest;
import io.epochlog.rpc.proto.ReportSinkTasksResponse;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Sends the reports of one sink's sink tasks on this worker together, one request at a time. It
 * never waits for the sink. Confined to the reader loop.
 */
public final class SinkTaskReporter {
  /**
   * How long a commit's report waits for those of the other sink tasks, which commit the same
   * epoch.
   */
  private static final long LINGER_NANOS = Duration.ofMillis(100).toNanos();

  /** A sink task's side of the exchange. */
  public interface Member {
    ReportSinkTaskRequest createReport();

    /** Applies the verdict on the claim of {@code report}, the pause and the rate limit. */
    void handleResponse(ReportSinkTaskRequest report, ReportSinkTaskResponse response);

    /**
     * The coordinator does not know the sink task, which waits until it does or until it is closed.
     */
    void handleFencing();

    /**
     * The log lacks a checkpoint whose rows the sink task may hold, even if it is closed by now.
     */
    void handleMissingCheckpoint();
  }

  private final GuardedLoop loop;
  private final Function<Request.Builder, CompletableFuture<Response>> sender;
  private final long minIntervalNanos;
  private final Set<Member> members = new LinkedHashSet<>();

  /** The members with a change, which are reported at {@link #changeDueNanos}. */
  private final Set<Member> changedMembers = new LinkedHashSet<>();

  private long changeDueNanos;

  /** When all members were last reported. */
  private long fullReportNanos;

  private long intervalNanos;
  private ScheduledTask timer = () -> {};
  private boolean requestInFlight;

  /** Creates a reporter whose periodic reports are at least {@code minInterval} apart. */
  public SinkTaskReporter(
      GuardedLoop loop,
      Function<Request.Builder, CompletableFuture<Response>> sender,
      Duration minInterval) {
    this.loop = loop;
    this.sender = sender;
    minIntervalNanos = minInterval.toNanos();
    intervalNanos = minIntervalNanos;
    fullReportNanos = loop.getNanoTime();
  }

  /** Adds a member, and reports it at once. */
  public void addMember(Member member) {
    members.add(member);
    reportNow(member);
  }

  /** The member gets no further report or response. */
  public void removeMember(Member member) {
    members.remove(member);
    changedMembers.remove(member);
  }

  boolean hasMembers() {
    return !members.isEmpty();
  }

  /**
   * Reports a member that waits for the response: in the next task, or after the request in flight.
   */
  void reportNow(Member member) {
    addChange(member, 0, 0);
  }

  /**
   * Reports a member as soon as all have a change, or after a short delay. Where the coordinator
   * asks for fewer reports, several commits share one, as they would share a log entry anyway.
   */
  public void reportSoon(Member member) {
    long addedNanos = intervalNanos - minIntervalNanos;
    long minDelayNanos = fullReportNanos + addedNanos / 2 - loop.getNanoTime();
    addChange(member, Math.max(0, minDelayNanos), Math.max(LINGER_NANOS, addedNanos));
  }

  /** {@code completeDelayNanos} applies once every member has a change. */
  private void addChange(Member member, long completeDelayNanos, long delayNanos) {
    if (members.contains(member)) {
      long nowNanos = loop.getNanoTime();
      long remainingNanos =
          changedMembers.isEmpty() ? delayNanos : Math.min(delayNanos, changeDueNanos - nowNanos);
      changedMembers.add(member);
      changeDueNanos =
          nowNanos
              + (changedMembers.size() == members.size()
                  ? Math.min(completeDelayNanos, remainingNanos)
                  : remainingNanos);
      scheduleRequest();
    }
  }

  private void scheduleRequest() {
    timer.cancel();
    if (!requestInFlight && hasMembers()) {
      long dueNanos = changedMembers.isEmpty() ? fullReportNanos + intervalNanos : changeDueNanos;
      timer =
          loop.schedule(
              Duration.ofNanos(Math.max(0, dueNanos - loop.getNanoTime())), this::sendReports);
    }
  }

  private void sendReports() {
    long nowNanos = loop.getNanoTime();
    if (nowNanos - fullReportNanos >= intervalNanos / 2
        || changedMembers.size() == members.size()) {
      changedMembers.addAll(members);
      fullReportNanos = nowNanos;
    }
    List<Member> reported = List.copyOf(changedMembers);
    changedMembers.clear();
    if (reported.isEmpty()) {
      scheduleRequest();
      return;
    }
    List<ReportSinkTaskRequest> reports = reported.stream().map(Member::createReport).toList();
    requestInFlight = true;
    loop.handleOutcome(
        sender.apply(
            Request.newBuilder()
                .setReportSinkTasks(ReportSinkTasksRequest.newBuilder().addAllSinkTasks(reports))),
        response -> handleResponses(reported, reports, response.getReportSinkTasks()),
        failure -> handleFailure(reported, RpcException.convertFailure(failure)));
  }

  private void handleResponses(
      List<Member> reported,
      List<ReportSinkTaskRequest> reports,
      ReportSinkTasksResponse responses) {
    intervalNanos =
        Math.max(minIntervalNanos, Duration.ofMillis(responses.getMinReportIntervalMs()).toNanos());
    for (int index = 0; index < reported.size(); index++) {
      Member member = reported.get(index);
      ReportSinkTaskResponse response = responses.getSinkTasks(index);
      if (response.getCheckpointMissing()) {
        member.handleMissingCheckpoint();
      }
      if (members.contains(member) && response.getFenced()) {
        member.handleFencing();
      } else if (members.contains(member)) {
        member.handleResponse(reports.get(index), response);
      }
    }
    requestInFlight = false;
    scheduleRequest();
  }

  /** The next periodic report repeats what was lost. */
  private void handleFailure(List<Member> reported, RpcException failure) {
    if (failure.getCode() == ErrorCode.FENCED) {
      reported.stream().filter(members::contains).forEach(Member::handleFencing);
    }
    requestInFlight = false;
    scheduleRequest();
  }
}
