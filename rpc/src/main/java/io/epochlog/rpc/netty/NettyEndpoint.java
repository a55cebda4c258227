package io.epochlog.rpc.netty;

import com.google.common.base.Preconditions;
import com.google.common.net.InetAddresses;
import io.epochlog.core.runtime.EventLoop;
import io.epochlog.core.runtime.TaskExecutor;
import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.Reply;
import io.epochlog.rpc.RequestHandler;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.config.Addresses;
import io.epochlog.rpc.config.ClusterConfig;
import io.epochlog.rpc.config.ConfigException;
import io.epochlog.rpc.proto.Empty;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.Request;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An endpoint on one Netty event loop. A closed connection is replaced by the next call. */
final class NettyEndpoint implements Endpoint {
  /** Allows one retransmitted SYN; a new attempt then beats the kernel's growing delay. */
  private static final int CONNECT_TIMEOUT_MILLIS = 2000;

  private static final int MAX_ACCEPTED_CONNECTIONS = 16_384;

  /** Below this many connections, two thread hops for each request cost more than they save. */
  static final int MAX_CONNECTIONS_ON_OWN_LOOP = 64;

  /** Fits the 576 bytes that every IPv4 host must accept. The peer obeys it too. */
  static final int SMALL_SEGMENT_BYTES = 536;

  /** Linux's {@code IPPROTO_TCP} and {@code TCP_MAXSEG}. */
  private static final ChannelOption<Integer> MAX_SEGMENT_BYTES =
      new IntegerUnixChannelOption("TCP_MAXSEG", 6, 2);

