package dev.quorate.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.Json;
import dev.quorate.server.NodeStatus;
import dev.quorate.server.admin.Verification;
import dev.quorate.sql.catalog.ClusterVersion;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The host "old" stands for a node of 0.1.0, which cannot compare indexes, and "version2" for a
 * node that supports only cluster version 2.
 */
class VerifyCommandTest {
  @ParameterizedTest
  @CsvSource({
    "old new, stale index, 1",
    "old new, '', 0",
    "old, '', 1",
    "version2 new, stale index, 1",
    "version2 new, '', 0",
    "version2, '', 1"
  })
  void succeedsOnlyIfAnUpgradedNodeComparedTheIndexes(
      String hosts, String problems, int expectedExitCode) throws Exception {
    VerifyCommand command = new VerifyCommand();
    command.cluster =
        new ClusterOptions() {
          @Override
          AdminConnection connectToHost(String host, Duration networkTimeout) {
            return new FakeNode(host, problems);
          }
        };
    command.cluster.hosts = List.of(hosts.split(" "));
    assertThat(command.call()).isEqualTo(expectedExitCode);
  }

  private static final class FakeNode extends AdminConnection {
    private final String host;
    private final String problems;

    FakeNode(String host, String problems) {
      super(null);
      this.host = host;
      this.problems = problems;
    }

    @Override
    NodeStatus fetchStatus() throws IOException {
      String status =
          """
          {"node_id":%d, "cluster_version":1,
           "members":[{"node_id":1, "supported_cluster_version":2},
                      {"node_id":2, "supported_cluster_version":%d}]}
          """
              .formatted(host.equals("new") ? 2 : 1, ClusterVersion.NEWEST.getNumber());
      return Json.parse(host.equals("old") ? "{}" : status, NodeStatus.class);
    }

    @Override
    Object callNullableFunction(String name, Object... arguments) {
      return switch (name) {
        case "quorate_verification_status" -> Json.format(new Verification(1, List.of()));
        case "quorate_verify_table" -> problems;
        case "quorate_pending_migrations" -> {
          assertThat(host)
              .as("an older node's count stays above 0 in a mixed cluster")
              .isEqualTo("new");
          yield 0L;
        }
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
