package dev.quorate.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.server.Json;
import dev.quorate.server.admin.Verification;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A host's name is the JSON of its cluster version. */
class VerifyCommandTest {
  @ParameterizedTest
  @CsvSource({"3, stale index, 1", "3, '', 0", "4, stale index, 1", "4, '', 0"})
  void succeedsOnlyIfTheIndexesAgree(String version, String problems, int expectedExitCode)
      throws Exception {
    assertThat(runVerify(version, problems)).isEqualTo(expectedExitCode);
  }

  @ParameterizedTest
  @CsvSource({"null", "2"})
  void refusesAnOlderCluster(String version) {
    assertThatThrownBy(() -> runVerify(version, "")).hasMessageContaining("is too old");
  }

  private static int runVerify(String version, String problems) throws Exception {
    VerifyCommand command = new VerifyCommand();
    command.cluster =
        new ClusterOptions() {
          @Override
          AdminConnection connectToHost(String host, Duration networkTimeout) {
            return new FakeNode(host, problems);
          }
        };
    command.cluster.hosts = List.of(version);
    return command.call();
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
    Object callNullableFunction(String name, Object... arguments) {
      return switch (name) {
        case "quorate_verification_status" -> Json.format(new Verification(1, List.of()));
        case "quorate_verify_table" -> problems;
        case "quorate_status" -> "{\"cluster_version\":%s}".formatted(host);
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
