package dev.quorate.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.cli.local.Launcher;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DemoIT {
  @Test
  void demoPassesFromTheReleaseArchive(@TempDir Path directory) throws Exception {
    String script = Launcher.getHomeDirectory().resolve("scripts/package").toString();
    String archive =
        CommandResult.run(new ProcessBuilder(script, directory.toString())).assertSuccess().strip();
    Path release = Files.createDirectory(directory.resolve("unpacked release"));
    CommandResult.run(
            new ProcessBuilder("tar", "-xzf", archive, "--strip-components=1")
                .directory(release.toFile()))
        .assertSuccess();

    String output =
        CommandResult.run(
                new ProcessBuilder(
                        release.resolve("bin/quorate").toString(),
                        "demo",
                        "--memory=1g",
                        "--shipments=10000",
                        "--temp-dir=" + directory)
                    .directory(directory.toFile()))
            .assertSuccess();

    assertThat(output).contains("SIGKILL to node", "took over", "OK  Writes resumed");
    assertThat(release.resolve("LICENSE")).exists();
    assertThat(release.resolve("packaging/quorate.service")).exists();
  }
}
