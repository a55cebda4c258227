package io.epochlog.client.stream;

import io.epochlog.rpc.proto.ObservedCheckpoint;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The last checkpoint that each leader has shown to the sink tasks of one sink on this worker. A
 * leader that lacks one was restored from a backup, so the rows that were read until then may not
 * be saved rows. Compared by identity, and confined to the reader loop.
 */
public final class ObservedCheckpoints {
  private final Map<Long, ObservedCheckpoint> checkpointsByTermId = new LinkedHashMap<>();

  /** Responses may arrive out of order, and each leader's checkpoints extend its earlier ones. */
  public void recordCheckpoint(ObservedCheckpoint checkpoint) {
    checkpointsByTermId.merge(
        checkpoint.getTermId(),
        checkpoint,
        (known, added) -> added.getEpoch() > known.getEpoch() ? added : known);
  }

  /** Returns the checkpoints that the leader must have. */
  public List<ObservedCheckpoint> listCheckpoints() {
    return List.copyOf(checkpointsByTermId.values());
  }

  /** Records that a leader has all of {@code confirmed}, so that the last implies the others. */
  public void confirmCheckpoints(List<ObservedCheckpoint> confirmed) {
    confirmed.stream()
        .sorted(Comparator.comparingLong(ObservedCheckpoint::getEpoch))
        .limit(Math.max(0, confirmed.size() - 1))
        .forEach(earlier -> checkpointsByTermId.remove(earlier.getTermId(), earlier));
  }
}
