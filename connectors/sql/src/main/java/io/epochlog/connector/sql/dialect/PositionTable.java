package io.epochlog.connector.sql.dialect;

import com.google.common.hash.Hashing;
import io.epochlog.client.connector.KeyPosition;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableName;
import io.epochlog.core.id.LogId;
import java.nio.charset.StandardCharsets;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Stores the last {@link KeyPosition} of the keys of one log whose position the target table does
 * not show. Its columns are the two halves of a key's digest, {@code vnode}, {@code epoch} and
 * {@code moved_key}. An entry is a fact about the log, so the table stays valid if the target is
 * restored without it.
 */
public interface PositionTable {
  /** The digest of the row whose {@code vnode} and {@code epoch} hold the {@link Header}. */
  UUID HEADER_DIGEST = new UUID(0, 0);

  /** Selects that row. */
  String HEADER_CONDITION = "digest_high = 0 AND digest_low = 0";

  /** The {@code vnode} of that row once {@link Header#recordsAllKeys} is true. */
  int RECORDS_ALL_KEYS = 1;

  /** The digest of a row that exists if this log never replaces a position in the target. */
  UUID PRESERVES_COLUMNS_DIGEST = new UUID(1, 0);

  /** The position of an entry that {@link #lockEntries} has added. It precedes every row. */
  KeyPosition NO_POSITION = new KeyPosition(-1, -1);

  /**
   * The state that all connections share.
   *
   * @param lastForeignEpoch a position in the target through this epoch may be another log's
   * @param recordsAllKeys whether every written key gets an entry. It never becomes false again.
   */
  record Header(long lastForeignEpoch, boolean recordsAllKeys, boolean hasEntries) {
    /** Converts a result row with the header's epoch and vnode, and whether other rows exist. */
    public static Header readHeader(ResultSet row) throws SQLException {
      return new Header(row.getLong(1), row.getInt(2) == RECORDS_ALL_KEYS, row.getBoolean(3));
    }
  }

  /**
   * One row.
   *
   * @param movedKey the key as JSON, which marks it as moved for good
   */
  record Entry(UUID keyDigest, KeyPosition position, @Nullable String movedKey) {}

  /** Returns the name of the position table of {@code logId} for the table {@code target}. */
  static TableName createName(LogId logId, TableName target, TableName progressTable) {
    String digest =
        Hashing.sha256()
            .hashString(logId + "/" + target.toLowerCase().name(), StandardCharsets.UTF_8)
            .toString();
    return new TableName(progressTable.schema(), "epochlog_positions_" + digest.substring(0, 32));
  }

  /**
   * Returns the digest of a row that exists once another log may have replaced the position of the
   * key {@code keyDigest} in the target. From then on, only the key's entry counts.
   */
  static UUID getHandoverDigest(UUID keyDigest) {
    return new UUID(keyDigest.getMostSignificantBits(), keyDigest.getLeastSignificantBits() & ~1L);
  }

  /**
   * Returns the digest of a row that exists if {@code logId} had ended when the header was written,
   * so that {@link Header#lastForeignEpoch} covers its positions.
   */
  static UUID getEndedLogDigest(LogId logId) {
    return new UUID(logId.value().getLeastSignificantBits() | Long.MIN_VALUE, 0);
  }

  /** Returns an upsert of {@code rowsSql} that replaces an entry if {@code condition} holds. */
  static String buildUpsertSql(TableName table, String rowsSql, String condition) {
    return """
        INSERT INTO %s AS stored (digest_high, digest_low, vnode, epoch, moved_key) %s
        ON CONFLICT (digest_high, digest_low) DO UPDATE SET vnode = excluded.vnode, epoch = excluded.epoch,
          moved_key = coalesce(excluded.moved_key, stored.moved_key) WHERE %s
        """
        .formatted(table, rowsSql, condition);
  }

  /** Returns the query for {@link Header#readHeader}. */
  static String buildHeaderQuery(TableName table) {
    return "SELECT epoch, vnode, EXISTS (SELECT 1 FROM %1$s WHERE digest_low <> 0) FROM %1$s WHERE %2$s"
        .formatted(table, HEADER_CONDITION);
  }

  /** Returns the statement that creates the table. */
  String getCreateTableSql();

  /** Reads the header, which then does not change until the transaction ends. */
  Optional<Header> lockHeader() throws SQLException;

  /**
   * Sets {@link Header#recordsAllKeys}, after all transactions that have locked the header. Runs in
   * auto-commit mode.
   */
  void startRecordingAllKeys() throws SQLException;

  /**
   * Selects the two halves, the vnode and the epoch of each entry with one of {@code highHalves}.
   */
  void visitEntries(long[] highHalves, Statements.RowVisitor visitor) throws SQLException;

  /** Returns by digest the positions of the entries with one of {@code highHalves}. */
  default Map<UUID, KeyPosition> readPositions(long[] highHalves) throws SQLException {
    Map<UUID, KeyPosition> positions = new HashMap<>();
    visitEntries(
        highHalves,
        row ->
            positions.put(
                new UUID(row.getLong(1), row.getLong(2)),
                new KeyPosition(row.getInt(3), row.getLong(4))));
    return positions;
  }

  /** Returns whether the row {@code digest} exists. */
  default boolean hasEntry(UUID digest) throws SQLException {
    return readPositions(new long[] {digest.getMostSignificantBits()}).containsKey(digest);
  }

  /** Writes the header, unless it exists. */
  default void createHeader(long lastForeignEpoch) throws SQLException {
    writeEntries(
        List.of(new Entry(HEADER_DIGEST, new KeyPosition(0, lastForeignEpoch), null)), "false");
  }

  /**
   * Locks and writes entries with distinct keys, and returns the number of written ones.
   *
   * @param condition SQL over {@code stored} and {@code excluded}, under which an entry is replaced
   */
  long writeEntries(Collection<Entry> entries, String condition) throws SQLException;

  /** Locks the entries of {@code keyDigests}, and adds the missing ones without a position. */
  default void lockEntries(Collection<UUID> keyDigests) throws SQLException {
    writeEntries(
        keyDigests.stream().distinct().map(digest -> new Entry(digest, NO_POSITION, null)).toList(),
        "false");
  }
}
