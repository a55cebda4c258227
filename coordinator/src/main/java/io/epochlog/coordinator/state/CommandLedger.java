package io.epochlog.coordinator.state;

import static io.epochlog.coordinator.state.Refusals.require;

import com.google.common.collect.EvictingQueue;
import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.SnapshotHeader;
import io.epochlog.rpc.CommandSender;
import io.epochlog.rpc.proto.ChangeJobRequest;
import io.epochlog.rpc.proto.CommandIdentity;
import io.epochlog.rpc.proto.ErrorCode;
import java.util.Queue;

/**
 * Orders the administrative commands, so that each takes effect at most once and none after a later
 * one. A command names the count that its sender has read. Whether it is applied or refused, it
 * raises the count, which fences its own copies and every command that is still in the network.
 *
 * <p>The count follows the commands' own numbers. A member whose snapshot was written by a release
 * without a ledger therefore agrees with the others again at the next command.
 */
public final class CommandLedger {
  private final Queue<Long> appliedIds = EvictingQueue.create(CommandSender.RECORDED_COMMAND_COUNT);
  private long commandCount;
  private long lastCatalogCommandNumber;

  CommandLedger(SnapshotHeader stored) {
    commandCount = stored.getCommandCount();
    lastCatalogCommandNumber = stored.getLastCatalogCommandNumber();
    appliedIds.addAll(stored.getAppliedCommandIdsList());
  }

  void writeTo(SnapshotHeader.Builder header) {
    header
        .setCommandCount(commandCount)
        .setLastCatalogCommandNumber(lastCatalogCommandNumber)
        .addAllAppliedCommandIds(appliedIds);
  }

  /** Returns the number of the latest command, which may be the one that is being applied. */
  public long getCommandCount() {
    return commandCount;
  }

  /**
   * Returns whether the command with {@code identity} has been applied, and throws if it no longer
   * can be. Both results are final, even if this state is outdated.
   */
  public boolean checkApplied(CommandIdentity identity) {
    if (appliedIds.contains(identity.getCommandId())) {
      return true;
    }
    require(
        !identity.hasObservedCommandCount() || identity.getObservedCommandCount() >= commandCount,
        ErrorCode.COMMAND_CONFLICT,
        "the cluster has had %d administrative commands; expected %d",
        commandCount,
        identity.getObservedCommandCount());
    return false;
  }

  /** Runs {@code transition}, unless {@code command} is a repeated or an outdated one. */
  void applyOnce(Command command, Runnable transition) {
    CommandIdentity identity = command.getIdentity();
    if (checkApplied(identity)) {
      return;
    }
    commandCount = Math.max(commandCount, identity.getObservedCommandCount()) + 1;
    ChangeJobRequest change = command.getChangeJob();
    require(
        !change.hasCheckedCommandCount()
            || change.getCheckedCommandCount() >= lastCatalogCommandNumber,
        ErrorCode.FENCED,
        "command %d has changed the job catalog, which was checked after command %d",
        lastCatalogCommandNumber,
        change.getCheckedCommandCount());
    transition.run();
    if (identity.getCommandId() != 0) {
      appliedIds.add(identity.getCommandId());
    }
    if (changesCatalog(command)) {
      lastCatalogCommandNumber = commandCount;
    }
  }

  private static boolean changesCatalog(Command command) {
    return switch (command.getBodyCase()) {
      case SUBMIT_JOB, ADD_SINK, REMOVE_SINK, DROP_JOB, CHANGE_JOB -> true;
      case UPDATE_JOB -> command.getUpdateJob().hasAddedColumn();
      case UPDATE_SINK -> command.getUpdateSink().hasSpec();
      default -> false;
    };
  }
}
