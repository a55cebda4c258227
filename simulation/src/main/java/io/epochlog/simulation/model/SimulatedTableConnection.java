package io.epochlog.simulation.model;

import io.epochlog.client.connector.CoordinatedConnection;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.TableProgress;
import io.epochlog.core.row.RowBatch;
import java.util.List;

/** A connection to a {@link SimulatedTable}, with the faults of {@code connection}. */
record SimulatedTableConnection(
    World world, SimulatedSink sink, SinkClaim claim, SimulatedConnection connection)
    implements CoordinatedConnection {

  @Override
  public void markTable() throws SinkException {
    connection.injectCallFaults();
    sink.getTable().markTable();
  }

  @Override
  public boolean isTableMarked() {
    return sink.getTable().isMarked();
  }

  @Override
  public TableProgress readProgress() throws SinkException {
    connection.injectCallFaults();
    return sink.getTable().getProgress();
  }

  @Override
  public void writeRows(RowBatch rows) throws SinkException {
    connection.writeRows(rows);
  }

  @Override
  public byte[] stageRows() throws SinkException {
    connection.injectCallFaults();
    return sink.getTable().stageFile(connection.takeWrittenRows());
  }

  /** A late commit is not ordered before a later read of the progress. */
  @Override
  public void commitStagedRows(
      TableProgress expected, TableProgress next, List<byte[]> descriptions) throws SinkException {
    connection.injectCallFaults();
    connection.runCommit(
        () -> sink.getTable().commitFiles(claim, expected, next, descriptions),
        () ->
            world
                .getCluster()
                .schedule(
                    world.getDraws().drawMillis(1, 4000),
                    () -> sink.getTable().commitFiles(claim, expected, next, descriptions)));
  }

  @Override
  public void abort() {
    connection.abort();
  }

  @Override
  public void close() {
    connection.close();
  }
}
