package dev.quorate.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.Json;
import dev.quorate.server.NodeStatus;
import dev.quorate.server.admin.Verification;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The host "old" stands for a node of 0.1.0, which cannot compare indexes. */
class VerifyCommandTest {
  @ParameterizedTest
  @CsvSource({"old new, stale index, 1", "old new, '', 0", "old, '', 1"})
  void succeedsOnlyIfAnUpgradedNodeComparedTheIndexes(
      String hosts, String problems, int expectedExitCode) throws Exception {
    VerifyCommand command = new VerifyCommand();
    command.cluster =
        new ClusterOptions() {
          @Override
          AdminConnection connectToHost(String host, Duration networkTimeout) {
            return new FakeNode(host.equals("new"), problems);
          }
        };
    command.cluster.hosts = List.of(hosts.split(" "));
    assertThat(command.call()).isEqualTo(expectedExitCode);
  }

  private static final class FakeNode extends AdminConnection {
    private final boolean isUpgraded;
    private final String problems;

    FakeNode(boolean isUpgraded, String problems) {
      super(null);
      this.isUpgraded = isUpgraded;
      this.problems = problems;
    }

    @Override
    NodeStatus fetchStatus() throws IOException {
      return Json.parse(isUpgraded ? "{\"cluster_version\":1}" : "{}", NodeStatus.class);
    }

    @Override
    Object callNullableFunction(String name, Object... arguments) {
      return switch (name) {
        case "quorate_verification_status" -> Json.format(new Verification(1, List.of()));
        case "quorate_verify_table" -> problems;
        default -> 0L;
      };
    }

    @Override
    List<Long> listTableOids() {
      return List.of(20_000L);
    }

    @Override
    void disableTimeout() {}

    @Override
    public void close() {}
  }
}
