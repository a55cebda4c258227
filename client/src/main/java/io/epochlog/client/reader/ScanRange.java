package io.epochlog.client.reader;

/**
 * How much of the log a scan covers.
 *
 * @param lastEpoch the epoch after which the scan ends
 * @param countOnly whether the sink holds the rows already, so that only indexes are read
 */
record ScanRange(long lastEpoch, boolean countOnly) {
  static final ScanRange UNBOUNDED = new ScanRange(Long.MAX_VALUE, false);
}
