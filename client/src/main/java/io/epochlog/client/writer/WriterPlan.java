package io.epochlog.client.writer;

import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.LogId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.schema.Schema;
import io.epochlog.rpc.Schemas;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.Actor;
import io.epochlog.rpc.proto.BlobPlacement;
import io.epochlog.rpc.proto.PhaseId;
import io.epochlog.rpc.proto.WriterAssignment;
import java.util.List;

/**
 * What one writer writes in one generation.
 *
 * @param vnodes the union of the actors' adjacent ranges
 * @param nextSequences each vnode's next sequence in the log, indexed by vnode - vnodes.start(). If
 *     it is empty, sequences count from the start of the generation.
 * @param firstBlobs empty blobs that the coordinator has already recorded for this writer
 */
public record WriterPlan(
    LogId logId,
    Generation generation,
    Schema schema,
    VnodeRange vnodes,
    List<Actor> actors,
    long firstSegmentNumber,
    List<Long> nextSequences,
    List<BlobPlacement> firstBlobs,
    FeatureLevel featureLevel) {
  /** Rejects sequences that do not match the range. */
  public WriterPlan {
    if (!nextSequences.isEmpty() && nextSequences.size() != vnodes.getSize()) {
      throw new IllegalArgumentException(
          "nextSequences has %d entries; expected 0 or one for each vnode of %s"
              .formatted(nextSequences.size(), vnodes));
    }
  }

  /** Returns the plan of a worker's writer. */
  public static WriterPlan fromAssignment(WriterAssignment assignment) {
    PhaseId phase = assignment.getStartPhase();
    return new WriterPlan(
        LogId.parse(phase.getLogId()),
        new Generation(phase.getGeneration()),
        Schemas.fromMessage(assignment.getJob().getSchema()),
        VnodeRanges.fromMessage(assignment.getVnodes()),
        assignment.getActorsList(),
        phase.getEpoch(),
        assignment.getNextSequencesList(),
        List.of(),
        FeatureLevel.fromNumber(assignment.getFeatureLevel()));
  }
}
