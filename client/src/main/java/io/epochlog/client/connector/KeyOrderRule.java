package io.epochlog.client.connector;

import java.util.List;

/**
 * Decides whether the log orders two rows of one key.
 *
 * @param barrierEpochs the job's order barriers. The sink commits all rows through such an epoch
 *     before any later row.
 * @param acceptedEpoch the last epoch that {@code sink accept-order} covers, or 0
 */
public record KeyOrderRule(
    String jobName, String sinkName, List<Long> barrierEpochs, long acceptedEpoch) {
  /** What a sink does with a row. */
  public enum Decision {
    APPLY,
    /** Apply the row, and record its key as moved. */
    APPLY_MOVED,
    /** Keep the stored row, and record its key as moved. */
    SKIP_MOVED
  }

  /** The epochs from {@code first} through {@code last}. */
  public record EpochRange(long first, long last) {
    /** Returns whether {@code epoch} is in this range. */
    public boolean contains(long epoch) {
      return epoch >= first && epoch <= last;
    }
  }

  /** Returns the epochs that no order barrier separates from {@code epoch}. */
  public EpochRange findUnorderedEpochs(long epoch) {
    long first = 1;
    long last = Long.MAX_VALUE;
    for (long barrierEpoch : barrierEpochs) {
      if (barrierEpoch < epoch) {
        first = Math.max(first, barrierEpoch + 1);
      } else {
        last = Math.min(last, barrierEpoch);
      }
    }
    return new EpochRange(first, last);
  }

  /** Returns whether two rows have one vnode, or an order barrier between them. */
  public boolean areOrdered(KeyPosition first, KeyPosition second) {
    return first.vnode() == second.vnode()
        || !findUnorderedEpochs(second.epoch()).contains(first.epoch());
  }

  /**
   * Decides on the row at {@code next}, whose key was last written by the row at {@code stored}.
   *
   * @throws SinkException of kind {@code REJECTED} if their order is unknown and not accepted
   */
  public Decision compareRows(KeyPosition stored, KeyPosition next) throws SinkException {
    if (areOrdered(stored, next)) {
      return Decision.APPLY;
    }
    if (Math.min(stored.epoch(), next.epoch()) > acceptedEpoch) {
      throw new SinkException(
          SinkException.Kind.REJECTED,
          ("a key has rows from two splits or writers (epoch %d of vnode %d, and epoch %d of vnode"
                  + " %d), so their order is unknown; keep each key in one split, and to let the"
                  + " later epoch win and list the affected keys, run: epochlog sink accept-order"
                  + " %s %s")
              .formatted(
                  stored.epoch(), stored.vnode(), next.epoch(), next.vnode(), jobName, sinkName),
          null);
    }
    boolean isLater =
        next.epoch() == stored.epoch()
            ? next.vnode() > stored.vnode()
            : next.epoch() > stored.epoch();
    return isLater ? Decision.APPLY_MOVED : Decision.SKIP_MOVED;
  }
}
