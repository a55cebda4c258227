package io.epochlog.rpc.netty;

import io.epochlog.core.runtime.EventLoop;
import io.netty.buffer.ByteBufAllocator;
import org.jspecify.annotations.Nullable;

/** What the connections of one endpoint share. {@code tls} is null for plaintext. */
record EndpointContext(
    String clusterId,
    TransportOptions options,
    @Nullable TlsContexts tls,
    io.netty.channel.EventLoop nettyLoop,
    EventLoop loop,
    ByteBufAllocator allocator,
    ByteBudget requestBudget,
    ByteBudget replyBudget) {}
