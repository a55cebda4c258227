package io.epochlog.testing;

import io.epochlog.client.connector.CoordinatedConnection;
import io.epochlog.client.connector.ProgressUpdate;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkConnection;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.TableProgress;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.row.RowBuilder;
import io.epochlog.core.schema.Schema;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Plays a reader: it numbers rows per vnode, and commits them with their progress. For a
 * coordinated sink it is the only sink task and the committer, and each claim restarts the
 * sequences.
 */
public final class SinkDriver implements AutoCloseable {
  private final SinkConnection connection;
  private final SinkClaim claim;
  private final Schema schema;

  // Indexed by vnode. Benchmarks time commitRows, so its bookkeeping is as cheap as a reader's.
  private final long[] committedSequences;
  private final long[] nextSequences;

  private final RowBatch rows;
  private long epoch = 1;
  private long committedRowCount;
  private TableProgress tableProgress = TableProgress.NONE;

  /** Creates an unopened connection to {@code sink}. */
  public SinkDriver(Sink sink, Schema schema, SinkClaim claim) {
    this(sink.createConnection(claim), schema, claim);
  }

  /** Drives {@code connection}, which is unopened and was created for {@code claim}. */
  public SinkDriver(SinkConnection connection, Schema schema, SinkClaim claim) {
    this.connection = connection;
    this.claim = claim;
    this.schema = schema;
    this.rows = new RowBatch(schema);
    committedSequences = new long[claim.vnodes().end()];
    nextSequences = new long[claim.vnodes().end()];
  }

  /** Returns the connection under test. */
  public SinkConnection getConnection() {
    return connection;
  }

  /** Claims from sequence 0, and resumes after the progress that the sink returns. */
  public List<VnodeProgress> claimVnodes() throws SinkException {
    return claimVnodesFrom(_ -> 0);
  }

  /** Is {@link #claimVnodes()} for a sink that starts at the given sequence of each vnode. */
  public List<VnodeProgress> claimVnodesFrom(IntToLongFunction startingSequences)
      throws SinkException {
    List<VnodeProgress> stored =
        connection.claimVnodes(
            IntStream.range(claim.vnodes().start(), claim.vnodes().end())
                .mapToObj(
                    vnode ->
                        new VnodeProgress(
                            vnode, new Epoch(0), startingSequences.applyAsLong(vnode)))
                .toList());
    for (VnodeProgress progress : stored) {
      committedSequences[progress.vnode()] = progress.nextSequence();
      nextSequences[progress.vnode()] = progress.nextSequence();
      epoch = Math.max(epoch, progress.epoch().value() + 1);
    }
    committedRowCount = stored.stream().mapToLong(VnodeProgress::nextSequence).sum();
    if (connection instanceof CoordinatedConnection table) {
      tableProgress = table.readProgress();
      committedRowCount = tableProgress.rowCount();
      epoch = tableProgress.epoch().value() + 1;
    }
    return stored;
  }

  /** Returns the rows of the claimed vnodes in the sink, as of the last claim or commit. */
  public long getCommittedRowCount() {
    return committedRowCount;
  }

  /** Returns the next sequence of {@code vnode}, as of the last claim or commit. */
  public long getCommittedSequence(int vnode) {
    return committedSequences[vnode];
  }

  /** Sets the epoch of the next batch. */
  public SinkDriver setEpoch(long nextEpoch) {
    epoch = nextEpoch;
    return this;
  }

  /** Adds an insert to the next batch. Values have the classes that a column vector returns. */
  public SinkDriver addRow(int vnode, @Nullable Object... values) {
    return addChange(Operation.INSERT, vnode, values);
  }

  /** Adds a row of any operation to the next batch. */
  public SinkDriver addChange(Operation operation, int vnode, @Nullable Object... values) {
    RowBuilder row = rows.beginRow();
    for (int column = 0; column < schema.getColumnCount(); column++) {
      switch (values[column]) {
        case null -> row.setNull(column);
        case Boolean value -> row.setBoolean(column, value);
        case Float value -> row.setFloat(column, value);
        case Double value -> row.setDouble(column, value);
        case BigDecimal value -> row.setDecimal(column, value);
        case Number value -> row.setLong(column, value.longValue());
        case byte[] value -> row.setBytes(column, value);
        case UUID value -> row.setUuid(column, value);
        case LocalDate value -> row.setDate(column, value);
        case Instant value -> row.setTimestamp(column, value);
        case Object value -> row.setString(column, value.toString());
      }
    }
    row.endRow(operation, vnode);
    rows.getSequences()[rows.getRowCount() - 1] = nextSequences[vnode]++;
    return this;
  }

  /** Writes the added rows as one batch. */
  public SinkDriver writeRows() throws SinkException {
    if (!rows.isEmpty()) {
      rows.setEpoch(new Epoch(epoch));
      connection.writeRows(rows);
      rows.clear();
    }
    return this;
  }

  /** Writes the added rows, and starts the next epoch in the same transaction. */
  public void startNextEpoch() throws SinkException {
    writeRows();
    epoch++;
  }

  /** Writes the added rows, commits, and starts the next epoch. */
  public void commitRows() throws SinkException {
    writeRows();
    List<ProgressUpdate> updates = new ArrayList<>();
    long rowCount = 0;
    for (int vnode = claim.vnodes().start(); vnode < nextSequences.length; vnode++) {
      if (nextSequences[vnode] > committedSequences[vnode]) {
        rowCount += nextSequences[vnode] - committedSequences[vnode];
        updates.add(
            new ProgressUpdate(
                committedSequences[vnode],
                new VnodeProgress(vnode, new Epoch(epoch), nextSequences[vnode])));
      }
    }
    connection.commitRows(updates);
    if (connection instanceof CoordinatedConnection table) {
      commitStagedRows(table, table.stageRows(), rowCount);
    }
    committedRowCount += rowCount;
    System.arraycopy(nextSequences, 0, committedSequences, 0, nextSequences.length);
    epoch++;
  }

  @Override
  public void close() {
    connection.close();
  }

  private void commitStagedRows(CoordinatedConnection table, byte[] description, long rowCount)
      throws SinkException {
    if (rowCount > 0) {
      TableProgress next = new TableProgress(new Epoch(epoch), committedRowCount + rowCount);
      table.commitStagedRows(tableProgress, next, List.of(description));
      tableProgress = next;
    }
  }
}
