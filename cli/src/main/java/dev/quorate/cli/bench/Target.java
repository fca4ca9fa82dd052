package dev.quorate.cli.bench;

import dev.quorate.server.NodeConfig;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The servers that a benchmark connects to. */
public final class Target {
  @Option(
      names = "--hosts",
      paramLabel = "HOST:PORT",
      split = ",",
      defaultValue = "127.0.0.1:5441,127.0.0.1:5442,127.0.0.1:5443,127.0.0.1:5444,127.0.0.1:5445",
      showDefaultValue = Visibility.NEVER,
      description = "SQL addresses, over which clients are spread. Default: those of quorate dev.")
  List<String> hosts = List.of();

  @Option(names = "--user", description = "User name. QUORATE_PASSWORD holds the password.")
  String user = "quorate";

  @Option(names = "--database", description = "Database name.")
  String database = "quorate";

  private final @Nullable String password = NodeConfig.Secrets.readFrom(System.getenv()).password();

  static Target of(List<String> hosts) {
    Target target = new Target();
    target.hosts = hosts;
    return target;
  }

  /** Connects one of the workload's clients to the host at {@code hostIndex}, which wraps. */
  Connection connectClient(int hostIndex, Workload workload) throws SQLException {
    Map<String, String> properties = new HashMap<>();
    if (workload.protocol == Workload.Protocol.SIMPLE) {
      properties.put("preferQueryMode", "simple");
    }
    if (!workload.useWrapper) {
      properties.put("connectTimeout", "2");
      properties.put("socketTimeout", "10");
    }
    properties.putAll(workload.driverProperties);
    return workload.useWrapper
        ? connect("quorate", String.join(",", hosts), properties)
        : connect("postgresql", hosts.get(hostIndex % hosts.size()), properties);
  }

  /** Connects to the first host that answers, with no socket timeout, for loading and checking. */
  Connection connect() throws SQLException {
    return connect("postgresql", String.join(",", hosts), Map.of("loginTimeout", "30"));
  }

  private Connection connect(String scheme, String addresses, Map<String, String> driverProperties)
      throws SQLException {
    Properties properties = new Properties();
    properties.setProperty("user", user);
    properties.setProperty("PGDBNAME", database);
    properties.setProperty("ApplicationName", "quorate-bench");
    if (password != null) {
      properties.setProperty("password", password);
    }
    properties.putAll(driverProperties);
    return DriverManager.getConnection("jdbc:" + scheme + "://" + addresses + "/", properties);
  }
}
