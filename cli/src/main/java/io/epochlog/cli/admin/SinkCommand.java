package io.epochlog.cli.admin;

import com.google.common.base.Strings;
import io.epochlog.client.admin.AdminClient;
import io.epochlog.client.consumer.LogReader;
import io.epochlog.jobs.EndedSinks;
import io.epochlog.jobs.JobAdmin;
import io.epochlog.jobs.JobAdmin.Statements;
import io.epochlog.jobs.ReplayGuard;
import io.epochlog.jobs.ShardLayout;
import io.epochlog.jobs.SinkStarts;
import io.epochlog.jobs.common.CommandException;
import io.epochlog.jobs.common.JobStatuses;
import io.epochlog.jobs.common.Limits;
import io.epochlog.jobs.common.Plugins;
import io.epochlog.rpc.CommandSender.RetentionWait;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.RemoveSinkRequest;
import io.epochlog.rpc.proto.RewindSinkRequest;
import io.epochlog.rpc.proto.SinkAddition;
import io.epochlog.rpc.proto.SinkStart;
import io.epochlog.rpc.proto.TableAdoption;
import io.epochlog.rpc.proto.UpdateSinkRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code epochlog sink}. */
@Command(name = "sink", description = "Change or read the sinks of a running job.")
public final class SinkCommand extends AdminCommand {
  @Command(
      name = "pause",
      description = "Stop delivery to a sink, and wait until its readers have closed the target.")
  void pauseSink(
      @Parameters(paramLabel = "JOB") String jobName,
      @Parameters(paramLabel = "SINK") String sinkName,
      @Option(
              names = "--timeout",
              paramLabel = "DURATION",
              defaultValue = "1m",
              description = "Default: 1m.")
          Duration timeout) {
    JobPoller poller = new JobPoller(jobName, sinkName);
    try (AdminClient admin = createAdminClient(AdminClient.DEFAULT_TIMEOUT)) {
      poller.fetchStatus(admin);
      admin.updateSink(createUpdate(jobName, sinkName).setPaused(true).build());
    }
    waitForGoal(admin -> JobProgress.measurePause(poller.fetchStatus(admin), sinkName), timeout);
  }

  @Command(name = "resume", description = "Continue delivery to a sink.")
  void resumeSink(
      @Parameters(paramLabel = "JOB") String jobName,
      @Parameters(paramLabel = "SINK") String sinkName) {
    updateSink(createUpdate(jobName, sinkName).setPaused(false), "Resumed sink " + sinkName + ".");
  }

  @Command(name = "commit", description = "Commit the rows that 'consume --no-commit' has printed.")
  void commitRows(
      @Parameters(paramLabel = "JOB") String jobName,
      @Parameters(paramLabel = "SINK") String sinkName,
      @Parameters(paramLabel = "TOKEN") String token)
      throws InterruptedException {
    try (LogReader reader =
        LogReader.open(
            createReaderConfig(jobName, sinkName)
                .withPositions(List.of(ConsumeCommand.extractToken(token))))) {
      reader.commitBarrier(reader.getStart());
      printLine(
          "Committed epoch %d for sink %s.".formatted(reader.getStart().getEpoch(), sinkName));
    }
  }

  @Command(name = "set", description = "Change the rate limit of a sink.")
  void setRateLimit(
      @Parameters(paramLabel = "JOB") String jobName,
      @Parameters(paramLabel = "SINK") String sinkName,
      @Option(
              names = "--rows-per-second",
              paramLabel = "N|none",
              required = true,
              description = "The limit for the whole sink.")
          String rate) {
    long rowsPerSecond = parseOption("--rows-per-second", rate, Limits::parseRowRate);
    updateSink(
        createUpdate(jobName, sinkName).setRowsPerSecond(rowsPerSecond),
        "Updated sink " + sinkName + ".");
  }

