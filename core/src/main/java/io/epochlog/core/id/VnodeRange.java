package io.epochlog.core.id;

/** The vnodes from {@code start}, inclusive, to {@code end}, exclusive. It may be empty. */
public record VnodeRange(int start, int end) {
  /** The largest vnode count of a log. */
  public static final int MAX_VNODE_COUNT = 32_768;

  /** Rejects a range that is reversed or outside the limits of a log. */
  public VnodeRange {
    if (start < 0 || end < start || end > MAX_VNODE_COUNT) {
      throw new IllegalArgumentException(
          "vnode range [" + start + ", " + end + ") is not within [0, " + MAX_VNODE_COUNT + ")");
    }
  }

  /** Returns the number of vnodes in this range. */
  public int getSize() {
    return end - start;
  }

  /** Returns whether this range has no vnode. */
  public boolean isEmpty() {
    return start == end;
  }

  /** Returns whether {@code vnode} is in this range. */
  public boolean contains(int vnode) {
    return vnode >= start && vnode < end;
  }

  /** Returns whether this range and {@code other} have a vnode in common. */
  public boolean overlaps(VnodeRange other) {
    return Math.max(start, other.start) < Math.min(end, other.end);
  }

  /** Returns part {@code index} of {@code partCount} adjacent parts of nearly equal size. */
  public VnodeRange getPart(int index, int partCount) {
    long size = getSize();
    return new VnodeRange(
        start + (int) (size * index / partCount), start + (int) (size * (index + 1) / partCount));
  }

  @Override
  public String toString() {
    return "[" + start + ", " + end + ")";
  }
}
