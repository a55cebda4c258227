package io.epochlog.coordinator.state;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.OffsetList;
import io.epochlog.rpc.proto.SplitState;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** A source's splits, each bound for good to one of a fixed number of equal vnode ranges. */
public final class SplitTable {
  private final Set<String> ids = new LinkedHashSet<>();

  /** Overwritten in place, so that a checkpoint leaves the collector nothing to copy. */
  private final List<byte[]> offsets = new ArrayList<>();

  private final VnodeRange allVnodes;
  private final int rangeCount;
  private long contentBytes;

  SplitTable(VnodeRange allVnodes, int rangeCount, List<SplitState> stored) {
    this.allVnodes = allVnodes;
    this.rangeCount = rangeCount;
    for (SplitState split : stored) {
      ids.add(split.getSplitId());
      offsets.add(split.getOffset().toByteArray());
      contentBytes += split.getSplitId().length() + split.getOffset().size();
    }
  }

  public int getRangeCount() {
    return rangeCount;
  }

  public int getSplitCount() {
    return offsets.size();
  }

  /** Returns a copy of the splits, in the order in which they were added. */
  public List<SplitState> getSplits() {
    List<SplitState> splits = new ArrayList<>();
    for (String id : ids) {
      int index = splits.size();
      splits.add(
          SplitState.newBuilder()
              .setSplitId(id)
              .setSplitIndex(index)
              .setVnodes(VnodeRanges.toMessage(getVnodes(index)))
              .setOffset(ByteString.copyFrom(offsets.get(index)))
              .build());
    }
    return splits;
  }

  @StateMachineOnly
  public ByteString computeOffsetsDigest() {
    Hasher hasher = Hashing.sha256().newHasher();
    offsets.forEach(offset -> hasher.putInt(offset.length).putBytes(offset));
    return ByteString.copyFrom(hasher.hash().asBytes());
  }

  /** Returns whether a split is named {@code id}. */
  public boolean containsSplit(String id) {
    return ids.contains(id);
  }

  /** Returns the length of all ids and offsets. */
  long getContentBytes() {
    return contentBytes;
  }

  VnodeRange getVnodes(int splitIndex) {
    return allVnodes.getPart(splitIndex % rangeCount, rangeCount);
  }

  @StateMachineOnly
  public void addSplits(List<String> newIds) {
    for (String id : newIds) {
      if (ids.add(id)) {
        offsets.add(new byte[0]);
        contentBytes += id.length();
      }
    }
  }

  void setOffsets(OffsetList changed) {
    ByteBuffer data = changed.getData().asReadOnlyByteBuffer();
    for (int i = 0; i < changed.getSplitIndexesCount(); i++) {
      int splitIndex = changed.getSplitIndexes(i);
      if (offsets.get(splitIndex).length != changed.getLengths(i)) {
        contentBytes += changed.getLengths(i) - offsets.get(splitIndex).length;
        offsets.set(splitIndex, new byte[changed.getLengths(i)]);
      }
      data.get(offsets.get(splitIndex));
    }
  }
}
