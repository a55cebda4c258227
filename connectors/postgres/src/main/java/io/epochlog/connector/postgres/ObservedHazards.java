package io.epochlog.connector.postgres;

import java.util.concurrent.atomic.AtomicBoolean;

/**
 * What the successive connections of a lane have observed, and avoid from then on at a cost in
 * speed.
 *
 * @param hasReceivedMessages whether the server has sent messages during a COPY
 */
record ObservedHazards(
    TransactionLock transactionLock, ColumnAdder columnAdder, AtomicBoolean hasReceivedMessages) {
  ObservedHazards() {
    this(new TransactionLock(), new ColumnAdder(), new AtomicBoolean());
  }
}
