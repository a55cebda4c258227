package io.epochlog.client.reader;

import java.util.ArrayList;
import java.util.List;

/** The cuts of one epoch and the blocks that a lane must fetch. In the queue it is the barrier. */
final class EpochPlan implements DeliveryItem {
  private static final int BYTES_PER_OBJECT = 128;

  final long epoch;
  final List<CutPlan> cuts = new ArrayList<>();
  final List<PlannedBlock> blocks = new ArrayList<>();

  // The counters belong to BlockPrefetcher.
  long blockBytes;
  int requestedBlockCount;
  int receivedBlockCount;

  EpochPlan(long epoch) {
    this.epoch = epoch;
  }

  long estimateMemoryBytes() {
    long entryCount = cuts.stream().mapToLong(cut -> cut.entryCount).sum();
    return entryCount * CutPlan.BYTES_PER_ENTRY
        + (1L + cuts.size() + blocks.size()) * BYTES_PER_OBJECT;
  }
}
