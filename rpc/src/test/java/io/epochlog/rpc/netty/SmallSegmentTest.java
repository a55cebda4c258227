package io.epochlog.rpc.netty;

import static io.epochlog.rpc.LoopbackNetwork.PLAINTEXT;
import static io.epochlog.rpc.LoopbackNetwork.awaitFailure;
import static io.epochlog.rpc.LoopbackNetwork.sendRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.proto.Empty;
import io.epochlog.rpc.proto.Request;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SmallSegmentTest {
  private static final Request PING =
      Request.newBuilder().setPingLeader(Empty.getDefaultInstance()).build();
  private static final TransportOptions OPTIONS =
      new TransportOptions(1 << 20, 1 << 20, 1 << 20, 1 << 20, Duration.ofMillis(100), true);

  private final BlockingQueue<Long> segmentSizes = new LinkedBlockingQueue<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesASilentConnectionByOneWithSmallSegments(boolean hasFallback) throws Exception {
    assumeTrue(Epoll.isAvailable());
    EventLoopGroup group = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
    try (NettyRuntime runtime = new NettyRuntime(PLAINTEXT, OPTIONS)) {
      String address = startSilentServer(group);
      Endpoint client = runtime.createEndpoint("client");
      if (hasFallback) {
        client.enableSmallSegmentFallback();
      }

      assertThat(awaitFailure(sendRequest(client, address, PING)))
          .hasMessageContaining("sent nothing");
      client.getLoop().execute(() -> client.connect(address));

      assertThat(segmentSizes.take()).isGreaterThan(NettyEndpoint.SMALL_SEGMENT_BYTES);
      assertThat(segmentSizes.take() <= NettyEndpoint.SMALL_SEGMENT_BYTES).isEqualTo(hasFallback);
    } finally {
      group.shutdownGracefully(0, 5, TimeUnit.SECONDS).sync();
    }
  }

  /** Returns the address of a server that only records the segment size of each connection. */
  private String startSilentServer(EventLoopGroup group) throws InterruptedException {
    ServerBootstrap server =
        new ServerBootstrap()
            .group(group)
            .channel(EpollServerSocketChannel.class)
            .childOption(ChannelOption.AUTO_READ, false)
            .childHandler(
                new ChannelInitializer<EpollSocketChannel>() {
                  @Override
                  protected void initChannel(EpollSocketChannel channel) {
                    segmentSizes.add(channel.tcpInfo().sndMss());
                  }
                });
    InetSocketAddress address =
        (InetSocketAddress) server.bind("127.0.0.1", 0).sync().channel().localAddress();
    return "127.0.0.1:" + address.getPort();
  }
}
