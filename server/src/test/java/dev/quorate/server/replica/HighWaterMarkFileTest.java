package dev.quorate.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.storage.log.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HighWaterMarkFileTest {
  @TempDir Path memoryDirectory;
  @TempDir Path parentDirectory;

  @Test
  void keepsTheLatestMarkUntilItIsErased() throws IOException {
    HighWaterMarkFile file = openFile("data");
    for (byte value = 1; value <= 3; value++) {
      file.storeMark(new byte[] {value});
      assertThat(openFile("data").loadMark()).containsExactly(value);
    }
    file.storeMark(new byte[0]);
    assertThat(openFile("data").loadMark()).isNull();
  }

  @Test
  void provesNeitherOfTwoCopiesOnceTheOtherHasStarted() throws IOException {
    HighWaterMarkFile original = openFile("original");
    original.storeMark(new byte[] {1});

    assertThat(openFile("copy").loadMark()).isNull();
    original.storeMark(new byte[] {2});

    assertThat(openFile("original").loadMark()).isNull();
  }

  @Test
  void deletesOnlyTheMarksOfDeletedDirectories() throws IOException {
    openFile("data").storeMark(new byte[] {1});
    HighWaterMarkFile.deleteOrphanedFiles(memoryDirectory);
    assertThat(memoryDirectory).isNotEmptyDirectory();

    DurableFiles.deleteRecursively(parentDirectory.resolve("data"));
    HighWaterMarkFile.deleteOrphanedFiles(memoryDirectory);
    assertThat(memoryDirectory).isEmptyDirectory();
  }

  private HighWaterMarkFile openFile(String name) throws IOException {
    try (DataDirectory directory = DataDirectory.open(parentDirectory.resolve(name))) {
      return new HighWaterMarkFile(memoryDirectory, directory.getRoot(), 7, 1);
    }
  }
}
