package dev.quorate.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class SegmentAllocatorTest {
  @Test
  void failedDeletionIsRetried(@TempDir Path directory) throws IOException {
    // A directory cannot be reused as a segment, or deleted while it has an entry.
    Path obsolete = directory.resolve("obsolete");
    Path entry = Files.createDirectories(obsolete.resolve("entry"));
    try (SegmentAllocator allocator =
        new SegmentAllocator(directory, 64 << 10, 1, List.of(obsolete))) {
      allocator.start();
      allocator.takeSpare();
      Files.delete(entry);
      for (int count = 0; count < 5; count++) {
        allocator.takeSpare();
      }
    }
    assertThat(obsolete).doesNotExist();
  }
}
