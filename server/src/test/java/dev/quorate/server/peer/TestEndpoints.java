package dev.quorate.server.peer;

import dev.quorate.replication.Placement;
import dev.quorate.replication.ReplicaSettings;
import dev.quorate.server.NodeConfig;
import dev.quorate.server.TestPorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Map;

/** Endpoints of nodes 1 to 3, which all have one address. Only one of them listens. */
record TestEndpoints(InetSocketAddress address) {
  static TestEndpoints createOnFreePort() throws IOException {
    return new TestEndpoints(
        InetSocketAddress.createUnresolved("127.0.0.1", TestPorts.findFreePort()));
  }

  PeerEndpoint createEndpoint(int nodeId, long clusterId, String secret) {
    return createEndpointWith(
        nodeId, clusterId, new NodeConfig.Secrets(null, secret, null, null, true));
  }

  PeerEndpoint createEndpointWith(int nodeId, long clusterId, NodeConfig.Secrets secrets) {
    Map<Integer, InetSocketAddress> cluster = Map.of(1, address, 2, address, 3, address);
    NodeConfig config =
        new NodeConfig(
            nodeId,
            Path.of("unused"),
            // An empty node awaits an answer from each of these, and only node 1 listens.
            clusterId == 0 && nodeId != 1 ? Map.of(1, address, nodeId, address) : cluster,
            InetAddress.getLoopbackAddress(),
            1,
            2,
            false,
            0,
            1,
            ReplicaSettings.DEFAULTS,
            secrets,
            Placement.NONE);
    return new PeerEndpoint(config, new PeerDirectory(cluster), () -> clusterId);
  }
}
