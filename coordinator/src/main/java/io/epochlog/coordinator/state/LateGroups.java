package io.epochlog.coordinator.state;

import com.google.common.collect.RangeSet;
import io.epochlog.coordinator.proto.LateGroup;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The writer groups whose last segments the last checkpoint lacks, by first vnode. The next segment
 * of every other group is the log's next epoch.
 */
public final class LateGroups {
  private final SortedMap<Integer, Long> nextSegmentNumbers = new TreeMap<>();

  LateGroups(List<LateGroup> stored) {
    stored.forEach(
        group -> nextSegmentNumbers.put(group.getFirstVnode(), group.getNextSegmentNumber()));
  }

  List<LateGroup> toRecords() {
    return nextSegmentNumbers.entrySet().stream()
        .map(
            entry ->
                LateGroup.newBuilder()
                    .setFirstVnode(entry.getKey())
                    .setNextSegmentNumber(entry.getValue())
                    .build())
        .toList();
  }

  /** Returns whether the group that starts at {@code firstVnode} is late. */
  public boolean isLate(int firstVnode) {
    return nextSegmentNumbers.containsKey(firstVnode);
  }

  boolean isEmpty() {
    return nextSegmentNumbers.isEmpty();
  }

  long getNextSegmentNumber(int firstVnode, long nextEpoch) {
    return nextSegmentNumbers.getOrDefault(firstVnode, nextEpoch);
  }

  void setGroups(Map<Integer, Long> nextSegmentNumbersByFirstVnode) {
    nextSegmentNumbers.clear();
    nextSegmentNumbers.putAll(nextSegmentNumbersByFirstVnode);
  }

  /** Forgets the replaced groups, whose successors start at the next epoch. */
  void removeGroups(RangeSet<Integer> vnodes) {
    nextSegmentNumbers.keySet().removeIf(vnodes::contains);
  }
}
