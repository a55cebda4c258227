package io.epochlog.rpc.netty;

import static io.epochlog.rpc.LoopbackNetwork.ECHO;
import static io.epochlog.rpc.LoopbackNetwork.EMPTY;
import static io.epochlog.rpc.LoopbackNetwork.PLAINTEXT;
import static io.epochlog.rpc.LoopbackNetwork.TIMEOUT;
import static io.epochlog.rpc.LoopbackNetwork.awaitFailure;
import static io.epochlog.rpc.LoopbackNetwork.runOnLoop;
import static io.epochlog.rpc.LoopbackNetwork.sendRequest;
import static io.epochlog.rpc.LoopbackNetwork.startServer;
import static io.epochlog.rpc.netty.TestMessages.APPEND;
import static io.epochlog.rpc.netty.TestMessages.MEBIBYTE;
import static io.epochlog.rpc.netty.TestMessages.createAppend;
import static io.epochlog.rpc.netty.TestMessages.createPayload;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.LoopbackNetwork;
import io.epochlog.rpc.Reply;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.config.Addresses;
import io.epochlog.rpc.proto.ErrorCode;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class TransportLimitsTest {
  private static final TransportOptions SMALL_LIMITS =
      new TransportOptions(
          4 * MEBIBYTE, 3 * MEBIBYTE, 3 * MEBIBYTE, 8 * MEBIBYTE, Duration.ofMillis(500), true);

  @AutoClose private final LoopbackNetwork network = new LoopbackNetwork();
  private final Endpoint client = network.createEndpoint(PLAINTEXT);
  private final Endpoint server = network.createEndpoint(PLAINTEXT);

  @Test
  void refusesLargeRequestsAboveServerBudgetButAdmitsSmallOnes() throws IOException {
    CompletableFuture<Reply> held = new CompletableFuture<>();
    String address =
        startServer(
            network.createEndpoint(PLAINTEXT, SMALL_LIMITS),
            (request, payload) -> {
              boolean large = payload.isReadable();
              payload.release();
              return large ? held : completedFuture(new Reply(EMPTY));
            });
    CompletableFuture<Reply> first =
        sendRequest(client, address, APPEND, createPayload(3 * MEBIBYTE));

    RpcException failure =
        awaitFailure(sendRequest(client, address, APPEND, createPayload(MEBIBYTE)));
    sendRequest(client, address, APPEND).join();
    held.complete(new Reply(EMPTY));
    first.join();

    assertThat(failure.getCode()).isEqualTo(ErrorCode.OVERLOADED);
    sendRequest(client, address, APPEND, createPayload(3 * MEBIBYTE)).join();
  }

  @Test
  void refusesLargeRepliesAboveServerBudget() throws IOException {
    CompletableFuture<Void> bothReceived = new CompletableFuture<>();
    String address =
        startServer(
            network.createEndpoint(PLAINTEXT, SMALL_LIMITS),
            (request, payload) -> {
              if (request.getAppendBlob().getOffset() == 1) {
                bothReceived.complete(null);
              }
              return bothReceived.thenApply(done -> new Reply(EMPTY, createPayload(2 * MEBIBYTE)));
            });

    CompletableFuture<Reply> first = sendRequest(client, address, createAppend(0));
    CompletableFuture<Reply> second = sendRequest(client, address, createAppend(1));

    assertThat(awaitFailure(second).getCode()).isEqualTo(ErrorCode.OVERLOADED);
    first.join().payload().release();
  }

  @Test
  void refusesCallsAboveSendQueueAndMessageLimits() throws IOException {
    String address = startServer(server, ECHO);
    Endpoint caller = network.createEndpoint(PLAINTEXT, SMALL_LIMITS);

    CompletableFuture<Reply> third =
        runOnLoop(
            caller,
            () -> {
              for (int index = 0; index < 2; index++) {
                caller
                    .call(address, APPEND, createPayload(3 * MEBIBYTE), TIMEOUT)
                    .thenAccept(reply -> reply.payload().release());
              }
              return caller.call(address, APPEND, createPayload(3 * MEBIBYTE), TIMEOUT);
            });

    assertThat(awaitFailure(third).getCode()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(awaitFailure(sendRequest(caller, address, APPEND, createPayload(5 * MEBIBYTE))))
        .hasMessageContaining("exceeds the limit of 4194304");
  }

  @Test
  void closesSilentConnectionWithAnUnfinishedRequestLongBeforeAnIdleOne() throws IOException {
    TransportOptions options =
        new TransportOptions(1 << 20, 1 << 20, 1 << 20, 1 << 20, Duration.ofMillis(20), true);
    int port =
        Addresses.parseAddress(startServer(network.createEndpoint(PLAINTEXT, options), ECHO))
            .getPort();
    byte[] clusterId = PLAINTEXT.clusterId().getBytes(StandardCharsets.UTF_8);
    ByteBuf input = Unpooled.buffer();
    new WireHeader(MessageType.HELLO, 0, clusterId.length, 0, clusterId.length).writeTo(input);
    input.writeBytes(clusterId);

    try (Socket idle = new Socket("127.0.0.1", port);
        Socket calling = new Socket("127.0.0.1", port)) {
      idle.getOutputStream().write(ByteBufUtil.getBytes(input));
      new WireHeader(MessageType.REQUEST, 1, 100, 0, 100).writeTo(input);
      calling.getOutputStream().write(ByteBufUtil.getBytes(input));

      calling.setSoTimeout(30_000);
      assertThat(calling.getInputStream().readAllBytes())
          .hasSize(WireHeader.BYTES + clusterId.length);
      idle.setSoTimeout(200);
      assertThatThrownBy(() -> idle.getInputStream().readAllBytes())
          .isInstanceOf(SocketTimeoutException.class);
      idle.setSoTimeout(30_000);
      assertThat(idle.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void closesConnectionOnOversizedHeaderWithoutWaitingForBody() throws IOException {
    String address = startServer(server, ECHO);
    ByteBuf header = Unpooled.buffer();
    new WireHeader(MessageType.HELLO, 0, 1 << 30, 0, 1 << 30).writeTo(header);

    try (Socket socket = new Socket("127.0.0.1", Addresses.parseAddress(address).getPort())) {
      socket.setSoTimeout(10_000);
      socket.getOutputStream().write(ByteBufUtil.getBytes(header));
      assertThat(socket.getInputStream().readAllBytes().length).isLessThan(100);
    }

    assertThat(sendRequest(client, address, APPEND).join().response()).isEqualTo(EMPTY);
  }
}
