package io.epochlog.simulation.model;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.TableProgress;
import io.epochlog.core.id.VnodeRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The store of a coordinated sink: staged files, and one progress under a compare-and-set. */
final class SimulatedTable {
  private final World world;
  private final SimulatedSink sink;
  private final List<List<SourceRow>> files = new ArrayList<>();

  private final Map<Long, Map<Integer, Long>> rowEndsByRowCount = new HashMap<>();
  private boolean marked;

  SimulatedTable(World world, SimulatedSink sink) {
    this.world = world;
    this.sink = sink;
  }

  void markTable() {
    marked = true;
  }

  boolean isMarked() {
    return marked;
  }

  TableProgress getProgress() {
    return sink.getReplicas().getPrimary().tableProgress;
  }

  /** Stores a file, and returns its description. */
  byte[] stageFile(List<SourceRow> rows) {
    files.add(rows);
    return Ints.toByteArray(files.size() - 1);
  }

  /** Returns false, and changes nothing, if the progress is not {@code expected}. */
  boolean commitFiles(
      SinkClaim committer, TableProgress expected, TableProgress next, List<byte[]> descriptions) {
    if (!getProgress().equals(expected)) {
      world.recordCoverage(Coverage.TABLE_COMMIT_FENCED);
      return false;
    }
    List<SourceRow> rows = mergeFiles(descriptions);
    if (!descriptions.isEmpty()
        && (rows.isEmpty() || next.rowCount() != expected.rowCount() + rows.size())) {
      world.recordViolation(
          "%s committed %d rows between %s and %s"
              .formatted(sink.getName(), rows.size(), expected, next));
    }
    SimulatedStore server = sink.getReplicas().getPrimary();
    sink.getReplicas().prepareChange(server, committer);
    server.tableProgress = next;
    if (descriptions.isEmpty()) {
      skipRows(server, next);
      return true;
    }
    VnodeRange allVnodes = new VnodeRange(0, sink.getJob().getVnodeCount());
    SinkClaim claim = new SinkClaim(committer.sinkId(), committer.generation(), 0, allVnodes);
    sink.addRows(server, claim, rows, next.epoch());
    rowEndsByRowCount.put(next.rowCount(), new HashMap<>(server.rowEndsByVnode));
    return true;
  }

  /** An accepted gap ends exactly where an earlier commit did. */
  private void skipRows(SimulatedStore server, TableProgress end) {
    world.recordCoverage(Coverage.SINK_GAP_SKIPPED);
    Map<Integer, Long> rowEnds = rowEndsByRowCount.get(end.rowCount());
    if (rowEnds == null || !sink.getReplicas().mayHaveGap()) {
      world.recordViolation("%s skipped the rows up to %s".formatted(sink.getName(), end));
    } else {
      rowEnds.forEach((vnode, sequence) -> sink.setRowEnd(server, vnode, sequence));
    }
  }

  /** Interleaves the files by epoch, and keeps the order within each. */
  private List<SourceRow> mergeFiles(List<byte[]> descriptions) {
    SavedRows saved = sink.getJob().getSavedRows();
    return ImmutableList.copyOf(
        Iterables.mergeSorted(
            descriptions.stream().map(bytes -> files.get(Ints.fromByteArray(bytes))).toList(),
            Comparator.comparingLong(row -> saved.getPosition(row).epoch())));
  }
}
