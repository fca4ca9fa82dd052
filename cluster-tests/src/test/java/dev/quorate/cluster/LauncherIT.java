package dev.quorate.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.cli.local.Launcher;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LauncherIT {
  /** The JVM sets MaxRAM from the limit of its control group. */
  @ParameterizedTest
  @CsvSource({"512m, 512, G1", "1g, 1024, G1", "8g, 1440, G1", "16g, 2457, G1", "100g, 15360, Z"})
  void defaultMemoryFollowsTheContainerLimit(String limit, long expectedMebibytes, String collector)
      throws Exception {
    ProcessBuilder builder = Launcher.createProcessBuilder(List.of("server", "--help"));
    builder
        .environment()
        .put("QUORATE_JAVA_OPTIONS", "-XX:+PrintCommandLineFlags -XX:MaxRAM=" + limit);
    Process process = builder.redirectErrorStream(true).start();

    assertThat(process.inputReader().lines().collect(Collectors.joining(" ")))
        .contains(
            "-XX:MaxHeapSize=" + ((expectedMebibytes / 2) << 20),
            "+Use" + collector + "GC",
            expectedMebibytes + "m.");
    assertThat(process.waitFor()).isZero();
  }
}
