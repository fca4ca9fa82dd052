package dev.quorate.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.sql.SQLException;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class NodeConnectorTest {
  @Test
  void failoverTimeoutEndsARoundOfSilentNodes() throws Exception {
    try (ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      String hosts =
          String.join(",", Collections.nCopies(10, "127.0.0.1:" + silent.getLocalPort()));

      assertThatThrownBy(() ->
              new QuorateDriver()
                  .connect(
                      "jdbc:quorate://" + hosts + "/quorate?user=quorate&failoverTimeout=2", null))
          .isInstanceOfSatisfying(
              SQLException.class,
              e -> assertThat(e.getSuppressed()).as("attempts").hasSizeBetween(1, 3));
    }
  }

  @Test
  void silentNodeIsNotTriedAgainWithoutTls() throws Exception {
    try (ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      NodeConnector connector =
          createConnector(silent, "loginTimeout=30&connectTimeout=30&failoverTimeout=0");

      assertThatThrownBy(connector::connect).isInstanceOf(SQLException.class);

      silent.setSoTimeout(1);
      silent.accept().close();
      assertThatThrownBy(silent::accept).isInstanceOf(SocketTimeoutException.class);
    }
  }

  @Test
  void loginThatProgressesOutlastsTheSocketTimeout() throws Exception {
    try (ServerSocket node = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      FutureTask<Socket> login = start(() -> acceptLogin(node, 200));

      createConnector(node, "sslmode=disable").connect().connection().close();

      login.get().close();
    }
  }

  @Test
  void failedLoginDoesNotMoveTheSessionsOfItsNode() throws Exception {
    NodeConnector connector;
    FutureTask<Socket> login;
    NodeConnector.NodeConnection session;
    try (ServerSocket node = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      login = start(() -> acceptLogin(node, 0));
      connector = createConnector(node, "sslmode=disable&failoverTimeout=1");
      session = connector.connect();
      assertThatThrownBy(connector::connect).isInstanceOf(SQLException.class);
    }
    assertThat(session.hasNodeFailed()).isFalse();

    NodeConnector.recordFailure(session.address());
    assertThat(session.hasNodeFailed()).isTrue();
    session.connection().close();
    login.get().close();
  }

  private static NodeConnector createConnector(ServerSocket node, String options)
      throws SQLException {
    String url =
        "jdbc:postgresql://127.0.0.1:"
            + node.getLocalPort()
            + "/quorate?user=quorate&assumeMinServerVersion=18&";
    return new NodeConnector(
        new org.postgresql.Driver(), org.postgresql.Driver.parseURL(url + options, null));
  }

  private static FutureTask<Socket> start(Callable<Socket> task) {
    FutureTask<Socket> future = new FutureTask<>(task);
    new Thread(future).start();
    return future;
  }

  /** Answers a startup packet with six messages, each after {@code delayMillis}. */
  private static Socket acceptLogin(ServerSocket node, long delayMillis)
      throws IOException, InterruptedException {
    Socket socket = node.accept();
    DataInputStream input = new DataInputStream(socket.getInputStream());
    input.readNBytes(input.readInt() - Integer.BYTES);
    DataOutputStream output = new DataOutputStream(socket.getOutputStream());
    for (String message :
        new String[] {
          "R\0\0\0\0",
          "Sserver_version\00018.0\0",
          "Sclient_encoding\0UTF8\0",
          "SDateStyle\0ISO\0",
          "Kpid key ",
          "ZI"
        }) {
      Thread.sleep(delayMillis);
      output.writeByte(message.charAt(0));
      output.writeInt(Integer.BYTES + message.length() - 1);
      output.writeBytes(message.substring(1));
    }
    return socket;
  }
}
