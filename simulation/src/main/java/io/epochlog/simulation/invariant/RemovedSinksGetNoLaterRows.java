package io.epochlog.simulation.invariant;

import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.simulation.model.SimulatedSink;
import io.epochlog.simulation.model.SourceRow;
import io.epochlog.simulation.model.World;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A sink commits no row that was saved after its removal, since a successor may write that too. */
public final class RemovedSinksGetNoLaterRows extends Invariant {
  private final Map<String, Long> lastEpochsBySinkId = new HashMap<>();

  /** Creates the invariant. */
  public RemovedSinksGetNoLaterRows(World world) {
    super(world);
  }

  @Override
  public void observeAppliedCommand(Command command) {
    for (LogState log : world.getMetadata().getLogs()) {
      for (SinkState sink : log.getSinks()) {
        lastEpochsBySinkId.put(sink.getId().toString(), log.getCommittedEpoch().value());
      }
    }
  }

  @Override
  public void observeBeforeSinkCommit(SimulatedSink sink, List<SourceRow> rows) {
    long lastEpoch = lastEpochsBySinkId.getOrDefault(sink.getId(), 0L);
    for (SourceRow row : rows) {
      long epoch = sink.getJob().getSavedRows().getPosition(row).epoch();
      require(
          epoch <= lastEpoch,
          "%s committed a row of epoch %d, and was removed at epoch %d",
          sink.getName(),
          epoch,
          lastEpoch);
    }
  }
}
