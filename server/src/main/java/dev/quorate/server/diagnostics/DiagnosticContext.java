package dev.quorate.server.diagnostics;

import dev.quorate.server.RoutingContext;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.EventLoopGroup;

/** What a node offers to its {@link Diagnostics}. Methods are thread-safe and never block. */
public interface DiagnosticContext extends RoutingContext {
  MeterRegistry getMeterRegistry();

  /** Returns the epoll event loops of client and forwarding channels. Replication uses others. */
  EventLoopGroup getEventLoopGroup();

  DiagnosticTransport getDiagnosticTransport();
}
