package io.epochlog.rpc.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.channel.unix.UnixChannel;

/**
 * Lets the loop sleep until most of a large fragment has arrived, where it would otherwise wake for
 * every packet. It sets {@code SO_RCVLOWAT} on epoll channels, and does nothing on others.
 */
final class ReceiveThreshold {
  private static final ChannelOption<Integer> SO_RCVLOWAT =
      new IntegerUnixChannelOption("SO_RCVLOWAT", /* level= */ 1, /* optname= */ 18);

  /** Thresholds are multiples of this size, so that a short remainder costs no system call. */
  private static final int STEP_BYTES = 64 << 10;

  /** The TLS handler may hold this many of the missing bytes, in an incomplete record. */
  private static final int MAX_TLS_RECORD_BYTES = 17 << 10;

  private final Channel channel;
  private int thresholdBytes = 1;

  ReceiveThreshold(Channel channel) {
    this.channel = channel;
  }

  /** Sets the threshold from the bytes that the peer must send before it can need an answer. */
  void expectBytes(int missingBytes) {
    int newBytes = Math.max(1, (missingBytes - MAX_TLS_RECORD_BYTES) / STEP_BYTES * STEP_BYTES);
    if (newBytes != thresholdBytes && channel instanceof UnixChannel && channel.isActive()) {
      channel.config().setOption(SO_RCVLOWAT, newBytes);
      thresholdBytes = newBytes;
    }
  }
}
