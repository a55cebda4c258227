package io.epochlog.connector.postgres;

import io.epochlog.connector.postgres.table.ColumnAdder;
import io.epochlog.connector.postgres.table.TransactionLock;
import io.epochlog.connector.sql.dialect.StatementLimit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * What the successive connections of a sink task have observed, and avoid from then on at a cost in
 * speed.
 *
 * @param hasReceivedMessages whether the server has sent messages during a COPY
 * @param hasTimedOut whether a transaction has outlasted the option {@code timeout}
 * @param doublingCount see {@link ConnectionMonitor.Client}
 */
record ObservedHazards(
    TransactionLock transactionLock,
    ColumnAdder columnAdder,
    StatementLimit statementLimit,
    AtomicBoolean hasReceivedMessages,
    AtomicBoolean hasTimedOut,
    AtomicInteger doublingCount) {
  ObservedHazards() {
    this(
        new TransactionLock(),
        new ColumnAdder(),
        new StatementLimit(),
        new AtomicBoolean(),
        new AtomicBoolean(),
        new AtomicInteger());
  }
}
