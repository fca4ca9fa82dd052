package dev.quorate.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.cli.local.Launcher;
import java.io.BufferedReader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DevCommandIT {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodesExitWithTheCommand(boolean sigkill, @TempDir Path directory) throws Exception {
    Process dev =
        Launcher.createProcessBuilder(
                List.of(
                    "dev", "--nodes=3", "--sql-port=0", "--memory=512m", "--data-dir=" + directory))
            .redirectErrorStream(true)
            .start();
    try (BufferedReader output = dev.inputReader()) {
      assertThat(output.lines().anyMatch(line -> line.startsWith("Ready"))).isTrue();
      List<ProcessHandle> nodes = dev.children().toList();
      assertThat(nodes).hasSize(3);

      if (sigkill) {
        dev.toHandle().destroyForcibly();
      } else {
        dev.toHandle().destroy();
      }

      for (ProcessHandle node : nodes) {
        assertThat(node.onExit()).succeedsWithin(Duration.ofMinutes(1));
      }
    } finally {
      dev.destroyForcibly();
    }
  }
}
