package io.epochlog.connector.format;

import io.epochlog.connector.text.PayloadRun;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.row.RowBuilder;

/** Sets columns from the key or the value of a record. Not thread-safe. */
interface PayloadDecoder {
  /**
   * Decodes {@code data[start, end)} into {@code row}, which the caller ends. It keeps no reference
   * to {@code data}.
   *
   * @throws InputException if the bytes are malformed or do not fit the schema
   * @throws DecoderUnavailableException if that cannot be decided now
   */
  void decodePayload(RowBuilder row, byte[] data, int start, int end);

  /**
   * Writes the columns of the first values of {@code run} to the reserved rows of {@code output},
   * exactly as {@link #decodePayload} would, and ends the run after them. It throws nothing: a
   * value that is null, is invalid or is unusual in any way ends the run.
   */
  default void decodeRun(PayloadRun run, RowBatch output) {
    run.endRun(0);
  }

  /** Returns whether {@code data[start, end)} is the format's encoding of null. */
  default boolean isNull(byte[] data, int start, int end) {
    return false;
  }

  /** Returns whether {@code data[start, end)} shows that Kafka Connect has written it. */
  default boolean isFromConnect(byte[] data, int start, int end) {
    return false;
  }

  /**
   * Returns what the schema of the change event in {@code data[start, end)} states, if it has one.
   */
  default NullToastFields getNullToastFields(byte[] data, int start, int end) {
    return NullToastFields.NONE;
  }
}
