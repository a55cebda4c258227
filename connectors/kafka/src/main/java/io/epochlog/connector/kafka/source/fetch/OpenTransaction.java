package io.epochlog.connector.kafka.source.fetch;

/**
 * Records of one producer epoch in a partition, whose marker has not been fetched.
 *
 * @param nextEpochOffset where the producer has begun a later epoch without that marker, or -1
 */
public record OpenTransaction(
    long producerId, int producerEpoch, long firstOffset, long nextEpochOffset) {
  /** Returns whether the marker is known to be omitted. */
  public boolean lacksMarker() {
    return nextEpochOffset >= 0;
  }
}
