package dev.quorate.storage.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordFileTest {
  @TempDir Path directory;

  @Test
  void survivesDamageToEitherCopyButNotBoth() throws IOException {
    Path path = directory.resolve("record");
    try (RecordFile file = RecordFile.open(path)) {
      assertThat(file.readRecord()).isEmpty();
      byte[] record = {1, 2, 3};
      for (int copy = 0; copy < 2; copy++) {
        file.writeRecord(record);
        corruptCopy(path, copy);
        assertThat(file.readRecord()).isEqualTo(record);
      }
      corruptCopy(path, 0);
      assertThatThrownBy(file::readRecord).isInstanceOf(CorruptDataException.class);
    }
  }

  private static void corruptCopy(Path path, int copy) throws IOException {
    byte[] contents = Files.readAllBytes(path);
    contents[copy * contents.length / 2 + 13] ^= 1;
    Files.write(path, contents);
  }
}
