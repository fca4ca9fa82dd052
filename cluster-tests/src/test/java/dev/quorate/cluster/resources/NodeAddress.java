package dev.quorate.cluster.resources;

import dev.quorate.cli.local.StatusClient;
import dev.quorate.server.NodeStatus;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Optional;
import java.util.Properties;

/** The SQL and HTTP listeners of one node, each as HOST:PORT. */
record NodeAddress(int nodeId, String sqlAddress, String httpAddress) {
  Connection connect() throws SQLException {
    String password = System.getenv().getOrDefault("QUORATE_PASSWORD", "");
    Properties properties = new Properties();
    properties.setProperty("user", "quorate");
    properties.setProperty("password", password);
    properties.setProperty("sslmode", password.isEmpty() ? "disable" : "require");
    properties.setProperty("socketTimeout", Long.toString(LoadClient.REPLY_TIMEOUT.toSeconds()));
    return DriverManager.getConnection("jdbc:postgresql://" + sqlAddress + "/quorate", properties);
  }

  Optional<NodeStatus> fetchStatus() {
    return StatusClient.fetchStatus(httpAddress);
  }
}
