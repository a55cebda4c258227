package io.epochlog.connector.flink;

/** The settings that the methods of {@link EpochlogSink} with the same names turn on. */
enum SinkFlag {
  PARTITIONED_INPUT,
  START_WITHOUT_STATE,
  DISCARD_PENDING_CHECKPOINT,
  DELETE_ON_UPDATE_TIMEOUT,
  UNCHECKED_KEY_SELECTOR,
  UNCHANGED_RECORD_TYPE
}
