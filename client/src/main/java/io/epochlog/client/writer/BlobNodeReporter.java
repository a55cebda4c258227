package io.epochlog.client.writer;

import io.epochlog.core.runtime.GuardedLoop;
import io.epochlog.core.runtime.ScheduledTask;
import io.epochlog.rpc.proto.BlobProbeResult;
import io.epochlog.rpc.proto.Replica;
import io.epochlog.rpc.proto.ReportBlobNodesRequest;
import io.epochlog.rpc.proto.ReportBlobNodesResponse;
import io.epochlog.rpc.proto.Request;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells the coordinator which blob nodes this process's writers suspect, and runs the pings and
 * probes that it asks for. It runs while the process has a writer. Confined to the writers' loop.
 */
final class BlobNodeReporter {
  private static final Duration OBSERVER_INTERVAL = Duration.ofMillis(500);
  private static final Duration IDLE_INTERVAL = Duration.ofSeconds(20);

  /** Collects the answers of simultaneous pings in one report. */
  private static final Duration RESULT_DELAY = Duration.ofMillis(20);

  /** Keeps a report off the checkpoint that the suspected node has just delayed. */
  private static final Duration SUSPICION_DELAY = Duration.ofMillis(200);

  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

  private final WriterContext context;
  private final GuardedLoop loop;
  private final ReportBlobNodesRequest.Builder report = ReportBlobNodesRequest.newBuilder();
  private final Set<String> pingedNodeIds = new HashSet<>();
  private @Nullable ScheduledTask timer;
  private long dueNanos;
  private int unusableNodeCount;
  private boolean calling;
  private boolean probing;

  BlobNodeReporter(WriterContext context) {
    this.context = context;
    loop = context.createGuardedLoop();
  }

  /** Offers this process as an observer, after a delay that spreads the reports of all writers. */
  void offerToObserve() {
    scheduleReport(Duration.ofNanos(context.random.nextLong(2 * OBSERVER_INTERVAL.toNanos())));
  }

  /** The observers may have failed together with the nodes that have become unusable. */
  void recordUnusableNodes(List<String> nodeIds) {
    if (nodeIds.size() > unusableNodeCount) {
      offerToObserve();
    }
    unusableNodeCount = nodeIds.size();
  }

  void recordSuspicion(Replica replica) {
    if (!report.getSuspectedNodeIdsList().contains(replica.getNodeId())) {
      report.addSuspectedNodeIds(replica.getNodeId());
      scheduleReport(SUSPICION_DELAY);
    }
  }

  private void scheduleReport(Duration delay) {
    long requestedNanos = loop.getNanoTime() + delay.toNanos();
    if (calling || (timer != null && dueNanos - requestedNanos <= 0)) {
      return;
    }
    if (timer != null) {
      timer.cancel();
    }
    dueNanos = requestedNanos;
    timer = loop.schedule(delay, this::sendReport);
  }

  private void sendReport() {
    timer = null;
    report.setWorker(context.worker).setAcceptsProbe(!probing);
    Request request = Request.newBuilder().setReportBlobNodes(report).build();
    report.clear();
    if (context.writerCount.get() > 0) {
      calling = true;
      loop.handleOutcome(
          context.coordinator.poll(request, CALL_TIMEOUT),
          response -> handleResponse(response.getReportBlobNodes()),
          failure -> finishCall(OBSERVER_INTERVAL));
    }
  }

  private void handleResponse(ReportBlobNodesResponse response) {
    finishCall(response.getIsObserver() ? OBSERVER_INTERVAL : IDLE_INTERVAL);
    response.getPingedNodesList().forEach(this::pingNode);
    if (response.getProbedNodesCount() > 0) {
      probing = true;
      loop.handleOutcome(
          new BlobNodeProbe(
                  context.endpoint,
                  response.getProbedNodesList(),
                  context.uploadOptions.appendBytes())
              .runProbe(),
          this::finishProbe,
          failure -> finishProbe(Optional.empty()));
    }
  }

  private void finishCall(Duration interval) {
    calling = false;
    scheduleReport(report.build().getSerializedSize() > 0 ? RESULT_DELAY : interval);
  }

  private void finishProbe(Optional<BlobProbeResult> result) {
    probing = false;
    result.ifPresent(report::addProbeResults);
    scheduleReport(RESULT_DELAY);
  }

  private void pingNode(Replica node) {
    if (pingedNodeIds.add(node.getNodeId())) {
      loop.handleOutcome(
          context.endpoint.call(node.getAddress(), BlobNodeProbe.REQUEST, BlobNodeProbe.TIMEOUT),
          reply -> {
            pingedNodeIds.remove(node.getNodeId());
            reply.payload().release();
            report.addNodeStatuses(reply.response().getProbeBlobNode());
            scheduleReport(RESULT_DELAY);
          },
          failure -> pingedNodeIds.remove(node.getNodeId()));
    }
  }
}
