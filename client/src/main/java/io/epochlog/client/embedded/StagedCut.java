package io.epochlog.client.embedded;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.StagedCutMessage;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;

/**
 * Names all rows that one writer had written when it staged a cut. Those rows are durable, and no
 * sink sees them until a {@link Checkpoint} with this cut, or a later one of the writer, is
 * committed.
 */
public final class StagedCut {
  private static final int FORMAT_VERSION = 1;

  /** Has {@link #unpairedRows} before the message, and is used only if they are not all zero. */
  private static final int FORMAT_VERSION_WITH_COUNTS = 3;

  final StagedCutMessage message;
  final UnpairedRowCounts unpairedRows;

  /** Wraps the protocol message. Applications get their cuts from {@link LogWriter#stageCut}. */
  public StagedCut(StagedCutMessage message) {
    this(message, UnpairedRowCounts.ZERO);
  }

  StagedCut(StagedCutMessage message, UnpairedRowCounts unpairedRows) {
    this.message = message;
    this.unpairedRows = unpairedRows;
  }

  /** Parses the result of {@link #toBytes}. */
  public static StagedCut fromBytes(byte[] bytes) throws IOException {
    DataInputStream input = new DataInputStream(new ByteArrayInputStream(bytes));
    UnpairedRowCounts unpairedRows =
        switch (input.read()) {
          case FORMAT_VERSION -> UnpairedRowCounts.ZERO;
          case FORMAT_VERSION_WITH_COUNTS -> UnpairedRowCounts.readFrom(input);
          default ->
              throw new IOException(
                  "the %d bytes are not a staged cut of format version %d or %d"
                      .formatted(bytes.length, FORMAT_VERSION, FORMAT_VERSION_WITH_COUNTS));
        };
    return new StagedCut(StagedCutMessage.parseFrom(input), unpairedRows);
  }

  /** Serializes this cut, for the process that assembles the checkpoint. */
  public byte[] toBytes() {
    ByteArrayDataOutput output = ByteStreams.newDataOutput();
    if (unpairedRows.equals(UnpairedRowCounts.ZERO)) {
      output.writeByte(FORMAT_VERSION);
    } else {
      output.writeByte(FORMAT_VERSION_WITH_COUNTS);
      unpairedRows.writeTo(output);
    }
    output.write(message.toByteArray());
    return output.toByteArray();
  }

  /** Returns the vnodes of the writer. */
  public VnodeRange getVnodes() {
    return VnodeRanges.fromMessage(message.getVnodes());
  }

  @Override
  public String toString() {
    return "cut %d of attempt %d for vnodes %s"
        .formatted(message.getSegmentNumber(), message.getWriter().getGeneration(), getVnodes());
  }
}
