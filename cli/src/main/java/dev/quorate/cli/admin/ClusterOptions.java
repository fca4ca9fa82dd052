package dev.quorate.cli.admin;

import dev.quorate.cli.local.ConnectionOptions;
import dev.quorate.server.NodeStatus;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/** How a command reaches a running cluster. */
final class ClusterOptions extends ConnectionOptions {
  /** The prepare threshold selects binary results, for the chunks of a backup. */
  private static final Map<String, String> DRIVER_PROPERTIES =
      Map.of("loginTimeout", "10", "socketTimeout", "120", "prepareThreshold", "-1");

  ClusterOptions() {
    super("quorate-admin");
  }

  /** Connects to the first node that serves sessions. */
  AdminConnection connect() throws SQLException, IOException {
    return connect(_ -> true);
  }

  /** Connects to a node that serves sessions, and if possible to a {@code preferred} one. */
  AdminConnection connect(Predicate<NodeStatus> preferred) throws SQLException, IOException {
    String fallbackHost = null;
    SQLException failure = null;
    for (String host : hosts) {
      try (AdminConnection probe = connectToHost(host)) {
        fallbackHost = host;
        if (preferred.test(probe.fetchStatus())) {
          break;
        }
      } catch (SQLException e) {
        failure = failure == null ? e : failure;
      }
    }
    if (fallbackHost == null) {
      throw Objects.requireNonNull(failure);
    }
    return connectToHost(fallbackHost);
  }

  private AdminConnection connectToHost(String host) throws SQLException {
    return new AdminConnection(connect("postgresql", host, DRIVER_PROPERTIES));
  }
}
