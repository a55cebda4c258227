package io.epochlog.connector.kafka;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.epochlog.connector.kafka.format.FieldHistory;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * What a partition's saved records have shown, for the checks of later ones. Unless it is empty, it
 * is a prefix of the split's offset. Confined to the partition's reader.
 */
final class PartitionHistory {
  static final long NO_GAP = Long.MAX_VALUE;
  private static final byte FORMAT_VERSION = 4;

  private final FieldHistory fields = new FieldHistory();
  private boolean hasCoarseKey;
  private long gapOffset = NO_GAP;
  private int gapLossCount;
  private long watchEndMillis;
  private ByteString remainder;

  /** Reads the prefix of a split's offset, if it has one. */
  PartitionHistory(ByteString offset) {
    remainder = offset;
    if (offset.isEmpty() || offset.byteAt(0) != FORMAT_VERSION) {
      return;
    }
    try {
      CodedInputStream input = offset.substring(1).newCodedInput();
      fields.readFields(input);
      hasCoarseKey = input.readBool();
      gapOffset = input.readInt64();
      gapLossCount = input.readInt32();
      watchEndMillis = input.readInt64();
      remainder = input.readBytes();
    } catch (IOException e) {
      throw new IllegalArgumentException(
          "a Kafka offset of format version " + FORMAT_VERSION + " is truncated", e);
    }
  }

  /** Returns the part of a split's offset that {@link PendingLetters} has encoded. */
  static ByteString removePrefix(ByteString offset) {
    return new PartitionHistory(offset).remainder;
  }

  /** Returns the split's offset, which ends with {@code offset}. */
  ByteString addPrefix(ByteString offset) {
    if (fields.isEmpty() && !hasCoarseKey && gapOffset == NO_GAP && watchEndMillis == 0) {
      return offset;
    }
    ByteString.Output encoded = ByteString.newOutput();
    try {
      CodedOutputStream output = CodedOutputStream.newInstance(encoded, /* bufferSize= */ 128);
      output.writeRawByte(FORMAT_VERSION);
      fields.writeFields(output);
      output.writeBoolNoTag(hasCoarseKey);
      output.writeInt64NoTag(gapOffset);
      output.writeInt32NoTag(gapLossCount);
      output.writeInt64NoTag(watchEndMillis);
      output.writeBytesNoTag(offset);
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return encoded.toByteString();
  }

  FieldHistory getFields() {
    return fields;
  }

  /** Returns whether one record key has had several values of the schema's key. */
  boolean hasCoarseKey() {
    return hasCoarseKey;
  }

  void markCoarseKey() {
    hasCoarseKey = true;
  }

  /**
   * Returns the first offset that compaction removed after the submission and after the accepted
   * loss {@code lossCount}, or {@link #NO_GAP}.
   */
  long getGapOffset(int lossCount) {
    return lossCount == gapLossCount ? gapOffset : NO_GAP;
  }

  void addGap(long offset, int lossCount) {
    gapOffset = Math.min(getGapOffset(lossCount), offset);
    gapLossCount = lossCount;
  }

  /** Returns the end time of the last {@link KeyMoveWatch} that has ended, or 0. */
  long getWatchEndMillis() {
    return watchEndMillis;
  }

  void setWatchEndMillis(long endMillis) {
    watchEndMillis = endMillis;
  }
}
