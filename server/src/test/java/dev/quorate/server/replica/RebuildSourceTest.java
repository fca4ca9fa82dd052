package dev.quorate.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RebuildSourceTest {
  @Test
  void waitsForTheSourceOfFewBytesThatTookLongToCopy(@TempDir Path root) throws IOException {
    try (DataDirectory directory = DataDirectory.open(root)) {
      StagedSnapshot staged = new StagedSnapshot(directory);
      staged.prepareForSource(3);
      Files.setLastModifiedTime(
          directory.getSnapshotDirectory().resolve("source"),
          FileTime.from(Instant.now().minusSeconds(300)));
      Files.write(staged.getFilesDirectory().resolve("000001.sst"), new byte[100]);
      staged.prepareForSource(3);

      // It must not fetch, so it needs no streams.
      Rebuild rebuild = new Rebuild(directory, null);
      rebuild.advance(7, List.of(2, 1));

      assertThat(rebuild.describeProgress()).isEqualTo("waiting for a source of a snapshot");
    }
  }
}
