package io.epochlog.connector.sqlite;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import io.epochlog.client.connector.ReplacementKind;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.StoreIdentity;
import io.epochlog.connector.sql.SinkTables;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableName;
import io.epochlog.core.id.SinkId;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Gives the target table and the progress table the ids that SQLite lacks, so that the restore of
 * only one is noticed.
 *
 * <p>The ids are in the names of two triggers that never fire. DROP TABLE removes such a marker,
 * and VACUUM, ALTER TABLE and a copy or dump of the database keep it. The dump of one table may
 * keep it too, so the target's marker also holds the sum of the committed sequences.
 */
final class TableMarkers {
  /** Selects the rows of sqlite_schema that are no sink's markers. */
  static final String EXCLUDING_FILTER = "name NOT GLOB 'epochlog_marker_*'";

  /** Selects the rows of sqlite_schema that are the markers of target tables. */
  static final String TARGET_FILTER = "name GLOB 'epochlog_marker_*_*_*_*'";

  /** Every copy of a file has the same table ids, so all files count as one system. */
  private static final String SYSTEM_ID = "sqlite";

  private static final String NAMES_SQL =
      "SELECT group_concat(name) FROM sqlite_schema WHERE name GLOB ?2 AND tbl_name COLLATE NOCASE =";

  /** The marker names are empty if there is none, and separated by commas if there are several. */
  private record State(long sequenceSum, String targetMarker, String progressMarker) {}

  private final Connection connection;
  private final SinkTables tables;
  private final boolean enabled;
  private final String prefix;

  /** That of the sink whose progress this one has inherited, and with it the ids. */
  private final Optional<String> inheritedPrefix;

  private final Pattern targetPattern;
  private final Pattern progressPattern;
  private StoreIdentity identity = StoreIdentity.UNKNOWN;

  TableMarkers(Connection connection, SinkTables tables, SinkClaim claim, boolean enabled) {
    this.enabled = enabled;
    this.connection = connection;
    this.tables = tables;
    prefix = formatPrefix(tables.sinkId());
    inheritedPrefix =
        claim.predecessors().stream()
            .filter(predecessor -> predecessor.kind() == ReplacementKind.INHERITED)
            .map(predecessor -> formatPrefix(predecessor.sinkId()))
            .findFirst();
    targetPattern = Pattern.compile(prefix + "(\\p{XDigit}+)_(\\p{XDigit}+)_(\\d{1,18})");
    progressPattern = Pattern.compile(prefix + "(\\p{XDigit}+)");
  }

  /** Returns the id that each sink has given to the target table {@code table}. */
  static List<String> listTableIds(Connection connection, TableName table) throws SQLException {
    return Statements.queryRows(
        connection,
        "SELECT name FROM sqlite_schema WHERE "
            + TARGET_FILTER
            + " AND tbl_name = ? COLLATE NOCASE",
        row -> SYSTEM_ID + "/" + Splitter.on('_').splitToList(row.getString(1)).get(3),
        table.name());
  }

  /**
   * Returns the ids, after storing a new one for each replaced table. Runs between transactions.
   */
  StoreIdentity identifyTables() throws SQLException {
    if (!enabled) {
      // They would be stale when the option is turned on again.
      replaceMarkers(Map.of());
    }
    Optional<State> state = readState();
    StoreIdentity found = state.map(this::deriveIdentity).orElse(StoreIdentity.UNKNOWN);
    if (state.isPresent() && !state.get().equals(buildState(found, state.get().sequenceSum()))) {
      connection.setAutoCommit(false);
      found = readIdentity();
      writeMarkers(found);
      connection.setAutoCommit(true);
    }
    identity = found;
    return found;
  }

  /**
   * Throws if a table was replaced since the last call. Precedes a transaction's progress update.
   */
  void verifyTables() throws SQLException {
    StoreIdentity found = readIdentity();
    if (!identity.equals(StoreIdentity.UNKNOWN) && !identity.equals(found)) {
      throw new SQLException(
          "table %s or its progress table was replaced".formatted(tables.target()));
    }
    identity = found;
  }

  /** Follows a transaction's last progress update. */
  void renewMarkers() throws SQLException {
    writeMarkers(identity);
  }

  private StoreIdentity readIdentity() throws SQLException {
    return readState().map(this::deriveIdentity).orElse(StoreIdentity.UNKNOWN);
  }

