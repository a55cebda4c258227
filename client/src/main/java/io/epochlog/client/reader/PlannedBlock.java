package io.epochlog.client.reader;

import io.epochlog.client.blob.FrameRange;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A block frame with rows that the sink does not hold yet. */
final class PlannedBlock implements DeliveryItem {
  final EpochPlan epochPlan;
  final CutPlan cut;
  final StoredBlob blob;
  final FrameRange range;

  /** A view of the fetched frame; null before it arrives and after it is delivered. */
  @Nullable ByteBuffer frame;

  PlannedBlock(EpochPlan epochPlan, CutPlan cut, StoredBlob blob, FrameRange range) {
    this.epochPlan = epochPlan;
    this.cut = cut;
    this.blob = blob;
    this.range = range;
  }

  @Override
  public String toString() {
    return "blob " + blob.getId() + ", offset " + range.offset() + ", epoch " + cut.epoch;
  }
}
