package io.epochlog.connector.iceberg;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.apache.iceberg.BaseMetastoreTableOperations;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.HistoryEntry;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.util.JsonUtil;

/**
 * Dates commits. Iceberg takes the date from the system clock, and refuses one that is over a
 * minute before the table's last. So while the last date lies in the future, a commit repeats it. A
 * REST catalog dates the metadata itself, and the sink waits while its clock is behind too.
 */
final class CommitClock {
  private static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(1);
  private static final Pattern REFUSAL_PATTERN =
      Pattern.compile("Invalid update timestamp|Expected sorted .* log entries");
  private static final String ADVICE =
      "Iceberg accepts no commit that is dated over %d s before the last, so correct the clock that is wrong; the sink resumes by itself"
          .formatted(MAX_CLOCK_SKEW.toSeconds());

  private CommitClock() {}

  /** Describes why a REST catalog would refuse a commit, if its clock agrees with this one. */
  static Optional<String> describeSkew(TableOperations operations) {
    Instant lastCommit = Instant.ofEpochMilli(getLastCommitMillis(operations.current()));
    Instant now = Instant.now();
    if (operations instanceof BaseMetastoreTableOperations
        || !now.isBefore(lastCommit.minus(MAX_CLOCK_SKEW))) {
      return Optional.empty();
    }
    return Optional.of(
        "the last commit is dated %s, and this worker's clock shows %s; %s"
            .formatted(lastCommit, now, ADVICE));
  }

  /** Returns the builder of the metadata that replaces {@code base}. */
  static TableMetadata.Builder startCommit(TableMetadata base) {
    TableMetadata.Builder commit = TableMetadata.buildFrom(base);
    // This is the builder's only way to keep the date. It also drops the entry of the metadata log.
    return isAhead(base, System.currentTimeMillis())
        ? commit.withMetadataLocation(null).setPreviousFileLocation(base.metadataFileLocation())
        : commit;
  }

  /** Returns {@code snapshot} with a date that may follow {@code base}. */
  static Snapshot adjustDate(Snapshot snapshot, TableMetadata base) {
    if (!isAhead(base, snapshot.timestampMillis())) {
      return snapshot;
    }
    return SnapshotParser.fromJson(
        parseObject(SnapshotParser.toJson(snapshot))
            .put("timestamp-ms", getLastCommitMillis(base))
            .toString());
  }

  /**
   * Applies {@code change}, which must not concern snapshots, to {@code base} in one attempt. A
   * transaction's own retry would apply it to another schema.
   */
  static void commitChange(
      TableOperations operations, TableMetadata base, Consumer<Transaction> change) {
    TableMetadata start = isAhead(base, System.currentTimeMillis()) ? removeDates(base) : base;
    Transaction transaction =
        new BaseTable(new StaticTableOperations(start, operations.io(), null), "draft")
            .newTransaction();
    change.accept(transaction);
    TableMetadata.Builder commit = startCommit(base);
    ((HasTableOperations) transaction.table())
        .operations().current().changes().stream()
            .skip(start.changes().size())
            .forEach(update -> update.applyTo(commit));
    operations.commit(base, commit.build());
  }

  /** Adds the cause to {@code message} if it is such a refusal by Iceberg or by a REST catalog. */
  static String explainRefusal(String message) {
    return REFUSAL_PATTERN.matcher(message).find()
        ? message + "; the clocks of this worker, the catalog and the last writer differ: " + ADVICE
        : message;
  }

  private static boolean isAhead(TableMetadata base, long nowMillis) {
    return getLastCommitMillis(base) - nowMillis > MAX_CLOCK_SKEW.toMillis() / 2;
  }

  /** A REST catalog dates the metadata with its own clock, and the snapshot with the writer's. */
  private static long getLastCommitMillis(TableMetadata base) {
    List<HistoryEntry> history = base.snapshotLog();
    long snapshotMillis = history.isEmpty() ? 0 : history.getLast().timestampMillis();
    return Math.max(base.lastUpdatedMillis(), snapshotMillis);
  }

  private static TableMetadata removeDates(TableMetadata base) {
    ObjectNode json = parseObject(TableMetadataParser.toJson(base));
    json.remove(SnapshotFilterFileIo.SNAPSHOT_FIELDS).remove("metadata-log");
    return TableMetadataParser.fromJson(json);
  }

  private static ObjectNode parseObject(String json) {
    return JsonUtil.parse(json, node -> (ObjectNode) node);
  }
}
