package dev.quorate.server.bootstrap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.replication.Placement;
import dev.quorate.replication.ReplicaSettings;
import dev.quorate.server.NodeConfig;
import dev.quorate.server.NodeStatus;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.storage.log.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class NodeTest {
  @TempDir Path directory;
  private List<Integer> ports;

  @BeforeEach
  void choosePorts() throws IOException {
    ports = InProcessCluster.findFreePorts(3);
  }

  @Test
  void servesStatusHealthAndMetricsAndNothingElse() throws Exception {
    try (Node node = Node.start(createConfig(1, true))) {
      waitUntilReady(node);
      assertThat(sendRequest("GET", "/health").statusCode()).isEqualTo(200);
      assertThat(sendRequest("GET", "/status").body())
          .contains(
              "\"node_id\":1",
              "\"role\":\"coordinator\"",
              "\"coordinator_id\":1",
              "\"commit_lsn\":");
      assertThat(sendRequest("GET", "/metrics").body())
          .contains(
              "quorate_ready 1.0",
              "quorate_build_info{version=",
              "quorate_replica_margin 1.0",
              "quorate_block_cache_bytes",
              "quorate_member_lag_events{member=\"1\"}");
      assertThat(sendRequest("POST", "/status").statusCode()).isEqualTo(405);
      assertThat(sendRequest("GET", "/other").statusCode()).isEqualTo(404);
    }
  }

  @Test
  void newClusterServesOnlyAtTheNewestVersion() throws Exception {
    try (Node node = Node.start(createConfig(1, true))) {
      NodeStatus status;
      do {
        status = node.getStatus();
      } while (!status.ready());
      assertThat(status.clusterVersion()).isEqualTo(ClusterVersion.NEWEST.getNumber());
    }
  }

  @Test
  void createsNoClusterWithoutBootstrap() throws Exception {
    try (Node node = Node.start(createConfig(1, false))) {
      Thread.sleep(Duration.ofMillis(2 * ReplicaSettings.DEFAULTS.electionTimeoutMillis()));
      assertThat(node.getStatus().role()).isEqualTo("recovering");
      assertThat(sendRequest("GET", "/health").statusCode()).isEqualTo(503);
      assertThat(node.getStatus().waitingReason())
          .contains("needs --bootstrap")
          .doesNotContain("--trust-disk");
    }
  }

  @Test
  void reportsThePeersThatKeepANewClusterFromForming() throws Exception {
    Map<Integer, InetSocketAddress> cluster = new HashMap<>();
    ports.forEach(port ->
        cluster.put(cluster.size() + 1, InetSocketAddress.createUnresolved("127.0.0.1", port)));
    try (Node node = startWithSecret(1, cluster, "the first cluster secret");
        Node _ = startWithSecret(2, cluster, "another cluster secret")) {
      String reason = "";
      while (!reason.contains("QUORATE_CLUSTER_SECRET") || !reason.contains("[3]")) {
        Thread.sleep(10);
        reason = node.getStatus().waitingReason();
      }
      assertThat(reason)
          .contains("once every node in --cluster", "nodes [2]: the peer has a different key")
          .containsPattern("nodes \\[3]: .*Connection refused")
          .doesNotContain("--trust-disk");
    }
  }

  @Test
  void refusesADirectoryThatIsInUseOrBelongsToAnotherNode() throws IOException {
    try (Node _ = Node.start(createConfig(1, true))) {
      assertThatThrownBy(() -> Node.start(createConfig(1, true))).hasMessageContaining("in use");
    }
    assertThatThrownBy(() -> Node.start(createConfig(2, true)))
        .hasMessageContaining("belongs to node 1");
  }

  /** The log is complete, so it takes the place of a peer. */
  @ParameterizedTest
  @CsvSource({"CURRENT, 13", "MANIFEST, 20", "MANIFEST,", ".sst, 20", ".sst,"})
  void quarantinesAndRebuildsRowsThatAreDamagedAtItsStart(String namePart, Integer flippedOffset)
      throws Exception {
    try (Node node = Node.start(createConfig(1, true))) {
      waitUntilReady(node);
    }
    for (Path file : DurableFiles.listDirectory(directory.resolve("rows/1"))) {
      if (file.getFileName().toString().contains(namePart)) {
        byte[] contents = Files.readAllBytes(file);
        Files.delete(file);
        if (flippedOffset != null) {
          contents[flippedOffset] ^= 1;
          Files.write(file, contents);
        }
      }
    }

    try (Node node = Node.start(createConfig(1, false))) {
      waitUntilReady(node);
      assertThat(directory.resolve("quarantine")).isNotEmptyDirectory();
    }
  }

  @Test
  void recognizesAFullDiskUnderAnyWrapper() {
    IOException full = new FileSystemException("ingestion", null, "No space left on device");
    assertThat(Node.isOutOfSpace(new IllegalStateException("cannot drain", full))).isTrue();
    assertThat(Node.isOutOfSpace(new UncheckedIOException("cannot write", full))).isTrue();
    assertThat(Node.isOutOfSpace(new IOException("Input/output error"))).isFalse();
  }

  private static void waitUntilReady(Node node) throws InterruptedException {
    while (!node.getStatus().ready()) {
      Thread.sleep(10);
    }
  }

  private HttpResponse<String> sendRequest(String method, String path) throws Exception {
    try (HttpClient client = HttpClient.newHttpClient()) {
      URI uri = URI.create("http://127.0.0.1:" + ports.get(2) + path);
      return client.send(
          HttpRequest.newBuilder(uri).method(method, HttpRequest.BodyPublishers.noBody()).build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }

  private Node startWithSecret(int nodeId, Map<Integer, InetSocketAddress> cluster, String secret)
      throws IOException {
    return Node.start(
        createConfig(
            nodeId,
            directory.resolve("node" + nodeId),
            cluster,
            InProcessCluster.findFreePorts(2),
            true,
            new NodeConfig.Secrets(null, secret, null, null, true)));
  }

  private NodeConfig createConfig(int nodeId, boolean bootstrap) {
    return createConfig(
        nodeId,
        directory,
        Map.of(nodeId, InetSocketAddress.createUnresolved("127.0.0.1", ports.get(0))),
        ports.subList(1, 3),
        bootstrap,
        NodeConfig.Secrets.NONE);
  }

  private static NodeConfig createConfig(
      int nodeId,
      Path dataDirectory,
      Map<Integer, InetSocketAddress> cluster,
      List<Integer> sqlAndHttpPorts,
      boolean bootstrap,
      NodeConfig.Secrets secrets) {
    return new NodeConfig(
        nodeId,
        dataDirectory,
        cluster,
        InetAddress.getLoopbackAddress(),
        sqlAndHttpPorts.getFirst(),
        sqlAndHttpPorts.getLast(),
        bootstrap,
        32 << 20,
        10,
        ReplicaSettings.DEFAULTS,
        secrets,
        Placement.NONE);
  }
}
