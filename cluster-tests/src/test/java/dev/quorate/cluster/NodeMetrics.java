package dev.quorate.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.quorate.cli.local.LocalCluster;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;

/** Reads a node's {@code /metrics}. */
public final class NodeMetrics {
  private NodeMetrics() {}

  /** Returns the value of {@code series}, a name with any labels, and fails if it is absent. */
  public static double readMetric(LocalCluster cluster, int nodeId, String series)
      throws IOException {
    return readPage(cluster.getHttpPort(nodeId))
        .lines()
        .filter(line -> line.startsWith(series + " "))
        .mapToDouble(line -> Double.parseDouble(line.substring(series.length())))
        .findFirst()
        .orElseThrow(() -> new AssertionError("node " + nodeId + " has no metric " + series));
  }

  public static String readPage(int httpPort) throws IOException {
    URI uri = URI.create("http://127.0.0.1:" + httpPort + "/metrics");
    try (InputStream input = uri.toURL().openStream()) {
      return new String(input.readAllBytes(), UTF_8);
    }
  }
}
