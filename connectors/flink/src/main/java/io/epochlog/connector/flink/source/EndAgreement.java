package io.epochlog.connector.flink.source;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Ends all subtasks after the same epoch, because {@code job update} can give a finished job more
 * input while some still read. It needs no state, since a restore starts finished subtasks again.
 * Confined to the coordinator's thread.
 */
final class EndAgreement {
  private final int subtaskCount;
  private final BiConsumer<Integer, EndEvent> sender;
  private final Map<Integer, Long> proposedEpochsBySubtask = new HashMap<>();

  /** Each attempt gets it once, because an event for a finished task would fail the job. */
  private EndEvent.@Nullable Decision decision;

  EndAgreement(int subtaskCount, BiConsumer<Integer, EndEvent> sender) {
    this.subtaskCount = subtaskCount;
    this.sender = sender;
  }

  /** Precedes the first row of each attempt. */
  void startSubtask(int subtask) {
    if (decision != null) {
      sender.accept(subtask, decision);
    }
  }

  void resetSubtask(int subtask) {
    proposedEpochsBySubtask.remove(subtask);
  }

  void handleEvent(int subtask, EndEvent event) {
    if (decision != null) {
      return;
    }
    if (event instanceof EndEvent.Proposal proposal) {
      proposedEpochsBySubtask.put(subtask, proposal.epoch());
      if (Collections.frequency(proposedEpochsBySubtask.values(), proposal.epoch())
          == subtaskCount) {
        decision = new EndEvent.Decision(proposal.epoch());
        proposedEpochsBySubtask.keySet().forEach(this::startSubtask);
      }
    } else {
      proposedEpochsBySubtask.remove(subtask);
      sender.accept(subtask, new EndEvent.Continuation());
    }
  }
}
