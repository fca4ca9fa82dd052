package dev.quorate.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.CloseStack;
import dev.quorate.server.TestPorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import org.junit.jupiter.api.Test;

class StatusServerTest {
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
}
