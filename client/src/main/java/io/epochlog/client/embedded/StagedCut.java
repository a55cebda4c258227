package io.epochlog.client.embedded;

import com.google.common.primitives.Bytes;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.StagedCutMessage;
import java.io.ByteArrayInputStream;
import java.io.IOException;

/**
 * Names all rows that one writer had written when it staged a segment. Those rows are durable, and
 * no sink sees them until a {@link Checkpoint} with this segment, or a later one of the writer, is
 * committed.
 */
public final class StagedCut {
  private static final int FORMAT_VERSION = 1;

  final StagedCutMessage message;

  /**
   * Wraps the protocol message. Applications get their segments from {@link LogWriter#stageCut}.
   */
  public StagedCut(StagedCutMessage message) {
    this.message = message;
  }

  /** Parses the result of {@link #toBytes}. */
  public static StagedCut fromBytes(byte[] bytes) throws IOException {
    ByteArrayInputStream input = new ByteArrayInputStream(bytes);
    int version = input.read();
    if (version != FORMAT_VERSION) {
      throw new IOException(
          "the staged segment has format version %d; expected %d. Upgrade all processes of the application together"
              .formatted(version, FORMAT_VERSION));
    }
    return new StagedCut(StagedCutMessage.parseFrom(input));
  }

  /** Serializes this segment, for the process that assembles the checkpoint. */
  public byte[] toBytes() {
    return Bytes.concat(new byte[] {FORMAT_VERSION}, message.toByteArray());
  }

  /** Returns the vnodes of the writer. */
  public VnodeRange getVnodes() {
    return VnodeRanges.fromMessage(message.getVnodes());
  }

  @Override
  public String toString() {
    return "segment %d of attempt %d for vnodes %s"
        .formatted(message.getSegmentNumber(), message.getWriter().getGeneration(), getVnodes());
  }
}
