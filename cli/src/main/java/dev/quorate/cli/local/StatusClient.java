package dev.quorate.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.quorate.server.Json;
import dev.quorate.server.NodeStatus;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.util.Optional;

/** Reads a node's {@code GET /status}. */
public final class StatusClient {

  private static final int TIMEOUT_MILLIS = 1_000;

  private StatusClient() {}

  /** Returns the status of the node at {@code httpAddress} (HOST:PORT), if it answers in time. */
  public static Optional<NodeStatus> fetchStatus(String httpAddress) {
    try {
      URLConnection connection =
          URI.create("http://" + httpAddress + "/status").toURL().openConnection(Proxy.NO_PROXY);
      connection.setConnectTimeout(TIMEOUT_MILLIS);
      connection.setReadTimeout(TIMEOUT_MILLIS);
      try (InputStream body = connection.getInputStream()) {
        return Optional.of(Json.parse(new String(body.readAllBytes(), UTF_8), NodeStatus.class));
      }
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  public static boolean isCoordinator(NodeStatus status) {
    return status.role().equals("coordinator");
  }
}
