package dev.quorate.server.peer;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.unix.IntegerUnixChannelOption;

/**
 * Lowers the minimum that TCP adds to the measured round trip before it retransmits. At the default
 * of 200 ms, two losses in a row outlast the election timeout. See journal/slow-links.md.
 */
final class RetransmissionTimeout {
  private static final int IPPROTO_TCP = 6;
  private static final IntegerUnixChannelOption TCP_RTO_MIN_US =
      new IntegerUnixChannelOption("TCP_RTO_MIN_US", IPPROTO_TCP, 45);

  /** Above the 40 ms for which a receiver may delay an acknowledgment. */
  private static final int MIN_MICROS = 50_000;

  private RetransmissionTimeout() {}

  static void lowerMinimum(Channel channel) {
    try {
      channel.config().setOption(TCP_RTO_MIN_US, MIN_MICROS);
    } catch (ChannelException _) {
      // Linux has this option from 6.15 on. Before that, only a route or a sysctl sets it.
    }
  }
}
