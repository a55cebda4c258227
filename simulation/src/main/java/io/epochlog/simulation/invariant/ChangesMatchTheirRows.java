package io.epochlog.simulation.invariant;

import com.google.common.collect.Iterables;
import io.epochlog.client.connector.ProgressUpdate;
import io.epochlog.core.row.Operation;
import io.epochlog.simulation.model.Coverage;
import io.epochlog.simulation.model.SavedRows;
import io.epochlog.simulation.model.SimulatedQuery;
import io.epochlog.simulation.model.SimulatedSink;
import io.epochlog.simulation.model.SinkChange;
import io.epochlog.simulation.model.SourceRow;
import io.epochlog.simulation.model.World;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The changes of a transaction are the sums of exactly the rows that its progress covers. */
public final class ChangesMatchTheirRows extends Invariant {
  /** Creates the invariant. */
  public ChangesMatchTheirRows(World world) {
    super(world);
  }

  @Override
  public void observeChanges(
      SimulatedSink sink, List<SinkChange> changes, List<ProgressUpdate> updates) {
    List<SinkChange> expected = new ArrayList<>();
    updates.forEach(update -> expected.addAll(combineRows(sink, update)));
    if (sink.getQuery() == SimulatedQuery.GROUPED) {
      world.recordCoverage(Coverage.GROUPS_COMMITTED);
    }
    require(
        changes.equals(expected),
        "%s got %d changes that are not the %d of %s",
        sink.getName(),
        changes.size(),
        expected.size(),
        updates);
  }

  private Collection<SinkChange> combineRows(SimulatedSink sink, ProgressUpdate update) {
    SavedRows saved = sink.getJob().getSavedRows();
    Map<Long, SinkChange> changesByKey = new LinkedHashMap<>();
    for (SourceRow row : Iterables.filter(saved.listRows(update), sink.getQuery()::selectsRow)) {
      SavedRows.Position position = saved.getPosition(row);
      boolean subtracts =
          row.getOperation() == Operation.DELETE || row.getOperation() == Operation.UPDATE_BEFORE;
      long amount = subtracts ? -row.getAmount() : row.getAmount();
      SinkChange previous = changesByKey.remove(row.getKey());
      if (previous != null && previous.lastPosition().epoch() < position.epoch()) {
        world.recordCoverage(Coverage.CHANGE_COMBINED_SEVERAL_EPOCHS);
      }
      changesByKey.put(
          row.getKey(),
          new SinkChange(
              row.vnode(),
              row.getKey(),
              amount + (previous == null ? 0 : previous.amount()),
              position));
    }
    return changesByKey.values();
  }
}
