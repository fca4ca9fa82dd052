package dev.quorate.server.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.storage.log.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataDirectoryTest {
  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(strings = {"tmp/report", ".profile", "lock notes tmp/report", "node-id tmp/report"})
  void refusesUnrelatedFilesWithoutChangingTheDirectory(String paths) throws IOException {
    createFiles(paths);
    List<Path> expectedEntries = DurableFiles.listDirectory(root);
    assertThatThrownBy(() -> DataDirectory.open(root).close())
        .hasMessageContaining(root + " is not a Quorate data directory");
    assertThat(DurableFiles.listDirectory(root)).isEqualTo(expectedEntries);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "lost+found/inode",
        "lock",
        "lock node-id.tmp",
        "lock tmp/restore rows/1 metadata",
        "lock node-id notes",
        "node-id metadata log/1 rows/1"
      })
  void opensEmptyPartlyInitializedAndClaimedDirectories(String paths) throws IOException {
    createFiles(paths);
    try (DataDirectory directory = DataDirectory.open(root)) {
      directory.claimForNode(1);
    }
    assertThat(root.resolve("node-id")).hasContent("1");
  }

  @Test
  void refusesARegularFile() throws IOException {
    Path file = Files.createFile(root.resolve("file"));
    assertThatThrownBy(() -> DataDirectory.open(file).close())
        .hasMessage("--data-dir " + file + " is not a directory");
  }

  private void createFiles(String paths) throws IOException {
    for (String path : paths.split(" ", -1)) {
      Files.createDirectories(root.resolve(path).getParent());
      Files.createFile(root.resolve(path));
    }
  }

  @Test
  void restrictsAnExistingDirectoryToItsOwner(@TempDir Path existing) throws IOException {
    DataDirectory.open(existing).close();
    List<Path> paths = List.of(existing, Files.createDirectory(existing.resolve("rows")));
    for (Path path : paths) {
      Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwxr-xr-x"));
    }

    DataDirectory.open(existing).close();

    for (Path path : paths) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
          .isEqualTo("rwx------");
    }
  }
}
