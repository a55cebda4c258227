package io.epochlog.connector.iceberg;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.iceberg.HistoryEntry;
import org.apache.iceberg.TableMetadata;

/**
 * Explains Iceberg's refusal of a commit that is dated over a minute before the table's last one.
 * {@link TableMetadata} takes the date from the system clock, so the sink can only wait.
 */
final class CommitClock {
  private static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(1);
  private static final Pattern REFUSAL_PATTERN =
      Pattern.compile("Invalid update timestamp|Expected sorted .* log entries");
  private static final String ADVICE =
      "Iceberg accepts no commit that is dated over %d s before the last, so correct the clock that is wrong; the sink resumes by itself"
          .formatted(MAX_CLOCK_SKEW.toSeconds());

  private CommitClock() {}

  /** Fails before a commit that Iceberg would refuse has written its manifests. */
  static void checkCommitTime(TableMetadata base) {
    // A REST catalog dates the metadata with its own clock, and the snapshot with the writer's.
    List<HistoryEntry> history = base.snapshotLog();
    long snapshotMillis = history.isEmpty() ? 0 : history.getLast().timestampMillis();
    Instant lastCommit = Instant.ofEpochMilli(Math.max(base.lastUpdatedMillis(), snapshotMillis));
    Instant now = Instant.now();
    checkArgument(
        !now.isBefore(lastCommit.minus(MAX_CLOCK_SKEW)),
        "the last commit is dated %s, and this worker's clock shows %s; %s",
        lastCommit,
        now,
        ADVICE);
  }

  /** Adds the cause to {@code message} if it is such a refusal by Iceberg or by a REST catalog. */
  static String explainRefusal(String message) {
    return REFUSAL_PATTERN.matcher(message).find()
        ? message + "; the clocks of this worker, the catalog and the last writer differ: " + ADVICE
        : message;
  }
}
