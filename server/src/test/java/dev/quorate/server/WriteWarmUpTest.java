package dev.quorate.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WriteWarmUpTest {
  @Test
  void commitsItsTransactionsAndLeavesNoFiles(@TempDir Path directory) throws IOException {
    assertThat(WriteWarmUp.runIn(directory.resolve("scratch"))).isGreaterThan(1_000);
    assertThat(directory).isEmptyDirectory();
  }
}
