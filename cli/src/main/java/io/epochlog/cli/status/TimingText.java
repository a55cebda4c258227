package io.epochlog.cli.status;

import static io.epochlog.jobs.common.Formats.formatCount;
import static io.epochlog.rpc.StageTimer.computeMeanMicros;
import static java.util.stream.Collectors.joining;

import io.epochlog.cli.common.TextTable;
import io.epochlog.rpc.StageTimer;
import io.epochlog.rpc.proto.GetStatusResponse;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.ShardTiming;
import io.epochlog.rpc.proto.SinkStatus;
import io.epochlog.rpc.proto.Stage;
import io.epochlog.rpc.proto.StageTime;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/** The text of {@code status --timing}: where the time goes, and what is late. */
final class TimingText {
  private static final String INDENT = "  ";
  private static final int MAX_SHARD_COUNT = 5;

  private TimingText() {}

  static String formatTiming(GetStatusResponse status) {
    StringBuilder text = new StringBuilder("Times of the last minute, in ms\n");
    text.append(formatStages("Leader " + status.getLeader(), status.getStagesList()));
    for (JobStatus job : status.getJobsList()) {
      text.append(formatStages("Checkpoints of job " + job.getName(), job.getStagesList()));
      if (job.getSplitsCount() > 0) {
        TextTable splits = new TextTable();
        SplitText.addSplits(splits, job.getSplitsList());
        text.append('\n').append(splits.formatRows(INDENT));
      }
      for (SinkStatus sink : job.getSinksList()) {
        text.append(formatStages("Sink " + sink.getName(), sink.getStagesList()))
            .append('\n')
            .append(formatShards(sink.getShardsList()));
      }
    }
    return text.toString();
  }

  private static String formatStages(String title, List<StageTime> stages) {
    TextTable table = new TextTable().addRow("STAGE", "COUNT", "MEAN", "MAX", "SLOWEST WORKERS");
    for (StageTime stage : stages) {
      table.addRow(
          StageTimer.getStageName(stage.getStage()),
          formatCount(stage.getDurations().getCount()),
          formatMillis(computeMeanMicros(stage.getDurations())),
          formatMillis((double) stage.getDurations().getMaxMicros()),
          stage.getSlowestWorkersList().stream()
              .map(
                  worker ->
                      "%s %s"
                          .formatted(
                              worker.getWorker(),
                              formatMillis(computeMeanMicros(worker.getDurations()))))
              .collect(joining(", ")));
    }
    return "\n%s\n%s"
        .formatted(title, stages.isEmpty() ? INDENT + "no activity\n" : table.formatRows(INDENT));
  }

  private static String formatShards(List<ShardTiming> shards) {
    TextTable table =
        new TextTable().addRow("SHARD", "LAG", "BACKLOG", "READ", "WRITE", "COMMIT", "WORKERS");
    shards.stream()
        .sorted(
            Comparator.comparingLong(ShardTiming::getLagMs)
                .thenComparingLong(ShardTiming::getBacklogRows)
                .reversed())
        .limit(MAX_SHARD_COUNT)
        .forEach(
            shard ->
                table.addRow(
                    shard.getShardIndex(),
                    formatCount(shard.getLagMs()),
                    formatCount(shard.getBacklogRows()),
                    formatMean(shard, Stage.STAGE_LOG_READ),
                    formatMean(shard, Stage.STAGE_SINK_WRITE),
                    formatMean(shard, Stage.STAGE_SINK_COMMIT),
                    String.join(", ", shard.getWorkersList())));
    int omittedCount = shards.size() - MAX_SHARD_COUNT;
    return table.formatRows(INDENT)
        + (omittedCount > 0 ? INDENT + "and " + omittedCount + " more; --json lists each\n" : "");
  }

  private static String formatMean(ShardTiming shard, Stage stage) {
    return shard.getStagesList().stream()
        .filter(time -> time.getStage() == stage)
        .map(time -> formatMillis(computeMeanMicros(time.getDurations())))
        .findFirst()
        .orElse("-");
  }

  private static String formatMillis(double micros) {
    return String.format(Locale.ROOT, "%,.1f", micros / 1000);
  }
}
