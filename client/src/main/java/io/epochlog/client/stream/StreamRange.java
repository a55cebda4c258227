package io.epochlog.client.stream;

import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.core.id.Epoch;
import io.epochlog.rpc.proto.TruncationPoints;
import java.util.ArrayList;
import java.util.List;

/**
 * The part of a log that an {@link EpochStream} covers.
 *
 * @param start some or all of a sink task's vnodes, at or after their truncation points
 * @param held for each of those vnodes, the rows that the consumer has. They are skipped, and
 *     checked against the log.
 * @param lastEpoch the epoch after which the stream ends, or {@link Long#MAX_VALUE}
 * @param countOnly whether the stream only advances its position, from the indexes
 * @param endSequences empty, or for each vnode the end of an epoch at which its rows and its
 *     position stop
 */
public record StreamRange(
    TruncationPoints start,
    List<VnodeProgress> held,
    long lastEpoch,
    boolean countOnly,
    List<Long> endSequences) {
  /** Creates a range without end sequences. */
  public StreamRange(
      TruncationPoints start, List<VnodeProgress> held, long lastEpoch, boolean countOnly) {
    this(start, held, lastEpoch, countOnly, List.of());
  }

  /** Returns the range of a consumer that has no row after {@code start}. */
  public static StreamRange startAt(TruncationPoints start, long lastEpoch) {
    List<VnodeProgress> held = new ArrayList<>();
    for (long nextSequence : start.getNextSequencesList()) {
      held.add(
          new VnodeProgress(
              start.getVnodes().getStart() + held.size(), new Epoch(0), nextSequence));
    }
    return new StreamRange(start, held, lastEpoch, false);
  }

  /**
   * Throws {@link SinkTaskFailure} if the consumer is behind the start. The coordinator has not
   * recorded those commits yet, and reviews the next claim against them.
   */
  public void checkHeldRows() {
    for (int index = 0; index < held.size(); index++) {
      VnodeProgress progress = held.get(index);
      if (progress.nextSequence() < start.getNextSequences(index)) {
        throw SinkTaskFailure.createRetrying(
            "the sink has lost commits: vnode %d is at sequence %d; expected %d"
                .formatted(
                    progress.vnode(), progress.nextSequence(), start.getNextSequences(index)));
      }
    }
  }

  /** Returns a copy that delivers no rows. */
  public StreamRange withoutRows() {
    return new StreamRange(start, held, lastEpoch, true, endSequences);
  }
}
