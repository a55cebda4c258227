package io.epochlog.connector.postgres.table;

import com.google.common.base.Strings;
import com.google.protobuf.InvalidProtocolBufferException;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableName;
import io.epochlog.connector.sql.dialect.PublicCatalog;
import io.epochlog.rpc.proto.WriterRecord;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;
import org.postgresql.PGConnection;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps markers and published records in table comments, which only a table's owner may write. A
 * rename and pg_dump keep such a comment, and {@code CREATE TABLE ... LIKE} does not copy it.
 */
public record TableComments(Connection connection) implements PublicCatalog {
  private static final Logger LOG = LoggerFactory.getLogger(TableComments.class);

  private static final String MARKER_PREFIX = "epochlog table ";
  private static final String RECORD_PREFIX = "epochlog writer ";

  /** Selects a table by its schema and name. Unlike to_regclass, it needs no privilege. */
  private static final String TABLE_SQL =
      """
      (SELECT class.oid, relowner, relacl, relkind FROM pg_class class
        JOIN pg_namespace ON pg_namespace.oid = relnamespace
        WHERE nspname = ?::name AND relname = ?::name) selected
      """;

  private interface SqlAction {
    void runStatements() throws SQLException;
  }

  @Override
  public Map<TableName, String> readTableMarkers() throws SQLException {
    return Statements.queryRows(
            connection,
            """
            SELECT nspname, relname, parts[1] FROM pg_description JOIN pg_class class ON class.oid = objoid
              JOIN pg_namespace ON pg_namespace.oid = relnamespace, regexp_match(description, ?) parts
            WHERE classoid = 'pg_class'::regclass AND objsubid = 0 AND parts IS NOT NULL
            """,
            row -> Map.entry(new TableName(row.getString(1), row.getString(2)), row.getString(3)),
            MARKER_PREFIX + "([0-9a-f-]{36})")
        .stream()
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  /** It adds a line to a comment of the user, and does not wait for a vacuum or an index build. */
  @Override
  public void markTable(TableName table) throws SQLException {
    if (isOwned(table) && !readComment(table).contains(MARKER_PREFIX)) {
      tryComment(
          table,
          () -> {
            lockComment(table, "NOWAIT");
            String comment = readComment(table);
            if (!comment.contains(MARKER_PREFIX)) {
              writeComment(
                  table,
                  (comment.isEmpty() ? "" : comment + "\n") + MARKER_PREFIX + UUID.randomUUID());
            }
          });
    }
  }

  @Override
  public void publishRecords(TableName progressTable, RecordReader reader) throws SQLException {
    if (!isOwned(progressTable)
        || buildComment(progressTable, reader).equals(readComment(progressTable))) {
      return;
    }
    lockComment(progressTable, "");
    SqlAction publication = () -> writeComment(progressTable, buildComment(progressTable, reader));
    // Other roles take an existing list for complete.
    if (readComment(progressTable).contains(RECORD_PREFIX)) {
      publication.runStatements();
    } else {
      tryComment(progressTable, publication);
    }
  }

  @Override
  public List<WriterRecord> readPublishedRecords(TableName progressTable) throws SQLException {
    List<WriterRecord> records = new ArrayList<>();
    for (String line : readComment(progressTable).lines().toList()) {
      if (line.startsWith(RECORD_PREFIX)) {
        try {
          records.add(
              WriterRecord.parseFrom(
                  Base64.getDecoder().decode(line.substring(RECORD_PREFIX.length()))));
        } catch (InvalidProtocolBufferException | IllegalArgumentException e) {
          LOG.warn(
              "ignored a malformed line in the comment of {}: {}", progressTable, e.toString());
        }
      }
    }
    return records;
  }

  /**
   * A grantee cannot publish. The owner counts only if it has published nothing and there is no
   * grantee, because it may be an administrator who has created the table for another role.
   */
  @Override
  public Optional<String> findUnpublishedRole(
      TableName progressTable, TableName table, boolean includesSuperusers) throws SQLException {
    return Statements.queryRows(
            connection,
            """
            SELECT rolname FROM %s, pg_roles role
            WHERE has_any_column_privilege(role.oid, to_regclass(?), 'INSERT') AND rolname !~ '^pg_'
              AND CASE WHEN role.oid = relowner
                THEN ? AND (? OR NOT rolsuper) AND NOT EXISTS (
                  SELECT FROM aclexplode(relacl) WHERE privilege_type = 'INSERT' AND grantee <> relowner)
                ELSE NOT pg_has_role(role.oid, relowner, 'USAGE') AND EXISTS (
                  SELECT FROM aclexplode(relacl) WHERE privilege_type = 'INSERT'
                    AND CASE WHEN grantee = 0 THEN true ELSE pg_has_role(role.oid, grantee, 'USAGE') END) END
            ORDER BY rolname
            """
                .formatted(TABLE_SQL),
            row -> row.getString(1),
            Strings.nullToEmpty(progressTable.schema()),
            progressTable.name(),
            table.toString(),
            readPublishedRecords(progressTable).isEmpty(),
            includesSuperusers)
        .stream()
        .findFirst();
  }

  private String buildComment(TableName progressTable, RecordReader reader) throws SQLException {
    List<String> lines = new ArrayList<>(readComment(progressTable).lines().toList());
    lines.removeIf(line -> line.startsWith(RECORD_PREFIX));
    reader.readRecords().stream()
        .map(record -> RECORD_PREFIX + Base64.getEncoder().encodeToString(record.toByteArray()))
        .sorted()
        .forEachOrdered(lines::add);
    return String.join("\n", lines);
  }

  /** A lock or an event trigger may refuse the comment, which must not stop the sink. */
  private void tryComment(TableName table, SqlAction action) throws SQLException {
    Savepoint savepoint = connection.setSavepoint();
    try {
      action.runStatements();
    } catch (SQLException e) {
      if (connection.isClosed()) {
        throw e;
      }
      connection.rollback(savepoint);
      LOG.info("cannot set the comment of table {}: {}", table, e.getMessage());
    }
    connection.releaseSavepoint(savepoint);
  }

  private boolean isOwned(TableName table) throws SQLException {
    return queryValue("relkind IN ('r', 'p') AND pg_has_role(relowner, 'USAGE')", table)
        .equals("t");
  }

  private String readComment(TableName table) throws SQLException {
    return queryValue("obj_description(oid, 'pg_class')", table);
  }

  /** Returns {@code expression} of the table's catalog row as text, which is empty for null. */
  public String queryValue(String expression, TableName table) throws SQLException {
    return Statements.queryRows(
            connection,
            "SELECT concat((SELECT %s FROM %s))".formatted(expression, TABLE_SQL),
            row -> row.getString(1),
            Strings.nullToEmpty(table.schema()),
            table.name())
        .getFirst();
  }

  /** Takes the lock of COMMENT, which blocks no reader or writer of rows. */
  private void lockComment(TableName table, String waitOption) throws SQLException {
    Statements.executeSql(
        connection,
        "LOCK TABLE ONLY %s IN SHARE UPDATE EXCLUSIVE MODE %s".formatted(table, waitOption));
  }

  private void writeComment(TableName table, String comment) throws SQLException {
    Statements.executeSql(
        connection,
        "COMMENT ON TABLE %s IS '%s'"
            .formatted(table, connection.unwrap(PGConnection.class).escapeLiteral(comment)));
  }
}
