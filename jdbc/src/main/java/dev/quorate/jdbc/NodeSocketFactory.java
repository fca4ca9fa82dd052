package dev.quorate.jdbc;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.sql.SQLException;
import java.util.Properties;
import javax.net.SocketFactory;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGProperty;
import org.postgresql.core.SocketFactoryFactory;

/**
 * Creates {@link NodeSocket}s. It is public only because pgjdbc loads it by name. pgjdbc connects
 * the sockets itself, and creates a factory for each connection.
 */
public final class NodeSocketFactory extends SocketFactory {
  /** Holds the application's own {@code socketFactory}, whose sockets this one wraps. */
  private static final String DELEGATE_PROPERTY = "quorateDelegateSocketFactory";

  private final SocketFactory delegate;
  private volatile @Nullable NodeSocket firstSocket;

  /** pgjdbc calls this with the properties that {@link #install} has changed. */
  public NodeSocketFactory(Properties properties) throws SQLException {
    Properties original = (Properties) properties.clone();
    PGProperty.SOCKET_FACTORY.set(original, properties.getProperty(DELEGATE_PROPERTY));
    delegate = SocketFactoryFactory.getSocketFactory(original);
  }

  static void install(Properties properties) {
    String delegateName = PGProperty.SOCKET_FACTORY.getOrDefault(properties);
    if (delegateName != null && !delegateName.equals(NodeSocketFactory.class.getName())) {
      properties.setProperty(DELEGATE_PROPERTY, delegateName);
    }
    PGProperty.SOCKET_FACTORY.set(properties, NodeSocketFactory.class.getName());
  }

  @Override
  public Socket createSocket() throws IOException {
    NodeSocket first = firstSocket;
    // With sslmode=prefer, pgjdbc answers a read timeout by trying the same node again without TLS.
    if (first != null && first.hasReadTimedOut()) {
      throw new SocketTimeoutException("Read timed out");
    }
    NodeSocket socket = new NodeSocket(delegate.createSocket());
    if (first == null) {
      firstSocket = socket;
    }
    return socket;
  }

  @Override
  public Socket createSocket(String host, int port) {
    throw new UnsupportedOperationException("only unconnected sockets are supported");
  }

  @Override
  public Socket createSocket(InetAddress host, int port) {
    throw new UnsupportedOperationException("only unconnected sockets are supported");
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress localHost, int localPort) {
    throw new UnsupportedOperationException("only unconnected sockets are supported");
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort) {
    throw new UnsupportedOperationException("only unconnected sockets are supported");
  }
}
