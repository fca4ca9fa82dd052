package dev.quorate.cli.local;

import dev.quorate.server.NodeConfig;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.postgresql.util.PSQLState;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The options of every command that opens SQL sessions. The defaults are the local cluster's. */
public abstract class ConnectionOptions {
  @Option(
      names = "--hosts",
      paramLabel = "HOST:PORT",
      split = ",",
      defaultValue =
          "${env:QUORATE_HOSTS:-"
              + "127.0.0.1:5441,127.0.0.1:5442,127.0.0.1:5443,127.0.0.1:5444,127.0.0.1:5445}",
      showDefaultValue = Visibility.NEVER,
      description =
          "SQL addresses of one or more nodes. Default: QUORATE_HOSTS, or those of quorate dev.")
  public List<String> hosts = List.of();

  @Option(names = "--user", description = "User name. QUORATE_PASSWORD holds the password.")
  String user = "quorate";

  @Option(names = "--database", description = "Database name.")
  String database = "quorate";

  private final String applicationName;

  protected ConnectionOptions(String applicationName) {
    this.applicationName = applicationName;
  }

  protected Connection connect(
      String scheme, String addresses, Map<String, String> driverProperties) throws SQLException {
    Properties properties = new Properties();
    properties.setProperty("user", user);
    properties.setProperty("PGDBNAME", database);
    properties.setProperty("ApplicationName", applicationName);
    String password = NodeConfig.Secrets.readPassword(System.getenv());
    if (password != null) {
      properties.setProperty("password", password);
    }
    properties.putAll(driverProperties);
    try {
      return DriverManager.getConnection("jdbc:" + scheme + "://" + addresses + "/", properties);
    } catch (SQLException e) {
      boolean lacksPassword =
          password == null && PSQLState.CONNECTION_REJECTED.getState().equals(e.getSQLState());
      throw new SQLException(
          "no SQL session on "
              + addresses
              + ": "
              + e.getMessage()
              + (lacksPassword ? " Set QUORATE_PASSWORD or QUORATE_PASSWORD_FILE." : ""),
          e.getSQLState(),
          e);
    }
  }
}
