package io.epochlog.coordinator.state;

import com.google.common.primitives.Longs;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.proto.VnodeCounts;
import java.util.Arrays;
import java.util.List;

/** For each vnode, the rows and stored bytes from the start of the log to some position. */
public final class VnodeCounters {
  private final long[] sequences;
  private final long[] storedBytes;
  private long totalRows;
  private long totalBytes;

  @StateMachineOnly
  public VnodeCounters(List<Long> sequences, List<Long> storedBytes) {
    this.sequences = Longs.toArray(sequences);
    this.storedBytes = Longs.toArray(storedBytes);
    totalRows = Arrays.stream(this.sequences).sum();
    totalBytes = Arrays.stream(this.storedBytes).sum();
  }

  /** Returns the sequence that follows the position in {@code vnode}. */
  public long getSequence(int vnode) {
    return sequences[vnode];
  }

  /** Returns the stored bytes of {@code vnode} up to the position. */
  public long getStoredBytes(int vnode) {
    return storedBytes[vnode];
  }

  /** Returns a view of the sequences of {@code range}. */
  public List<Long> getSequences(VnodeRange range) {
    return Longs.asList(sequences).subList(range.start(), range.end());
  }

  /** Returns a view of the stored bytes of {@code range}. */
  public List<Long> getStoredByteCounts(VnodeRange range) {
    return Longs.asList(storedBytes).subList(range.start(), range.end());
  }

  /** Returns the sum of the sequences. */
  public long getTotalRows() {
    return totalRows;
  }

  /** Returns the sum of the stored bytes. */
  public long getTotalBytes() {
    return totalBytes;
  }

  /** Advances by the rows of one segment. Index 0 of these counters is {@code firstVnode}. */
  @StateMachineOnly
  public void addCounts(VnodeCounts counts, int firstVnode) {
    for (int i = 0; i < counts.getVnodesCount(); i++) {
      int index = counts.getVnodes(i) - firstVnode;
      setPosition(
          index,
          sequences[index] + counts.getRowCounts(i),
          storedBytes[index] + counts.getStoredBytes(i));
    }
  }

  @StateMachineOnly
  public void setPosition(int vnode, long sequence, long bytes) {
    totalRows += sequence - sequences[vnode];
    totalBytes += bytes - storedBytes[vnode];
    sequences[vnode] = sequence;
    storedBytes[vnode] = bytes;
  }
}
