package dev.quorate.cli.local;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import dev.quorate.server.NodeStatus;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.util.Optional;

/** Reads a node's {@code GET /status}. */
public final class StatusClient {
  /** Ignores unknown fields, which a newer node sends during a rolling upgrade. */
  public static final ObjectMapper MAPPER =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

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
        return Optional.of(MAPPER.readValue(body, NodeStatus.class));
      }
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  public static boolean isCoordinator(NodeStatus status) {
    return status.role().equals("coordinator");
  }
}
