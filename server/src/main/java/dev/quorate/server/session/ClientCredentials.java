package dev.quorate.server.session;

import dev.quorate.pgwire.ScramDecoys;
import dev.quorate.pgwire.ServerTls;
import dev.quorate.server.NodeConfig;
import dev.quorate.server.ReloadingValue;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** What a new client connection is shown. It follows the files of the node's secrets. */
final class ClientCredentials implements AutoCloseable {
  /** A connection that is still in its startup may use a replaced one, so none is freed early. */
  private final Queue<ServerTls> contexts = new ConcurrentLinkedQueue<>();

  private final @Nullable ReloadingValue<ServerTls> tls;
  private final ReloadingValue<ScramDecoys> decoys;

  ClientCredentials(NodeConfig.Secrets secrets) {
    tls = loadTls(secrets);
    ReloadingValue<ScramDecoys> sharedDecoys =
        secrets.deriveFromClusterSecrets(
            "the salts of unknown users", current -> new ScramDecoys(current.own()));
    decoys =
        sharedDecoys != null ? sharedDecoys : ReloadingValue.createConstant(new ScramDecoys(null));
  }

  /** Returns null if the node offers no TLS. */
  @Nullable ServerTls getTls() {
    return tls == null ? null : tls.get();
  }

  ScramDecoys getDecoys() {
    return decoys.get();
  }

  @Override
  public void close() {
    decoys.close();
    if (tls != null) {
      tls.close();
    }
    contexts.forEach(ServerTls::close);
  }

  /**
   * A node with neither a certificate nor a password listens on loopback, where TLS protects
   * nothing. Clients take TLS whenever it is offered; see journal/throughput.md for its cost.
   */
  private @Nullable ReloadingValue<ServerTls> loadTls(NodeConfig.Secrets secrets) {
    Path certificateFile = secrets.tlsCertificateFile();
    Path keyFile = secrets.tlsKeyFile();
    if (certificateFile != null && keyFile != null) {
      return new ReloadingValue<>(
          "the TLS certificate",
          List.of(certificateFile, keyFile),
          () -> retainContext(ServerTls.load(certificateFile, keyFile)));
    }
    return secrets.password() == null
        ? null
        : ReloadingValue.createConstant(retainContext(ServerTls.createSelfSigned()));
  }

  private ServerTls retainContext(ServerTls context) {
    contexts.add(context);
    return context;
  }
}
