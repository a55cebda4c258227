package io.epochlog.worker.sink;

import com.google.common.base.Throwables;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.ownership.OwnershipContext;
import io.epochlog.client.stream.ReaderContext;
import io.epochlog.rpc.proto.FormerTable;
import io.epochlog.rpc.proto.GetJobCatalogRequest;
import io.epochlog.rpc.proto.GetJobCatalogResponse;
import io.epochlog.rpc.proto.JobRecord;
import io.epochlog.rpc.proto.ReaderAssignment;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.TargetRecord;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;

/** Reads the job catalog for a claim. It blocks, so it is called on a connection's executor. */
record CatalogClient(ReaderContext context, ReaderAssignment assignment)
    implements OwnershipContext.Catalog {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

  @Override
  public List<JobRecord> listJobs() throws SinkException {
    return fetchJobs("").stream().map(this::applyFormerOptions).toList();
  }

  @Override
  public Optional<JobRecord> findJob(String logId) throws SinkException {
    return fetchJobs(logId).stream().findFirst().map(this::applyFormerOptions);
  }

  @Override
  public List<FormerTable> listFormerTables(SinkClaim claim) throws SinkException {
    GetJobCatalogRequest.Builder request = GetJobCatalogRequest.newBuilder();
    request
        .getFormerTablesBuilder()
        .setLogId(claim.logId().toString())
        .setSinkId(claim.sinkId().toString())
        .setShardIndex(claim.shardIndex());
    return fetchCatalog(request).getFormerTablesList();
  }

  /** Gives the sink the options that its sink task replays, unless it was updated again. */
  private JobRecord applyFormerOptions(JobRecord job) {
    if (!assignment.hasCurrentConnector()) {
      return job;
    }
    JobRecord.Builder replayed = job.toBuilder();
    for (TargetRecord.Builder target : replayed.getTargetsBuilderList()) {
      if (!target.hasLastEpoch()
          && target.getSinkId().equals(assignment.getStartPhase().getSinkId())
          && target.getSpec().getConnector().equals(assignment.getCurrentConnector())) {
        target.setSpec(assignment.getSink());
      }
    }
    return replayed.build();
  }

  private List<JobRecord> fetchJobs(String logId) throws SinkException {
    return fetchCatalog(GetJobCatalogRequest.newBuilder().setLogId(logId)).getJobsList();
  }

  private GetJobCatalogResponse fetchCatalog(GetJobCatalogRequest.Builder selection)
      throws SinkException {
    Request request = Request.newBuilder().setGetJobCatalog(selection).build();
    try {
      return CompletableFuture.supplyAsync(
              () -> context.coordinator().call(request, CALL_TIMEOUT), context.loop())
          .thenCompose(Function.identity())
          .get(CALL_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
          .getGetJobCatalog();
    } catch (ExecutionException | TimeoutException | InterruptedException e) {
      if (e instanceof InterruptedException) {
        Thread.currentThread().interrupt();
      }
      throw new SinkException(
          SinkException.Kind.RETRYABLE,
          "cannot read the job catalog from the coordinator: " + Throwables.getRootCause(e),
          e);
    }
  }
}
