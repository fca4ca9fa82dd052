package dev.quorate.pgwire;

import io.netty.channel.ChannelHandler;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The server's decisions during a {@link HandshakeHandler}'s work on one connection. */
public interface HandshakeListener {
  /**
   * How a user is to be authenticated.
   *
   * @param verifier null if no password is required
   */
  record Authentication(@Nullable ScramVerifier verifier) {}

  /** Follows the wait for a permit of the {@link HandshakeLimiter}. */
  default void handleStart() {}

  /**
   * Fails with a {@link ProtocolException} to refuse the connection.
   *
   * @param parameters those of the startup message
   */
  CompletableFuture<Authentication> getAuthentication(String user, Map<String, String> parameters);

  /**
   * Follows a password exchange, whose duration the client chooses. Fails with a {@link
   * ProtocolException} if the user's credentials have changed meanwhile.
   */
  default CompletableFuture<?> confirmAuthentication(String user) {
    return CompletableFuture.completedFuture(null);
  }

  /** Returns whether TCP has sent any of this connection's packets again. */
  default boolean hasRetransmitted() {
    return false;
  }

  /**
   * Returns for how long no data has passed in either direction, or 0 if that is unknown or the
   * client has yet to acknowledge some.
   */
  default long getIdleMillis() {
    return 0;
  }

  /**
   * Returns the handler that replaces the handshake after AuthenticationOk. It sends the
   * ParameterStatus, BackendKeyData and ReadyForQuery messages.
   *
   * @param parameters those of the startup message; they include {@code user}
   * @throws ProtocolException to refuse the connection
   */
  ChannelHandler createSessionHandler(Map<String, String> parameters);

  /**
   * The result completes once the request can no longer affect a statement that the session has not
   * yet received. A client takes the closing of the connection for that guarantee.
   */
  CompletableFuture<?> cancelStatement(int processId, int secretKey);
}
