package dev.quorate.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LongScanTest {
  private static final int ROW_COUNT = 12;

  @Test
  void checksumReleasesTheFilesThatCompactionReplaces(@TempDir Path directory) {
    try (RowStore store = RowStore.open(directory, 256 << 20)) {
      writeTableFile(store, 1 << 20);
      File firstFile = directory.toFile().listFiles((_, name) -> name.endsWith(".sst"))[0];
      try (RowSnapshot rows = store.createSnapshot()) {
        long expected = rows.computeChecksum(_ -> {});
        AtomicInteger rowCount = new AtomicInteger();
        List<File> secondFiles = new ArrayList<>();

        long actual =
            rows.computeChecksum(_ -> {
              if (rowCount.incrementAndGet() <= CompactionLimits.LEVEL0_FILE_COUNT) {
                writeTableFile(store, rowCount.get());
                if (rowCount.get() == 1) {
                  secondFiles.addAll(
                      List.of(
                          directory
                              .toFile()
                              .listFiles(file ->
                                  file.getName().endsWith(".sst") && !file.equals(firstFile))));
                }
              } else if (rowCount.get() == CompactionLimits.LEVEL0_FILE_COUNT + 1) {
                // The next iterator must be opened after the compaction, or it keeps firstFile.
                secondFiles.forEach(LongScanTest::waitForDeletion);
              } else if (rowCount.get() == ROW_COUNT) {
                waitForDeletion(firstFile);
              }
            });

        assertThat(actual).isEqualTo(expected);
        assertThat(rowCount).hasValue(ROW_COUNT);
      }
    }
  }

  @Test
  void checksumReportsTheSizeOfItsRowsInFiles(@TempDir Path directory) {
    try (RowStore store = RowStore.open(directory, 256 << 20)) {
      writeTableFile(store, 4 << 20);
      long fileBytes = directory.toFile().listFiles((_, name) -> name.endsWith(".sst"))[0].length();
      AtomicLong reportedBytes = new AtomicLong();
      try (RowSnapshot rows = store.createSnapshot()) {
        rows.computeChecksum(_ -> {}, reportedBytes::addAndGet);
      }
      assertThat(reportedBytes.get()).isBetween(fileBytes / 2, fileBytes).isLessThan(1L << 20);
    }
  }

  private static void writeTableFile(RowStore store, int valueBytes) {
    RowBatch batch = new RowBatch();
    for (byte key = 0; key < ROW_COUNT; key++) {
      batch.put(new byte[] {1, key}, new byte[valueBytes]);
    }
    store.write(batch);
    store.flush();
  }

  private static void waitForDeletion(File file) {
    for (int count = 0; count < 3_000 && file.exists(); count++) {
      LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
    }
    assertThat(file).doesNotExist();
  }
}
