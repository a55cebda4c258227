package io.epochlog.rpc.netty;

import static io.epochlog.rpc.LoopbackNetwork.ECHO;
import static io.epochlog.rpc.LoopbackNetwork.PLAINTEXT;
import static io.epochlog.rpc.LoopbackNetwork.awaitFailure;
import static io.epochlog.rpc.LoopbackNetwork.sendRequest;
import static io.epochlog.rpc.LoopbackNetwork.startServer;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.GetStatusRequest;
import io.epochlog.rpc.proto.ProbeLeaderRequest;
import io.epochlog.rpc.proto.Request;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class IoThreadsTest {
  private static final Request PROBE =
      Request.newBuilder().setProbeLeader(ProbeLeaderRequest.getDefaultInstance()).build();
  private static final Request STATUS =
      Request.newBuilder().setGetStatus(GetStatusRequest.getDefaultInstance()).build();

  @AutoClose private final NettyRuntime runtime = new NettyRuntime(PLAINTEXT);

  @Test
  void runsEveryHandlerOnOneLoopAndClosesEveryConnection() throws IOException {
    Set<Thread> handlerThreads = ConcurrentHashMap.newKeySet();
    Endpoint server = runtime.createEndpoint("server", 2);
    String address =
        startServer(
            server,
            (request, payload) -> {
              handlerThreads.add(Thread.currentThread());
              if (request.hasGetStatus()) {
                throw new RpcException(ErrorCode.FENCED, "stale");
              }
              return ECHO.handleRequest(request, payload);
            });
    List<Endpoint> clients = new ArrayList<>();

    for (int i = 0; i < NettyEndpoint.MAX_CONNECTIONS_ON_OWN_LOOP + 4; i++) {
      Endpoint client = runtime.createEndpoint("client");
      clients.add(client);
      assertThat(sendRequest(client, address, PROBE).join().response().hasEmpty()).isTrue();
      assertThat(awaitFailure(sendRequest(client, address, STATUS)).getCode())
          .isEqualTo(ErrorCode.FENCED);
    }

    CompletableFuture<Thread> afterInput = new CompletableFuture<>();
    server.getLoop().executeAfterInput(() -> afterInput.complete(Thread.currentThread()));
    assertThat(handlerThreads).containsExactly(afterInput.join());
    server.close();
    assertThat(clients)
        .allMatch(
            client ->
                awaitFailure(sendRequest(client, address, PROBE)).getCode()
                    == ErrorCode.UNAVAILABLE);
  }
}
