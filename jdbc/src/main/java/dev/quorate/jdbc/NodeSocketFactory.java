package dev.quorate.jdbc;

import java.net.InetAddress;
import java.net.Socket;
import javax.net.SocketFactory;

/**
 * Creates {@link NodeSocket}s. It is public only because pgjdbc loads it by name. pgjdbc connects
 * the sockets itself.
 */
public final class NodeSocketFactory extends SocketFactory {
  @Override
  public Socket createSocket() {
    return new NodeSocket();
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