  private static final int WARM_UP_BYTES = 384 << 10;
  private static final Duration WARM_UP_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);
  private static final WriteBufferWaterMark WATER_MARK =
      new WriteBufferWaterMark(OutboundMessage.FRAGMENT_BYTES, 2 * OutboundMessage.FRAGMENT_BYTES);

  private final ClusterConfig cluster;
  private final boolean epoll;
  private final EventLoopGroup group;
  private final NettyEventLoop loop;
  private final EndpointContext context;
  private final TaskExecutor resolver;
  private final Consumer<NettyEndpoint> onClose;
  private final Map<String, ClientConnection> clients = new HashMap<>();
  private final Set<ServerConnection> servers = new HashSet<>();
  private final List<NettyEndpoint> ioEndpoints;

  /** The addresses whose last connection was closed because the peer was silent. */
  private final Set<String> silentAddresses = new HashSet<>();

  private volatile boolean hasSmallSegmentFallback;
  private int nextIoIndex;
  private boolean closed;

  NettyEndpoint(
      String name,
      ClusterConfig cluster,
      TransportOptions options,
      @Nullable TlsContexts tls,
      ByteBufAllocator allocator,
      List<NettyEndpoint> ioEndpoints,
      Consumer<NettyEndpoint> onClose) {
    this.ioEndpoints = ioEndpoints;
    this.cluster = cluster;
    this.onClose = onClose;
    epoll = options.nativeLibraries() && Epoll.isAvailable();
    group =
        new MultiThreadIoEventLoopGroup(
            1,
            new DefaultThreadFactory(name, true),
            epoll ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    loop = new NettyEventLoop(group.next());
    resolver = new PoolExecutor(name + "-resolver", 2, Thread.NORM_PRIORITY, executor -> {});
    context =
        new EndpointContext(
            cluster.clusterId(),
            options,
            tls,
            group.next(),
            loop,
            allocator,
            new ByteBudget(options.maxRequestBytes()),
            new ByteBudget(options.maxReplyBytes()));
    loop.execute(this::checkConnections);
  }

  @Override
  public EventLoop getLoop() {
    return loop;
  }

  @Override
  public ByteBufAllocator getAllocator() {
    return context.allocator();
  }

  @Override
  public CompletableFuture<Reply> call(
      String address, Request request, ByteBuf payload, Duration timeout) {
    checkOnLoop();
    try {
      if (closed) {
        throw new RpcException(ErrorCode.UNAVAILABLE, "the endpoint is closed");
      }
      return getOrOpenConnection(address).startCall(request, payload, timeout);
    } catch (RpcException refusal) {
      payload.release();
      CompletableFuture<Reply> result = new CompletableFuture<>();
      loop.execute(() -> result.completeExceptionally(refusal));
      return result;
    }
  }

  @Override
  public void connect(String address) {
    checkOnLoop();
    if (!closed) {
      getOrOpenConnection(address);
    }
  }

  @Override
  public CompletableFuture<?> warmUpConnection(String address) {
    checkOnLoop();
    if (closed) {
      return CompletableFuture.completedFuture(false);
    }
    return getOrOpenConnection(address).startWarmUpOnce(() -> sendPadding(address));
  }

  @Override
  public void closeUploadConnections() {
    checkOnLoop();
    IOException cause = new IOException("the connection is replaced by a new one");
    clients.values().stream()
        .filter(ClientConnection::hasSentPayload)
        .toList()
        .forEach(connection -> connection.close(cause));
  }

  @Override
  public void enableSmallSegmentFallback() {
    hasSmallSegmentFallback = epoll;
  }

  @Override
  public long getSilenceNanos(String address) {
    checkOnLoop();
    ClientConnection connection = clients.get(address);
    return connection == null ? 0 : connection.getSilenceNanos();
  }

  private CompletableFuture<Boolean> sendPadding(String address) {
    Request request = Request.newBuilder().setWarmUp(Empty.getDefaultInstance()).build();
    ByteBuf padding = getAllocator().directBuffer(WARM_UP_BYTES).writeZero(WARM_UP_BYTES);
    return call(address, request, padding, WARM_UP_TIMEOUT)
        .handle((reply, failure) -> failure == null && reply.payload().release());
  }

  @Override
  public void listen(String address, RequestHandler handler) {
    Preconditions.checkState(
        !context.nettyLoop().inEventLoop(), "listen must not be called on the loop");
    InetSocketAddress socketAddress = Addresses.resolveAddress(address, cluster);
    TlsContexts tls = context.tls();
    Supplier<SslHandler> tlsHandlers =
        tls == null ? null : tls.prepareServerHandlers(context.allocator());
    ChannelFuture binding =
        new ServerBootstrap()
            .group(group)
            .channel(epoll ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .handler(new ConnectionDistributor(handler, tlsHandlers))
            .childHandler(
                createInitializer(channel -> acceptConnection(channel, handler, tlsHandlers)))
            .bind(socketAddress)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new ConfigException(
          "cannot listen on " + address + ": " + binding.cause().getMessage(), binding.cause());
    }
  }

  @Override
  public void close() {
    ioEndpoints.forEach(NettyEndpoint::close);
    loop.execute(this::closeOnLoop);
    if (!context.nettyLoop().inEventLoop()) {
      group.terminationFuture().awaitUninterruptibly(CLOSE_TIMEOUT.toMillis());
    }
    onClose.accept(this);
  }

  private void closeOnLoop() {
    closed = true;
    IOException cause = new IOException("the endpoint is closed");
    listConnections().forEach(connection -> connection.close(cause));
    loop.stopAcceptingTasks();
    resolver.close();
    // This also closes the listening sockets.
    group.shutdownGracefully(0, CLOSE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
  }

  private void checkOnLoop() {
    Preconditions.checkState(
        context.nettyLoop().inEventLoop(), "an endpoint's calls must be made on its loop");
  }

  private void checkConnections() {
    loop.schedule(context.options().tickInterval(), this::checkConnections);
    listConnections().forEach(Connection::handleTick);
  }

  private List<Connection> listConnections() {
    List<Connection> connections = new ArrayList<>(clients.values());
    connections.addAll(servers);
    return connections;
  }

  private void acceptConnection(
      Channel channel, RequestHandler handler, @Nullable Supplier<SslHandler> tlsHandlers) {
    if (closed || servers.size() >= MAX_ACCEPTED_CONNECTIONS) {
      channel.close();
      return;
    }
    ServerConnection connection = new ServerConnection(context, channel, handler, servers::remove);
    servers.add(connection);
    connection.attachChannel(channel, tlsHandlers == null ? null : tlsHandlers.get());
  }

  private ClientConnection getOrOpenConnection(String address) {
    ClientConnection existing = clients.get(address);
    if (existing != null) {
      existing.recordUse();
      return existing;
    }
    ClientConnection connection =
        new ClientConnection(context, address, ended -> removeConnection(address, ended));
    clients.put(address, connection);
    loop.execute(() -> resolveAndConnect(address, connection));
    return connection;
  }

  private void removeConnection(String address, ClientConnection connection) {
    clients.remove(address, connection);
    if (hasSmallSegmentFallback && connection.isClosedAsSilent()) {
      silentAddresses.add(address);
    }
  }

  private void resolveAndConnect(String address, ClientConnection connection) {
    boolean hasSmallSegments = silentAddresses.remove(address);
    try {
      if (InetAddresses.isInetAddress(Addresses.parseAddress(address).getHostString())) {
        connectChannel(Addresses.resolveAddress(address, cluster), connection, hasSmallSegments);
        return;
      }
    } catch (IllegalArgumentException | ConfigException e) {
      connection.close(e);
      return;
    }
    resolver
        .submit(loop, () -> Addresses.resolveAddress(address, cluster))
        .whenComplete(
            (resolved, failure) -> {
              if (failure == null) {
                connectChannel(resolved, connection, hasSmallSegments);
              } else {
                connection.close(failure);
              }
            });
  }

  private void connectChannel(
      InetSocketAddress address, ClientConnection connection, boolean hasSmallSegments) {
    if (connection.isClosed()) {
      return;
    }
    TlsContexts tls = context.tls();
    Bootstrap bootstrap = new Bootstrap();
    if (hasSmallSegments) {
      bootstrap.option(MAX_SEGMENT_BYTES, SMALL_SEGMENT_BYTES);
    }
    bootstrap
        .group(group)
        .channel(epoll ? EpollSocketChannel.class : NioSocketChannel.class)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
        .disableResolver()
        .handler(
            createInitializer(
                channel ->
                    connection.attachChannel(
                        channel, tls == null ? null : tls.createClientHandler(getAllocator()))))
        .connect(address)
        .addListener(
            attempt -> {
              if (!attempt.isSuccess()) {
                connection.close(attempt.cause());
              }
            });
  }

  private ChannelInitializer<Channel> createInitializer(Consumer<Channel> attachConnection) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        channel.config().setAllocator(getAllocator()).setWriteBufferWaterMark(WATER_MARK);
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        attachConnection.accept(channel);
      }
    };
  }

  /** Moves the socket and TLS work of surplus connections to the I/O endpoints' threads. */
  private final class ConnectionDistributor extends ChannelInboundHandlerAdapter {
    private final RequestHandler handlerOnOwnLoop;
    private final @Nullable Supplier<SslHandler> tlsHandlers;

    ConnectionDistributor(RequestHandler handler, @Nullable Supplier<SslHandler> tlsHandlers) {
      this.handlerOnOwnLoop =
          (request, payload) ->
              CompletableFuture.supplyAsync(() -> handler.handleRequest(request, payload), loop)
                  .thenCompose(reply -> reply);
      this.tlsHandlers = tlsHandlers;
    }

    @Override
    public void channelRead(ChannelHandlerContext listener, Object accepted) {
      if (ioEndpoints.isEmpty() || servers.size() < MAX_CONNECTIONS_ON_OWN_LOOP) {
        listener.fireChannelRead(accepted);
        return;
      }
      nextIoIndex = (nextIoIndex + 1) % ioEndpoints.size();
      NettyEndpoint target = ioEndpoints.get(nextIoIndex);
      loop.addInputLoop(target.loop);
      Channel channel = (Channel) accepted;
      channel
          .pipeline()
          .addLast(
              target.createInitializer(
                  registered ->
                      target.acceptConnection(registered, handlerOnOwnLoop, tlsHandlers)));
      target.group.register(channel);
    }
  }
}