  private StoreIdentity deriveIdentity(State state) {
    Matcher target = targetPattern.matcher(state.targetMarker());
    Matcher progress = progressPattern.matcher(state.progressMarker());
    long markedSum = target.matches() ? Long.parseLong(target.group(3)) : -1;
    String progressId;
    if (markedSum < state.sequenceSum() && progress.matches()) {
      progressId = progress.group(1);
    } else if (markedSum >= 0 && markedSum <= state.sequenceSum()) {
      progressId = target.group(2);
    } else {
      progressId = createId();
    }
    String tableId = markedSum >= state.sequenceSum() ? target.group(1) : createId();
    return new StoreIdentity(
        SYSTEM_ID, 0, Ascii.toLowerCase(tables.target().name()), tableId, progressId);
  }

  /** Returns nothing if the sink has no progress, or its target cannot have a marker. */
  private Optional<State> readState() throws SQLException {
    if (!enabled) {
      return Optional.empty();
    }
    Optional<State> own = readMarkers(prefix, Long.MAX_VALUE);
    if (inheritedPrefix.isEmpty()
        || own.filter(state -> (state.targetMarker() + state.progressMarker()).isEmpty())
            .isEmpty()) {
      return own;
    }
    // The predecessor's markers are outdated by this sink's first commit.
    return readMarkers(inheritedPrefix.get(), /* maxCommitCount= */ 0).or(() -> own);
  }

  /** Returns the markers that start with {@code storedPrefix}, under this sink's prefix. */
  private Optional<State> readMarkers(String storedPrefix, long maxCommitCount)
      throws SQLException {
    // One statement reads one snapshot. A view or a virtual table has no root page.
    String sql =
        """
        SELECT sum(sequence_sum), (%1$s ?3), (%1$s ?4) FROM %2$s WHERE sink_id = ?1 AND EXISTS (
          SELECT 1 FROM sqlite_schema WHERE name = ?3 COLLATE NOCASE AND rootpage > 0)
        GROUP BY sink_id HAVING max(commit_count) <= ?5
        """
            .formatted(NAMES_SQL, tables.progress());
    return Statements.queryRows(
            connection,
            sql,
            row ->
                new State(
                    row.getLong(1),
                    Strings.nullToEmpty(row.getString(2)).replace(storedPrefix, prefix),
                    Strings.nullToEmpty(row.getString(3)).replace(storedPrefix, prefix)),
            tables.sinkId().toString(),
            storedPrefix + "*",
            tables.target().name(),
            tables.progress().name(),
            maxCommitCount)
        .stream()
        .findFirst();
  }

  private State buildState(StoreIdentity ids, long sequenceSum) {
    return new State(
        sequenceSum,
        prefix + ids.tableId() + "_" + ids.progressId() + "_" + sequenceSum,
        prefix + ids.progressId());
  }

  /** Also drops the markers of a table that was renamed, or that the sink has left. */
  private void writeMarkers(StoreIdentity ids) throws SQLException {
    Optional<State> stored = readState();
    if (stored.isEmpty() || ids.equals(StoreIdentity.UNKNOWN)) {
      return;
    }
    State expected = buildState(ids, stored.get().sequenceSum());
    replaceMarkers(
        Map.of(
            expected.targetMarker(),
            tables.target(),
            expected.progressMarker(),
            tables.progress()));
  }

  private void replaceMarkers(Map<String, TableName> tablesByMarker) throws SQLException {
    Map<String, TableName> missingMarkers = new TreeMap<>(tablesByMarker);
    String sql = "SELECT name FROM sqlite_schema WHERE name GLOB ?";
    for (String name :
        Statements.queryRows(connection, sql, row -> row.getString(1), prefix + "*")) {
      if (missingMarkers.remove(name) == null) {
        Statements.executeSql(connection, "DROP TRIGGER " + TableName.quoteIdentifier(name));
      }
    }
    for (Map.Entry<String, TableName> marker : missingMarkers.entrySet()) {
      // SQLite ignores a column in UPDATE OF that the table does not have.
      Statements.executeSql(
          connection,
          "CREATE TRIGGER %s AFTER UPDATE OF epochlog_absent_column ON %s BEGIN SELECT 0; END"
              .formatted(marker.getKey(), TableName.quoteIdentifier(marker.getValue().name())));
    }
  }

  private static String formatPrefix(SinkId sinkId) {
    return "epochlog_marker_" + sinkId.toString().replace("-", "") + "_";
  }

  private static String createId() {
    return Long.toHexString(UUID.randomUUID().getLeastSignificantBits());
  }
}
