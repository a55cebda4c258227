package io.epochlog.rpc.exchange;

import io.epochlog.rpc.proto.PhaseKind;
import io.epochlog.rpc.proto.Request;

/** What both ends of an exchange agree on. */
final class ExchangeRules {
  /** A message takes no further call or answer once it has this size. */
  static final int MAX_MESSAGE_BYTES = 1 << 20;

  /** The leader holds at most this many exchanges of a session. */
  static final int MAX_HELD_COUNT = 2;

  /** Further calls wait and share one exchange, so a slow leader gets fewer messages. */
  static final int MAX_OPEN_COUNT = MAX_HELD_COUNT + 2;

  private ExchangeRules() {}

  /**
   * Returns whether {@code request} travels in an exchange. Rare calls do not, and neither do those
   * of a sink whose size grows with its backlog, because a barrier would wait behind them.
   */
  static boolean isExchanged(Request request) {
    return switch (request.getBodyCase()) {
      case POLL_WRITER, REPORT_SINK_TASKS, ACQUIRE_READ_BUDGET -> true;
      case POLL_ASSIGNMENTS -> !request.getPollAssignments().getLeaving();
      case POLL_LOG -> request.getPollLog().getShared();
      case REPORT_PHASE -> request.getReportPhase().getPhase().getSinkId().isEmpty();
      default -> false;
    };
  }

  /** Returns whether a follower may forward {@code request} to the leader. */
  static boolean isRelayed(Request request) {
    return request.hasExchange() || request.hasBlobHeartbeat() || request.hasProbeLeader();
  }

  /** Returns whether {@code request} reports a writer's segment. */
  static boolean isCheckpointReport(Request request) {
    return request.getReportPhase().getPhase().getKind() == PhaseKind.CHECKPOINT;
  }
}
