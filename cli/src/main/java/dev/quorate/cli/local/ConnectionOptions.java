package dev.quorate.cli.local;

import dev.quorate.server.NodeConfig;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLState;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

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

  @Option(
      names = "--sslmode",
      paramLabel = "MODE",
      defaultValue = "${env:QUORATE_SSLMODE}",
      showDefaultValue = Visibility.NEVER,
      converter = SslModeConverter.class,
      description =
          "disable, require, verify-ca or verify-full. Default: QUORATE_SSLMODE, or verify-full with"
              + " --sslrootcert, or require with a password.")
  @Nullable String sslMode;

  @Option(
      names = "--sslrootcert",
      paramLabel = "FILE",
      defaultValue = "${env:QUORATE_SSLROOTCERT}",
      showDefaultValue = Visibility.NEVER,
      description = "PEM certificates of the authorities to trust. Default: QUORATE_SSLROOTCERT.")
  @Nullable Path rootCertificateFile;

  private final String applicationName;

  protected ConnectionOptions(String applicationName) {
    this.applicationName = applicationName;
  }

  protected Connection connect(
      String scheme, String addresses, Map<String, String> driverProperties) throws SQLException {
    return connect(
        scheme, addresses, driverProperties, NodeConfig.Secrets.readPassword(System.getenv()));
  }

  Connection connect(
      String scheme,
      String addresses,
      Map<String, String> driverProperties,
      @Nullable String password)
      throws SQLException {
    Properties properties = createProperties(driverProperties, password);
    try {
      return DriverManager.getConnection("jdbc:" + scheme + "://" + addresses + "/", properties);
    } catch (SQLException e) {
      String hint =
          password == null
              ? "; if the node needs a password, set QUORATE_PASSWORD or QUORATE_PASSWORD_FILE"
              : "; with QUORATE_PASSWORD set, the node must offer TLS and ask for the password";
      boolean isRejected = PSQLState.CONNECTION_REJECTED.getState().equals(e.getSQLState());
      throw new SQLException(
          "no SQL session on "
              + addresses
              + ": "
              + String.valueOf(e.getMessage()).replaceFirst("\\.$", "")
              + (isRejected ? hint : ""),
          e.getSQLState(),
          e);
    }
  }

  /** Returns the properties with which pgjdbc would connect. */
  protected Properties createProperties(Map<String, String> driverProperties) {
    return createProperties(driverProperties, NodeConfig.Secrets.readPassword(System.getenv()));
  }

  private Properties createProperties(
      Map<String, String> driverProperties, @Nullable String password) {
    Properties properties = new Properties();
    properties.setProperty("user", user);
    properties.setProperty("PGDBNAME", database);
    properties.setProperty("ApplicationName", applicationName);
    properties.putAll(driverProperties);
    addSecurityProperties(properties, password);
    return properties;
  }

  /**
   * The password is used for SCRAM only, so no server receives it. Channel binding proves that the
   * TLS connection ends at a server that has the password's verifier, whatever its certificate.
   */
  private void addSecurityProperties(Properties properties, @Nullable String password) {
    String defaultMode = password == null ? "prefer" : "require";
    if (rootCertificateFile != null) {
      properties.putIfAbsent("sslrootcert", rootCertificateFile.toString());
      defaultMode = "verify-full";
    }
    properties.putIfAbsent("sslmode", Objects.requireNonNullElse(sslMode, defaultMode));
    if (password != null) {
      properties.putIfAbsent("password", password);
    }
    // Without "none", pgjdbc would answer any request with a password from ~/.pgpass.
    boolean hasPassword = properties.containsKey("password");
    properties.putIfAbsent("requireAuth", hasPassword ? "scram-sha-256" : "none");
    if (hasPassword && !properties.getProperty("sslmode").equals("disable")) {
      properties.putIfAbsent("channelBinding", "require");
    }
  }

  /** Refuses the modes that fall back to an unencrypted connection. */
  static final class SslModeConverter implements ITypeConverter<String> {
    private static final List<String> MODES =
        List.of("disable", "require", "verify-ca", "verify-full");

    @Override
    public String convert(String text) {
      if (!MODES.contains(text)) {
        throw new TypeConversionException("'" + text + "' is not one of " + MODES);
      }
      return text;
    }
  }
}
