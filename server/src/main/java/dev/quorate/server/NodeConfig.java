package dev.quorate.server;

import dev.quorate.pgwire.ServerTls;
import dev.quorate.replication.Placement;
import dev.quorate.replication.ReplicaSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one node. docs/configuration.md describes each.
 *
 * @param cluster the peer address of each node by ID, this node included; a member that was added
 *     later is reached at its logged address
 * @param bootstrap whether to create a cluster once every node in {@code cluster} is known to be
 *     empty
 * @param offHeapBytes the memory budget of the row store
 */
public record NodeConfig(
    int nodeId,
    Path dataDirectory,
    Map<Integer, InetSocketAddress> cluster,
    InetAddress listenAddress,
    int sqlPort,
    int httpPort,
    boolean bootstrap,
    long offHeapBytes,
    int maxConnections,
    ReplicaSettings replicaSettings,
    Secrets secrets,
    Placement placement) {

  public static final int DEFAULT_MAX_CONNECTIONS = 40_000;

  /** Checks the settings, and refuses to expose a node that has no secrets. */
  public NodeConfig {
    cluster = Map.copyOf(cluster);
    if (!cluster.containsKey(nodeId)) {
      throw new IllegalArgumentException("--cluster has no entry for --node-id " + nodeId);
    }
    if (!listenAddress.isLoopbackAddress()
        && (secrets.password() == null || secrets.clusterSecret() == null)) {
      throw new IllegalArgumentException(
          "--listen-address "
              + listenAddress.getHostAddress()
              + " is not a loopback address, so QUORATE_PASSWORD and QUORATE_CLUSTER_SECRET (or"
              + " their _FILE forms) must be set");
    }
  }

  public int getPeerPort() {
    return Objects.requireNonNull(cluster.get(nodeId)).getPort();
  }

  /**
   * The node's credentials.
   *
   * @param password the password of the superuser {@code quorate}
   * @param clusterSecret the secret from which the key of peer traffic is derived, at startup
   * @param clusterSecretFile where that secret came from, and where its later values are
   * @param tlsCertificateFile the PEM certificate chain that SQL clients see
   * @param tlsKeyFile the PEM private key of that certificate
   * @param requiresTls whether SQL clients on other hosts must use TLS
   */
  public record Secrets(
      @Nullable String password,
      @Nullable String clusterSecret,
      @Nullable Path clusterSecretFile,
      @Nullable Path tlsCertificateFile,
      @Nullable Path tlsKeyFile,
      boolean requiresTls) {

    public static final Secrets NONE = new Secrets(null, null, null, null, true);

    /** Creates credentials whose cluster secret never changes. */
    public Secrets(
        @Nullable String password,
        @Nullable String clusterSecret,
        @Nullable Path tlsCertificateFile,
        @Nullable Path tlsKeyFile,
        boolean requiresTls) {
      this(password, clusterSecret, null, tlsCertificateFile, tlsKeyFile, requiresTls);
    }

    public Secrets {
      if (clusterSecret != null) {
        ClusterSecrets.checkLength(clusterSecret);
      }
      if ((tlsCertificateFile == null) != (tlsKeyFile == null)) {
        throw new IllegalArgumentException(
            "QUORATE_TLS_CERTIFICATE_FILE and QUORATE_TLS_KEY_FILE must be set together");
      }
    }

    /** Reads the {@code QUORATE_*} variables. An empty variable counts as unset. */
    public static Secrets readFrom(Map<String, String> environment) {
      return new Secrets(
          readPassword(environment),
          readSecret(environment, "QUORATE_CLUSTER_SECRET"),
          getPath(environment, "QUORATE_CLUSTER_SECRET_FILE"),
          getPath(environment, "QUORATE_TLS_CERTIFICATE_FILE"),
          getPath(environment, "QUORATE_TLS_KEY_FILE"),
          readRequiresTls(environment));
    }

    private static boolean readRequiresTls(Map<String, String> environment) {
      String value = environment.getOrDefault("QUORATE_REQUIRE_TLS", "");
      return switch (value) {
        case "", "true" -> true;
        case "false" -> false;
        default ->
            throw new IllegalArgumentException(
                "QUORATE_REQUIRE_TLS is '" + value + "'; expected true or false");
      };
    }

    /**
     * Returns a value that follows the cluster secret through a rotation, or null without a secret.
     */
    public <T> @Nullable ReloadingValue<T> deriveFromClusterSecrets(
        String description, Function<ClusterSecrets, T> derivation) {
      if (clusterSecret == null) {
        return null;
      }
      return new ReloadingValue<>(
          description,
          Stream.ofNullable(clusterSecretFile).toList(),
          () ->
              derivation.apply(
                  clusterSecretFile == null
                      ? new ClusterSecrets(clusterSecret, List.of())
                      : ClusterSecrets.readFrom(clusterSecretFile)));
    }

    /** Throws IllegalArgumentException if a certificate is set and cannot be used with its key. */
    public void checkTlsFiles() {
      if (tlsCertificateFile != null && tlsKeyFile != null) {
        ServerTls.load(tlsCertificateFile, tlsKeyFile).close();
      }
    }

    /** Reads the password alone, for a client that may have no access to the other secrets. */
    public static @Nullable String readPassword(Map<String, String> environment) {
      return readSecret(environment, "QUORATE_PASSWORD");
    }

    private static @Nullable String readSecret(Map<String, String> environment, String name) {
      String value = Environment.readExactly(environment, name);
      Path file = getPath(environment, name + "_FILE");
      if (file != null) {
        if (!value.isEmpty()) {
          throw new IllegalArgumentException("set only one of " + name + " and " + name + "_FILE");
        }
        try {
          value = Files.readString(file).lines().findFirst().orElse("");
        } catch (IOException e) {
          throw new IllegalArgumentException("cannot read " + name + "_FILE: " + e, e);
        }
      }
      return value.isEmpty() ? null : value;
    }

    private static @Nullable Path getPath(Map<String, String> environment, String name) {
      String value = environment.getOrDefault(name, "");
      return value.isEmpty() ? null : Path.of(value);
    }

    @Override
    public String toString() {
      return "Secrets[redacted]";
    }
  }
}
