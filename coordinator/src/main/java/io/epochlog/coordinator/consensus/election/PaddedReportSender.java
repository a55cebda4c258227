package io.epochlog.coordinator.consensus.election;

import com.google.protobuf.ByteString;
import io.epochlog.coordinator.consensus.PeerClient;
import io.epochlog.coordinator.consensus.ratis.MemberContext;
import io.epochlog.core.id.NodeId;
import io.epochlog.core.runtime.EventLoop;
import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.NodeRuntime;
import io.epochlog.rpc.proto.MemberReport;
import io.epochlog.rpc.proto.RaftRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Sends reports that exceed one packet. A link that drops only large packets would stall Raft and
 * pass every other report. These have their own connections, so such a link counts as slow and not
 * as cut, and the leadership moves only to a member with better links. Thread-safe.
 */
final class PaddedReportSender {
  private static final ByteString PADDING = ByteString.copyFrom(new byte[9000]);

  private final PeerClient peers;
  private final EventLoop loop;

  PaddedReportSender(MemberContext context, NodeRuntime runtime) {
    Endpoint endpoint = runtime.createEndpoint("raft-padded-reports");
    peers = new PeerClient(context, endpoint);
    loop = endpoint.getLoop();
  }

  /** Returns a future that completes with the response, which is as large, or with a failure. */
  CompletableFuture<?> sendReport(NodeId peer, MemberReport report, Duration timeout) {
    RaftRequest.Builder request =
        peers
            .createRequest(RaftRequest.Kind.GET_TERM)
            .setReport(report.toBuilder().setPadding(PADDING));
    return CompletableFuture.supplyAsync(() -> peers.queryPeer(peer, request, timeout), loop)
        .thenCompose(Function.identity());
  }
}
