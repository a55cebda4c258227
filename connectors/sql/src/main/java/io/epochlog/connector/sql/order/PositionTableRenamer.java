package io.epochlog.connector.sql.order;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.ownership.OwnershipChecks;
import io.epochlog.connector.sql.SinkTables;
import io.epochlog.connector.sql.TableName;
import io.epochlog.connector.sql.dialect.PositionTable;
import io.epochlog.connector.sql.dialect.SqlSession;
import io.epochlog.connector.sql.registry.KnownSinks;
import io.epochlog.rpc.proto.TargetRecord;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/** Makes a position table, whose name depends on that of its target, follow a renamed target. */
public record PositionTableRenamer(
    SqlSession session, Connection connection, SinkTables tables, SinkClaim claim) {
  /** Does nothing if the position table exists under its present name. Runs in auto-commit mode. */
  public void followRenamedTarget() throws SQLException, SinkException {
    TableName present = createName(tables.target());
    if (!OwnershipChecks.isRecording(claim) || hasTable(present)) {
      return;
    }
    List<String> tableIds = session.getShardReader().listTableIds(connection, tables.target());
    for (TargetRecord target : OwnershipChecks.fetchJob(claim).getTargetsList().reversed()) {
      Optional<TableName> former =
          KnownSinks.parseName(new ConnectorOptions(target.getSpec().getConnector()), "table")
              .map(this::createName);
      if (!Collections.disjoint(target.getTableIdsList(), tableIds)
          && former.isPresent()
          && hasTable(former.get())) {
        renameTable(former.get(), present);
        return;
      }
    }
  }

  private void renameTable(TableName former, TableName present) throws SQLException, SinkException {
    try {
      // This renames the index too, whose former name is in earlier dumps.
      TableName source = session.getShardReader().qualifyName(connection, former);
      session.renameKeyTable(source, new TableName(source.schema(), present.name()));
    } catch (SQLException e) {
      // Another sink task may have renamed it.
      if (!connection.isClosed() && hasTable(present)) {
        return;
      }
      if (!KeyPositions.INSUFFICIENT_PRIVILEGE_STATE.equals(e.getSQLState())) {
        throw e;
      }
      throw new SinkException(
          SinkException.Kind.REJECTED,
          "table %s was renamed, and the sink's role may not rename the table of its key order check; make that role the owner of %s"
              .formatted(tables.target(), former),
          e);
    }
  }

  private TableName createName(TableName target) {
    return PositionTable.createName(claim.logId(), target, tables.progress());
  }

  private boolean hasTable(TableName table) throws SQLException {
    return !session.describeTable(table).isEmpty();
  }
}
