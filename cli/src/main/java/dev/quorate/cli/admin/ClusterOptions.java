package dev.quorate.cli.admin;

import dev.quorate.server.NodeConfig;
import dev.quorate.server.NodeStatus;
import java.io.IOException;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.function.Predicate;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** How a command reaches a running cluster. */
final class ClusterOptions {
  @Option(
      names = "--hosts",
      paramLabel = "HOST:PORT",
      split = ",",
      defaultValue = "127.0.0.1:5441,127.0.0.1:5442,127.0.0.1:5443,127.0.0.1:5444,127.0.0.1:5445",
      showDefaultValue = Visibility.NEVER,
      description = "SQL addresses of one or more nodes. Default: those of quorate dev.")
  List<String> hosts = List.of();

  @Option(names = "--user", description = "A superuser. QUORATE_PASSWORD holds the password.")
  String user = "quorate";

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
    Properties properties = new Properties();
    properties.setProperty("user", user);
    properties.setProperty("ApplicationName", "quorate-admin");
    properties.setProperty("loginTimeout", "10");
    properties.setProperty("socketTimeout", "120");
    properties.setProperty("prepareThreshold", "-1"); // Binary results, for a backup's chunks.
    String password = NodeConfig.Secrets.readFrom(System.getenv()).password();
    if (password != null) {
      properties.setProperty("password", password);
    }
    return new AdminConnection(
        DriverManager.getConnection("jdbc:postgresql://" + host + "/quorate", properties));
  }
}
