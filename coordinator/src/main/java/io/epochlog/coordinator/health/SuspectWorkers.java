package io.epochlog.coordinator.health;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Examines workers whose writer or sink task is stuck while no peer shows whose fault that is. A
 * worker is excluded if a load probe fails on it, then passes on another worker, and then fails on
 * it again. An outage of the blob nodes, even one that begins or ends meanwhile, excludes nobody.
 */
final class SuspectWorkers {
  /** A load probe on {@code nodeId} that concerns {@code suspectId}. */
  record Step(String suspectId, String nodeId) {}

  private static final class Examination {
    private final String symptom;
    private final long startNanos;

    /** The worker that is to run the next probe. */
    private String nodeId;

    private boolean hasPeerPassed;

    Examination(String suspectId, String symptom, long startNanos) {
      this.symptom = symptom;
      this.startNanos = startNanos;
      nodeId = suspectId;
    }
  }

  /** A common cause makes every worker a suspect, and probes should not add to its load. */
  private static final int MAX_EXAMINATION_COUNT = 4;

  private static final long REPETITION_DELAY_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long TIMEOUT_NANOS = Duration.ofSeconds(45).toNanos();

  private final NodeHealth health;
  private final SortedMap<String, Examination> examinations = new TreeMap<>();
  private final Map<String, Long> clearedNanos = new HashMap<>();
  private final Map<String, Long> suspicionNanos = new HashMap<>();
  private int peerNumber;

  SuspectWorkers(NodeHealth health) {
    this.health = health;
  }

  /** Starts an examination if there is room for one. Called for as long as the symptom lasts. */
  void recordSuspicion(String nodeId, String symptom) {
    suspicionNanos.put(nodeId, health.getNanoTime());
    if (examinations.size() < MAX_EXAMINATION_COUNT
        && !health.isExcluded(nodeId)
        && !clearedNanos.containsKey(nodeId)) {
      examinations.putIfAbsent(nodeId, new Examination(nodeId, symptom, health.getNanoTime()));
    }
  }

  /** Returns the next probe of each examination. */
  List<Step> listDueSteps() {
    long nowNanos = health.getNanoTime();
    clearedNanos.values().removeIf(nanos -> nowNanos - nanos > REPETITION_DELAY_NANOS);
    suspicionNanos.values().removeIf(nanos -> nowNanos - nanos > REPETITION_DELAY_NANOS);
    examinations
        .entrySet()
        .removeIf(
            entry ->
                health.isExcluded(entry.getKey())
                    || nowNanos - entry.getValue().startNanos > TIMEOUT_NANOS);
    List<Step> steps = new ArrayList<>();
    examinations.forEach(
        (suspectId, examination) -> steps.add(new Step(suspectId, examination.nodeId)));
    return steps;
  }

  /** Records the result of {@code step}. {@code error} is empty if the probe has passed. */
  void recordResult(Step step, String error) {
    String suspectId = step.suspectId();
    Examination examination = examinations.get(suspectId);
    if (examination == null || !examination.nodeId.equals(step.nodeId())) {
      return;
    }
    boolean isPeer = !step.nodeId().equals(suspectId);
    List<String> peerIds = listPeerIds(suspectId);
    if (error.isEmpty() != isPeer || peerIds.isEmpty()) {
      examinations.remove(suspectId);
      clearedNanos.put(suspectId, health.getNanoTime());
    } else if (isPeer) {
      examination.hasPeerPassed = true;
      examination.nodeId = suspectId;
    } else if (examination.hasPeerPassed) {
      health.recordFault(suspectId, examination.symptom + ", and in a probe " + error);
    } else {
      examination.nodeId = peerIds.get(Math.floorMod(peerNumber++, peerIds.size()));
    }
  }

  /**
   * A sink's outage makes every worker a suspect. Any can serve then, since its probe must pass.
   */
  private List<String> listPeerIds(String suspectId) {
    List<String> healthyIds =
        health.getUpWorkerIds().stream()
            .filter(id -> health.isHealthy(id) && !id.equals(suspectId))
            .toList();
    List<String> unsuspectedIds =
        healthyIds.stream()
            .filter(id -> !suspicionNanos.containsKey(id) && !examinations.containsKey(id))
            .toList();
    return Stream.of(unsuspectedIds, health.listPassingWorkerIds())
        .filter(ids -> !ids.isEmpty())
        .findFirst()
        .orElse(healthyIds);
  }
}
