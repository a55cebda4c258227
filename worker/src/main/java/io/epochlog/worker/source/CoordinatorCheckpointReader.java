package io.epochlog.worker.source;

import io.epochlog.client.assignment.JobSources;
import io.epochlog.client.connector.CheckpointReader;
import io.epochlog.client.connector.Split;
import io.epochlog.client.writer.WriterContext;
import io.epochlog.core.runtime.GuardedLoop;
import io.epochlog.rpc.CoordinatorCaller;
import io.epochlog.rpc.proto.ReportSplitsRequest;
import io.epochlog.rpc.proto.Request;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Asks the coordinator for a job's checkpointed splits. It outlives a writer, as a source does. */
final class CoordinatorCheckpointReader implements CheckpointReader {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

  private final GuardedLoop loop;
  private final CoordinatorCaller coordinator;
  private final Request request;

  CoordinatorCheckpointReader(WriterContext context, String logId) {
    loop = context.createGuardedLoop();
    coordinator = context.getCoordinator();
    request =
        Request.newBuilder()
            .setReportSplits(ReportSplitsRequest.newBuilder().setLogId(logId))
            .build();
  }

  @Override
  public CompletableFuture<List<Split>> fetchSplits() {
    // The second stage leaves the loop, so that no callback of a connector runs on it.
    return CompletableFuture.completedFuture(request)
        .thenComposeAsync(sent -> coordinator.call(sent, CALL_TIMEOUT), loop)
        .handleAsync(
            (response, failure) -> {
              if (failure != null) {
                throw new CompletionException(failure);
              }
              return response.getReportSplits().getSplitsList().stream()
                  .map(JobSources::createSplit)
                  .toList();
            });
  }
}
