package io.epochlog.coordinator.state;

import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.SplitOffset;
import io.epochlog.rpc.proto.SplitState;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A source's splits, each bound for good to one of a fixed number of equal vnode ranges. */
public final class SplitTable {
  private final Map<String, SplitState> splits = new LinkedHashMap<>();
  private final VnodeRange allVnodes;
  private final int rangeCount;

  SplitTable(VnodeRange allVnodes, int rangeCount, List<SplitState> stored) {
    this.allVnodes = allVnodes;
    this.rangeCount = rangeCount;
    stored.forEach(split -> splits.put(split.getSplitId(), split));
  }

  public int getRangeCount() {
    return rangeCount;
  }

  /** Returns a view of the splits, in the order in which they were added. */
  public Collection<SplitState> getSplits() {
    return Collections.unmodifiableCollection(splits.values());
  }

  /** Returns the split named {@code id}, if there is one. */
  public @Nullable SplitState findSplit(String id) {
    return splits.get(id);
  }

  void addSplits(List<String> ids) {
    for (String id : ids) {
      VnodeRange range = allVnodes.getPart(splits.size() % rangeCount, rangeCount);
      splits.putIfAbsent(
          id,
          SplitState.newBuilder().setSplitId(id).setVnodes(VnodeRanges.toMessage(range)).build());
    }
  }

  void setOffset(SplitOffset offset) {
    splits.computeIfPresent(
        offset.getSplitId(), (_, split) -> split.toBuilder().setOffset(offset.getOffset()).build());
  }
}
