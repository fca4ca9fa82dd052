package dev.quorate.server.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReceiveProgressTest {
  private static final long EXBIBYTE = 1L << 60;

  @TempDir Path root;

  @Test
  void needsSpaceOnlyForTheFilesThatAreMissing() throws IOException {
    try (DataDirectory directory = DataDirectory.open(root)) {
      ReceiveProgress resumed = new ReceiveProgress(directory, 2, EXBIBYTE);
      resumed.onProgress(0, 1 << 20);
      assertThat(resumed.getDescription()).endsWith("1099511627776 of 1099511627777 MiB");

      assertThatThrownBy(() -> new ReceiveProgress(directory, 2, 0).onProgress(0, EXBIBYTE))
          .isInstanceOf(ReceiveProgress.NoSpaceException.class);
    }
  }
}
