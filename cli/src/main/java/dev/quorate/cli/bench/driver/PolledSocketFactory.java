package dev.quorate.cli.bench.driver;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import javax.net.SocketFactory;

/** pgjdbc's {@code socketFactory} for {@link ClientLoop#connect}. It uses unconnected sockets. */
public final class PolledSocketFactory extends SocketFactory {
  /** A driver's own thread, such as that of {@code loginTimeout}, gets an ordinary socket. */
  @Override
  public Socket createSocket() throws IOException {
    return ClientLoop.CURRENT.isBound()
        ? new Socket(new PolledSocket(ClientLoop.CURRENT.get())) {}
        : new Socket();
  }

  @Override
  public Socket createSocket(String host, int port) throws IOException {
    return new Socket(host, port);
  }

  @Override
  public Socket createSocket(InetAddress host, int port) throws IOException {
    return new Socket(host, port);
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress localHost, int localPort)
      throws IOException {
    return new Socket(host, port, localHost, localPort);
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort)
      throws IOException {
    return new Socket(host, port, localHost, localPort);
  }
}
