package dev.quorate.storage.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsARaisedFormatVersion(boolean isDamaged) throws IOException {
    Path path = directory.resolve("record");
    byte[] record = {1, 2, 3};
    try (RecordFile file = RecordFile.open(path)) {
      file.writeRecord(record);
      assertThat(ByteBuffer.wrap(Files.readAllBytes(path)).getInt(4)).isEqualTo(1);
      if (isDamaged) {
        corruptCopy(path, 0);
        corruptCopy(path, 1);
      }
      file.raiseFormatVersion(2);
      if (isDamaged) {
        file.writeRecord(record);
      }
    }
    try (RecordFile file = RecordFile.open(path)) {
      assertThat(file.readRecord()).isEqualTo(record);
      file.writeRecord(record);
    }
    assertThat(ByteBuffer.wrap(Files.readAllBytes(path)).getInt(4)).isEqualTo(2);
  }

  private static void corruptCopy(Path path, int copy) throws IOException {
    byte[] contents = Files.readAllBytes(path);
    contents[copy * contents.length / 2 + 13] ^= 1;
    Files.write(path, contents);
  }
}
