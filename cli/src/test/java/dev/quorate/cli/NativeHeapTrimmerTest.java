package dev.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NativeHeapTrimmerTest {
  @Test
  void continuesAfterTheStatusWasUnreadable(@TempDir Path directory) throws Exception {
    Path statusFile = directory.resolve("status");
    NativeHeapTrimmer trimmer = new NativeHeapTrimmer(1 << 30, statusFile);
    assertThat(trimmer.trimIfNeeded()).isPositive();
    Files.writeString(statusFile, "RssAnon:  100 kB\n");
    assertThat(trimmer.trimIfNeeded()).isZero();
  }
}
