package dev.quorate.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.cli.local.Launcher;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ServerCommandIT {
  @Test
  void missingTlsKeyIsAUsageError(@TempDir Path directory) throws Exception {
    Path file = Files.createFile(directory.resolve("file"));
    // With a file as its data directory, the node cannot reach the point of listening.
    ProcessBuilder builder =
        Launcher.createProcessBuilder(
            List.of(
                "server",
                "--node-id=1",
                "--data-dir=" + file,
                "--cluster=1=127.0.0.1:1",
                "--sql-port=2",
                "--http-port=3"));
    builder.environment().put("QUORATE_TLS_CERTIFICATE_FILE", file.toString());
    builder.environment().put("QUORATE_TLS_KEY_FILE", directory.resolve("key.pem").toString());

    CommandResult result = CommandResult.run(builder);

    assertThat(result.output()).containsPattern("NoSuchFile.*key.pem");
    assertThat(result.exitCode()).isEqualTo(2);
  }
}
