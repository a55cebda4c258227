package io.epochlog.system.faults;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One entry of a history. One thread makes them, so each began after the previous one ended. */
sealed interface Observation {
  /** A position in one vnode: the last epoch, and the number of rows up to its end. */
  record Position(long epoch, long rowCount) {}

  /** What the leader acknowledged. The lists are indexed by vnode. */
  record Status(long generation, List<Position> saved, List<Position> truncated)
      implements Observation {}

  /** What the sink had committed. A vnode is absent until its first claim. */
  record SinkProgress(Map<Integer, Position> committed) implements Observation {}

  /**
   * A blob that is on no disk any more, and by epoch the vnodes whose rows went with it.
   *
   * @param requiredEpoch if set, the rows are known to be the committed copy only if it was saved
   * @param requiredRow if set, they are known to be committed only if no later generation replays
   *     it
   * @param lastIndexesBySplit the last of those rows in each split. A late segment's number is
   *     below its epoch, so {@code vnodesByEpoch} alone would allow its deletion too early.
   */
  record Deletion(
      String blobName,
      Map<Long, BitSet> vnodesByEpoch,
      @Nullable Long requiredEpoch,
      @Nullable WrittenRow requiredRow,
      Map<Integer, Long> lastIndexesBySplit)
      implements Observation {
    Deletion(String blobName, Map<Long, BitSet> vnodesByEpoch) {
      this(blobName, vnodesByEpoch, null);
    }

    Deletion(String blobName, Map<Long, BitSet> vnodesByEpoch, @Nullable Long requiredEpoch) {
      this(blobName, vnodesByEpoch, requiredEpoch, null, Map.of());
    }
  }

  /** A row of a split, and the generation that has written it to a blob. */
  record WrittenRow(long generation, long split, long splitIndex) {}
}
