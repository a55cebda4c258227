package io.epochlog.connector.sql.write;

import com.google.common.collect.Maps;
import io.epochlog.client.connector.DeadLetterListener;
import io.epochlog.client.connector.PredecessorSink;
import io.epochlog.client.connector.ReplacementKind;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.sql.RowBuffer;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableColumn;
import io.epochlog.connector.sql.TableName;
import io.epochlog.connector.sql.dialect.SqlSession;
import io.epochlog.connector.sql.progress.ProgressStore;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import io.epochlog.rpc.GroupSharding;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** Stores rejected rows as JSON text, with their log position and the reason. */
public final class DeadLetterTable {
  private static final JsonMapper JSON_MAPPER = new JsonMapper();

  private static final String INSUFFICIENT_PRIVILEGE_STATE = "42501";
  private static final List<String> COLUMN_NAMES =
      List.of("sink_id", "_epoch", "_vnode", "_seq", "_op", "reason", "row_json");

  private final Connection connection;
  private final TableName table;
  private final SinkClaim claim;
  private final ProgressStore progress;
  private final SqlSession session;
  private final boolean storesUnicode;
  private boolean isReadable;
  private long uncommittedCount;
  private String lastReason = "";

  /**
   * By vnode, the ascending sequences of letters beyond the claim's progress, which a restore
   * without this table leaves. They are read at the first rejected row, because the table has no
   * index.
   */
  private @Nullable Map<Integer, long[]> storedSequences;

  public DeadLetterTable(
      Connection connection,
      TableName table,
      SinkClaim claim,
      ProgressStore progress,
      SqlSession session)
      throws SQLException {
    this.session = session;
    storesUnicode = session.storesUnicode();
    this.connection = connection;
    this.table = table;
    this.claim = claim;
    this.progress = progress;
  }

  public String getCreateTableSql() {
    return """
        CREATE TABLE %s (
          sink_id text NOT NULL,
          _epoch bigint NOT NULL,
          _vnode integer NOT NULL,
          _seq bigint NOT NULL,
          _op text NOT NULL,
          reason text NOT NULL,
          row_json text NOT NULL)
        """
        .formatted(table);
  }

  /** Runs in auto-commit mode. A role that may only insert letters cannot skip stored ones. */
  public void checkReadAccess() throws SQLException, SinkException {
    verifyColumns();
    try {
      Statements.executeSql(
          connection, "SELECT sink_id, _vnode, _seq FROM " + table + " WHERE 1 = 0");
      isReadable = true;
    } catch (SQLException e) {
      if (!INSUFFICIENT_PRIVILEGE_STATE.equals(e.getSQLState())) {
        throw e;
      }
    }
  }

  private void verifyColumns() throws SQLException, SinkException {
    List<TableColumn> columns = session.describeTable(table);
    List<String> missingNames =
        COLUMN_NAMES.stream()
            .filter(
                name -> columns.stream().noneMatch(column -> column.name().equalsIgnoreCase(name)))
            .toList();
    if (!missingNames.isEmpty()) {
      throw new SinkException(
          SinkException.Kind.REJECTED,
          "dead_letter_table %s lacks the columns %s; add them, or name a new table, which the sink creates"
              .formatted(table, missingNames),
          null);
    }
  }

  /** Throws if {@code table} lacks a column, or the user may not insert. It writes nothing. */
  static void checkWriteAccess(Connection connection, TableName table) throws SQLException {
    Statements.executeSql(
        connection, "EXPLAIN " + buildInsertSql(table, "NULL, NULL, NULL, NULL, NULL, NULL, NULL"));
  }

  private static String buildInsertSql(TableName table, String values) {
    return "INSERT INTO %s (%s) VALUES (%s)"
        .formatted(table, String.join(", ", COLUMN_NAMES), values);
  }

  /** Passes the letters of the transaction that has just committed to {@code listener}. */
  public void reportCommit(DeadLetterListener listener) {
    if (uncommittedCount > 0) {
      listener.recordLetters(uncommittedCount, lastReason);
      uncommittedCount = 0;
    }
  }