  @Command(name = "add", description = "Add a sink.")
  void addSink(
      @Parameters(paramLabel = "JOB") String jobName,
      @Parameters(paramLabel = "FILE", description = "One entry of a job file's sinks list.")
          Path file,
      @Option(
              names = "--from",
              paramLabel = "POSITION",
              description = {
                "backlog (default): where the slowest sink is.",
                "retained: the oldest rows that the log holds.",
                "latest: after the last checkpoint.",
                "sink:NAME: where that sink is.",
                "epoch:N: at that epoch.",
                "TIME, such as 2027-01-09T14:00Z: the rows saved since then."
              })
          @Nullable String position,
      @Option(
              names = "--replace",
              paramLabel = "SINK",
              description =
                  "Remove this sink once it has no backlog, and continue after its last row.")
          @Nullable String replacedName,
      @Option(names = ShardLayout.OPTION, description = ShardLayout.DESCRIPTION)
          boolean areRowsMoved,
      @Option(names = DISCARD_RETAINED_OPTION, description = DISCARD_RETAINED_DESCRIPTION)
          boolean discardsRetained,
      @Option(
              names = "--timeout",
              paramLabel = "DURATION",
              defaultValue = RETENTION_TIMEOUT,
              description = RETENTION_TIMEOUT_DESCRIPTION)
          Duration timeout,
      @Option(names = ReplayGuard.OPTION, description = ReplayGuard.DESCRIPTION)
          boolean allowsReplay) {
    if (position != null && replacedName != null) {
      throw new CommandException("pass either --from or --replace");
    }
    SinkAddition.Builder start =
        replacedName != null
            ? SinkAddition.newBuilder()
                .setStart(SinkStart.START_REPLACING_SINK)
                .setOtherSinkName(replacedName)
                .setDiscardRetained(discardsRetained)
            : parseOption(
                "--from",
                position == null ? "backlog" : position,
                new SinkStarts(this::createInspectorClient, jobName)::resolveStart);

    RetentionWait wait = createRetentionWait(timeout);
    try {
      printLine(
          "Added sink "
              + queryCluster(
                  admin ->
                      new JobAdmin(admin, Plugins.loadConnectors(), this::printLine)
                          .addSink(
                              jobName,
                              file,
                              start,
                              new Statements(allowsReplay, areRowsMoved),
                              wait))
              + ".");
    } catch (RpcException e) {
      throw e.getCode() == ErrorCode.RETENTION_PENDING
          ? createRetentionError(
              e, "add the sink with --from, and remove the other with " + DISCARD_OPTION)
          : e;
    }
  }

  @Command(
      name = "update",
      description = "Replace a sink's options, such as its URL. It keeps its backlog.")
  void replaceOptions(
      @Parameters(paramLabel = "JOB") String jobName,
      @Parameters(
              paramLabel = "FILE",
              description = "The sink's whole entry of a job file's sinks list.")
          Path file,
      @Option(names = ReplayGuard.OPTION, description = ReplayGuard.DESCRIPTION)
          boolean allowsReplay) {
    printLine(
        "Updated sink "
            + queryCluster(
                admin ->
                    new JobAdmin(admin, Plugins.loadConnectors(), this::printLine)
                        .updateSink(jobName, file, allowsReplay))
            + ".");
  }

  @Command(
      name = "rewind",
      description = {
        "Continue from the progress in the sink's target, after a restore from a backup.",
        "The rows and the progress must be from the same backup."
      })
  void rewindSink(
      @Parameters(paramLabel = "JOB") String jobName,
      @Parameters(paramLabel = "SINK") String sinkName,
      @Option(
              names = "--accept-gap",
              description = "Go ahead without the missing rows that are older than the retention.")
          boolean acceptGap,
      @Option(
              names = "--trust-target",
              description =
                  "State that the rows match the progress, although it is missing (no rows), was replaced apart from the table, or is on an older timeline.")
          boolean trustTarget,
      @Option(
              names = "--current-options",
              description =
                  "Apply the current options and columns also to rows that were first committed under earlier ones.")
          boolean useCurrentOptions,
      @Option(
              names = "--timeout",
              paramLabel = "DURATION",
              defaultValue = DEFAULT_TIMEOUT,
              description = TIMEOUT_DESCRIPTION)
          Duration timeout) {
    JobPoller poller = new JobPoller(jobName, sinkName);
    try (AdminClient admin = createAdminClient(AdminClient.DEFAULT_TIMEOUT)) {
      admin.rewindSink(
          RewindSinkRequest.newBuilder()
              .setJobName(jobName)
              .setSinkName(sinkName)
              .setRewindNumber(
                  JobStatuses.selectSink(poller.fetchStatus(admin), sinkName).getRewindCount() + 1)
              .setAcceptGap(acceptGap)
              .setTrustTarget(trustTarget)
              .setUseCurrentOptions(useCurrentOptions)
              .build());
    }
    waitForGoal(admin -> JobProgress.measureRewind(poller.fetchStatus(admin), sinkName), timeout);
  }

