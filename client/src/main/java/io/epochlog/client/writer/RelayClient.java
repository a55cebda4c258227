package io.epochlog.client.writer;

import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.proto.Relay;
import io.epochlog.rpc.proto.RelayReportRequest;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.Request;
import io.netty.buffer.Unpooled;
import java.time.Duration;

/** Sends a writer's checkpoint reports through its relay. Confined to the endpoint's loop. */
public final class RelayClient {
  /** What a frozen relay adds to a checkpoint. The coordinator ignores a repeated report. */
  private static final Duration TIMEOUT = Duration.ofMillis(100);

  private final Endpoint endpoint;
  private Relay relay = Relay.getDefaultInstance();

  /** Creates a client with no relay. */
  public RelayClient(Endpoint endpoint) {
    this.endpoint = endpoint;
  }

  /** Sets the relay, which has no address if there is none, and connects to it. */
  public void setRelay(Relay next) {
    relay = next;
    if (!relay.getAddress().isEmpty()) {
      endpoint.connect(relay.getAddress());
    }
  }

  /** Sends {@code report}, and runs {@code sendDirectly} unless the relay has it accepted. */
  public void sendReport(ReportPhaseRequest report, Runnable sendDirectly) {
    if (relay.getAddress().isEmpty()) {
      sendDirectly.run();
      return;
    }
    Request request =
        Request.newBuilder()
            .setRelayReport(
                RelayReportRequest.newBuilder()
                    .setReport(report)
                    .setGroupSize(relay.getGroupSize()))
            .build();
    endpoint
        .call(relay.getAddress(), request, Unpooled.EMPTY_BUFFER, TIMEOUT)
        .whenComplete(
            (reply, failure) -> {
              if (failure == null) {
                reply.payload().release();
              }
              if (failure != null
                  || !reply.response().getReportPhase().getRejectionReason().isEmpty()) {
                sendDirectly.run();
              }
            });
  }
}
