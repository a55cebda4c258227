package io.epochlog.jobs;

import io.epochlog.client.admin.AdminClient;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.jobs.common.YamlValue;
import io.epochlog.jobs.jobfile.JobFileParser;
import io.epochlog.rpc.CommandSender.RetentionWait;
import io.epochlog.rpc.proto.ChangeJobRequest;
import io.epochlog.rpc.proto.ColumnMessage;
import io.epochlog.rpc.proto.DropJobRequest;
import io.epochlog.rpc.proto.RemoveSinkRequest;
import io.epochlog.rpc.proto.SinkAddition;
import io.epochlog.rpc.proto.SubmitJobRequest;
import io.epochlog.rpc.proto.TableAdoption;
import io.epochlog.rpc.proto.UpdateJobRequest;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Changes jobs under the rules that keep rows from being lost, doubled or reordered. A method
 * throws {@code CommandException} if a rule refuses the change, and {@code RpcException} if the
 * coordinator does.
 *
 * @param notices receives progress messages and warnings
 */
public record JobAdmin(AdminClient admin, ConnectorRegistry connectors, Consumer<String> notices) {
  /**
   * What the administrator states in order to override a rule.
   *
   * @param allowsReplay whether a table may get rows that it already has
   * @param areRowsMoved whether the rows have been moved to the sink's new shards
   */
  public record Statements(boolean allowsReplay, boolean areRowsMoved) {
    /** Overrides no rule. */
    public static final Statements NONE = new Statements(false, false);
  }

  /** Checks a job and those of its targets that are reachable, without a cluster. */
  public static void validateJob(
      ConnectorRegistry connectors,
      SubmitJobRequest request,
      Statements statements,
      Consumer<String> notices) {
    if (!statements.allowsReplay) {
      ReplayGuard.checkDistinctTargets(connectors, request);
    }
    TargetCheck.checkSinks(connectors, request, notices);
  }

  /** Creates the job of a job file. */
  public void submitJob(Path jobFile) {
    submitJob(new JobFileParser(resolveConnectors()).parseJobFile(jobFile), Statements.NONE);
  }

  /** Creates a job that {@link JobFileParser} has parsed. */
  public void submitJob(SubmitJobRequest request, Statements statements) {
    ConnectorRegistry resolved = resolveConnectors();
    if (!statements.allowsReplay) {
      ReplayGuard.checkDistinctTargets(resolved, request);
    }
    commitChange(
        transaction -> {
          transaction
              .createGuard(resolved)
              .withStatements(statements.allowsReplay, statements.areRowsMoved)
              .checkSubmission(request);
          return ChangeJobRequest.newBuilder()
              .setSubmitJob(request)
              .setAdoption(
                  ReplayGuard.createAdoption(statements.allowsReplay, statements.areRowsMoved));
        });
  }

  /** Makes a job match its file, and passes the changes to {@link #notices}. */
  public void updateJob(Path jobFile, boolean dryRun, boolean allowsReplay) {
    YamlValue root = YamlValue.readFile(jobFile);
    new JobUpdater(resolveConnectors(), root, dryRun, allowsReplay).updateJob(admin, notices);
  }

  /** Lets the source pass those of {@code records} that it rejects. */
  public void skipRecords(String jobName, List<String> records) {
    commitChange(
        transaction ->
            ChangeJobRequest.newBuilder()
                .setUpdateJob(
                    transaction.getJob(jobName).createSkipUpdate(resolveConnectors(), records)));
  }

  /** Appends a column that the source and every sink accept. */
  public void addColumn(String jobName, ColumnMessage column) {
    ColumnCheck.checkColumn(resolveConnectors(), admin.getDetailedJobStatus(jobName), column);
    admin.updateJob(
        UpdateJobRequest.newBuilder().setJobName(jobName).setAddedColumn(column).build());
  }

  /** Adds a sink at {@code start}, which {@link SinkStarts} resolves, and returns its name. */
  public String addSink(
      String jobName,
      Path sinkFile,
      SinkAddition.Builder start,
      Statements statements,
      RetentionWait wait) {
    return new SinkChanger(resolveConnectors(), jobName, sinkFile, statements.allowsReplay, notices)
        .addSink(admin, start, statements.areRowsMoved, wait);
  }

  /** Replaces a sink's options, and returns its name. */
  public String updateSink(String jobName, Path sinkFile, boolean allowsReplay) {
    return new SinkChanger(resolveConnectors(), jobName, sinkFile, allowsReplay, notices)
        .updateSink(admin);
  }

  /** Adds {@code adoption} to the statements of a sink. */
  public void adoptTable(String jobName, String sinkName, TableAdoption adoption) {
    SinkChanger.adoptTable(admin, jobName, sinkName, adoption);
  }

  /** Removes a sink. With {@code abandonsTarget}, it discards rows even if the target is down. */
  public void removeSink(RemoveSinkRequest request, RetentionWait wait, boolean abandonsTarget) {
    EndedSinks sinks = createEndedSinks(request.getJobName());
    Runnable removal = () -> admin.removeSink(request, wait);
    if (request.getDiscardUndelivered()) {
      sinks.discardSinks(request.getSinkName()::equals, removal, abandonsTarget);
    } else {
      sinks.removeSinks(request.getSinkName()::equals, removal);
    }
  }

  /** Deletes a job and its log. See {@link #removeSink} for {@code abandonsTarget}. */
  public void dropJob(DropJobRequest request, RetentionWait wait, boolean abandonsTarget) {
    Runnable drop = () -> admin.dropJob(request, wait);
    if (request.getDiscardUndelivered()) {
      createEndedSinks(request.getJobName()).discardSinks(_ -> true, drop, abandonsTarget);
    } else {
      PendingOutput.dropAfterWriting(admin, request.getJobName(), drop);
    }
  }

  /** Makes the targets of a job's removed sinks refuse their commits. */
  public void fenceEndedSinks(String jobName) {
    createEndedSinks(jobName).fenceEndedSinks();
  }

  private EndedSinks createEndedSinks(String jobName) {
    return new EndedSinks(admin, resolveConnectors(), jobName, notices);
  }

  private ConnectorRegistry resolveConnectors() {
    return connectors.withFeatureLevel(admin.getFeatureLevel());
  }

  private void commitChange(Function<CatalogTransaction, ChangeJobRequest.Builder> changeCreator) {
    CatalogTransaction.runTransaction(
        admin,
        transaction -> {
          transaction.commitChange(changeCreator.apply(transaction));
          return true;
        });
  }
}
