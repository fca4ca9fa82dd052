package dev.quorate.cli.admin;

import static dev.quorate.server.replica.DataDirectory.INCOMPLETE_FILE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.server.replica.DataDirectory;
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
      try (var _ = openOutput(directory)) {
        Files.createDirectories(directory.resolve("node1/rows"));
      }
      assertThat(DurableFiles.listDirectory(root)).containsExactly(lostAndFound);
    }
  }

  @Test
  void replacesTheOutputOfAKilledRunButNotCompleteOutput() throws IOException {
    createOutputOfKilledRun();
    try (OutputDirectory output = openOutput(root)) {
      Files.createDirectory(root.resolve("node2"));
      output.markComplete();
    }

    assertThatThrownBy(() -> openOutput(root)).hasMessageContaining("is not empty");
    assertThat(DataDirectory.listEntryNames(root)).containsExactly("node2");
  }

  @Test
  void deletesNothingIfOtherFilesWereAddedAfterAKilledRun() throws IOException {
    createOutputOfKilledRun();
    Files.createDirectory(root.resolve("monday"));

    assertThatThrownBy(() -> openOutput(root)).hasMessageContaining("it contains monday");
    assertThat(DataDirectory.listEntryNames(root))
        .containsExactlyInAnyOrder("monday", "node1", INCOMPLETE_FILE);
  }

  @Test
  void refusesTheDirectoryOfARunningCommand() throws IOException {
    try (var _ = openOutput(root)) {
      Path rows = Files.createDirectories(root.resolve("node1/rows"));

      assertThatThrownBy(() -> openOutput(root)).hasMessageContaining("is in use");
      assertThat(rows).exists();
    }
  }

  @Test
  void incompleteOutputIsNeitherADataDirectoryNorABackup() throws IOException {
    try (var _ = openOutput(root)) {
      for (Path directory : new Path[] {root, root.resolve("node1")}) {
        assertThatThrownBy(() -> DataDirectory.open(directory))
            .hasMessageContaining(root + " is incomplete");
      }
      assertThatThrownBy(() -> Backup.open(root)).hasMessageContaining(root + " is incomplete");
      assertThat(DataDirectory.listEntryNames(root)).containsExactly(INCOMPLETE_FILE);
    }
  }

  private void createOutputOfKilledRun() throws IOException {
    Files.createFile(root.resolve(INCOMPLETE_FILE));
    Files.createDirectories(root.resolve("node1/rows"));
  }

  private static OutputDirectory openOutput(Path directory) throws IOException {
    return new OutputDirectory(directory, name -> name.startsWith("node"));
  }
}
