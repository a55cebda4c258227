package io.epochlog.connector.postgres;

import java.util.concurrent.atomic.AtomicBoolean;

/**
 * What the successive connections of a lane have observed, and avoid from then on at a cost in
 * speed.
 *
 * @param hasDeadlocked whether transactions have deadlocked on each other's keys
 * @param hasReceivedMessages whether the server has sent messages during a COPY
 */
record ObservedHazards(AtomicBoolean hasDeadlocked, AtomicBoolean hasReceivedMessages) {
  ObservedHazards() {
    this(new AtomicBoolean(), new AtomicBoolean());
  }
}
