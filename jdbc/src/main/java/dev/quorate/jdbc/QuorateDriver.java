package dev.quorate.jdbc;

import java.sql.Connection;
import java.sql.Driver;
import java.sql.DriverManager;
import java.sql.DriverPropertyInfo;
import java.sql.SQLException;
import java.util.Properties;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/**
 * The driver for {@code jdbc:quorate://HOST:PORT,HOST:PORT,.../DATABASE?PROPERTIES}. It takes every
 * pgjdbc property, {@code failoverTimeout}: the seconds to spend on reaching a node or on resolving
 * a commit, and {@code avoidCoordinator}: whether to prefer the other nodes.
 */
public final class QuorateDriver implements Driver {
  private static final String URL_PREFIX = "jdbc:quorate:";

  static {
    try {
      DriverManager.registerDriver(new QuorateDriver());
    } catch (SQLException e) {
      throw new ExceptionInInitializerError(e);
    }
  }

  private final org.postgresql.Driver pgjdbc = new org.postgresql.Driver();

  @Override
  public @Nullable Connection connect(String url, @Nullable Properties properties)
      throws SQLException {
    if (!acceptsURL(url)) {
      return null;
    }
    Properties parsed = org.postgresql.Driver.parseURL(toPostgresUrl(url), properties);
    if (parsed == null) {
      // The URL is not quoted, because it may hold a password.
      throw new SQLException(
          "malformed URL: expected jdbc:quorate://HOST:PORT,HOST:PORT/DATABASE", "08001");
    }
    return ConnectionHandler.open(new NodeConnector(pgjdbc, parsed));
  }

  private static String toPostgresUrl(String url) {
    return "jdbc:postgresql:" + url.substring(URL_PREFIX.length());
  }

  @Override
  public boolean acceptsURL(String url) {
    return url.startsWith(URL_PREFIX);
  }

  @Override
  public DriverPropertyInfo[] getPropertyInfo(String url, Properties properties) {
    return pgjdbc.getPropertyInfo(acceptsURL(url) ? toPostgresUrl(url) : url, properties);
  }

  @Override
  public int getMajorVersion() {
    return 0;
  }

  @Override
  public int getMinorVersion() {
    return 1;
  }

  @Override
  public boolean jdbcCompliant() {
    return false;
  }

  @Override
  public Logger getParentLogger() {
    return pgjdbc.getParentLogger();
  }
}
