package dev.quorate.cluster;

import dev.quorate.cli.local.Launcher;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** The exit code of a finished program, and its stdout and stderr together. */
public record CommandResult(int exitCode, String output) {
  public static CommandResult run(ProcessBuilder builder) throws IOException, InterruptedException {
    Process process = builder.redirectErrorStream(true).start();
    process.getOutputStream().close();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    return new CommandResult(process.waitFor(), output);
  }

  public static CommandResult runQuorate(String... arguments)
      throws IOException, InterruptedException {
    return run(Launcher.createProcessBuilder(List.of(arguments)));
  }

  /** Asserts that the exit code is 0, and returns the output. */
  public String assertSuccess() {
    // scripts/fault-test runs without AssertJ.
    if (exitCode != 0) {
      throw new AssertionError("exit code " + exitCode + "; expected 0. Output:\n" + output);
    }
    return output;
  }
}
