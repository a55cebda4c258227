package io.epochlog.cli.status;

import io.epochlog.cli.common.TextTable;
import io.epochlog.jobs.common.Formats;
import io.epochlog.rpc.proto.SplitStatus;
import java.util.Comparator;
import java.util.List;

/** The rows of the text status that describe a job's splits. */
final class SplitText {
  private static final int MAX_SPLIT_COUNT = 12;

  private SplitText() {}

  /** Adds the splits with an unknown lag, and then those with the highest. */
  static void addSplits(TextTable facts, List<SplitStatus> splits) {
    splits.stream()
        .sorted(
            Comparator.comparingLong(
                split -> split.hasLag() ? -split.getLag().getRecordCount() : Long.MIN_VALUE))
        .limit(MAX_SPLIT_COUNT)
        .forEach(split -> facts.addRow("split " + split.getName(), describeSplit(split)));
    if (splits.size() > MAX_SPLIT_COUNT) {
      facts.addRow(
          "all " + splits.size() + " splits",
          "lag %s; --json lists each"
              .formatted(
                  splits.stream().allMatch(SplitStatus::hasLag)
                      ? Formats.formatCount(
                          splits.stream().mapToLong(split -> split.getLag().getRecordCount()).sum())
                      : "unknown"));
    }
  }

  private static String describeSplit(SplitStatus split) {
    return "offset %d, lag %s%s"
        .formatted(
            split.getOffset(),
            split.hasLag() ? Formats.formatCount(split.getLag().getRecordCount()) : "unknown",
            split.getWorker().isEmpty() ? "" : ", on " + split.getWorker());
  }
}
