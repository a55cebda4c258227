package io.epochlog.blob;

import io.epochlog.core.runtime.EventLoop;
import io.epochlog.rpc.CoordinatorClient;
import io.epochlog.rpc.Reply;
import io.epochlog.rpc.proto.PhaseId;
import io.epochlog.rpc.proto.RelayReportRequest;
import io.epochlog.rpc.proto.ReportBatch;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Merges the checkpoint reports of a group of writers into one request to the coordinator. Each
 * report keeps its own actors, which the coordinator checks against the plan, and a writer is
 * answered only after the coordinator has answered. Confined to its loop.
 */
public final class ReportRelay {
  /** How long a report waits for the rest of its group, of which some may use another path. */
  private static final Duration MAX_WAIT = Duration.ofMillis(20);

  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

  /** A report that comes later than this after its group's first one starts a new group. */
  private static final Duration GROUP_LIFETIME = Duration.ofSeconds(1);

  private final EventLoop loop;
  private final CoordinatorClient coordinator;
  private final Map<PhaseId, Group> groups = new HashMap<>();

  /** Creates a relay whose {@code coordinator} runs on {@code loop}. */
  public ReportRelay(EventLoop loop, CoordinatorClient coordinator) {
    this.loop = loop;
    this.coordinator = coordinator;
  }

  /** Returns the coordinator's answer to the report in {@code request}. */
  public CompletableFuture<Reply> relayReport(RelayReportRequest request) {
    return groups
        .computeIfAbsent(request.getReport().getPhase(), this::createGroup)
        .addReport(request);
  }

  private Group createGroup(PhaseId phase) {
    loop.schedule(GROUP_LIFETIME, () -> groups.remove(phase));
    return new Group();
  }

  /** The reports of one phase. */
  private final class Group {
    private ReportBatch.Builder batch = ReportBatch.newBuilder();
    private CompletableFuture<Response> batchResponse = new CompletableFuture<>();
    private int receivedCount;

    CompletableFuture<Reply> addReport(RelayReportRequest request) {
      int index = batch.getReportsCount();
      batch.addReports(request.getReport());
      CompletableFuture<Reply> reply =
          batchResponse.thenApply(
              response ->
                  new Reply(
                      Response.newBuilder()
                          .setReportPhase(response.getReportBatch().getResponses(index))
                          .build()));
      if (++receivedCount >= request.getGroupSize()) {
        sendBatch();
      } else if (index == 0) {
        loop.schedule(MAX_WAIT, this::sendBatch);
      }
      return reply;
    }

    private void sendBatch() {
      if (batch.getReportsCount() == 0) {
        return;
      }
      Request request = Request.newBuilder().setReportBatch(batch).build();
      CompletableFuture<Response> result = batchResponse;
      batch = ReportBatch.newBuilder();
      batchResponse = new CompletableFuture<>();
      coordinator
          .call(request, CALL_TIMEOUT)
          .whenComplete(
              (response, failure) -> {
                if (failure == null) {
                  result.complete(response);
                } else {
                  result.completeExceptionally(failure);
                }
              });
    }
  }
}
