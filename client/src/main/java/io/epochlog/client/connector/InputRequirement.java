package io.epochlog.client.connector;

/** What a sink's table needs of the job's input in order to be right. */
public enum InputRequirement {
  /** All records of a key are in one split, so that the log keeps their order. */
  KEY_ORDER,
  /**
   * No key moves between splits, even at an order barrier. It follows from {@link #KEY_ORDER} for a
   * sharded or coordinated sink, which need not declare it.
   */
  FIXED_SPLIT_PER_KEY,

  /** No record that the input holds when the job starts, or gets later, is missed, as to append. */
  EVERY_RECORD,
  /** The latest record of each key is read, also if it is a delete, as to upsert. */
  LATEST_RECORD_PER_KEY,

  /**
   * The record with the highest version of each key is read, also if a lower version follows it. It
   * follows from the option {@code version_column}, so a sink need not declare it.
   */
  HIGHEST_VERSION_PER_KEY,
  /** No record has been replaced by a later one, even before the job started, as to add up. */
  COMPLETE_HISTORY
}
