package io.epochlog.coordinator.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.coordinator.plan.CatchUpBalancer.MeasuredSinkTask;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.proto.WorkerIdentity;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CatchUpBalancerTest {
  private static final int WORKER_COUNT = 120;
  private static final double BACKLOG_ROWS = 2.4e9;

  private static final double SPEED = 1e6;

  /** With a perfect balance and no block that is read twice. */
  private static final double FLOOR_SECONDS = BACKLOG_ROWS / WORKER_COUNT / SPEED;

  @ParameterizedTest
  @CsvSource({"0, 1, 96, 60", "0, 0.15, 64, 150", "0.33, 1, 64, 350", "0.33, 0.15, 96, 250"})
  void finishesNearTheFloorWithUnequalWorkers(
      double spread, double slowWorkerSpeed, int maxConnections, int maxRestartCount) {
    double[] speeds =
        new SplittableRandom(2)
            .doubles(WORKER_COUNT, -1, 1)
            .map(offset -> SPEED * (1 + spread * offset))
            .toArray();
    speeds[17] *= slowWorkerSpeed;
    CatchUpModel model = new CatchUpModel(speeds, 1, createCardBacklog(), 4, maxConnections);
    double seconds = model.runCatchUp(true);

    assertThat(seconds).isLessThan(1.3 * FLOOR_SECONDS);
    assertThat(model.getRestartCount()).isLessThan(maxRestartCount);
  }

  @Test
  void movesTheHottestVnodeOffASlowWorker() {
    double[] speeds = new double[WORKER_COUNT];
    Arrays.fill(speeds, SPEED);
    // The heaviest sink task goes to the first worker after the rotation.
    speeds[Math.floorMod(-"sink".hashCode(), WORKER_COUNT)] *= 0.15;

    assertThat(new CatchUpModel(speeds, 1, createCardBacklog(), 4, 64).runCatchUp(false))
        .isGreaterThan(6 * FLOOR_SECONDS);
    assertThat(new CatchUpModel(speeds, 1, createCardBacklog(), 4, 64).runCatchUp(true))
        .isLessThanOrEqualTo(1.35 * FLOOR_SECONDS);
  }

  @Test
  void takesSinkTasksFromASlowWorkerWithManyProcessors() {
    double[] backlogRows = new double[4096];
    Arrays.fill(backlogRows, 16 * 20);
    CatchUpModel model = new CatchUpModel(new double[] {4096, 400, 4096}, 32, backlogRows, 1, 16);

    assertThat(model.runCatchUp(true)).isLessThan(1.3 * 20);
  }

  @Test
  void separatesAHotVnodeFromItsNeighboursWithinTheConnectionLimit() {
    double[] backlogRows = new double[64];
    Arrays.fill(backlogRows, 1000);
    backlogRows[20] = 60_000;
    CatchUpModel model = new CatchUpModel(new double[] {1000, 1000}, 32, backlogRows, 1, 4);
    model.planSinkTasks(_ -> 1);

    assertThat(model.runCatchUp(true)).isLessThan(70);
    assertThat(Arrays.stream(model.getFinishSeconds()).filter(seconds -> seconds > 40)).hasSize(1);
  }

  /** The sink has buffered a transaction of 4 s, which {@code remainingRows} leaves out. */
  @ParameterizedTest
  @CsvSource({
    "5, 459, 0",
    "5, 486, 0",
    "5, 430, 1800",
    "5, 486, 1800",
    "4, 486, 1800",
    "7, 486, 1800"
  })
  void isolatesAHotVnodeInOneStepAtAnySpeedOfTheRecipient(
      int hotVnode, double recipientSpeed, double bufferedRows) {
    assertThat(balanceHotVnode(hotVnode, recipientSpeed, bufferedRows, 0.2))
        .contains(new VnodeRange(hotVnode, hotVnode + 1))
        .hasSizeLessThanOrEqualTo(4);
  }

  @Test
  void waitsForTheCommitOfALongTransactionBeforeAnIsolation() {
    assertThat(balanceHotVnode(5, 459, 1800, 3.5)).contains(new VnodeRange(4, 8));
  }

  /** Balances four sink tasks on two workers, of which only that of vnodes 4 to 7 has a backlog. */
  private static List<VnodeRange> balanceHotVnode(
      int hotVnode, double recipientSpeed, double bufferedRows, double uncommittedSeconds) {
    List<AvailableWorker> workers =
        IntStream.range(0, 2)
            .mapToObj(
                index ->
                    new AvailableWorker(
                        WorkerIdentity.newBuilder().setIncarnation(index).build(), 32, 0))
            .toList();
    VnodeLoads backlogRows =
        new VnodeLoads(16, vnode -> vnode == hotVnode ? 5000 : vnode / 4 == 1 ? 150 : 1);
    List<MeasuredSinkTask> sinkTasks = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      VnodeRange vnodes = new VnodeRange(4 * index, 4 * index + 4);
      PlannedSinkTask sinkTask =
          new PlannedSinkTask(vnodes, 0, workers.get(index == 1 ? 0 : 1).identity(), 1);
      double rowCount = backlogRows.getLoad(vnodes);
      sinkTasks.add(
          index == 1
              ? new MeasuredSinkTask(
                  sinkTask, rowCount - bufferedRows, 459, uncommittedSeconds, true)
              : new MeasuredSinkTask(sinkTask, rowCount, recipientSpeed, 0, true));
    }
    return new CatchUpBalancer()
        .balanceSinkTasks(sinkTasks, workers, backlogRows, new int[] {4}, 16).stream()
            .map(PlannedSinkTask::vnodes)
            .toList();
  }

  /** Zipf 0.8 over 10 million cards. Those after the first 10,000 are spread evenly. */
  private static double[] createCardBacklog() {
    SplittableRandom random = new SplittableRandom(3);
    double[] weights = new double[4096];
    Arrays.fill(weights, 5 * (Math.pow(1e7, 0.2) - Math.pow(1e4, 0.2)) / weights.length);
    for (int rank = 1; rank <= 10_000; rank++) {
      weights[random.nextInt(weights.length)] += Math.pow(rank, -0.8);
    }
    double total = Arrays.stream(weights).sum();
    return Arrays.stream(weights).map(weight -> weight * BACKLOG_ROWS / total).toArray();
  }
}
