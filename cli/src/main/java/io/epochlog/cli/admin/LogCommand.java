package io.epochlog.cli.admin;

import static io.epochlog.jobs.common.Formats.formatBytes;
import static io.epochlog.jobs.common.Formats.formatCount;

import com.google.common.collect.Range;
import io.epochlog.cli.common.ClientCommand;
import io.epochlog.client.admin.AdminClient;
import io.epochlog.client.admin.ReclamationCheck;
import io.epochlog.client.admin.ReplicaChecker;
import io.epochlog.client.admin.RowInspector;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Schema;
import io.epochlog.jobs.common.CommandException;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.Schemas;
import io.epochlog.rpc.proto.JobStatus;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.IntToLongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code epochlog log}. */
@Command(name = "log", description = "Print saved rows, or verify their replicas.")
public final class LogCommand extends ClientCommand {
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(2);

  private long remainingRowCount;

  /** The epoch in which printing has stopped early. */
  private long stopEpoch = Long.MAX_VALUE;

  private long progressNanos = System.nanoTime();

  @Command(
      name = "rows",
      description = {
        "Print saved rows as JSON Lines, in epoch order.",
        "It uses the credentials of inspector.yaml, beside client.yaml."
      })
  void printRows(
      @Parameters(paramLabel = "JOB") String jobName,
      @Option(
              names = "--epoch",
              paramLabel = "N[-M]",
              description = "Default: the backlog, which some sink has not committed.")
          @Nullable String epochText,
      @Option(names = "--vnode", paramLabel = "N[-M]", description = "Default: all.")
          @Nullable String vnodeText,
      @Option(
              names = "--key",
              paramLabel = "VALUE",
              description = "Print only this key. Repeat it for each key column.")
          @Nullable List<String> keyTexts,
      @Option(
              names = "--limit",
              paramLabel = "N",
              defaultValue = "" + Long.MAX_VALUE,
              description = "Stop after this many rows.")
          long rowLimit,
      @Option(
              names = PositionFields.PREFIX_OPTION,
              paramLabel = "TEXT",
              defaultValue = PositionFields.DEFAULT_PREFIX,
              description = PositionFields.PREFIX_DESCRIPTION)
          String positionPrefix) {
    if (rowLimit < 1) {
      throw new CommandException("--limit must be at least 1, but is " + rowLimit);
    }
    try (AdminClient admin = createInspectorClient()) {
      JobStatus job = admin.getDetailedJobStatus(jobName);
      long lastVnode = job.getSpec().getVnodeCount() - 1L;
      Range<Long> vnodeRange =
          vnodeText == null
              ? Range.closed(0L, lastVnode)
              : parseRange("--vnode", vnodeText, 0, lastVnode);
      VnodeRange vnodes =
          new VnodeRange(
              vnodeRange.lowerEndpoint().intValue(), vnodeRange.upperEndpoint().intValue() + 1);
      Range<Long> epochs =
          epochText == null
              ? Range.closed(0L, job.getCommittedEpoch())
              : parseRange("--epoch", epochText, 1, job.getCommittedEpoch());
      IntToLongFunction firstEpochs =
          vnode -> epochText == null ? getDeliveredEpoch(job, vnode) + 1 : epochs.lowerEndpoint();
      Schema schema = Schemas.fromMessage(job.getSpec().getSchema());
      PositionFields fields = PositionFields.create(positionPrefix, schema);
      KeyFilter key =
          keyTexts == null ? null : parseOption("--key", "", _ -> new KeyFilter(schema, keyTexts));
      remainingRowCount = rowLimit;
      new RowInspector(admin, job, vnodes)
          .visitRows(
              streamVnodes(vnodes).mapToLong(firstEpochs).min().orElseThrow(),
              epochs.upperEndpoint(),
              (rows, hasSequences) -> {
                rows.removeRowsIf(
                    row ->
                        rows.getEpoch().value() < firstEpochs.applyAsLong(rows.getVnode(row))
                            || (key != null && !key.matchesRow(rows, row)));
                return printBatch(rows, hasSequences, fields);
              });
      OptionalLong incompleteEpoch =
          new ReclamationCheck(admin, job, vnodes)
              .findLastIncompleteEpoch(firstEpochs, Math.min(stopEpoch, epochs.upperEndpoint()));
      if (incompleteEpoch.isPresent()) {
        throw new CommandException(
            "the output may lack rows through epoch %d, which are past the job's retention and have been reclaimed in whole or in part; select later epochs with --epoch, or query the sinks"
                .formatted(incompleteEpoch.getAsLong()));
      }
      if (remainingRowCount == rowLimit) {
        printNotice(
            epochText == null
                ? "The backlog has no such rows."
                : "These epochs have no such rows.");
      }
    } catch (RpcException e) {
      if (!e.getError().getMessage().contains("may not send")) {
        throw e;
      }
      throw new CommandException(
          "these credentials cannot read rows; pass --config with the "
              + INSPECTOR_FILE_NAME
              + " that 'cluster configure' writes",
          e);
    }
  }

