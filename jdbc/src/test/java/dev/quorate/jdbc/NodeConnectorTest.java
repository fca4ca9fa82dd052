package dev.quorate.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.sql.SQLException;
import java.util.Collections;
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
}
