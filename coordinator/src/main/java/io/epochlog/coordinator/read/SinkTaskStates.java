package io.epochlog.coordinator.read;

import io.epochlog.rpc.proto.SinkStatus;
import io.epochlog.rpc.proto.SinkTaskState;
import java.util.List;
import java.util.Locale;

/** Derives the state of a sink from those of its sink tasks. */
final class SinkTaskStates {
  /** The states of sink tasks, in the order in which they decide the state of the sink. */
  private static final List<SinkTaskState> STATES_BY_SEVERITY =
      List.of(
          SinkTaskState.SINK_TASK_STOPPED,
          SinkTaskState.SINK_TASK_RETRYING,
          SinkTaskState.SINK_TASK_STARTING);

  private SinkTaskStates() {}

  /** Sets the state and the error of the worst of {@code sinkTasks}, unless all are running. */
  static void describeWorstState(List<SinkTaskSession> sinkTasks, SinkStatus.Builder status) {
    STATES_BY_SEVERITY.stream()
        .flatMap(state -> sinkTasks.stream().filter(sinkTask -> sinkTask.getState() == state))
        .findFirst()
        .ifPresent(
            sinkTask ->
                status
                    .setState(
                        sinkTask
                            .getState()
                            .name()
                            .replace("SINK_TASK_", "")
                            .toLowerCase(Locale.ROOT))
                    .setLastError(sinkTask.getError()));
    if (sinkTasks.stream().anyMatch(SinkTaskSession::hasRefusedTarget)) {
      status.setUnverified(true);
    }
  }
}
