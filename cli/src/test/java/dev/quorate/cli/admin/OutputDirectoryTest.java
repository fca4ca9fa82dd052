package dev.quorate.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.storage.log.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutputDirectoryTest {
  @TempDir Path root;

  @Test
  void deletesOnlyWhatAFailedCommandWrote() throws IOException {
    Path lostAndFound = Files.createDirectory(root.resolve("lost+found"));
    for (Path directory : new Path[] {root, root.resolve("new")}) {
      try (var _ = new OutputDirectory(directory)) {
        Files.createDirectories(directory.resolve("node1/rows"));
      }
      assertThat(DurableFiles.listDirectory(root)).containsExactly(lostAndFound);
    }
  }
}
