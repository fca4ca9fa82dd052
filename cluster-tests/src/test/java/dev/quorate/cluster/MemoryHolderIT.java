package dev.quorate.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.cli.local.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MemoryHolderIT {
  @TempDir Path directory;

  @Test
  void optionOmitsTheHolder() throws Exception {
    try (LocalCluster cluster =
        LocalCluster.builder(directory)
            .nodeCount(1)
            .environment("QUORATE_JAVA_OPTIONS", "-Dquorate.memoryHolder=false")
            .start()) {
      assertThat(cluster.getProcess(1).children()).isEmpty();
    }
  }

  /** The holder must keep neither the ports nor the lock of the data directory. */
  @Test
  void nodeRestartsWhileItsPreviousHolderIsPaused() throws Exception {
    try (LocalCluster cluster = LocalCluster.builder(directory).nodeCount(1).start()) {
      ProcessHandle holder = cluster.getProcess(1).children().findFirst().orElseThrow();
      try {
        assertThat(Files.readString(Path.of("/proc/" + holder.pid() + "/comm")))
            .isEqualTo("memory-holder\n");
        List<String> command = List.of("sh", "-c", "kill -STOP " + holder.pid());
        assertThat(new ProcessBuilder(command).start().waitFor()).isZero();

        cluster.kill(1);
        cluster.start(1);
        cluster.waitForCoordinator();

        try (Connection connection = cluster.connect(1)) {
          assertThat(connection.isValid(0)).isTrue();
        }
      } finally {
        holder.destroyForcibly();
      }
    }
  }
}
