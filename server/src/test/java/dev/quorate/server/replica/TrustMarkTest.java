package dev.quorate.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TrustMarkTest {
  @TempDir Path root;
  @TempDir Path memoryDirectory;
  private DataDirectory directory;
  private Path file;
  private String contents;

  @BeforeEach
  void createMark() throws IOException {
    directory = DataDirectory.open(root.resolve("original"));
    TrustMark.create(directory);
    file = directory.getRoot().resolve(TrustMark.FILE_NAME);
    contents = Files.readString(file);
  }

  @AfterEach
  void closeDirectory() throws IOException {
    directory.close();
  }

  @Test
  void holdsForOneStartAndCanBeRepeated() throws IOException {
    assertThat(TrustMark.consume(directory, memoryDirectory)).isTrue();
    assertThat(TrustMark.consume(directory, memoryDirectory)).isFalse();
    TrustMark.create(directory);
    assertThat(TrustMark.consume(directory, memoryDirectory)).isTrue();
  }

  @Test
  void isVoidAfterARollbackOfTheFileSystem() throws IOException {
    assertThat(TrustMark.consume(directory, memoryDirectory)).isTrue();
    Files.writeString(file, contents);
    assertThat(TrustMark.consume(directory, memoryDirectory)).isFalse();
    assertThat(file).doesNotExist();
  }

  @Test
  void isVoidInACopyOfTheDirectory() throws Exception {
    // File times advance in ticks of up to 10 ms.
    Thread.sleep(50);
    try (DataDirectory copy = DataDirectory.open(root.resolve("copy"))) {
      Files.writeString(copy.getRoot().resolve(TrustMark.FILE_NAME), contents);
      assertThat(TrustMark.consume(copy, memoryDirectory)).isFalse();
    }
  }

  @Test
  void isVoidAfterAReboot() throws IOException {
    Files.writeString(file, contents.replaceFirst("^.{8}", "earlier-"));
    assertThat(TrustMark.consume(directory, memoryDirectory)).isFalse();
  }

  @Test
  void markOfAnEarlierReleaseIsVoid() throws IOException {
    Files.writeString(file, "");
    assertThat(TrustMark.consume(directory, memoryDirectory)).isFalse();
  }
}
