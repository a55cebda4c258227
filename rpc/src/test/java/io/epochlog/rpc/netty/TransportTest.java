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
import static io.epochlog.rpc.netty.TestMessages.createBytes;
import static io.epochlog.rpc.netty.TestMessages.createPayload;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.LoopbackNetwork;
import io.epochlog.rpc.Reply;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.config.ClusterConfig;
import io.epochlog.rpc.config.ConfigException;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.ReadBlobRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.tls.CertificateAuthority;
import io.epochlog.rpc.tls.Role;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TransportTest {
  @AutoClose private final LoopbackNetwork network = new LoopbackNetwork();
  private final Endpoint client = network.createEndpoint(PLAINTEXT);
  private final Endpoint server = network.createEndpoint(PLAINTEXT);

  @ParameterizedTest(name = "tls={0}, nativeLibraries={1}")
  @CsvSource({"false,true", "false,false", "true,true", "true,false"})
  void deliversPipelinedPayloadsInOrderAndReleasesThem(
      boolean tls, boolean nativeLibraries, @TempDir Path directory) throws IOException {
    CertificateAuthority authority = CertificateAuthority.openOrCreate(directory, "cluster-a");
    TransportOptions options = createOptions(nativeLibraries);
    ClusterConfig blob = PLAINTEXT.withTls(authority.issueCredentials(directory, "b", Role.BLOB));
    ClusterConfig worker =
        PLAINTEXT.withTls(authority.issueCredentials(directory, "w", Role.WORKER));
    List<Long> offsets = new CopyOnWriteArrayList<>();
    String address =
        startServer(
            network.createEndpoint(tls ? blob : PLAINTEXT, options),
            (request, payload) -> {
              offsets.add(request.getAppendBlob().getOffset());
              return ECHO.handleRequest(request, payload);
            });
    Endpoint caller = network.createEndpoint(tls ? worker : PLAINTEXT, options);
    int fragment = OutboundMessage.FRAGMENT_BYTES;
    int[] sizes = {0, 1, 20 * MEBIBYTE, 1025, fragment - 4, fragment, 70_000, fragment + 1, 3};
    List<ByteBuf> payloads = new ArrayList<>();
    List<CompletableFuture<Reply>> replies = new ArrayList<>();

    for (int index = 0; index < sizes.length; index++) {
      ByteBuf bytes = caller.getAllocator().directBuffer().writeBytes(createBytes(sizes[index]));
      // An append is a composite of frames, whose ends do not coincide with those of TLS records.
      payloads.add(
          index % 2 == 0
              ? caller
                  .getAllocator()
                  .compositeBuffer()
                  .addComponents(true, bytes.readRetainedSlice(sizes[index] / 3), bytes)
              : bytes);
      replies.add(sendRequest(caller, address, createAppend(index), payloads.get(index).retain()));
    }

    for (int index = 0; index < sizes.length; index++) {
      ByteBuf echoed = replies.get(index).join().payload();
      // Paranoid leak detection would record a stack trace for each word of ByteBufUtil.equals.
      assertThat(echoed.nioBuffer().equals(payloads.get(index).nioBuffer()))
          .as("payload %d", index)
          .isTrue();
      echoed.release();
    }
    assertThat(offsets).isEqualTo(LongStream.range(0, sizes.length).boxed().toList());
    await()
        .atMost(TIMEOUT)
        .until(() -> payloads.stream().allMatch(payload -> payload.refCnt() == 1));
    payloads.forEach(ByteBuf::release);
  }

  @Test
  void warmsUpConnectionOnceWithoutCallingHandler() throws IOException {
    List<Request> requests = new CopyOnWriteArrayList<>();
    String address =
        startServer(
            server,
            (request, payload) -> {
              requests.add(request);
              return ECHO.handleRequest(request, payload);
            });
    Supplier<CompletableFuture<?>> warmUp = () -> client.warmUpConnection(address);

    CompletableFuture<?> first = CompletableFuture.supplyAsync(warmUp, client.getLoop()).join();

    assertThat(first).succeedsWithin(TIMEOUT);
    assertThat(CompletableFuture.supplyAsync(warmUp, client.getLoop()).join()).isSameAs(first);
    assertThat(requests).isEmpty();
  }

  @Test
  void sendsKeepalivesWhileRequestWithPayloadIsOpen() throws IOException {
    CompletableFuture<Reply> heldReply = new CompletableFuture<>();
    CompletableFuture<Long> arrivalNanos = new CompletableFuture<>();
    String address =
        startServer(
            server,
            (request, payload) -> {
              payload.release();
              arrivalNanos.complete(System.nanoTime());
              return heldReply;
            });
    // With this tick interval the caller sends no ping.
    Endpoint caller =
        network.createEndpoint(
            PLAINTEXT,
            new TransportOptions(
                MEBIBYTE, MEBIBYTE, MEBIBYTE, MEBIBYTE, Duration.ofHours(1), true));
    CompletableFuture<Reply> reply =
        sendRequest(caller, address, createAppend(0), createPayload(1));
    long thresholdNanos = arrivalNanos.join() + 3 * Endpoint.KEEPALIVE_INTERVAL.toNanos();
    Supplier<Boolean> hasReadSinceThreshold =
        () -> System.nanoTime() - thresholdNanos > caller.getSilenceNanos(address);

    await()
        .atMost(TIMEOUT)
        .until(() -> CompletableFuture.supplyAsync(hasReadSinceThreshold, caller.getLoop()).join());

    assertThat(reply).isNotDone();
    heldReply.complete(new Reply(LoopbackNetwork.EMPTY));
    reply.join().payload().release();
  }

  @Test
  void deliversEnvelopeLargerThanOneFragment() throws IOException {
    ReadBlobRequest.Builder read = ReadBlobRequest.newBuilder();
    LongStream.range(0, 500_000).forEach(read::addOffsets);
    Request request = Request.newBuilder().setReadBlob(read).build();
    String address =
        startServer(
            server,
            (received, payload) -> {
              assertThat(received.equals(request)).isTrue();
              return ECHO.handleRequest(received, payload);
            });

    Reply reply = sendRequest(client, address, request, createPayload(5000)).join();

    assertThat(ByteBufUtil.getBytes(reply.payload())).isEqualTo(createBytes(5000));
    reply.payload().release();
  }

  @Test
  void sendsSmallReplyAheadOfEarlierLargeReply() throws IOException {
    CompletableFuture<Reply> largeReply = new CompletableFuture<>();
    String address =
        startServer(
            server,
            (request, payload) -> {
              if (request.getAppendBlob().getOffset() == 0) {
                return largeReply;
              }
              largeReply.complete(new Reply(EMPTY, createPayload(40 * MEBIBYTE)));
              CompletableFuture<Reply> smallReply = new CompletableFuture<>();
              server.getLoop().execute(() -> smallReply.complete(new Reply(EMPTY)));
              return smallReply;
            });
    List<Integer> sizes = new CopyOnWriteArrayList<>();

    for (int index = 0; index < 2; index++) {
      sendRequest(client, address, createAppend(index))
          .thenAccept(
              reply -> {
                sizes.add(reply.payload().readableBytes());
                reply.payload().release();
              });
    }

    await()
        .atMost(TIMEOUT)
        .untilAsserted(() -> assertThat(sizes).containsExactly(0, 40 * MEBIBYTE));
  }

  @Test
  void passesHandlerErrorsToCaller() throws IOException {
    String address =
        startServer(
            server,
            (request, payload) -> {
              throw request.getAppendBlob().getOffset() == 0
                  ? new RpcException(ErrorCode.DISK_FULL, "no space")
                  : new IllegalStateException("defect");
            });

    RpcException expected = awaitFailure(sendRequest(client, address, createAppend(0)));
    RpcException unexpected = awaitFailure(sendRequest(client, address, createAppend(1)));

    assertThat(expected.getCode()).isEqualTo(ErrorCode.DISK_FULL);
    assertThat(expected).hasMessage("no space");
    assertThat(unexpected.getCode()).isEqualTo(ErrorCode.INTERNAL);
  }

  @Test
  void timesOutOneCallAndKeepsConnectionForSlowerOne() throws IOException {
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    String address = startServer(server, (request, payload) -> reply);
    CompletableFuture<Reply> slowCall = sendRequest(client, address, APPEND);

    // Longer than a silent connection lasts: only pings keep this one open.
    RpcException failure =
        awaitFailure(runOnLoop(client, () -> client.call(address, APPEND, Duration.ofSeconds(6))));
    reply.complete(new Reply(EMPTY));

    assertThat(failure.getCode()).isEqualTo(ErrorCode.TIMEOUT);
    assertThat(slowCall.join().response()).isEqualTo(EMPTY);
  }

  @Test
  void reconnectsAfterServerRestart() throws IOException {
    String address = startServer(server, ECHO).replace("127.0.0.1", "localhost");
    sendRequest(client, address, APPEND).join();

    server.close();
    ByteBuf payload = createPayload(10);
    assertThat(awaitFailure(sendRequest(client, address, APPEND, payload)).getCode())
        .isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(payload.refCnt()).isZero();
    network.createEndpoint(PLAINTEXT).listen(address, ECHO);

    assertThat(sendRequest(client, address, APPEND).join().response()).isEqualTo(EMPTY);
  }

  @Test
  void replacesConnectionToSilentPeer() throws IOException {
    String address = startServer(server, ECHO);
    sendRequest(client, address, APPEND).join();
    CompletableFuture<Void> resumed = new CompletableFuture<>();
    server.getLoop().execute(resumed::join);

    RpcException failure = awaitFailure(sendRequest(client, address, APPEND));
    resumed.complete(null);

    assertThat(failure.getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(failure).hasMessageContaining("sent nothing");
    assertThat(sendRequest(client, address, APPEND).join().response()).isEqualTo(EMPTY);
  }

  @Test
  void failsOpenCallsOnClose() throws IOException {
    CompletableFuture<Void> received = new CompletableFuture<>();
    String address =
        startServer(
            server,
            (request, payload) -> {
              received.complete(null);
              return new CompletableFuture<>();
            });
    CompletableFuture<Reply> call = sendRequest(client, address, APPEND);
    received.join();

    client.close();

    assertThat(awaitFailure(call).getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void namesAddressThatIsInUse() throws IOException {
    String address = startServer(server, ECHO);

    assertThatThrownBy(() -> client.listen(address, ECHO))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("cannot listen on " + address);
  }

  private static TransportOptions createOptions(boolean nativeLibraries) {
    int bytes = 64 * MEBIBYTE;
    return new TransportOptions(
        bytes, bytes, bytes, bytes, Duration.ofMillis(500), nativeLibraries);
  }
}
