package io.epochlog.connector.kafka.source.topic;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.epochlog.connector.format.FieldHistory;
import io.epochlog.connector.format.SnapshotVersions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a partition's saved records have shown, for the checks of later ones. Unless it is empty, it
 * is a prefix of the split's offset. Confined to the partition's reader.
 *
 * <p>Release 0.3.0 can read the prefix: its own fields keep their positions, with neutral values,
 * and it ignores those that follow.
 */
public final class PartitionHistory {
  /** The unconfirmed offset of a partition without such records. */
  public static final long ALL_CONFIRMED = Long.MAX_VALUE;

  /** Starts an offset with pending dead letters. The length of its position follows. */
  public static final byte DEAD_LETTERS_VERSION = 3;

  public static final int DEAD_LETTERS_HEADER_BYTES = 2;

  private static final byte FORMAT_VERSION = 4;

  /** The size of release 0.3.0's sample of record keys. */
  private static final int FORMER_SAMPLE_BYTES = 64;

  /** The integers that release 0.3.0 reads after that sample. */
  private static final int FORMER_INTEGER_COUNT = 5;

  /** Precedes the later fields of a partition without a claim. No job has its generation. */
  private static final PlacementClaim VOID_CLAIM =
      new PlacementClaim(-1, PlacementRules.ALL, /* isAgreed= */ false, /* isPartial= */ false);

  /** Precedes the later fields of a partition without a prefix. No job is without a topic. */
  private static final OrderedPrefix VOID_PREFIX = new OrderedPrefix(List.of(), List.of(), 0);

  private final FieldHistory fields = new FieldHistory();
  private int formerPartitionerMask;
  private boolean isBehind;
  private long endOffsetSum;
  private long unconfirmedOffset = ALL_CONFIRMED;
  private @Nullable PlacementClaim claim;
  private List<OpenTransaction> openTransactions = new ArrayList<>();
  private @Nullable OrderedPrefix orderedPrefix;
  private ByteString remainder;

  /** Reads the prefix of a split's offset, if it has one. */
  public PartitionHistory(ByteString offset) {
    remainder = offset;
    if (offset.isEmpty() || offset.byteAt(0) != FORMAT_VERSION) {
      return;
    }
    try {
      CodedInputStream input = offset.substring(1).newCodedInput();
      fields.readFields(input);
      skipIntegers(input, 4);
      remainder = input.readBytes();
      formerPartitionerMask = input.isAtEnd() ? 0 : input.readInt32();
      skipIntegers(input, 2);
      input.skipRawBytes(input.isAtEnd() ? 0 : FORMER_SAMPLE_BYTES);
      skipIntegers(input, FORMER_INTEGER_COUNT);
      isBehind = !input.isAtEnd() && input.readBool();
      claim = input.isAtEnd() ? null : PlacementClaim.readClaim(input);
      claim = VOID_CLAIM.equals(claim) ? null : claim;
      endOffsetSum = input.isAtEnd() ? 0 : input.readInt64();
      for (int count = input.isAtEnd() ? 0 : input.readInt32(); count > 0; count--) {
        openTransactions.add(
            new OpenTransaction(
                input.readInt64(),
                input.readInt32(),
                input.readInt32(),
                input.readInt64(),
                input.readSInt64()));
      }
      if (!input.isAtEnd()) {
        fields.getSnapshotVersions().readVersions(input);
      }
      orderedPrefix = input.isAtEnd() ? null : OrderedPrefix.readPrefix(input);
      orderedPrefix = VOID_PREFIX.equals(orderedPrefix) ? null : orderedPrefix;
      unconfirmedOffset = input.isAtEnd() ? ALL_CONFIRMED : input.readInt64();
    } catch (IOException e) {
      throw new IllegalArgumentException(
          "a Kafka offset of format version " + FORMAT_VERSION + " is truncated", e);
    }
  }

  /** Returns the part of a split's offset that is a {@link PartitionPosition}. */
  public static ByteString getPositionBytes(ByteString offset) {
    ByteString encoded = removePrefix(offset);
    return encoded.byteAt(0) == DEAD_LETTERS_VERSION
        ? encoded.substring(
            DEAD_LETTERS_HEADER_BYTES, DEAD_LETTERS_HEADER_BYTES + encoded.byteAt(1))
        : encoded;
  }

  /** Returns the part of a split's offset with its position and its pending dead letters. */
  public static ByteString removePrefix(ByteString offset) {
    return new PartitionHistory(offset).remainder;
  }

