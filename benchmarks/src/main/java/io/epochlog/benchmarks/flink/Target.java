package io.epochlog.benchmarks.flink;

import org.apache.flink.api.connector.sink2.Sink;

/** A store with three replicas on this machine, and the sink that writes to it. */
interface Target extends AutoCloseable {
  Sink<Payment> createSink();

  /** Returns the rows that a reader of committed data gets. */
  long countCommittedRows();

  @Override
  void close();
}
