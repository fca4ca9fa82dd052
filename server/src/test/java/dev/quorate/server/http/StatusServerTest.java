package dev.quorate.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.CloseStack;
import dev.quorate.server.TestPorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StatusServerTest {
  private static final String METRICS_REQUEST = "GET /metrics HTTP/1.1\r\nHost: node\r\n\r\n";

  @Test
  void closesAConnectionBeyondTheLimit() throws IOException {
    InetAddress host = InetAddress.getLoopbackAddress();
    int port = TestPorts.findFreePort();
    try (CloseStack resources = new CloseStack()) {
      resources.add(new StatusServer(new InetSocketAddress(host, port), () -> null, () -> ""));
      for (int count = 0; count < StatusServer.MAX_CONNECTION_COUNT; count++) {
        resources.add(new Socket(host, port));
      }
      Socket excess = resources.add(new Socket(host, port));
      excess.setSoTimeout(5_000);

      assertThat(excess.getInputStream().read()).isEqualTo(-1);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "GET /metrics HTTP/1.1\r\nHost: "})
  void answersWhileOtherClientsHoldEveryConnection(String partialRequest) throws IOException {
    try (CloseStack resources = new CloseStack()) {
      InetSocketAddress address = startServer(resources);
      Socket oldest = resources.add(sendText(address, partialRequest));
      for (int count = 1; count < StatusServer.MAX_CONNECTION_COUNT; count++) {
        resources.add(sendText(address, partialRequest));
      }

      assertThat(readResponse(resources.add(sendText(address, METRICS_REQUEST))))
          .startsWith("HTTP/1.1 200")
          .endsWith("sample 1");
      assertThat(readResponse(oldest)).isEmpty();
    }
  }

  @Test
  void floodDisplacesOnlyTheConnectionsOfItsOwnAddress() throws IOException {
    try (CloseStack resources = new CloseStack()) {
      InetSocketAddress address = startServer(resources);
      InetAddress otherHost = InetAddress.ofLiteral("127.0.0.2");
      Socket probe =
          resources.add(new Socket(address.getAddress(), address.getPort(), otherHost, 0));
      Socket oldest = resources.add(sendText(address, ""));
      for (int count = 1; count < StatusServer.MAX_CONNECTION_COUNT; count++) {
        resources.add(sendText(address, ""));
      }
      assertThat(readResponse(oldest)).isEmpty();

      probe.getOutputStream().write(METRICS_REQUEST.getBytes(US_ASCII));
      assertThat(readResponse(probe)).endsWith("sample 1");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "GET /metrics?name=a HTTP/1.0, 200, sample 1",
    "GET http://localhost/metrics HTTP/1.1, 200, sample 1",
    "HEAD /metrics HTTP/1.1, 200, close",
    "POST /metrics HTTP/1.1, 405, HTTP is read-only",
    "GET /other HTTP/1.1, 404, /metrics",
    "GET /% HTTP/1.1, 400, malformed URI",
    "GET / NONSENSE, 400, malformed request",
    "GET /health HTTP/1.1, 500, no status"
  })
  void answersAClientThatHasShutDownItsOutput(String line, int code, String expectedSuffix)
      throws IOException {
    try (CloseStack resources = new CloseStack()) {
      Socket socket = resources.add(sendText(startServer(resources), line + "\r\n\r\n"));
      socket.shutdownOutput();

      assertThat(readResponse(socket).strip())
          .startsWith("HTTP/1.1 " + code)
          .endsWith(expectedSuffix);
    }
  }

  private static InetSocketAddress startServer(CloseStack resources) throws IOException {
    InetSocketAddress address =
        new InetSocketAddress(InetAddress.getLoopbackAddress(), TestPorts.findFreePort());
    resources.add(new StatusServer(address, () -> null, () -> "sample 1"));
    return address;
  }

  private static Socket sendText(InetSocketAddress address, String text) throws IOException {
    Socket socket = new Socket(address.getAddress(), address.getPort());
    socket.getOutputStream().write(text.getBytes(US_ASCII));
    return socket;
  }

  private static String readResponse(Socket socket) throws IOException {
    socket.setSoTimeout(8_000);
    try {
      return new String(socket.getInputStream().readAllBytes(), US_ASCII);
    } catch (SocketException _) {
      return ""; // A close resets the connection if the server has unread input.
    }
  }
}
