package io.epochlog.coordinator.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.coordinator.plan.Overload.WorkerInput;
import java.util.List;
import org.junit.jupiter.api.Test;

class OverloadTest {
  @Test
  void findsAWorkerThatIsBehindAlone() {
    Overload overload =
        detectOverload(
            createBehind("hot", 1000, 4), createCurrent("a", 1200), createCurrent("b", 500));

    assertThat(overload.nodeIds()).containsExactly("hot");
    assertThat(overload.getSpeed("hot")).isEqualTo(1);
    assertThat(overload.getSpeed("a")).isEqualTo(1);
  }

  @Test
  void leavesABurstThatAllWorkersDrainAlike() {
    assertThat(
            detectOverload(
                createBehind("a", 1000, 60),
                createBehind("b", 1100, 50),
                createBehind("c", 900, 70)))
        .isEqualTo(Overload.NONE);
  }

  @Test
  void leavesABacklogThatEndsBeforeAMoveWouldGainAnything() {
    assertThat(
            detectOverload(
                createBehind("last", 1000, 2), createCurrent("a", 200), createCurrent("b", 200)))
        .isEqualTo(Overload.NONE);
  }

  @Test
  void findsTheWorkerThatWouldDrainACommonBacklogLast() {
    Overload overload =
        detectOverload(
            createBehind("slow", 500, 40),
            createBehind("a", 1000, 20),
            createBehind("b", 1000, 20));

    assertThat(overload.nodeIds()).containsExactly("slow");
    assertThat(overload.getSpeed("slow")).isEqualTo(0.5);
  }

  private static Overload detectOverload(WorkerInput... inputs) {
    return Overload.detectOverload(List.of(inputs), inputs.length);
  }

  private static WorkerInput createBehind(String nodeId, double rowsPerSecond, double seconds) {
    return new WorkerInput(nodeId, rowsPerSecond, seconds * rowsPerSecond, /* isBehind= */ true);
  }

  private static WorkerInput createCurrent(String nodeId, double rowsPerSecond) {
    return new WorkerInput(nodeId, rowsPerSecond, 0, /* isBehind= */ false);
  }
}
