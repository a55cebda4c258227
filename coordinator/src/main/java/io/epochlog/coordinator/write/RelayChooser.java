package io.epochlog.coordinator.write;

import io.epochlog.coordinator.blobs.BlobNodeRegistry;
import io.epochlog.rpc.proto.Relay;

/** Divides the writers of a large job among blob nodes that merge their checkpoint reports. */
final class RelayChooser {
  private static final int GROUP_SIZE = Integer.getInteger("relay.size", 32);

  private RelayChooser() {}

  /** Returns the relay of the writer at {@code writerIndex}, with no address if it has none. */
  static Relay chooseRelay(BlobNodeRegistry blobNodes, int writerIndex, int writerCount) {
    int nodeCount = blobNodes.getPlaceableNodeCount();
    int relayCount = Math.min(nodeCount, Math.ceilDiv(writerCount, GROUP_SIZE));
    if (relayCount == 0) {
      return Relay.getDefaultInstance();
    }
    int relayIndex = writerIndex % relayCount;
    // Nodes with adjacent ids often share a machine.
    return Relay.newBuilder()
        .setAddress(blobNodes.getPlaceableAddress(relayIndex * nodeCount / relayCount))
        .setGroupSize(Math.ceilDiv(writerCount - relayIndex, relayCount))
        .build();
  }
}
