package dev.quorate.server;

import dev.quorate.replication.Placement;
import dev.quorate.replication.ReplicaSettings;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Map;

/** Configurations for tests that run only the SQL side of a node. */
public final class TestConfigs {
  private TestConfigs() {}

  /** Its peer port, HTTP port and row store budget are placeholders. */
  public static NodeConfig createSqlConfig(
      int nodeId, Path directory, int sqlPort, int maxConnections, NodeConfig.Secrets secrets) {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    return new NodeConfig(
        nodeId,
        directory,
        Map.of(nodeId, new InetSocketAddress(loopback, 1)),
        loopback,
        sqlPort,
        0,
        false,
        0,
        maxConnections,
        ReplicaSettings.DEFAULTS,
        secrets,
        Placement.NONE);
  }
}
