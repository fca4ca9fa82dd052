package dev.quorate.server.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReceiveProgressTest {
  private static final long GIBIBYTE = 1L << 30;
  private static final long EXBIBYTE = 1L << 60;

  @TempDir Path root;

  @Test
  void needsSpaceOnlyForTheFilesThatAreMissing() throws IOException {
    ReceiveProgress resumed = new ReceiveProgress(() -> 1 << 20, List.of(), 2, EXBIBYTE);
    resumed.onProgress(0, 1 << 20);
    assertThat(resumed.getDescription()).endsWith("1099511627776 of 1099511627777 MiB");

    assertThatThrownBy(
            () -> new ReceiveProgress(() -> 1 << 20, List.of(), 2, 0).onProgress(0, EXBIBYTE))
        .isInstanceOf(ReceiveProgress.NoSpaceException.class);
  }

  @Test
  void deletesQuarantinedRowsOnlyAsTheirReplacementArrives() throws IOException {
    try (DataDirectory directory = DataDirectory.open(root)) {
      Files.createDirectory(directory.getRowsDirectory());
      for (int number = 0; number < 10; number++) {
        try (RandomAccessFile file =
            new RandomAccessFile(
                directory.getRowsDirectory().resolve(number + ".sst").toFile(), "rw")) {
          file.setLength(GIBIBYTE);
        }
      }
      directory.quarantineRows();
      List<Path> files = directory.listQuarantinedRowFiles();
      AtomicLong copiedBytes = new AtomicLong();
      LongSupplier usableBytes =
          () -> (13 - files.stream().filter(Files::exists).count()) * GIBIBYTE - copiedBytes.get();

      assertThatThrownBy(
              () -> new ReceiveProgress(usableBytes, files, 2, 0).onProgress(0, 14 * GIBIBYTE))
          .isInstanceOf(ReceiveProgress.NoSpaceException.class);
      ReceiveProgress progress = new ReceiveProgress(usableBytes, files, 2, 0);
      progress.onProgress(copiedBytes.addAndGet(2 * GIBIBYTE), 10 * GIBIBYTE);
      assertThat(directory.listQuarantinedRowFiles()).hasSize(10);
      progress.onProgress(copiedBytes.addAndGet(3 * GIBIBYTE), 10 * GIBIBYTE);
      assertThat(directory.listQuarantinedRowFiles()).hasSize(7);
    }
  }
}
