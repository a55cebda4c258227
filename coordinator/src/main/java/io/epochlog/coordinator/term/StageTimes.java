package io.epochlog.coordinator.term;

import static io.epochlog.rpc.StageTimer.addDurations;
import static io.epochlog.rpc.StageTimer.computeMeanMicros;

import io.epochlog.rpc.StageTimer;
import io.epochlog.rpc.proto.DurationSummary;
import io.epochlog.rpc.proto.Stage;
import io.epochlog.rpc.proto.StageTime;
import io.epochlog.rpc.proto.WorkerTime;
import java.time.Duration;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/** The durations of the last 45 to 60 s, by stage and worker. Confined to the loop. */
public final class StageTimes {
  private static final long PERIOD_NANOS = Duration.ofSeconds(15).toNanos();
  private static final int PERIOD_COUNT = 4;
  private static final int SLOWEST_WORKER_COUNT = 3;

  /** What has the stages: the leader, a job's checkpoints, or a shard of a sink. */
  public record Owner(String id, int shardIndex) {
    public static final Owner LEADER = new Owner("", 0);

    public static Owner ofJob(String logId) {
      return new Owner(logId, 0);
    }
  }

  /** {@code worker} is empty for a stage that has none. */
  private record Key(Stage stage, String worker) {}

  private final LongSupplier clock;
  private final NavigableMap<Long, Map<Owner, Map<Key, DurationSummary.Builder>>> periods =
      new TreeMap<>();

  StageTimes(LongSupplier clock) {
    this.clock = clock;
  }

  /** Records one duration. {@code worker} is empty if the stage has none. */
  public void recordDuration(Owner owner, Stage stage, String worker, long nanos) {
    addToPeriod(owner, new Key(stage, worker), StageTimer.summarizeDuration(nanos));
  }

  /** Records the durations that {@code worker} has measured. */
  public void recordReport(Owner owner, String worker, List<StageTime> times) {
    for (StageTime time : times) {
      if (time.getStage() != Stage.UNRECOGNIZED) {
        addToPeriod(owner, new Key(time.getStage(), worker), time.getDurations());
      }
    }
  }

  /** Returns the stages of {@code owners} together, in the order of {@link Stage}. */
  public List<StageTime> describeStages(List<Owner> owners) {
    dropOldPeriods();
    Map<Stage, Map<String, DurationSummary.Builder>> stages = new EnumMap<>(Stage.class);
    for (Map<Owner, Map<Key, DurationSummary.Builder>> period : periods.values()) {
      for (Owner owner : owners) {
        period
            .getOrDefault(owner, Map.of())
            .forEach(
                (key, durations) ->
                    addDurations(
                        stages
                            .computeIfAbsent(key.stage(), _ -> new TreeMap<>())
                            .computeIfAbsent(key.worker(), _ -> DurationSummary.newBuilder()),
                        durations.build()));
      }
    }
    return stages.entrySet().stream()
        .map(stage -> describeStage(stage.getKey(), stage.getValue()))
        .toList();
  }

  private static StageTime describeStage(
      Stage stage, Map<String, DurationSummary.Builder> durationsByWorker) {
    StageTime.Builder time = StageTime.newBuilder().setStage(stage);
    durationsByWorker
        .values()
        .forEach(part -> addDurations(time.getDurationsBuilder(), part.build()));
    durationsByWorker.entrySet().stream()
        .filter(entry -> !entry.getKey().isEmpty())
        .map(
            entry ->
                WorkerTime.newBuilder()
                    .setWorker(entry.getKey())
                    .setDurations(entry.getValue())
                    .build())
        .sorted(Comparator.comparingDouble(worker -> -computeMeanMicros(worker.getDurations())))
        .limit(SLOWEST_WORKER_COUNT)
        .forEach(time::addSlowestWorkers);
    return time.build();
  }

  private void addToPeriod(Owner owner, Key key, DurationSummary durations) {
    long period = getCurrentPeriod();
    if (!periods.containsKey(period)) {
      dropOldPeriods();
    }
    addDurations(
        periods
            .computeIfAbsent(period, _ -> new HashMap<>())
            .computeIfAbsent(owner, _ -> new HashMap<>())
            .computeIfAbsent(key, _ -> DurationSummary.newBuilder()),
        durations);
  }

  private void dropOldPeriods() {
    periods.headMap(getCurrentPeriod() - PERIOD_COUNT, /* inclusive= */ true).clear();
  }

  private long getCurrentPeriod() {
    return Math.floorDiv(clock.getAsLong(), PERIOD_NANOS);
  }
}