  @Command(
      name = "accept-order",
      description = {
        "Continue a sink that has stopped at a key with rows from two splits.",
        "Among the rows saved so far, the later epoch wins. Prints the affected keys."
      })
  void acceptOrder(
      @Parameters(paramLabel = "JOB") String jobName,
      @Parameters(paramLabel = "SINK") String sinkName,
      @Option(
              names = "--timeout",
              paramLabel = "DURATION",
              defaultValue = DEFAULT_TIMEOUT,
              description = TIMEOUT_DESCRIPTION)
          Duration timeout) {
    MovedKeyCommands commands = createMovedKeyCommands(jobName, sinkName);
    JobPoller poller = new JobPoller(jobName, sinkName);
    queryCluster(poller::fetchStatus);
    long epoch = queryCluster(commands::acceptOrder);
    printNotice("Accepted the log's order through epoch " + epoch + ".");
    printNotice(
        pollGoal(
            admin -> JobProgress.measureDelivery(poller.fetchStatus(admin), sinkName, epoch),
            timeout));
    commands.printMovedKeys(this::printLine);
  }

  @Command(
      name = "moved-keys",
      description = "Print the keys whose order sink accept-order has decided, as JSON lines.")
  void printMovedKeys(
      @Parameters(paramLabel = "JOB") String jobName,
      @Parameters(paramLabel = "SINK") String sinkName) {
    createMovedKeyCommands(jobName, sinkName).printMovedKeys(this::printLine);
  }

  @Command(name = "get", description = "Read one group, with all its windows, from the target.")
  void printGroup(
      @Parameters(index = "0", paramLabel = "JOB") String jobName,
      @Parameters(index = "1", paramLabel = "SINK") String sinkName,
      @Parameters(
              index = "2..*",
              arity = "1..*",
              paramLabel = "KEY",
              description = "The value of each column of GROUP BY, in order; \\N for null.")
          List<String> keyTexts,
      @Option(
              names = "--at",
              paramLabel = "TIME",
              description = "Such as 2027-01-09T14:00Z. Default: the target's clock.")
          @Nullable String timeText,
      @Option(names = "--json", description = "Print one JSON object on one line.") boolean json) {
    Optional<Instant> time =
        Optional.ofNullable(timeText)
            .map(text -> parseOption("--at", text, SinkCommand::parseTime));
    GroupLookup lookup =
        queryCluster(
            admin -> GroupLookup.createForSink(admin, loadConnectors(), jobName, sinkName));
    GroupLookup.Result result = lookup.readGroup(keyTexts, time);
    printLine(json ? lookup.formatJson(result) : lookup.formatTable(result));
  }

  private static Instant parseTime(String text) {
    try {
      return OffsetDateTime.parse(text.replace(' ', 'T')).toInstant();
    } catch (DateTimeParseException e) {
      throw new IllegalArgumentException(
          "expected a time with its offset, such as 2027-01-09T14:00Z, but got " + text, e);
    }
  }

  private MovedKeyCommands createMovedKeyCommands(String jobName, String sinkName) {
    return queryCluster(
        admin -> MovedKeyCommands.createForSink(admin, loadConnectors(), jobName, sinkName));
  }

  @Command(name = "remove", description = "Remove a sink. It keeps the rows that it has committed.")
  void removeSink(
      @Parameters(paramLabel = "JOB") String jobName,
      @Parameters(paramLabel = "SINK") String sinkName,
      @Option(names = DISCARD_OPTION, description = DISCARD_DESCRIPTION) boolean discard,
      @Option(names = EndedSinks.ABANDON_OPTION, description = EndedSinks.ABANDON_DESCRIPTION)
          boolean abandonsTarget,
      @Option(names = DISCARD_RETAINED_OPTION, description = DISCARD_RETAINED_DESCRIPTION)
          boolean discardsRetained,
      @Option(
              names = "--timeout",
              paramLabel = "DURATION",
              defaultValue = RETENTION_TIMEOUT,
              description = RETENTION_TIMEOUT_DESCRIPTION)
          Duration timeout) {
    RemoveSinkRequest request =
        RemoveSinkRequest.newBuilder()
            .setJobName(jobName)
            .setSinkName(sinkName)
            .setDiscardUndelivered(discard)
            .setDiscardRetained(discardsRetained)
            .build();
    removeFromCluster(
        admin ->
            createJobAdmin(admin).removeSink(request, createRetentionWait(timeout), abandonsTarget),
        "Removed sink " + sinkName + ".");
  }

