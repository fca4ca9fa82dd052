package dev.quorate.cluster.resources;

import dev.quorate.cli.local.Launcher;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Runs {@code quorate bench} at a low fixed rate, and checks its result. */
record Ledger(List<NodeAddress> nodes, Findings findings) {
  private static final Pattern MAX_WRITE_MILLIS = Pattern.compile("(?m)^writes .* ([0-9.]+)$");

  void loadTables() throws IOException, InterruptedException {
    runBench("load --shipments=20000");
  }

  void runWorkload(Duration duration, int limitMillis) throws IOException, InterruptedException {
    String output =
        runBench(
            "run --clients=20 --rate=100 --batch-rate=0.2 --warmup=0 --seconds="
                + duration.toSeconds());
    Matcher matcher = MAX_WRITE_MILLIS.matcher(output);
    if (!matcher.find() || !output.contains(" failed=0 ")) {
      findings.addViolation("ledger transactions failed");
    } else if (Double.parseDouble(matcher.group(1)) >= limitMillis) {
      findings.addViolation("a ledger write took " + matcher.group(1) + " ms");
    }
  }

  private String runBench(String arguments) throws IOException, InterruptedException {
    String command =
        "bench "
            + arguments
            + " --hosts="
            + nodes.stream().map(NodeAddress::sqlAddress).collect(Collectors.joining(","));
    Process process =
        Launcher.createProcessBuilder(List.of(command.split(" ")))
            .redirectErrorStream(true)
            .start();
    // After an interrupted run, it would otherwise write to the next cluster on these ports.
    Runtime.getRuntime().addShutdownHook(new Thread(process::destroy));
    String output =
        process
            .inputReader()
            .lines()
            .peek(line -> findings.printEvent("ledger " + line))
            .collect(Collectors.joining("\n"));
    if (process.waitFor() != 0) {
      findings.addViolation("quorate " + command + " exited with " + process.exitValue());
    }
    return output;
  }
}
