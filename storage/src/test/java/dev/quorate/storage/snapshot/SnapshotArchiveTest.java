package dev.quorate.storage.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.storage.log.CorruptDataException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotArchiveTest {
  @TempDir Path source;
  @TempDir Path target;
  private final byte[] contents = new byte[1_000_003];

  @BeforeEach
  void createFiles() throws IOException {
    new Random(1).nextBytes(contents);
    Files.write(source.resolve("MANIFEST-1"), contents);
    Files.createFile(source.resolve("empty.log"));
  }

  @Test
  void copiesEveryFile() throws IOException {
    assertThat(extractArchive(writeArchive())).containsOnlyKeys("MANIFEST-1", "empty.log");
    assertThat(target.resolve("MANIFEST-1")).hasBinaryContent(contents);
    assertThat(target.resolve("empty.log")).isEmptyFile();
  }

  @Test
  void detectsDamageInTransit() throws IOException {
    byte[] archive = writeArchive();
    archive[500_000] ^= 1;
    assertThatThrownBy(() -> extractArchive(archive)).isInstanceOf(CorruptDataException.class);
  }

  @Test
  void detectsATruncatedStream() throws IOException {
    byte[] archive = writeArchive();
    assertThatThrownBy(() -> extractArchive(Arrays.copyOf(archive, archive.length - 1)))
        .isInstanceOf(EOFException.class);
  }

  @Test
  void refusesToSendADamagedTable() throws IOException {
    Files.write(source.resolve("000007.sst"), contents);
    assertThatThrownBy(this::writeArchive)
        .isInstanceOf(CorruptDataException.class)
        .hasMessageContaining("000007.sst");
  }

  @Test
  void refusesTheArchiveOfALaterClusterVersion() throws IOException {
    ByteArrayOutputStream archive = new ByteArrayOutputStream();
    SnapshotArchive.moveToArchive(source, archive, (_, _) -> {}, 99);
    assertThatThrownBy(() -> extractArchive(archive.toByteArray()))
        .hasMessageContaining("format version 99");
  }

  private byte[] writeArchive() throws IOException {
    ByteArrayOutputStream archive = new ByteArrayOutputStream();
    SnapshotArchive.moveToArchive(source, archive, (_, _) -> {});
    return archive.toByteArray();
  }

  private Map<String, Integer> extractArchive(byte[] archive) throws IOException {
    return SnapshotArchive.extractArchive(new ByteArrayInputStream(archive), target, (_, _) -> {});
  }
}
