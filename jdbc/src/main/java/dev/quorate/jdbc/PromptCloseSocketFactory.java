package dev.quorate.jdbc;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import javax.net.SocketFactory;

/**
 * Creates sockets over which a TLS connection closes without waiting for its peer. To close, the
 * JDK's TLS socket shuts down the output, and then reads once more if there is a read timeout. On a
 * silent node that read would double the time to notice the failure.
 *
 * <p>It is public only because pgjdbc loads it by name. pgjdbc connects the sockets itself.
 */
public final class PromptCloseSocketFactory extends SocketFactory {
  @Override
  public Socket createSocket() {
    return new Socket() {
      @Override
      public void shutdownOutput() throws IOException {
        setSoTimeout(1);
        super.shutdownOutput();
      }
    };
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
