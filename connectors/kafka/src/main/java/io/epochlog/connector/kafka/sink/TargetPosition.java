package io.epochlog.connector.kafka.sink;

/**
 * An end offset in a partition of the target or the progress topic.
 *
 * @param leaderEpoch that of the leader which had the records below {@code offset}, or -1 if the
 *     brokers report none
 */
record TargetPosition(int leaderEpoch, long offset) {}
