package io.epochlog.client.writer;

import com.google.protobuf.ByteString;
import io.epochlog.rpc.proto.OffsetList;
import java.util.List;

/** The position of the source's split at {@code splitIndex}. */
public record SplitOffset(int splitIndex, ByteString offset) {
  /** Returns {@code offsets} as they appear in a segment's report. */
  public static OffsetList packOffsets(List<SplitOffset> offsets) {
    OffsetList.Builder list = OffsetList.newBuilder();
    ByteString.Output data = ByteString.newOutput();
    for (SplitOffset split : offsets) {
      list.addSplitIndexes(split.splitIndex).addLengths(split.offset.size());
      data.write(split.offset.toByteArray(), 0, split.offset.size());
    }
    return list.setData(data.toByteString()).build();
  }
}