  @Command(
      name = "fence",
      description =
          "Make the targets of a job's removed sinks, or of a dropped job, refuse their commits.")
  void fenceSinks(@Parameters(paramLabel = "JOB") String jobName) {
    changeCluster(
        admin -> createJobAdmin(admin).fenceEndedSinks(jobName),
        "Fenced the ended sinks of job " + jobName + ".");
  }

  @Command(
      name = "adopt",
      description = {
        "Let a sink write a table at whose other writers or key table it has stopped.",
        "The sink's error names the options that apply. Each applies once."
      })
  void adoptTable(
      @Parameters(paramLabel = "JOB") String jobName,
      @Parameters(paramLabel = "SINK") String sinkName,
      @Option(names = ReplayGuard.OPTION, description = ReplayGuard.DESCRIPTION)
          boolean allowsReplay,
      @Option(names = ShardLayout.OPTION, description = ShardLayout.DESCRIPTION)
          boolean areRowsMoved,
      @Option(
              names = "--key-table",
              paramLabel = "TABLE",
              description = "Continue with the deleted keys of this table epochlog_keys_*.")
          @Nullable String keyTable,
      @Option(
              names = "--forget-deleted-keys",
              description =
                  "Continue with an empty key table, so that only the versions in the table count.")
          boolean forgetsDeletedKeys) {
    boolean hasChoice = keyTable != null || forgetsDeletedKeys;
    if (keyTable != null && (forgetsDeletedKeys || keyTable.isBlank())) {
      throw new CommandException(
          "pass either --key-table with the name of a table, or --forget-deleted-keys");
    }
    if (!allowsReplay && !areRowsMoved && !hasChoice) {
      throw new CommandException(
          "pass the option that the sink's error names: --allow-replay, --rows-moved, --key-table or --forget-deleted-keys");
    }
    TableAdoption.Builder adoption =
        ReplayGuard.createAdoption(allowsReplay, areRowsMoved)
            .setKeyTableChoiceCount(hasChoice ? 1 : 0)
            .setKeyTable(Strings.nullToEmpty(keyTable));
    changeCluster(
        admin -> createJobAdmin(admin).adoptTable(jobName, sinkName, adoption.build()),
        "Sink %s claims its table again.".formatted(sinkName));
  }

  @Command(name = "wait", description = "Wait until a sink has committed an epoch.")
  void waitForSink(
      @Parameters(paramLabel = "JOB") String jobName,
      @Parameters(paramLabel = "SINK") String sinkName,
      @Option(
              names = "--epoch",
              paramLabel = "EPOCH",
              description = "Default: the job's last checkpoint when the command starts.")
          @Nullable Long epoch,
      @Option(
              names = "--timeout",
              paramLabel = "DURATION",
              defaultValue = DEFAULT_TIMEOUT,
              description = TIMEOUT_DESCRIPTION)
          Duration timeout) {
    JobPoller poller = new JobPoller(jobName, sinkName);
    long targetEpoch =
        epoch != null ? epoch : queryCluster(poller::fetchStatus).getCommittedEpoch();
    waitForGoal(
        admin ->
            JobProgress.measureConfirmedDelivery(poller.fetchStatus(admin), sinkName, targetEpoch),
        timeout);
  }

  static UpdateSinkRequest.Builder createUpdate(String jobName, String sinkName) {
    return UpdateSinkRequest.newBuilder().setJobName(jobName).setSinkName(sinkName);
  }

  private void updateSink(UpdateSinkRequest.Builder update, String confirmation) {
    changeCluster(admin -> admin.updateSink(update.build()), confirmation);
  }
}
