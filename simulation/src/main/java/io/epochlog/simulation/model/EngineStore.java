package io.epochlog.simulation.model;

import com.google.protobuf.ByteString;
import io.epochlog.client.embedded.Checkpoint;
import io.epochlog.rpc.proto.CheckpointId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What an outside engine keeps through its crashes: the checkpoints that it has completed. */
public final class EngineStore {
  /** A checkpoint of the log, and the source offsets that the engine stores with it. */
  public record Snapshot(Checkpoint checkpoint, Map<String, ByteString> offsets) {}

  private final SimulatedJob job;
  private final List<Snapshot> snapshots = new ArrayList<>();

  /** Starts with the checkpoint of the empty log. */
  public EngineStore(SimulatedJob job) {
    this.job = job;
    snapshots.add(
        new Snapshot(
            new Checkpoint(job.getLogId(), CheckpointId.getDefaultInstance()), new TreeMap<>()));
  }

  public Snapshot getLastSnapshot() {
    return snapshots.getLast();
  }

  /** Returns the completed checkpoint of {@code epoch}. */
  public Checkpoint getCheckpoint(long epoch) {
    return snapshots.get((int) epoch).checkpoint();
  }

  /** Completes the next checkpoint. From now on the sinks must get its rows. */
  public void addSnapshot(Snapshot snapshot) {
    List<SourceRow> newRows = new ArrayList<>();
    snapshot
        .offsets()
        .forEach(
            (splitId, offset) -> {
              int savedRowId =
                  SimulatedSource.parseOffset(
                      getLastSnapshot().offsets().getOrDefault(splitId, ByteString.EMPTY));
              for (int rowId = SimulatedSource.parseOffset(offset);
                  rowId > savedRowId;
                  rowId = newRows.getLast().previousId()) {
                newRows.add(job.getSource().getProducedRows().get(rowId));
              }
            });
    newRows.sort(Comparator.comparingInt(SourceRow::id));
    newRows.forEach(row -> job.getSavedRows().addRow(row, snapshot.checkpoint().getEpoch()));
    snapshots.add(snapshot);
  }
}
