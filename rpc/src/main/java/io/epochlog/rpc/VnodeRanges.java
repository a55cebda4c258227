package io.epochlog.rpc;

import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.proto.VnodeRangeMessage;

/** Converts vnode ranges to and from their wire form. */
public final class VnodeRanges {
  private VnodeRanges() {}

  /** Returns the wire form of {@code range}. */
  public static VnodeRangeMessage toMessage(VnodeRange range) {
    return VnodeRangeMessage.newBuilder().setStart(range.start()).setEnd(range.end()).build();
  }

  /** Returns the range that {@code message} describes. */
  public static VnodeRange fromMessage(VnodeRangeMessage message) {
    return new VnodeRange(message.getStart(), message.getEnd());
  }
}
