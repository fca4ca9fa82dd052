package dev.quorate.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.replication.Placement;
import dev.quorate.replication.ReplicaSettings;
import dev.quorate.server.NodeConfig.Secrets;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeConfigTest {
  private static final String SECRET = "0123456789abcdef";

  @Test
  void needsBothSecretsOffLoopback() {
    assertThatThrownBy(() -> createConfig("0.0.0.0", Map.of("QUORATE_PASSWORD", "password")))
        .hasMessageContaining("QUORATE_CLUSTER_SECRET");
    assertThatThrownBy(() ->
            createConfig(
                "0.0.0.0", Map.of("QUORATE_PASSWORD", "", "QUORATE_CLUSTER_SECRET", SECRET)))
        .hasMessageContaining("QUORATE_PASSWORD");
    assertThat(createConfig("127.0.0.1", Map.of()).secrets()).isEqualTo(Secrets.NONE);
    assertThat(
            createConfig(
                "0.0.0.0", Map.of("QUORATE_PASSWORD", "hunter2", "QUORATE_CLUSTER_SECRET", SECRET)))
        .asString()
        .doesNotContain("hunter2", SECRET);
  }

  @Test
  void readsASecretFromAFileWithoutItsLineEnding(@TempDir Path directory) throws IOException {
    String file = Files.writeString(directory.resolve("secret"), "two words\r\n").toString();
    assertThat(Secrets.readFrom(Map.of("QUORATE_PASSWORD_FILE", file)).password())
        .isEqualTo("two words");
    assertThatThrownBy(() -> Secrets.readFrom(Map.of("QUORATE_CLUSTER_SECRET_FILE", file)))
        .hasMessageContaining("at least 16 characters");
    assertThatThrownBy(
            () -> Secrets.readFrom(Map.of("QUORATE_PASSWORD_FILE", file, "QUORATE_PASSWORD", "x")))
        .hasMessageContaining("only one of");
  }

  private static NodeConfig createConfig(String listenAddress, Map<String, String> environment) {
    return new NodeConfig(
        1,
        Path.of("unused"),
        Map.of(1, InetSocketAddress.createUnresolved("localhost", 1)),
        InetAddress.ofLiteral(listenAddress),
        2,
        3,
        false,
        0,
        1,
        ReplicaSettings.DEFAULTS,
        Secrets.readFrom(environment),
        Placement.NONE);
  }

  @Test
  void requiresTlsUnlessItIsExplicitlyDisabled() {
    assertThat(NodeConfig.Secrets.readFrom(Map.of()).requiresTls()).isTrue();
    assertThat(NodeConfig.Secrets.readFrom(Map.of("QUORATE_REQUIRE_TLS", "false")).requiresTls())
        .isFalse();
    assertThatThrownBy(() -> NodeConfig.Secrets.readFrom(Map.of("QUORATE_REQUIRE_TLS", "no")))
        .hasMessageContaining("expected true or false");
  }
}
