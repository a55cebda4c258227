package io.epochlog.cli.verify;

import io.epochlog.connector.generator.RowGenerator;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableName;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.row.RowBuilder;
import io.epochlog.core.schema.Column;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/**
 * Compares one PostgreSQL shard with regenerated rows, in one scan without a sort, for tables that
 * are too large for {@link TableChecker}. The identity column {@code _position} gives the order of
 * insertion. It reads with binary COPY, and supports neither decimal nor JSON columns.
 *
 * <p>To free disk space it renames the table to {@code TABLE_rotated}, checks that, and drops it in
 * the transaction that records each vnode's next sequence in {@code TABLE_verified}.
 */
final class ShardChecker {
  private final Connection connection;
  private final TableName table;
  private final TableName rotatedTable;
  private final TableName verifiedTable;
  private final RowGenerator generator;
  private final VnodeRange vnodes;
  private final VnodeOrder[] orders;
  private final RowBatch actualRows;
  private final RowBatch expectedRows;
  private final List<String> problems = new ArrayList<>();

  ShardChecker(Connection connection, String tableName, RowGenerator generator, VnodeRange vnodes) {
    this.connection = connection;
    this.generator = generator;
    this.vnodes = vnodes;
    table = TableName.parse(tableName);
    rotatedTable = new TableName(table.schema(), table.name() + "_rotated");
    verifiedTable = new TableName(table.schema(), table.name() + "_verified");
    orders = new VnodeOrder[vnodes.getSize()];
    actualRows = new RowBatch(generator.getSchema());
    expectedRows = new RowBatch(generator.getSchema());
  }

  /** Checks the rows committed so far, and drops them if they are correct. */
  CheckResult checkAndDropRows() throws SQLException {
    loadProgress();
    if (!hasRotatedTable()) {
      Statements.executeSql(
          connection,
          "ALTER TABLE %1$s RENAME TO %2$s; CREATE TABLE %1$s (LIKE %3$s INCLUDING ALL)"
              .formatted(table, TableName.quoteIdentifier(rotatedTable.name()), rotatedTable));
    }
    connection.commit();
    dropRotatedTableIfCorrect();
    return createResult();
  }

  /** Checks that the shard holds, or held, exactly {@code savedRowCounts[vnode]} rows. */
  CheckResult checkAllRows(long[] savedRowCounts) throws SQLException {
    loadProgress();
    if (hasRotatedTable()) {
      dropRotatedTableIfCorrect();
      loadProgress();
    }
    scanTable(table);
    for (int vnode = vnodes.start(); vnode < vnodes.end(); vnode++) {
      long rowCount = getOrder(vnode).getNextSequence();
      if (rowCount != savedRowCounts[vnode]) {
        addProblem(vnode, "expected %d rows, found %d".formatted(savedRowCounts[vnode], rowCount));
      }
    }
    return createResult();
  }

  private CheckResult createResult() {
    return new CheckResult(
        Arrays.stream(orders).mapToLong(VnodeOrder::getNextSequence).sum(), problems);
  }

  private VnodeOrder getOrder(int vnode) {
    return orders[vnode - vnodes.start()];
  }

  private boolean hasRotatedTable() throws SQLException {
    return Statements.queryRows(
            connection,
            "SELECT to_regclass(?) IS NOT NULL",
            row -> row.getBoolean(1),
            rotatedTable.toString())
        .getFirst();
  }

  private void loadProgress() throws SQLException {
    connection.setAutoCommit(false);
    Statements.executeSql(
        connection,
        "CREATE TABLE IF NOT EXISTS %s (vnode integer, next_sequence bigint, epoch bigint)"
            .formatted(verifiedTable));
    for (int index = 0; index < orders.length; index++) {
      int vnode = vnodes.start() + index;
      orders[index] =
          Statements.queryRows(
                  connection,
                  "SELECT max(next_sequence), max(epoch) FROM %s WHERE vnode = ?"
                      .formatted(verifiedTable),
                  row ->
                      new VnodeOrder(
                          row.getLong(1), row.getLong(2), problem -> addProblem(vnode, problem)),
                  vnode)
              .getFirst();
    }
  }

