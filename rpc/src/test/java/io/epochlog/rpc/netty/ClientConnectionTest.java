package io.epochlog.rpc.netty;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class ClientConnectionTest {
  @Test
  void closesOnceItIsUnusedForTenMinutes() {
    EmbeddedChannel channel = new EmbeddedChannel();
    EndpointContext context =
        new EndpointContext(
            "cluster",
            TransportOptions.DEFAULT,
            null,
            channel.eventLoop(),
            new NettyEventLoop(channel.eventLoop()),
            UnpooledByteBufAllocator.DEFAULT,
            new ByteBudget(1),
            new ByteBudget(1));
    ClientConnection connection = new ClientConnection(context, "blob-0:1", closed -> {});
    connection.handleMessage(
        new WireHeader(MessageType.HELLO, Connection.NODE_PROTOCOL_VERSION, 0, 0, 0),
        "cluster".getBytes(UTF_8),
        Unpooled.EMPTY_BUFFER);

    runTicksWithLivePeer(connection, 1_000);
    connection.recordUse();
    runTicksWithLivePeer(connection, 1_200);
    assertThat(connection.isClosed()).isFalse();
    runTicksWithLivePeer(connection, 1);

    assertThat(connection.isClosed()).isTrue();
  }

  private static void runTicksWithLivePeer(ClientConnection connection, int tickCount) {
    for (int count = 0; count < tickCount; count++) {
      connection.recordRead();
      connection.handleTick();
    }
  }
}
