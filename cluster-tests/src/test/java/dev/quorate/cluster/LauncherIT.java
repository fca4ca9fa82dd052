package dev.quorate.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.cli.local.Launcher;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.io.TempDir;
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

  /** A stub in place of the JVM prints its arguments, so that no heap is touched. */
  @ParameterizedTest
  @CsvSource({
    "--memory 20g --listen-address 0.0.0.0, '', -Xms7168m",
    "--listen-address=db1 --memory=6g, -Xlog:gc, -Xms2150m",
    "--memory 100g --listen-address ::, '', -Xms19456m",
    "--memory 20g, '', ''",
    "--memory 20g --listen-address 127.0.0.2, '', ''",
    "--memory 20g --listen-address localhost, '', ''",
    "--memory 20g --listen-address ::1, '', ''",
    "--memory 5g --listen-address 0.0.0.0, '', ''",
    "--memory 20g --listen-address 0.0.0.0, -Xmx4g, ''",
    "--memory 20g --listen-address 0.0.0.0, -Xlog:gc -XX:InitialHeapSize=1g, ''"
  })
  void largeNodeOnNetworkPreTouchesItsHeap(
      String arguments, String javaOptions, String expectedOption, @TempDir Path javaHome)
      throws Exception {
    Files.writeString(javaHome.resolve("release"), "JAVA_VERSION=\"25\"");
    Path java = Files.createDirectory(javaHome.resolve("bin")).resolve("java");
    Files.writeString(java, "#!/bin/sh\nprintf '%s\\n' \"$@\"\n");
    assertThat(java.toFile().setExecutable(true)).isTrue();
    ProcessBuilder builder =
        Launcher.createProcessBuilder(List.of(("server " + arguments).split(" ")));
    builder.environment().put("JAVA_HOME", javaHome.toString());
    builder.environment().put("QUORATE_JAVA_OPTIONS", javaOptions);

    assertThat(builder.start().inputReader().lines())
        .contains("server")
        .filteredOn(option -> option.startsWith("-Xms") || option.endsWith("PreTouch"))
        .isEqualTo(
            expectedOption.isEmpty() ? List.of() : List.of(expectedOption, "-XX:+AlwaysPreTouch"));
  }
}
