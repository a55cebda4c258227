package io.epochlog.connector.flink.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

/** Two subtasks and their enumerator. Only a proposal is delivered late. */
class EndAgreementTest {
  private final SubtaskEnd[] subtasks = {createSubtask(0), createSubtask(1)};
  private final Queue<Runnable> eventsInFlight = new ArrayDeque<>();
  private final EndAgreement agreement =
      new EndAgreement(2, (subtask, event) -> subtasks[subtask].handleEvent(event));

  @Test
  void subtaskContinuesIfAnotherHasNotReachedItsEnd() {
    reachEnd(0, 3);
    assertThat(subtasks[0].admitRows(4)).isTrue();
    reachEnd(1, 3);
    // A stale report of the coordinator still names the former end.
    subtasks[0].proposeEnd(3);
    deliverEvents();
    assertThat(subtasks).noneMatch(SubtaskEnd::hasEnded);

    reachEnd(0, 4);
    reachEnd(1, 4);
    deliverEvents();
    assertThat(subtasks).allMatch(SubtaskEnd::hasEnded);
  }

  @Test
  void subtaskRefusesLaterRowsIfTheDecisionOvertakesItsWithdrawal() {
    reachEnd(0, 3);
    reachEnd(1, 3);

    assertThat(subtasks[0].admitRows(4)).isFalse();
    assertThat(subtasks[0].admitBarrier(4)).isFalse();
    assertThat(subtasks).allMatch(SubtaskEnd::hasEnded);
  }

  @Test
  void restartedSubtaskEndsWhereTheOthersHaveEnded() {
    reachEnd(0, 3);
    reachEnd(1, 3);
    deliverEvents();

    restartSubtask(0);

    assertThat(subtasks[0].admitRows(3)).isTrue();
    assertThat(subtasks[0].hasEnded()).isFalse();
    assertThat(subtasks[0].admitRows(4)).isFalse();
  }

  @Test
  void proposalOfAFailedAttemptDoesNotCount() {
    reachEnd(0, 3);
    deliverEvents();
    restartSubtask(0);

    reachEnd(1, 3);
    deliverEvents();

    assertThat(subtasks).noneMatch(SubtaskEnd::hasEnded);
  }

  private SubtaskEnd createSubtask(int index) {
    return new SubtaskEnd(
        event -> {
          eventsInFlight.add(() -> agreement.handleEvent(index, event));
          if (event instanceof EndEvent.Withdrawal) {
            deliverEvents();
          }
        });
  }

  private void restartSubtask(int index) {
    agreement.resetSubtask(index);
    subtasks[index] = createSubtask(index);
    agreement.startSubtask(index);
  }

  private void reachEnd(int index, long epoch) {
    subtasks[index].admitBarrier(epoch);
    subtasks[index].proposeEnd(epoch);
  }

  private void deliverEvents() {
    while (!eventsInFlight.isEmpty()) {
      eventsInFlight.remove().run();
    }
  }
}