  /**
   * Inserts the letter of {@code row}, unless the table has it.
   *
   * @param detail the database's own message, which may quote the row, so only the letter has it
   */
  void insertRow(RowBuffer buffer, int row, String reason, String detail)
      throws SQLException, SinkException {
    RowBatch rows = buffer.getRows();
    if (!isReadable && claim.wasRewound()) {
      throw new SinkException(
          SinkException.Kind.REJECTED,
          "dead_letter_table %1$s may have a rejected row from before the sink's rewind, and this user may not read it; run: GRANT SELECT (sink_id, _vnode, _seq) ON %1$s TO that user"
              .formatted(table),
          null);
    }
    if (isReadable && hasLetter(rows.getVnode(row), rows.getSequence(row))) {
      return;
    }
    Map<String, @Nullable Object> values = new LinkedHashMap<>();
    for (int index = 0; index < rows.getSchema().getColumnCount(); index++) {
      values.put(rows.getSchema().getColumn(index).name(), rows.getColumn(index).getObject(row));
    }
    String sql = buildInsertSql(table, "?, ?, ?, ?, ?, ?, ?");
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      Statements.bindParameters(
          statement,
          claim.sinkId().toString(),
          buffer.getEpoch(row),
          rows.getVnode(row),
          rows.getSequence(row),
          RowBuffer.getOperationName(rows.getOperation(row)),
          escapeText(
              (reason.contains(detail) ? reason : reason + ": " + detail).replace('\0', ' ')),
          escapeText(JSON_MAPPER.writeValueAsString(values)));
      if (statement.executeUpdate() != 1) {
        throw new SinkException(
            SinkException.Kind.REJECTED,
            "a trigger, rule or conflict clause of dead_letter_table %s has skipped a rejected row"
                .formatted(table),
            null);
      }
    }
    session.recordDeadLetter();
    uncommittedCount++;
    lastReason = reason;
  }

  /** A character that the database's encoding lacks may be why the row was rejected. */
  private String escapeText(String text) {
    return storesUnicode
        ? text
        : text.chars()
            .mapToObj(unit -> unit < 0x80 ? Character.toString(unit) : "\\u%04x".formatted(unit))
            .collect(Collectors.joining());
  }

  private boolean hasLetter(int vnode, long sequence) throws SQLException {
    if (storedSequences == null) {
      session.setStatementTimeoutEnabled(false);
      storedSequences = readStoredSequences();
      session.setStatementTimeoutEnabled(true);
    }
    long[] sequences = storedSequences.get(vnode);
    return sequences != null && Arrays.binarySearch(sequences, sequence) >= 0;
  }

  private Map<Integer, long[]> readStoredSequences() throws SQLException {
    Map<Integer, LongStream.Builder> builders = new HashMap<>();
    // A bucket has rows of every vnode, and its sequence is none of theirs.
    boolean hasBuckets =
        claim
            .ownershipContext()
            .filter(context -> GroupSharding.isEnabled(context.sink()))
            .isPresent();
    VnodeRange vnodes = hasBuckets ? new VnodeRange(0, VnodeRange.MAX_VNODE_COUNT) : claim.vnodes();
    IntToLongFunction firstSequences = hasBuckets ? _ -> 0 : progress::getClaimedSequence;
    Statements.visitRows(
        connection,
        "SELECT _vnode, _seq FROM %s WHERE sink_id IN (%s) AND _vnode >= ? AND _vnode < ? AND _seq >= ?"
            .formatted(table, joinSinkIds()),
        letter -> {
          int vnode = letter.getInt(1);
          if (letter.getLong(2) >= firstSequences.applyAsLong(vnode)) {
            builders.computeIfAbsent(vnode, _ -> LongStream.builder()).add(letter.getLong(2));
          }
        },
        vnodes.start(),
        vnodes.end(),
        IntStream.range(vnodes.start(), vnodes.end()).mapToLong(firstSequences).min().orElse(0));
    return Map.copyOf(
        Maps.transformValues(builders, builder -> builder.build().sorted().toArray()));
  }

  /** A rewind reaches back into the rows of the sinks whose progress this one continues. */
  private String joinSinkIds() {
    return Stream.concat(
            Stream.of(claim.sinkId()),
            claim.predecessors().stream()
                .filter(former -> former.kind() == ReplacementKind.INHERITED)
                .map(PredecessorSink::sinkId))
        .map(id -> "'" + id + "'")
        .collect(Collectors.joining(", "));
  }
}
