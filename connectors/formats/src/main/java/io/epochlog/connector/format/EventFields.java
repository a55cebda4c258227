package io.epochlog.connector.format;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The columns whose fields a change event's new row has, and the event's position in its source.
 *
 * @param lsn {@code source.lsn}, or null if the event has no such number
 * @param sourceMillis {@code source.ts_ms}, or null if the event has no such number
 * @param columns the column indexes, which must not be changed
 */
public record EventFields(
    int partition,
    long offset,
    @Nullable Long lsn,
    @Nullable Long sourceMillis,
    boolean isSnapshot,
    BitSet columns) {
  /** Finds evidence in the events that follow one that lacks a field. Thread-safe. */
  public interface LaterEvents {
    /**
     * Returns whether a later event {@linkplain EventFields#showsAddition shows the addition} of
     * {@code column}.
     *
     * @throws DecoderUnavailableException if that cannot be decided now
     */
    boolean isAddedAfter(EventFields event, int column);
  }

  /**
   * Returns whether this event shows that {@code column} was added after {@code earlier}, which
   * lacks it. A snapshot shows nothing about a streamed event, because it has generated columns.
   */
  public boolean showsAddition(EventFields earlier, int column) {
    return columns.get(column) && (!isSnapshot || earlier.isSnapshot) && isAfter(earlier);
  }

  private boolean isAfter(EventFields other) {
    if (lsn != null && other.lsn != null && !lsn.equals(other.lsn)) {
      return lsn > other.lsn;
    }
    return partition == other.partition
        ? offset > other.offset
        : sourceMillis != null && other.sourceMillis != null && sourceMillis > other.sourceMillis;
  }
}
