package io.epochlog.system.faults;

import io.epochlog.rpc.tls.Role;

/** What can go wrong, and to which nodes. */
enum FaultKind {
  KILL(Target.ANY_NODE),
  FREEZE(Target.ANY_NODE),
  PARTITION(Target.ANY_NODE),
  PARTITION_INBOUND(Target.ANY_NODE),
  PARTITION_OUTBOUND(Target.ANY_NODE),
  PARTITION_RANDOM_LINKS(Target.NO_NODE),
  CLOCK_JUMP(Target.ANY_NODE),
  DISK_FULL(Target.NODE_WITH_DISK),
  DISK_SLOW(Target.NODE_WITH_DISK),
  FSYNC_FAILURE(Target.NODE_WITH_DISK),
  BLOB_WIPE(Target.BLOB_DISKS),
  BLOB_ROLLBACK(Target.BLOB_DISKS),
  BLOB_CORRUPTION(Target.BLOB_DISKS),
  COORDINATOR_WIPE(Target.COORDINATOR_DISK),
  COORDINATOR_ROLLBACK(Target.COORDINATOR_DISK),
  COORDINATOR_CORRUPTION(Target.COORDINATOR_DISK),
  KILL_ALL(Target.ALL_NODES),
  ROLLING_RESTART(Target.ALL_COORDINATORS),
  RESCALE(Target.NO_NODE),
  SINK_UPDATE(Target.NO_NODE),
  SINK_RESCALE(Target.NO_NODE),
  BACKLOG_CAP(Target.NO_NODE),
  DRAIN(Target.BLOB_NODE_OR_WORKER),
  SINK_REFUSAL(Target.SINK),
  SINK_HANG(Target.SINK),
  SINK_LOST_REPLIES(Target.SINK),
  SINK_HALF_OPEN(Target.SINK),
  SINK_CRASH(Target.SINK);

  /** The nodes that a fault takes. */
  enum Target {
    NO_NODE,
    ANY_NODE,
    NODE_WITH_DISK,
    BLOB_NODE_OR_WORKER,
    /** One or two blob nodes, which lose data. */
    BLOB_DISKS,
    /** The largest minority of the coordinators, which loses data. */
    COORDINATOR_DISK,
    ALL_COORDINATORS,
    ALL_NODES,
    SINK;

    boolean acceptsRole(Role role) {
      return switch (this) {
        case NO_NODE, SINK -> false;
        case ANY_NODE, ALL_NODES -> true;
        case NODE_WITH_DISK -> role != Role.WORKER;
        case BLOB_NODE_OR_WORKER -> role != Role.COORDINATOR;
        case BLOB_DISKS -> role == Role.BLOB;
        case COORDINATOR_DISK, ALL_COORDINATORS -> role == Role.COORDINATOR;
      };
    }

    boolean losesData() {
      return this == BLOB_DISKS || this == COORDINATOR_DISK;
    }
  }

  private final Target target;

  FaultKind(Target target) {
    this.target = target;
  }

  Target getTarget() {
    return target;
  }
}
