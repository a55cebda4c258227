package io.epochlog.rpc.netty;

import static io.epochlog.rpc.LoopbackNetwork.ECHO;
import static io.epochlog.rpc.LoopbackNetwork.PLAINTEXT;
import static io.epochlog.rpc.LoopbackNetwork.sendRequest;
import static io.epochlog.rpc.LoopbackNetwork.startServer;
import static io.epochlog.rpc.netty.TestMessages.APPEND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.rpc.LoopbackNetwork;
import io.epochlog.rpc.Reply;
import io.epochlog.rpc.config.Addresses;
import io.epochlog.rpc.proto.PollAssignmentsRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The peer is a socket that sends the hello of release 0.2.0. */
@Timeout(60)
class MixedReleasesTest {
  @AutoClose private final LoopbackNetwork network = new LoopbackNetwork();

  @Test
  void refusesAServerOfAnUnsupportedRelease() throws IOException {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))) {
      CompletableFuture<Reply> reply =
          sendRequest(
              network.createEndpoint(PLAINTEXT), "127.0.0.1:" + listener.getLocalPort(), APPEND);
      try (Socket socket = listener.accept()) {
        writeMessage(socket, MessageType.HELLO, PLAINTEXT.clusterId().getBytes(UTF_8));

        assertThatThrownBy(reply::join)
            .hasMessageContaining("runs a release of epochlog before 0.3.0");
      }
    }
  }

  @Test
  void refusesAWorkerAndAnApplicationOfAnUnsupportedRelease() throws IOException {
    String address = startServer(network.createEndpoint(PLAINTEXT), ECHO);
    Request poll =
        Request.newBuilder()
            .setPollAssignments(PollAssignmentsRequest.getDefaultInstance())
            .build();
    try (Socket socket = new Socket("127.0.0.1", Addresses.parseAddress(address).getPort())) {
      writeMessage(socket, MessageType.HELLO, PLAINTEXT.clusterId().getBytes(UTF_8));
      readMessage(socket);

      writeMessage(socket, MessageType.REQUEST, poll.toByteArray());
      assertThat(Response.parseFrom(readMessage(socket)).getError().getMessage())
          .contains("the sender of POLL_ASSIGNMENTS runs a release of epochlog before 0.3.0");

      writeMessage(socket, MessageType.REQUEST, APPEND.toByteArray());
      assertThat(Response.parseFrom(readMessage(socket)).getError().getMessage())
          .contains("the sender of APPEND_BLOB runs a release of epochlog before 0.3.0");
    }
  }

  private static void writeMessage(Socket socket, MessageType type, byte[] envelope)
      throws IOException {
    ByteBuf frame = Unpooled.buffer();
    new WireHeader(type, 0, envelope.length, 0, envelope.length).writeTo(frame);
    socket.getOutputStream().write(ByteBufUtil.getBytes(frame.writeBytes(envelope)));
  }

  private static byte[] readMessage(Socket socket) throws IOException {
    ByteBuf header = Unpooled.wrappedBuffer(socket.getInputStream().readNBytes(WireHeader.BYTES));
    return socket.getInputStream().readNBytes(WireHeader.readFrom(header, 1024).fragmentBytes());
  }
}
