package io.epochlog.cli.status;

import io.epochlog.cli.common.Formats;
import io.epochlog.cli.common.TextTable;
import io.epochlog.rpc.proto.SplitStatus;
import java.util.Comparator;
import java.util.List;

/** The rows of the text status that describe a job's splits. */
final class SplitText {
  private static final int MAX_SPLIT_COUNT = 12;

  private SplitText() {}

  /** Adds the splits with the highest lag. */
  static void addSplits(TextTable facts, List<SplitStatus> splits) {
    splits.stream()
        .sorted(Comparator.comparingLong(split -> -split.getLag().getRecordCount()))
        .limit(MAX_SPLIT_COUNT)
        .forEach(split -> facts.addRow("split " + split.getName(), describeSplit(split)));
    if (splits.size() > MAX_SPLIT_COUNT) {
      facts.addRow(
          "all " + splits.size() + " splits",
          "lag %s; --json lists each"
              .formatted(
                  Formats.formatCount(
                      splits.stream().mapToLong(split -> split.getLag().getRecordCount()).sum())));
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
