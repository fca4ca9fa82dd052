package dev.quorate.server.session;

import dev.quorate.server.CoordinatorView;
import dev.quorate.server.diagnostics.DiagnosticContext;
import dev.quorate.server.logical.LogicalReplication;
import dev.quorate.transaction.engine.Database;
import io.netty.channel.Channel;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a node offers to its SQL sessions. Methods are thread-safe and never block. */
public interface NodeContext extends DiagnosticContext {
  Database getDatabase();

  /** Returns null on a node without a replicated log. */
  default @Nullable LogicalReplication findLogicalReplication() {
    return null;
  }

  /** Returns what a login waits for, so that a new cluster serves only at the newest version. */
  CompletableFuture<?> getVersionBarrier();

  /** Returns why this node refuses logins, or null if it does not. */
  @Nullable String findSlowReason();

  /** Returns whether this node coordinates, and another voter is current enough for sessions. */
  boolean coordinatesReadyNodes();

  /** Calls {@code listener} after each change of the view, in order. It must not block. */
  void addCoordinatorListener(Consumer<CoordinatorView> listener);

  /** Sets the receiver of forwarding channels that peers open. */
  void setForwardingAcceptor(ForwardingAcceptor acceptor);

  /** Receives forwarding channels, spread over {@link #getEventLoopGroup}. */
  @FunctionalInterface
  interface ForwardingAcceptor {
    /** Adds handlers to an active, authenticated channel, on the channel's event loop. */
    void acceptChannel(int peerId, Channel channel);
  }
}
