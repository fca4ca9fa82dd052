package dev.quorate.server.diagnostics;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.distribution.TimeWindowMax;
import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * The longest recent time from the arrival of a client's request at this node to its reply. Unlike
 * a statement's duration, it includes logins, Parse, and the time that the request was unread in
 * the kernel. It is thread-safe.
 */
public final class RequestWaits {
  private static final long INTERVAL_MILLIS = 5_000;
  private static final int INTERVAL_COUNT = 4;
  private static final long SLOW_REQUEST_MILLIS = 100;

  /**
   * The arrival time costs a system call, so faster requests are sampled. An event loop that is
   * seconds behind because of its load has thousands of them.
   */
  private static final int SAMPLING_INTERVAL = 64;

  private final TimeWindowMax maxSeconds;

  RequestWaits(MeterRegistry registry) {
    maxSeconds = new TimeWindowMax(registry.config().clock(), INTERVAL_MILLIS, INTERVAL_COUNT);
    Gauge.builder("quorate.request.wait.max", maxSeconds::poll)
        .description("The longest time from a request's arrival to its reply, in the last 15 s")
        .baseUnit("seconds")
        .register(registry);
  }

  /**
   * Records a request that the node began to handle at {@code startNanos}. The call must precede
   * the flush of the reply, after which the next request may arrive.
   */
  public void recordRequest(Channel channel, long startNanos) {
    long handledMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    if (handledMillis >= SLOW_REQUEST_MILLIS
        || ThreadLocalRandom.current().nextInt(SAMPLING_INTERVAL) == 0) {
      maxSeconds.record(Math.max(handledMillis, readMillisSinceArrival(channel)) / 1e3);
    }
  }

  /**
   * Records how long {@code channel} was in the listener's backlog, or has waited for its
   * handshake.
   */
  public void recordAccept(Channel channel) {
    maxSeconds.record(readMillisSinceArrival(channel) / 1e3);
  }

  /** Returns the age of the last data that {@code channel} has received. It is a system call. */
  public static long readMillisSinceArrival(Channel channel) {
    return channel instanceof EpollSocketChannel socket && socket.isOpen()
        ? socket.tcpInfo().lastDataRecv()
        : 0;
  }
}
