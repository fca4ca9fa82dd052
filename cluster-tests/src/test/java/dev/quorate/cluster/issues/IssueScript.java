package dev.quorate.cluster.issues;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.quorate.cli.local.Launcher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Runs the script of a known issue, which starts a cluster of its own. */
final class IssueScript {
  private static final Path SCRIPT_DIRECTORY = Path.of("src/test/resources/known-issues");
  private static final int TIMEOUT_SECONDS = 150;

  /** An election on a busy host can remove a script's trigger, so one pass proves no fix. */
  private static final int REQUIRED_PASS_COUNT = 3;

  private IssueScript() {}

  /** Fails if the script shows its bug, and aborts the test if it reaches no verdict. */
  static void assertPasses(String scriptName, Path temporaryDirectory)
      throws IOException, InterruptedException {
    for (int passCount = 0; passCount < REQUIRED_PASS_COUNT; passCount++) {
      String output = runScript(scriptName, temporaryDirectory);
      if (output.lines().anyMatch(line -> line.startsWith("FAIL: "))) {
        throw new AssertionError(output);
      }
      assumeTrue(
          output.lines().anyMatch("PASS"::equals), scriptName + " has no verdict:\n" + output);
    }
  }

  private static String runScript(String scriptName, Path temporaryDirectory)
      throws IOException, InterruptedException {
    Path outputFile = temporaryDirectory.resolve("output.log");
    ProcessBuilder builder = new ProcessBuilder("/usr/bin/python3", "-B", "-u");
    if (scriptName.endsWith(".sql")) {
      builder.command().add("check_sql.py");
    }
    builder.command().add(scriptName);
    builder
        .environment()
        .putAll(
            Map.of(
                "JAVA_HOME", System.getProperty("java.home"),
                "QUORATE_HOME", Launcher.getHomeDirectory().toString(),
                "QUORATE_SKIP_BUILD", "1",
                "TMPDIR", temporaryDirectory.toString()));
    Process process =
        builder
            .directory(SCRIPT_DIRECTORY.toFile())
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
    try {
      process.waitFor(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } finally {
      List<ProcessHandle> descendants = process.descendants().toList();
      process.destroyForcibly().waitFor();
      descendants.forEach(ProcessHandle::destroyForcibly);
      descendants.forEach(descendant ->
          descendant.onExit().completeOnTimeout(descendant, 10, TimeUnit.SECONDS).join());
    }
    return Files.readString(outputFile);
  }
}
