package dev.quorate.cli.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.sql.SQLException;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

@Timeout(30)
class ConnectionOptionsTest {
  private static final int SSL_REQUEST_CODE = 80877103;

  /** The authentication requests are 0 for none, 3 for a cleartext password and 5 for MD5. */
  @ParameterizedTest
  @CsvSource({
    "--user=quorate, 3",
    "--user=quorate, 0",
    "--sslmode=disable, 3",
    "--sslmode=disable, 5",
    "--sslmode=disable, 0"
  })
  void sendsNothingToAServerThatDoesNotUseScram(String option, int authenticationRequest)
      throws Exception {
    ConnectionOptions options = parseOptions(option);
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      FutureTask<byte[]> response =
          new FutureTask<>(() -> readResponse(listener, authenticationRequest));
      Thread.ofPlatform().daemon().start(response);

      assertThatThrownBy(() ->
              options.connect(
                  "postgresql",
                  "127.0.0.1:" + listener.getLocalPort(),
                  Map.of("socketTimeout", "10"),
                  "secret"))
          .isInstanceOfSatisfying(
              SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("08004"));
      assertThat(response.get()).isEmpty();
    }
  }

  @Test
  void refusesAModeThatFallsBackToPlaintext() {
    assertThatThrownBy(() -> parseOptions("--sslmode=prefer"))
        .hasMessageContaining("'prefer' is not one of");
  }

  private static ConnectionOptions parseOptions(String option) {
    return CommandLine.populateCommand(new ConnectionOptions("test") {}, option);
  }

  /** Declines TLS, and returns what the client sends in place of, or after, its startup packet. */
  private static byte[] readResponse(ServerSocket listener, int authenticationRequest)
      throws IOException {
    try (Socket socket = listener.accept()) {
      DataInputStream input = new DataInputStream(socket.getInputStream());
      DataOutputStream output =
          new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
      int length = input.readInt();
      if (input.readInt() == SSL_REQUEST_CODE) {
        output.write('N');
      } else {
        input.skipNBytes(length - 2 * Integer.BYTES);
        int saltLength = authenticationRequest == 5 ? 4 : 0;
        output.write('R');
        output.writeInt(2 * Integer.BYTES + saltLength);
        output.writeInt(authenticationRequest);
        output.write(new byte[saltLength]);
      }
      output.flush();
      return input.readAllBytes();
    }
  }
}
