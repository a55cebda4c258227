package io.epochlog.worker.source;

import io.epochlog.client.connector.MemoryReservation;
import org.jspecify.annotations.Nullable;

/**
 * What an actor does on a thread before the next actor gets it, in this order.
 *
 * @param epoch every segment up to this one is ended
 * @param poll null for no poll
 */
record Turn(ScheduledActor actor, long epoch, @Nullable Poll poll, boolean flush) {
  /** What a poll reads, and what it has been granted. */
  record Poll(CreatedSource source, int maxRowCount, MemoryReservation memory) {}
}
