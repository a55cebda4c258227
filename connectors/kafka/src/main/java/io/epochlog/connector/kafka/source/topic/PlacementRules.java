package io.epochlog.connector.kafka.source.topic;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.epochlog.connector.format.KeyLayout;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A set of rules, each a function from the schema's key to a partition. If one rule places every
 * record of a topic, no key is in two partitions.
 *
 * @param partitionerMask a bit for each {@link Partitioner}, which hashes a record key of {@code
 *     layout}
 * @param layout null for every layout
 * @param moduloMask a bit for each integer key column whose value, modulo the partition count, is
 *     the partition
 */
public record PlacementRules(int partitionerMask, @Nullable KeyLayout layout, long moduloMask) {
  /** The rules that place a partition without records. */
  public static final PlacementRules ALL =
      new PlacementRules((1 << Partitioner.values().length) - 1, null, -1);

  public static final PlacementRules NONE = new PlacementRules(0, null, 0);

  static PlacementRules readRules(CodedInputStream input) throws IOException {
    int partitionerMask = input.readInt32();
    long moduloMask = input.readSInt64();
    List<Long> masks = new ArrayList<>();
    for (int count = input.readInt32(); count > 0; count--) {
      masks.add(input.readInt64());
    }
    return new PlacementRules(
        partitionerMask,
        masks.isEmpty() ? null : new KeyLayout(input.readFixed64(), masks),
        moduloMask);
  }

  void writeRules(CodedOutputStream output) throws IOException {
    output.writeInt32NoTag(partitionerMask);
    output.writeSInt64NoTag(moduloMask);
    output.writeInt32NoTag(layout == null ? 0 : layout.encodingMasks().size());
    if (layout != null) {
      for (long mask : layout.encodingMasks()) {
        output.writeInt64NoTag(mask);
      }
      output.writeFixed64NoTag(layout.fingerprint());
    }
  }

  public boolean isEmpty() {
    return partitionerMask == 0 && moduloMask == 0;
  }

  /** Returns the rules that are in both sets. */
  public PlacementRules intersectWith(PlacementRules other) {
    int mask = partitionerMask & other.partitionerMask;
    KeyLayout common = layout == null ? other.layout : layout;
    if (layout != null && other.layout != null) {
      common = layout.intersectWith(other.layout);
      mask = common == null ? 0 : mask;
    }
    return new PlacementRules(mask, mask == 0 ? null : common, moduloMask & other.moduloMask);
  }
}
