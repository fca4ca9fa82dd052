package dev.quorate.cluster;

import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.cli.local.LocalCluster;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.stream.Stream;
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
  void nodeRestartsWhileItsPreviousHolderRemains() throws Exception {
    try (LocalCluster cluster = LocalCluster.builder(directory).nodeCount(1).start()) {
      ProcessHandle holder = cluster.getProcess(1).children().findFirst().orElseThrow();
      // A second writer of its pipe keeps the holder from exiting.
      try (Stream<Path> descriptors = Files.list(Path.of("/proc/" + holder.pid() + "/fd"));
          OutputStream _ = Files.newOutputStream(descriptors.findFirst().orElseThrow(), WRITE)) {
        assertThat(Files.readString(Path.of("/proc/" + holder.pid() + "/comm")))
            .isEqualTo("memory-holder\n");

        cluster.kill(1);
        cluster.start(1);
        cluster.waitForCoordinator();

        try (Connection connection = cluster.connect(1)) {
          assertThat(connection.isValid(0)).isTrue();
        }
        assertThat(Files.readString(Path.of("/proc/" + holder.pid() + "/status")))
            .contains("VmRSS");
      } finally {
        holder.destroyForcibly();
      }
    }
  }
}
