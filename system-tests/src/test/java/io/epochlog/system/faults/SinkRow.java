package io.epochlog.system.faults;

/** A row of the sink's table: what the log added, what the source offered, and who wrote it. */
record SinkRow(
    int vnode,
    long sequence,
    long epoch,
    int split,
    long splitIndex,
    long attempt,
    long digest,
    String payload,
    long transactionId) {}
