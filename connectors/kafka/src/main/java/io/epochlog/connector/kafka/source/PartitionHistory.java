package io.epochlog.connector.kafka.source;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.epochlog.connector.kafka.format.FieldHistory;
import io.epochlog.connector.kafka.source.deadletter.PendingDeadLetters;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What a partition's saved records have shown, for the checks of later ones. Unless it is empty, it
 * is a prefix of the split's offset. Confined to the partition's reader.
 */
public final class PartitionHistory {
  public static final long NO_GAP = Long.MAX_VALUE;
  private static final byte FORMAT_VERSION = 4;
  private static final long NO_MOVED_KEY = -1;

  private final FieldHistory fields = new FieldHistory();
  private final long[] keySlots = new long[2 * RecordKeySample.SAVED_SLOT_COUNT];
  private boolean hasCoarseKey;
  private long gapOffset = NO_GAP;
  private int gapLossCount;
  private long watchEndMillis;
  private int hashMask;
  private boolean hasMixedPlacement;

  /** The {@link KafkaOptions#getPlanId} under which a key has moved. */
  private long movedKeyPlanId = NO_MOVED_KEY;

  private TriggeredWatch.@Nullable Trigger trigger;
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
      if (!input.isAtEnd()) {
        hashMask = input.readInt32();
        hasMixedPlacement = input.readBool();
        movedKeyPlanId = input.readSInt64();
      }
      for (int index = 0; index < keySlots.length && !input.isAtEnd(); index++) {
        keySlots[index] = input.readFixed64();
      }
      // An unused field.
      var _ = input.isAtEnd() ? 0 : input.readSInt64();
      if (!input.isAtEnd()) {
        trigger =
            new TriggeredWatch.Trigger(
                input.readInt64(), input.readInt64(), input.readSInt64(), input.readInt64());
      }
    } catch (IOException e) {
      throw new IllegalArgumentException(
          "a Kafka offset of format version " + FORMAT_VERSION + " is truncated", e);
    }
  }

  /** Returns the part of a split's offset that {@link PendingDeadLetters} has encoded. */
  public static ByteString removePrefix(ByteString offset) {
    return new PartitionHistory(offset).remainder;
  }

  /** Returns the split's offset, which contains {@code offset}. */
  ByteString addPrefix(ByteString offset) {
    boolean hasSuffix =
        trigger != null
            || Arrays.stream(keySlots).anyMatch(slot -> slot != 0)
            || hashMask != 0
            || hasMixedPlacement
            || movedKeyPlanId != NO_MOVED_KEY;
    if (fields.isEmpty()
        && !hasCoarseKey
        && gapOffset == NO_GAP
        && watchEndMillis == 0
        && !hasSuffix) {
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
      if (hasSuffix) {
        output.writeInt32NoTag(hashMask);
        output.writeBoolNoTag(hasMixedPlacement);
        output.writeSInt64NoTag(movedKeyPlanId);
        for (long slot : keySlots) {
          output.writeFixed64NoTag(slot);
        }
        output.writeSInt64NoTag(0);
      }
      if (trigger != null) {
        output.writeInt64NoTag(trigger.planId());
        output.writeInt64NoTag(trigger.offset());
        output.writeSInt64NoTag(trigger.timestampMillis());
        output.writeInt64NoTag(trigger.endMillis());
      }
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return encoded.toByteString();
  }

  FieldHistory getFields() {
    return fields;
  }

  /** Returns the slots that {@link RecordKeySample} changes in place. */
  long[] getKeySlots() {
    return keySlots;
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

  /** Returns the standard hashes that {@link PlacementCheck} expects to place each record, or 0. */
  int getHashMask() {
    return hashMask;
  }

  void setHashMask(int mask) {
    hashMask = mask;
  }

  /** Returns whether a record has failed to match those hashes although no key had moved. */
  boolean hasMixedPlacement() {
    return hasMixedPlacement;
  }

  void markMixedPlacement() {
    hasMixedPlacement = true;
  }

  /** Returns whether a {@link TriggeredWatch} has found a moved key since the last plan. */
  boolean hasMovedKey(KafkaOptions options) {
    return !options.stage().isOpen() && movedKeyPlanId == options.getPlanId();
  }

  void markMovedKey(KafkaOptions options) {
    movedKeyPlanId = options.getPlanId();
  }

  /** Returns the record that has started a watch since the last plan, unless that has finished. */
  TriggeredWatch.@Nullable Trigger getTrigger(KafkaOptions options) {
    return trigger != null && trigger.planId() == options.getPlanId() ? trigger : null;
  }

  void setTrigger(TriggeredWatch.@Nullable Trigger newTrigger) {
    trigger = newTrigger;
  }

  /** Returns whether there was a mark. */
  boolean clearMovedKey() {
    boolean wasMarked = movedKeyPlanId != NO_MOVED_KEY;
    movedKeyPlanId = NO_MOVED_KEY;
    return wasMarked;
  }
}
