package dev.quorate.cluster.admin;

import static dev.quorate.cluster.admin.AdminCommands.runCommand;
import static dev.quorate.cluster.admin.AdminCommands.runSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.cli.local.LocalCluster;
import dev.quorate.cluster.CommandResult;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class PlacementIT {
  private static final List<String> ZONES = List.of("a", "b", "c", "b");

  @Test
  void prefersACoordinatorAndKeepsTheZonesBalanced(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster =
        AdminCommands.createBuilder(directory)
            .serverArguments(PlacementIT::listPlacementOptions)
            .start()) {
      cluster.start(4);
      String address = "127.0.0.1:" + cluster.getPeerPort(4);
      while (cluster.waitForCoordinator() != 3) {
        Thread.sleep(100);
      }
      assertThat(
              CommandResult.runQuorate("status", "--http=127.0.0.1:" + cluster.getHttpPort(1))
                  .output())
          .containsPattern("3 .* coordinator .* east +c +9");

      assertRefused(
          runCommand(cluster, "member", "replace", "1", "4", address),
          "east/b would have 2 of the 3");
      assertRefused(runCommand(cluster, "member", "promote", "4"), "east/b would have 2 of the 4");
      assertThatThrownBy(() -> runSql(cluster, 2, "SELECT quorate_remove_member(1)"))
          .hasMessageContaining("1 of the 2 voters");

      runCommand(cluster, "member", "replace", "2", "4", address).assertSuccess();
      assertThat(runSql(cluster, 4, "SELECT quorate_remove_member(1, true)")).isEqualTo("t");
      assertThat(cluster.getStatus(3).orElseThrow().members())
          .map(member -> member.nodeId() + " " + member.voter())
          .containsExactly("3 true", "4 true");
    }
  }

  private static List<String> listPlacementOptions(int nodeId) {
    return List.of(
        "--region=east",
        "--zone=" + ZONES.get(nodeId - 1),
        "--coordinator-priority=" + (nodeId == 3 ? 9 : 0));
  }

  private static void assertRefused(CommandResult result, String expectedReason) {
    assertThat(result.exitCode()).isNotZero();
    assertThat(result.output()).contains(expectedReason, "--force");
  }
}
