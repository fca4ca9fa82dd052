package dev.quorate.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.storage.log.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HighWaterMarkFileTest {
  /** On a disk, the first store after each writeback would alter a file's change time. */
  static final class MemoryDirectoryFactory implements TempDirFactory {
    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext extension)
        throws IOException {
      return Files.createTempDirectory(Path.of("/dev/shm"), "marks");
    }
  }

  @TempDir(factory = MemoryDirectoryFactory.class)
  Path memoryDirectory;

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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ignoresAMarkThatIsRestoredFromACopy(boolean keepsInode) throws Exception {
    HighWaterMarkFile original = openFile("data");
    original.storeMark(new byte[] {1});
    Path file = DurableFiles.listDirectory(memoryDirectory).getFirst();
    byte[] copy = Files.readAllBytes(file);
    FileTime modificationTime = Files.getLastModifiedTime(file);
    Thread.sleep(50); // The times of files advance in ticks of up to 10 ms.
    original.storeMark(new byte[] {2});
    assertThat(openFile("data").loadMark()).containsExactly(2);

    if (!keepsInode) {
      Files.delete(file);
    }
    Files.setLastModifiedTime(Files.write(file, copy), modificationTime);

    assertThat(openFile("data").loadMark()).isNull();
  }

  /** A store into a page that was swapped out alters the change time, as this test's call does. */
  @Test
  void markAfterAChangeOfTheFilesTimeIsStillProof() throws Exception {
    HighWaterMarkFile original = openFile("data");
    original.storeMark(new byte[] {1});
    Thread.sleep(HighWaterMarkFile.STAMP_INTERVAL);
    Files.setLastModifiedTime(
        DurableFiles.listDirectory(memoryDirectory).getFirst(), FileTime.fromMillis(0));
    original.storeMark(new byte[] {2});

    assertThat(openFile("data").loadMark()).containsExactly(2);
  }

  @Test
  void deletesOnlyTheMarksOfDeletedDirectories() throws IOException {
    openFile("data").storeMark(new byte[] {1});
    HighWaterMarkFile.deleteOrphanedFiles(memoryDirectory, 0);
    assertThat(memoryDirectory).isNotEmptyDirectory();

    DurableFiles.deleteRecursively(parentDirectory.resolve("data"));
    HighWaterMarkFile.deleteOrphanedFiles(memoryDirectory, 0);
    assertThat(memoryDirectory).isEmptyDirectory();
  }

  private HighWaterMarkFile openFile(String name) throws IOException {
    try (DataDirectory directory = DataDirectory.open(parentDirectory.resolve(name))) {
      return new HighWaterMarkFile(memoryDirectory, directory.getRoot(), 7, 1);
    }
  }
}
