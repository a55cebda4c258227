package io.epochlog.jobs;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import io.epochlog.client.admin.AdminClient;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.jobs.ReplayGuard.SharedTarget;
import io.epochlog.jobs.common.CommandException;
import io.epochlog.jobs.common.Polling;
import io.epochlog.jobs.jobfile.JobFileParser;
import io.epochlog.jobs.jobfile.SinkTargets;
import io.epochlog.jobs.jobfile.StoredJob;
import io.epochlog.rpc.CommandSender.RetentionWait;
import io.epochlog.rpc.QueryPlans;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ChangeJobRequest;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.NewSink;
import io.epochlog.rpc.proto.SinkAddition;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.SinkStart;
import io.epochlog.rpc.proto.TableAdoption;
import io.epochlog.rpc.proto.UpdateSinkRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/** Adds or updates the sink that {@code file} describes. Both methods return the sink's name. */
record SinkChanger(
    ConnectorRegistry connectors,
    String jobName,
    Path file,
    boolean allowsReplay,
    Consumer<String> printer) {
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  String addSink(
      AdminClient admin, SinkAddition.Builder start, boolean areRowsMoved, RetentionWait wait) {
    if (start.getStart() == SinkStart.START_REPLACING_SINK) {
      // A job saves its last rows just after a pause. The coordinator refuses a remaining backlog.
      Polling.waitUntil(
          DRAIN_TIMEOUT,
          POLL_INTERVAL,
          () -> isDrained(admin.getJobStatus(jobName), start.getOtherSinkName()));
    }
    return changeSink(
        admin,
        wait,
        areRowsMoved,
        start.getStart() == SinkStart.START_REPLACING_SINK ? start.getOtherSinkName() : "",
        (job, sink) -> {
          ShardLayout layout = new ShardLayout(connectors, job, sink.getSpec());
          // This comes first, so that nobody is told to move rows that it then refuses.
          if (!allowsReplay) {
            layout.checkStoredVnodes(
                start.getStart() == SinkStart.START_REPLACING_SINK ? start.getOtherSinkName() : "");
          }
          if (!areRowsMoved) {
            layout.checkKeysStay();
          }
          if (!allowsReplay) {
            layout.checkRowsAreInTheirShards(areRowsMoved);
          }
          if (start.getStart() == SinkStart.START_REPLACING_SINK) {
            job.findSink(start.getOtherSinkName())
                .ifPresent(
                    replaced ->
                        TargetCheck.checkReplacement(
                            connectors, job.getSpec(), replaced, sink.getSpec(), printer));
          }
          boolean inheritsProgress =
              start.getStart() == SinkStart.START_REPLACING_SINK
                  && job.findSink(start.getOtherSinkName())
                      .filter(layout::hasSameTables)
                      // A rewind would apply the new query to the predecessor's rows.
                      .filter(
                          replaced ->
                              QueryPlans.haveSameQuery(
                                  job.getSpec(),
                                  replaced.getConnector(),
                                  sink.getSpec().getConnector()))
                      .isPresent()
                  && SinkTargets.createSink(connectors, job.getSpec(), sink.getSpec())
                      .orElseThrow()
                      .canInheritProgress();
          return ChangeJobRequest.newBuilder()
              .setAddSink(
                  start.setJobName(jobName).setSink(sink).setInheritsProgress(inheritsProgress));
        });
  }

  private static boolean isDrained(JobStatus job, String sinkName) {
    return job.getSinksList().stream()
            .noneMatch(sink -> sink.getName().equals(sinkName) && sink.getBacklogRows() > 0)
        && !job.getPausePending();
  }

  /** Adds {@code adoption} to the statements of a sink, and keeps its options. */
  static void adoptTable(
      AdminClient admin, String jobName, String sinkName, TableAdoption adoption) {
    CatalogTransaction.runTransaction(
        admin,
        transaction -> {
          UpdateSinkRequest.Builder update =
              UpdateSinkRequest.newBuilder().setJobName(jobName).setSinkName(sinkName);
          transaction.getJob(jobName).findSink(sinkName).ifPresent(update::setSpec);
          transaction.commitChange(
              ChangeJobRequest.newBuilder().setUpdateSink(update).setAdoption(adoption));
          return sinkName;
        });
  }

  String updateSink(AdminClient admin) {
    return changeSink(
        admin,
        RetentionWait.NONE,
        /* areRowsMoved= */ false,
        /* replacedName= */ "",
        (job, sink) ->
            ChangeJobRequest.newBuilder()
                .setUpdateSink(
                    UpdateSinkRequest.newBuilder()
                        .setJobName(jobName)
                        .setSinkName(sink.getSpec().getName())
                        .setSpec(continueQuery(job, sink.getSpec()))));
  }

  /** The coordinator refuses another query. */
  private static SinkSpec continueQuery(StoredJob job, SinkSpec next) {
    return job.findSink(next.getName())
        .flatMap(current -> QueryPlans.continueQuery(job.getSpec(), current, next))
        .orElse(next);
  }

  private String changeSink(
      AdminClient admin,
      RetentionWait wait,
      boolean areRowsMoved,
      String replacedName,
      BiFunction<StoredJob, NewSink, ChangeJobRequest.Builder> changeCreator) {
    Stopwatch stopwatch = Stopwatch.createStarted();
    return CatalogTransaction.runTransaction(
        admin,
        transaction -> {
          StoredJob job = transaction.getJob(jobName);
          NewSink sink = new JobFileParser(connectors).parseSinkFile(file, job, replacedName);
          ChangeJobRequest.Builder change =
              changeCreator
                  .apply(job, sink)
                  .setAdoption(ReplayGuard.createAdoption(allowsReplay, areRowsMoved));
          Optional<SharedTarget> written =
              transaction
                  .createGuard(connectors)
                  .withStatements(allowsReplay, areRowsMoved)
                  .checkSink(
                      job,
                      sink.getSpec(),
                      job.findTarget(getPredecessorName(change)),
                      hasCommittedRows(admin, change.getUpdateSink().getSinkName()));
          written.ifPresent(shared -> change.setWrittenEpoch(shared.target().getLastEpoch()));
          try (JobPause pause = new JobPause(admin, jobName, printer)) {
            transaction
                .createRequirementCommit(connectors, job, pause)
                .commitChange(
                    job,
                    List.of(sink.getSpec()),
                    change,
                    checked -> {
                      Duration remaining =
                          Comparators.max(Duration.ZERO, wait.timeout().minus(stopwatch.elapsed()));
                      transaction.commitChange(
                          checked, new RetentionWait(remaining, wait.listener()));
                    });
          } catch (RpcException e) {
            throw e.getCode() == ErrorCode.REPLAY_REFUSED
                ? createReplayError(sink, written.orElseThrow(), change.hasAddSink(), e)
                : e;
          }
          return sink.getSpec().getName();
        });
  }

  private boolean hasCommittedRows(AdminClient admin, String sinkName) {
    return admin.getJobStatus(jobName).getSinksList().stream()
        .anyMatch(sink -> sink.getName().equals(sinkName) && sink.getCommittedRows() > 0);
  }

  /** Returns the sink whose position the changed sink continues from, or an empty string. */
  private static String getPredecessorName(ChangeJobRequest.Builder change) {
    return change.getAddSink().getStart() == SinkStart.START_REPLACING_SINK
        ? change.getAddSink().getOtherSinkName()
        : change.getUpdateSink().getSinkName();
  }

  private static CommandException createReplayError(
      NewSink sink, SharedTarget written, boolean isAdded, RpcException refusal) {
    return new CommandException(
        "sink %s would replay rows into %s, which sink %s has written: %s. %s. Otherwise %s"
            .formatted(
                sink.getSpec().getName(),
                written.id(),
                written.getSinkName(),
                refusal.getError().getMessage(),
                isAdded
                    ? "To write only the rows from now on, pass --from latest"
                    : "Repeat the update once the sink has committed those epochs",
                ReplayGuard.ADVICE),
        refusal);
  }
}
