package io.epochlog.coordinator.leader;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.epochlog.coordinator.proto.Plan;
import io.epochlog.coordinator.state.ClusterState;
import io.epochlog.coordinator.state.LogState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The jobs whose replicated plans name each worker, so that its assignments need no other job. */
final class WorkerJobIndex {
  private final ClusterState state;
  private final SetMultimap<String, LogState> logsByNodeId = LinkedHashMultimap.create();
  private final Map<LogState, List<Plan>> indexedPlansByLog = new HashMap<>();
  private boolean isStale = true;

  WorkerJobIndex(ClusterState state) {
    this.state = state;
  }

  /** Must be called after a plan has changed, before a worker is told of that. */
  void markStale() {
    isStale = true;
  }

  void removeJob(LogState log) {
    List<Plan> plans = indexedPlansByLog.remove(log);
    if (plans != null) {
      listNodeIds(plans).forEach(nodeId -> logsByNodeId.remove(nodeId, log));
    }
  }

  List<LogState> listJobs(String nodeId) {
    if (isStale) {
      isStale = false;
      state.getLogs().forEach(this::indexJob);
    }
    return logsByNodeId.get(nodeId).stream().filter(log -> !log.isDropped()).toList();
  }

  /** An unchanged plan is the same object, so the comparison reads none of its groups. */
  private void indexJob(LogState log) {
    List<Plan> plans = new ArrayList<>(List.of(log.getWriters().getPlan()));
    log.getSinks().forEach(sink -> plans.add(sink.getReaders().getPlan()));
    if (!plans.equals(indexedPlansByLog.get(log))) {
      removeJob(log);
      indexedPlansByLog.put(log, plans);
      listNodeIds(plans).forEach(nodeId -> logsByNodeId.put(nodeId, log));
    }
  }

  private static List<String> listNodeIds(List<Plan> plans) {
    return plans.stream()
        .flatMap(plan -> plan.getGroupsList().stream())
        .map(group -> group.getWorker().getNodeId())
        .toList();
  }
}
