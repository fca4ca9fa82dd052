package dev.quorate.cli.admin;

import dev.quorate.cli.local.ConnectionOptions;
import dev.quorate.server.NodeStatus;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/** How a command reaches a running cluster. */
class ClusterOptions extends ConnectionOptions {
  private static final Duration DEFAULT_NETWORK_TIMEOUT = Duration.ofMinutes(2);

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
    return connectToHost(host, DEFAULT_NETWORK_TIMEOUT);
  }

  AdminConnection connectToHost(String host, Duration networkTimeout) throws SQLException {
    // The prepare threshold selects binary results, for the chunks of a backup or of the log.
    Map<String, String> driverProperties =
        Map.of(
            "loginTimeout",
            "10",
            "socketTimeout",
            Long.toString(networkTimeout.toSeconds()),
            "prepareThreshold",
            "-1",
            // The defaults of a role or the database are meant for applications' statements.
            "options",
            "-c statement_timeout=0 -c lock_timeout=0 -c idle_in_transaction_session_timeout=0"
                + " -c role=none -c default_transaction_read_only=off");
    return new AdminConnection(connect("postgresql", host, driverProperties));
  }
}