  private void dropRotatedTableIfCorrect() throws SQLException {
    scanTable(rotatedTable);
    if (!problems.isEmpty()) {
      return;
    }
    try (PreparedStatement insert =
        connection.prepareStatement("INSERT INTO " + verifiedTable + " VALUES (?, ?, ?)")) {
      for (int vnode = vnodes.start(); vnode < vnodes.end(); vnode++) {
        VnodeOrder order = getOrder(vnode);
        Statements.bindParameters(insert, vnode, order.getNextSequence(), order.getLastEpoch());
        insert.addBatch();
      }
      insert.executeBatch();
    }
    Statements.executeSql(connection, "DROP TABLE " + rotatedTable);
    connection.commit();
  }

  private void scanTable(TableName scannedTable) throws SQLException {
    String columns =
        generator.getSchema().columns().stream()
            .map(column -> TableName.quoteIdentifier(column.name()))
            .collect(Collectors.joining(", "));
    int batchRowCount = DigestChecker.chooseBatchRowCount(generator);
    Statements.executeSql(connection, "SET synchronize_seqscans = off");
    CopyOut copy =
        connection
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyOut(
                "COPY %s (_vnode, _seq, _epoch, _position, %s) TO STDOUT (FORMAT binary)"
                    .formatted(scannedTable, columns));
    int headerBytes = CopyFields.HEADER_BYTES;
    for (byte[] message = copy.readFromCopy(); message != null; message = copy.readFromCopy()) {
      ByteBuffer row = ByteBuffer.wrap(message).position(headerBytes);
      headerBytes = 0;
      // The field count is -1 after the last row.
      if (row.getShort() > 0) {
        readRow(row);
      }
      if (actualRows.getRowCount() == batchRowCount) {
        compareRows();
      }
    }
    compareRows();
    Arrays.stream(orders).forEach(VnodeOrder::finishScan);
  }

  private void readRow(ByteBuffer row) {
    int vnode = Math.toIntExact(CopyFields.readInteger(row));
    long sequence = CopyFields.readInteger(row);
    long epoch = CopyFields.readInteger(row);
    long position = CopyFields.readInteger(row);
    if (!vnodes.contains(vnode) || sequence < 0) {
      addProblem(vnode, "sequence " + sequence + " does not belong in this shard");
      return;
    }
    getOrder(vnode).addRow(sequence, epoch, position);
    RowBuilder builder = actualRows.beginRow();
    List<Column> columns = generator.getSchema().columns();
    for (int index = 0; index < columns.size(); index++) {
      CopyFields.readValue(row, columns.get(index), builder, index);
    }
    builder.endRow(Operation.INSERT, vnode);
    actualRows.getSequences()[actualRows.getRowCount() - 1] = sequence;
  }

  private void compareRows() {
    expectedRows.clear();
    generator.appendExpectedRows(expectedRows, actualRows);
    for (int index = 0; index < generator.getSchema().getColumnCount(); index++) {
      ColumnVector expected = expectedRows.getColumn(index);
      ColumnVector actual = actualRows.getColumn(index);
      for (int row = 0; row < actualRows.getRowCount(); row++) {
        if (!hasEqualValue(expected, actual, row)) {
          addProblem(
              actualRows.getVnode(row),
              "sequence %d, column %s differs from the input"
                  .formatted(actualRows.getSequence(row), actual.getDefinition().name()));
        }
      }
    }
    actualRows.clear();
  }

  private static boolean hasEqualValue(ColumnVector expected, ColumnVector actual, int row) {
    if (expected.isNull(row) || actual.isNull(row)) {
      return expected.isNull(row) == actual.isNull(row);
    }
    for (int vectorIndex = 0; vectorIndex < expected.getLongVectorCount(); vectorIndex++) {
      if (expected.getLongVector(vectorIndex)[row] != actual.getLongVector(vectorIndex)[row]) {
        return false;
      }
    }
    return expected.getLongVectorCount() > 0
        || Arrays.equals(expected.getBytes(row), actual.getBytes(row));
  }

  private void addProblem(int vnode, String problem) {
    if (problems.size() < CheckResult.MAX_PROBLEM_COUNT) {
      problems.add("vnode " + vnode + ": " + problem);
    }
  }
}