  /** Returns the split's offset, which contains {@code offset}. */
  public ByteString addPrefix(ByteString offset) {
    SnapshotVersions versions = fields.getSnapshotVersions();
    boolean isUnconfirmed = unconfirmedOffset != ALL_CONFIRMED;
    boolean hasExtension =
        !openTransactions.isEmpty()
            || !versions.isEmpty()
            || orderedPrefix != null
            || isUnconfirmed;
    boolean hasSuffix = isBehind || claim != null || hasExtension;
    if (fields.isEmpty() && !hasSuffix) {
      return offset;
    }
    ByteString.Output encoded = ByteString.newOutput();
    try {
      CodedOutputStream output = CodedOutputStream.newInstance(encoded, /* bufferSize= */ 256);
      output.writeRawByte(FORMAT_VERSION);
      fields.writeFields(output);
      writeIntegers(output, 0, Long.MAX_VALUE, 0, 0);
      output.writeBytesNoTag(offset);
      if (hasSuffix) {
        writeIntegers(
            output, claim != null && claim.isAgreed() ? claim.rules().partitionerMask() : 0, 0, 1);
        output.writeRawBytes(new byte[FORMER_SAMPLE_BYTES]);
        writeIntegers(output, 0, -1, 0, 0, 0);
        output.writeBoolNoTag(isBehind);
      }
      if (claim != null || hasExtension) {
        Objects.requireNonNullElse(claim, VOID_CLAIM).writeClaim(output);
        output.writeInt64NoTag(endOffsetSum);
      }
      if (hasExtension) {
        output.writeInt32NoTag(openTransactions.size());
        for (OpenTransaction open : openTransactions) {
          writeIntegers(
              output,
              open.producerId(),
              open.producerEpoch(),
              open.leaderEpoch(),
              open.firstOffset());
          output.writeSInt64NoTag(open.nextEpochOffset());
        }
        versions.writeVersions(output);
      }
      if (orderedPrefix != null || isUnconfirmed) {
        Objects.requireNonNullElse(orderedPrefix, VOID_PREFIX).writePrefix(output);
      }
      if (isUnconfirmed) {
        output.writeInt64NoTag(unconfirmedOffset);
      }
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return encoded.toByteString();
  }

  public FieldHistory getFields() {
    return fields;
  }

  /** Returns the partitioners that release 0.3.0 has found to place the records, or 0. */
  public int getFormerPartitionerMask() {
    return formerPartitionerMask;
  }

  public @Nullable PlacementClaim getClaim() {
    return claim;
  }

  public void setClaim(PlacementClaim newClaim) {
    claim = newClaim;
  }

  /**
   * Returns the transactions with saved or skipped records, or an omitted marker, and no known end.
   */
  public List<OpenTransaction> getOpenTransactions() {
    return List.copyOf(openTransactions);
  }

  /** Returns whether that changes the prefix. */
  public boolean setOpenTransactions(List<OpenTransaction> transactions) {
    boolean isChanged = !transactions.equals(openTransactions);
    openTransactions = transactions;
    return isChanged;
  }

  /** Returns whether unread records were known to exist while the topic had the job's count. */
  public boolean isBehind() {
    return isBehind;
  }

  public void setBehind(boolean behind) {
    isBehind = behind;
  }

  /**
   * Returns the sum of the topic's high watermarks after the last confirmed record was written, and
   * before any partition increase, or 0. It is saved only with a claim.
   */
  public long getEndOffsetSum() {
    return endOffsetSum;
  }

  public void setEndOffsetSum(long sum) {
    endOffsetSum = sum;
  }

  /**
   * Returns the offset from which the saved records may follow a partition increase, or {@link
   * #ALL_CONFIRMED}.
   */
  public long getUnconfirmedOffset() {
    return unconfirmedOffset;
  }

  /** Returns whether that changes the prefix. */
  public boolean setUnconfirmedOffset(long offset) {
    boolean isChanged = offset != unconfirmedOffset;
    unconfirmedOffset = offset;
    return isChanged;
  }

  /** One partition stores the prefix of all of the job's topics. */
  public @Nullable OrderedPrefix getOrderedPrefix() {
    return orderedPrefix;
  }

  public void setOrderedPrefix(OrderedPrefix proven) {
    orderedPrefix = proven;
  }

  private static void skipIntegers(CodedInputStream input, int count) throws IOException {
    for (int index = 0; index < count && !input.isAtEnd(); index++) {
      var _ = input.readInt64();
    }
  }

  private static void writeIntegers(CodedOutputStream output, long... values) throws IOException {
    for (long value : values) {
      output.writeInt64NoTag(value);
    }
  }
}
