package io.epochlog.connector.sql.sink;

import static java.util.Objects.requireNonNull;

import io.epochlog.client.connector.KeyOrderRule;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.ownership.OwnershipChecks;
import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.SinkTables;
import io.epochlog.connector.sql.SqlSinkOptions;
import io.epochlog.connector.sql.WriteMode;
import io.epochlog.connector.sql.dialect.PositionTable;
import io.epochlog.connector.sql.dialect.RowWriter;
import io.epochlog.connector.sql.dialect.SqlSession;
import io.epochlog.connector.sql.order.KeyDigests;
import io.epochlog.connector.sql.order.KeyOrderWriter;
import io.epochlog.connector.sql.order.KeyPositions;
import io.epochlog.connector.sql.order.PositionHandover;
import io.epochlog.connector.sql.order.PositionTableRenamer;
import io.epochlog.connector.sql.order.SharedKeyWriter;
import io.epochlog.connector.sql.ownership.OtherLog;
import io.epochlog.connector.sql.ownership.TableOwnership;
import io.epochlog.connector.sql.write.TableCatalog;
import io.epochlog.connector.sql.write.TargetTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Wraps a session's writer in what this log's check of key order needs, and the checks of the other
 * logs that write its table.
 *
 * @param ownership null in a dry run
 * @param keyOrderRules null unless the connection checks key order
 */
record WriterAssembler(
    SqlSession session,
    Connection connection,
    SqlSinkOptions options,
    SinkClaim claim,
    SinkTables tables,
    @Nullable TableOwnership ownership,
    @Nullable Supplier<KeyOrderRule> keyOrderRules)
    implements TargetTable.WriterFactory {
  @Override
  public RowWriter createWriter(List<ColumnMapping> columns) throws SQLException, SinkException {
    List<OtherLog> otherLogs =
        options.mode() != WriteMode.APPEND && OwnershipChecks.isRecording(claim)
            ? requireNonNull(ownership).listOtherLogs()
            : List.of();
    List<OtherLog> columnUsers = KeyPositions.selectColumnUsers(session, connection, otherLogs);
    boolean preservesPositions = options.isGrouped() && !columnUsers.isEmpty();
    RowWriter writer =
        addOwnCheck(
            session.createRowWriter(
                tables,
                preservesPositions
                    ? ColumnMapping.preserveMetadata(columns, options.schema().getColumnCount())
                    : columns,
                keyOrderRules),
            /* isShared= */ !columnUsers.isEmpty());
    if (preservesPositions || columnUsers.isEmpty()) {
      return writer;
    }
    List<OtherLog> allLogs = new ArrayList<>(otherLogs);
    allLogs.add(
        new OtherLog(
            claim.logId(),
            /* hasEnded= */ false,
            PositionTable.createName(claim.logId(), tables.target(), tables.progress())));
    return PositionHandover.wrapWriter(
        writer, session, connection, new KeyDigests(options.schema()), columnUsers, allLogs);
  }

  /** {@code isShared} is true if another log checks key order with the target's columns. */
  private RowWriter addOwnCheck(RowWriter writer, boolean isShared)
      throws SQLException, SinkException {
    Supplier<KeyOrderRule> rules = options.keyOrder().hasVersion() ? null : keyOrderRules;
    if (rules == null && !(isShared && options.mode() == WriteMode.UPSERT)) {
      return writer;
    }
    new PositionTableRenamer(session, connection, tables, claim).followRenamedTarget();
    KeyPositions positions =
        new KeyPositions(
            session,
            connection,
            new TableCatalog(session, connection, options),
            tables,
            claim.logId(),
            requireNonNull(ownership),
            rules == null ? null : rules.get());
    KeyDigests digests = new KeyDigests(options.schema());
    if (rules == null) {
      return new SharedKeyWriter(writer, positions.getTable(), digests);
    }
    if (isShared && options.isGrouped()) {
      positions.startPreservingColumns();
    } else if (rules.get().acceptedEpoch() > 0) {
      positions.startRecordingAllKeys();
    }
    BitSet lastValueColumns = new BitSet();
    if (options.isGrouped()) {
      options.streamLatestValueIndexes().forEach(lastValueColumns::set);
    }
    return new KeyOrderWriter(writer, connection, positions, digests, rules, lastValueColumns);
  }
}