  @Command(
      name = "verify",
      description = {
        "Verify the checksums of all replicas, and compare the replicas of each blob.",
        "The blob nodes report damage to the coordinator, which repairs it."
      })
  void verifyReplicas(
      @Parameters(paramLabel = "JOB", arity = "0..1", description = "Default: all jobs.")
          @Nullable String jobName) {
    long problemCount = 0;
    try (AdminClient admin = createAdminClient(AdminClient.DEFAULT_TIMEOUT)) {
      List<JobStatus> jobs =
          jobName == null ? admin.getStatus().getJobsList() : List.of(admin.getJobStatus(jobName));
      if (jobs.isEmpty()) {
        printLine("No jobs.");
      }
      for (JobStatus job : jobs) {
        ReplicaChecker.Summary summary =
            new ReplicaChecker(admin).checkReplicas(job, this::printProgress);
        for (ReplicaChecker.Problem problem : summary.problems()) {
          printLine(
              "blob %s on %s: %s"
                  .formatted(problem.blobId(), problem.nodeId(), problem.description()));
        }
        printLine(
            "Job %s: %s of %s replicas are intact (%s blobs, %s)."
                .formatted(
                    job.getName(),
                    formatCount(summary.replicaCount() - summary.problems().size()),
                    formatCount(summary.replicaCount()),
                    formatCount(summary.blobCount()),
                    formatBytes(summary.checkedBytes())));
        problemCount += summary.problems().size();
      }
    }
    if (problemCount > 0) {
      throw new CommandException(
          "replicas that failed verification: %s; run this again once the status shows healthy replication"
              .formatted(formatCount(problemCount)));
    }
  }

  /** Returns false at the limit, or once standard output is closed, as by {@code head}. */
  private boolean printBatch(RowBatch rows, boolean hasSequences, PositionFields fields) {
    int rowCount = (int) Math.min(rows.getRowCount(), remainingRowCount);
    printText(RowJson.formatRows(rows, rowCount, hasSequences, fields));
    remainingRowCount -= rowCount;
    if (remainingRowCount > 0 && !System.out.checkError()) {
      return true;
    }
    stopEpoch = rows.getEpoch().value();
    return false;
  }

  private void printProgress(long checkedReplicaCount, long replicaCount) {
    if (isInteractive() && System.nanoTime() - progressNanos >= PROGRESS_INTERVAL.toNanos()) {
      progressNanos = System.nanoTime();
      printNotice(
          "%s of %s replicas checked"
              .formatted(formatCount(checkedReplicaCount), formatCount(replicaCount)));
    }
  }

  /** Returns the last epoch of {@code vnode} that every sink has committed. */
  private static long getDeliveredEpoch(JobStatus job, int vnode) {
    return job.getSinksList().stream()
        .mapToLong(sink -> sink.getTruncation().getEpochs(vnode))
        .min()
        .orElse(0);
  }

  private static IntStream streamVnodes(VnodeRange vnodes) {
    return IntStream.range(vnodes.start(), vnodes.end());
  }

  private static Range<Long> parseRange(String optionName, String text, long min, long max) {
    Matcher bounds = Pattern.compile("(\\d{1,18})(?:-(\\d{1,18}))?").matcher(text);
    if (bounds.matches()) {
      long first = Long.parseLong(bounds.group(1));
      long last = bounds.group(2) == null ? first : Long.parseLong(bounds.group(2));
      if (min <= first && first <= last && last <= max) {
        return Range.closed(first, last);
      }
    }
    throw new CommandException(
        "%s must be a number or an ascending range such as 3-7, within %s to %s, but is \"%s\""
            .formatted(optionName, min, max, text));
  }
}
