package io.epochlog.connector.kafka.source.topic;

/**
 * Records of one producer epoch in a partition, whose marker has not been fetched.
 *
 * @param leaderEpoch that of its first batch
 * @param nextEpochOffset that of a later transaction's batch that has come before that marker, or
 *     -1
 */
public record OpenTransaction(
    long producerId, int producerEpoch, int leaderEpoch, long firstOffset, long nextEpochOffset) {
  /** Returns whether the marker is known to be omitted. */
  public boolean lacksMarker() {
    return nextEpochOffset >= 0;
  }
}
