package io.epochlog.fake.write;

import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import io.epochlog.rpc.Schemas;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.PhaseKind;
import io.epochlog.rpc.proto.WriterAssignment;
import java.util.List;
import java.util.UUID;

/** Builds assignments with one split for each vnode. */
public final class WriterAssignments {
  /** The schema of every assignment: a key, and bytes that give a row its size. */
  public static final Schema SCHEMA =
      new Schema(
          List.of(
              new Column("id", ColumnType.parse("int64")),
              new Column("payload", ColumnType.parse("bytes"))),
          List.of("id"));

  public static final int VNODES_PER_ACTOR = 2;

  private WriterAssignments() {}

  /** Returns an assignment for a source of the type {@code scripted}, with sequences at 0. */
  public static WriterAssignment.Builder createAssignment(
      long generation, long firstEpoch, int actorCount) {
    VnodeRange vnodes = new VnodeRange(0, actorCount * VNODES_PER_ACTOR);
    WriterAssignment.Builder assignment =
        WriterAssignment.newBuilder()
            .setVnodes(VnodeRanges.toMessage(vnodes))
            .setFeatureLevel(FeatureLevel.LATEST.getNumber());
    assignment
        .getStartPhaseBuilder()
        .setLogId(new UUID(1, 1).toString())
        .setKind(PhaseKind.RECOVERY)
        .setGeneration(generation)
        .setEpoch(firstEpoch);
    assignment
        .getJobBuilder()
        .setName("events")
        .setVnodeCount(vnodes.getSize())
        .setCheckpointIntervalMs(1000)
        .setSchema(Schemas.toMessage(SCHEMA))
        .getSourceBuilder()
        .getConnectorBuilder()
        .setType("scripted");
    for (int actor = 0; actor < actorCount; actor++) {
      assignment
          .addActorsBuilder()
          .setActorId(actor)
          .setVnodes(VnodeRanges.toMessage(vnodes.getPart(actor, actorCount)));
    }
    for (int vnode = 0; vnode < vnodes.end(); vnode++) {
      assignment
          .addNextSequences(0)
          .addSplitsBuilder()
          .setSplitId("split-" + vnode)
          .setSplitIndex(vnode)
          .setVnodes(VnodeRanges.toMessage(new VnodeRange(vnode, vnode + 1)));
    }
    return assignment;
  }
}
