package io.epochlog.connector.flink;

import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.KeyHasher;
import org.apache.flink.api.common.TaskInfo;
import org.apache.flink.runtime.state.KeyGroupRange;
import org.apache.flink.runtime.state.KeyGroupRangeAssignment;

/**
 * Maps keys to vnodes through Flink's key groups. Each key group owns an equal range of vnodes, so
 * a key keeps its vnode at every parallelism, and a subtask's vnodes are adjacent.
 */
final class KeyPartitioning {
  private final int keyGroupCount;
  private final KeyGroupRange keyGroups;

  /** The first vnode of each owned key group, and then the end of the last. */
  private final int[] firstVnodes;

  KeyPartitioning(VnodeRange allVnodes, TaskInfo task) {
    keyGroupCount = task.getMaxNumberOfParallelSubtasks();
    if (keyGroupCount > allVnodes.getSize()) {
      throw new IllegalArgumentException(
          "the sink's maximum parallelism is %d, but the job has only %d vnodes; lower pipeline.max-parallelism or submit the job with more vnodes"
              .formatted(keyGroupCount, allVnodes.getSize()));
    }
    keyGroups =
        KeyGroupRangeAssignment.computeKeyGroupRangeForOperatorIndex(
            keyGroupCount, task.getNumberOfParallelSubtasks(), task.getIndexOfThisSubtask());
    firstVnodes = new int[keyGroups.getNumberOfKeyGroups() + 1];
    for (int i = 0; i < keyGroups.getNumberOfKeyGroups(); i++) {
      VnodeRange part = allVnodes.getPart(keyGroups.getStartKeyGroup() + i, keyGroupCount);
      firstVnodes[i] = part.start();
      firstVnodes[i + 1] = part.end();
    }
  }

  int getKeyGroupCount() {
    return keyGroupCount;
  }

  VnodeRange getVnodes() {
    return new VnodeRange(firstVnodes[0], firstVnodes[firstVnodes.length - 1]);
  }

  boolean ownsKey(Object key) {
    return keyGroups.contains(KeyGroupRangeAssignment.assignToKeyGroup(key, keyGroupCount));
  }

  int computeVnode(Object key) {
    int vnode = findVnode(key.hashCode());
    if (vnode < 0) {
      throw new IllegalArgumentException(
          "a row of key group %d reached the subtask of key groups %d to %d; remove withPartitionedInput(), or give the preceding operator the same key, parallelism and maximum parallelism"
              .formatted(
                  KeyGroupRangeAssignment.assignToKeyGroup(key, keyGroupCount),
                  keyGroups.getStartKeyGroup(),
                  keyGroups.getEndKeyGroup()));
    }
    return vnode;
  }

  /**
   * Returns -1 for a key of another subtask. Stored rows depend on this function, so it never
   * changes.
   */
  int findVnode(int hashCode) {
    int keyGroup = KeyGroupRangeAssignment.computeKeyGroupForKeyHash(hashCode, keyGroupCount);
    if (!keyGroups.contains(keyGroup)) {
      return -1;
    }
    int index = keyGroup - keyGroups.getStartKeyGroup();
    int size = firstVnodes[index + 1] - firstVnodes[index];
    return firstVnodes[index] + (int) (((KeyHasher.mixBits(hashCode) >>> 32) * size) >>> 32);
  }
}
