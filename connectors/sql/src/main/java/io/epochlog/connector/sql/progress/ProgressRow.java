package io.epochlog.connector.sql.progress;

import io.epochlog.core.id.VnodeRange;
import java.sql.ResultSet;
import java.sql.SQLDataException;
import java.sql.SQLException;

/**
 * One row of the progress table.
 *
 * @param commitCount rises with each commit. A row that a claim builds from others takes their
 *     maximum, so no vnode has the same count before and after a commit.
 * @param initialColumnCount the size of the schema before any column that the sink may add
 */
public record ProgressRow(
    RangeProgress progress, long generation, long commitCount, int initialColumnCount) {
  public static final int FORMAT_VERSION = 1;

  public static ProgressRow readRow(ResultSet row) throws SQLException {
    int formatVersion = row.getInt("format_version");
    if (formatVersion != FORMAT_VERSION) {
      throw new SQLDataException(
          "the progress table has format_version %d; this release reads only %d"
              .formatted(formatVersion, FORMAT_VERSION),
          "22000");
    }
    return new ProgressRow(
        RangeProgress.decodePositions(
            new VnodeRange(row.getInt("start_vnode"), row.getInt("end_vnode")),
            row.getLong("last_epoch"),
            row.getBytes("positions")),
        row.getLong("generation"),
        row.getLong("commit_count"),
        row.getInt("initial_column_count"));
  }

  VnodeRange getVnodes() {
    return progress.getVnodes();
  }

  /** Returns the row that holds only the vnodes {@code [start, end)} of this one. */
  ProgressRow copyPart(int start, int end) {
    return new ProgressRow(
        new RangeProgress(new VnodeRange(start, end)).copyOverlap(progress),
        generation,
        commitCount,
        initialColumnCount);
  }
}
