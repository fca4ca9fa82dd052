package dev.quorate.cli.local;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Runs {@code bin/quorate} of the checkout or release that this JVM was started from. */
public final class Launcher {
  private Launcher() {}

  /** Returns the root directory of the checkout or release. */
  public static Path getHomeDirectory() {
    String home =
        Objects.requireNonNull(
            System.getProperty("quorate.home"), "system property quorate.home is not set");
    return Path.of(home).toAbsolutePath().normalize();
  }

  /** Returns a builder of a process that runs the same build, on the same JDK, as this one. */
  public static ProcessBuilder createProcessBuilder(List<String> arguments) {
    List<String> command = new ArrayList<>();
    command.add(getHomeDirectory().resolve("bin/quorate").toString());
    command.addAll(arguments);
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder.environment().put("QUORATE_SKIP_BUILD", "1");
    return builder;
  }
}
