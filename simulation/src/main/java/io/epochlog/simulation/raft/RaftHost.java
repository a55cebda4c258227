package io.epochlog.simulation.raft;

import io.epochlog.core.id.NodeId;
import io.epochlog.simulation.model.Coverage;
import io.epochlog.simulation.model.Draws;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A coordinator's machine. */
final class RaftHost {
  static final Duration HEALTHY_WRITE_DELAY = Duration.ofMillis(2);

  final NodeId id;
  RaftDisk disk = new RaftDisk();
  Duration writeDelay = HEALTHY_WRITE_DELAY;

  private final RaftGroupModel group;
  private final List<RaftDisk> backups = new ArrayList<>(List.of(new RaftDisk()));
  private @Nullable MemberProcess process;
  private boolean rolledBack;

  RaftHost(RaftGroupModel group, NodeId id) {
    this.group = group;
    this.id = id;
  }

  /** Returns the current or last process. */
  MemberProcess getProcess() {
    return Objects.requireNonNull(process);
  }

  void startIfStopped() {
    if (process == null || process.isStopped()) {
      process = new MemberProcess(group, this);
    }
  }

  void takeBackup() {
    backups.add(disk.createCopy());
  }

  /** Ends the process, and replaces the disk with an empty one or with any backup. */
  void restoreBackup(Draws draws) {
    getProcess().node.close();
    disk = draws.drawElement(backups).createCopy();
    rolledBack = true;
  }

  /** Returns whether the member has not caught up since its disk was replaced. */
  boolean isRolledBack() {
    return rolledBack;
  }

  void recordCatchUp() {
    if (rolledBack) {
      group.world.recordCoverage(Coverage.ROLLED_BACK_MEMBER_CAUGHT_UP);
    }
    rolledBack = false;
  }
}
