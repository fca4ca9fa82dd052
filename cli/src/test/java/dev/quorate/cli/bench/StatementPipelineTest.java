package dev.quorate.cli.bench;

import static dev.quorate.cli.bench.driver.DriverConnection.WRONG_RESULT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.cli.bench.driver.LightweightDriver;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

/** The lightweight driver must hide no wrong result, error or missing protection. */
class StatementPipelineTest {
  private static final String READY = "ZI";

  private interface Action {
    void run(StatementPipeline pipeline) throws SQLException;
  }

  @Test
  void reportsAWrongRowCountThatPrecedesAConnectionFailure() throws Exception {
    assertFailure(
        WRONG_RESULT,
        List.of(List.of("CUPDATE 0\0", READY), List.of()),
        pipeline -> {
          pipeline.update("UPDATE first", 1);
          pipeline.update("UPDATE second", 1);
          pipeline.flush();
        });
  }

  @Test
  void reportsANullInAnIntegerColumn() throws Exception {
    assertFailure(
        WRONG_RESULT,
        List.of(List.of("D\0\1\377\377\377\377", "CSELECT 1\0", READY)),
        pipeline -> pipeline.query("SELECT id", 1));
  }

  @Test
  void reportsTheErrorThatEndsAConnection() throws Exception {
    assertFailure(
        "XX000",
        List.of(List.of("ESFATAL\0CXX000\0Minternal error\0\0")),
        pipeline -> pipeline.query("SELECT id", 1));
  }

  @Test
  void refusesToSkipRequiredChannelBinding() {
    Properties properties = createProperties();
    properties.putAll(Map.of("sslmode", "prefer", "password", "test", "channelBinding", "require"));
    assertThatThrownBy(() -> new LightweightDriver(properties))
        .hasMessageContaining("sslmode=require");
  }

  /** Each of {@code replies} answers a statement. A message is its type and then its body. */
  private static void assertFailure(String expectedState, List<List<String>> replies, Action action)
      throws Exception {
    Workload workload = new Workload();
    workload.usesLightweightDriver = true;
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      FutureTask<Boolean> serving = new FutureTask<>(() -> serveClient(server, replies));
      Thread.ofPlatform().daemon().start(serving);
      String address = "127.0.0.1:" + server.getLocalPort();
      try (StatementPipeline pipeline =
          new StatementPipeline(
              new LightweightDriver(createProperties()).connect(address), workload)) {
        assertThatThrownBy(() -> action.run(pipeline))
            .isInstanceOfSatisfying(
                SQLException.class,
                error -> assertThat(error.getSQLState()).isEqualTo(expectedState));
      }
      serving.get();
    }
  }

  private static Properties createProperties() {
    Properties properties = new Properties();
    properties.putAll(
        Map.of(
            "user", "test",
            "PGDBNAME", "test",
            "ApplicationName", "test",
            "sslmode", "disable",
            "connectTimeout", "60",
            "socketTimeout", "60"));
    return properties;
  }

  private static boolean serveClient(ServerSocket server, List<List<String>> replies)
      throws IOException {
    try (Socket socket = server.accept()) {
      DataInputStream input = new DataInputStream(socket.getInputStream());
      input.skipNBytes(input.readInt() - Integer.BYTES);
      sendMessages(socket, List.of(READY));
      for (List<String> reply : replies) {
        for (byte type = 0; type != 'S'; ) {
          type = input.readByte();
          input.skipNBytes(input.readInt() - Integer.BYTES);
        }
        sendMessages(socket, reply);
      }
    }
    return true;
  }

  /** Writes once, since the client may close the connection at any message. */
  private static void sendMessages(Socket socket, List<String> messages) throws IOException {
    DataOutputStream output =
        new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
    for (String message : messages) {
      output.writeByte(message.charAt(0));
      output.writeInt(Integer.BYTES + message.length() - 1);
      output.write(message.substring(1).getBytes(ISO_8859_1));
    }
    output.flush();
  }
}
