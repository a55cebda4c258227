package io.epochlog.connector.flink;

import io.epochlog.client.embedded.StagedCut;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Selects each writer's cut for a barrier. Without alignment, a later barrier's cut can arrive
 * first. It is held back, because the earlier checkpoint does not wait until it is staged.
 */
final class CutCollector {
  private final Map<Integer, StagedCut> cutsByFirstVnode = new TreeMap<>();
  private final NavigableMap<Long, List<StagedCut>> newCutsByBarrierId = new TreeMap<>();

  void addCut(long barrierId, StagedCut cut) {
    newCutsByBarrierId.computeIfAbsent(barrierId, id -> new ArrayList<>()).add(cut);
  }

  /** Returns each writer's latest cut up to {@code barrierId}, or none if no such cut is new. */
  List<StagedCut> takeCuts(long barrierId) {
    Map<Long, List<StagedCut>> newCuts = newCutsByBarrierId.headMap(barrierId, true);
    if (newCuts.isEmpty()) {
      return List.of();
    }
    for (List<StagedCut> cuts : newCuts.values()) {
      cuts.forEach(cut -> cutsByFirstVnode.put(cut.getVnodes().start(), cut));
    }
    newCuts.clear();
    return List.copyOf(cutsByFirstVnode.values());
  }
}
