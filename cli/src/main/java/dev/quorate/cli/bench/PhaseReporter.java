package dev.quorate.cli.bench;

import dev.quorate.cli.bench.Measurements.Sample;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Divides a run into the phases that a script writes to a file, and prints a summary of each. Many
 * faults can then share one warm-up. The file's first line names the phase, and may add a load for
 * {@link ArrivalSchedule#parse}. Any further lines are its fault command. An empty file ends the
 * run. In a phase named {@code rebalance}, the clients return to their initial hosts, so that the
 * next fault meets evenly loaded nodes.
 *
 * <p>Only the sampling thread calls it, apart from {@link #injectFault} and {@link
 * #getRebalanceNanos}. Times are nanoseconds from the start of the run.
 */
final class PhaseReporter {
  private static final class Phase {
    final String description;
    final String name;
    final @Nullable String load;
    final long startNanos;
    final boolean isRebalance;
    final @Nullable FaultCommand fault;
    final WriteAttempts writeAttempts = new WriteAttempts();
    final Timeline timeline = new Timeline();
    final CpuTimes startTimes = CpuTimes.read();
    Sample total = Sample.createEmpty();

    Phase(String description, long startNanos) throws IOException {
      this.description = description;
      this.startNanos = startNanos;
      isRebalance = description.strip().equals("rebalance");
      String[] parts = description.strip().split("\n", 2);
      String[] heading = parts[0].strip().split(" +", 2);
      name = heading[0];
      load = heading.length == 2 ? heading[1] : null;
      fault = parts.length == 2 ? new FaultCommand(parts[1]) : null;
    }
  }

  private final Path file;
  private final Measurements measurements;
  private final HostReport hostReport;
  private final boolean injectsFaults;
  private final Consumer<String> loadListener;
  private final PrintStream output;
  private volatile @Nullable Phase phase;

  /** {@code injectsFaults} is true for the one process that runs batches. */
  PhaseReporter(
      Path file,
      Measurements measurements,
      HostReport hostReport,
      boolean injectsFaults,
      Consumer<String> loadListener,
      PrintStream output) {
    this.file = file;
    this.measurements = measurements;
    this.hostReport = hostReport;
    this.injectsFaults = injectsFaults;
    this.loadListener = loadListener;
    this.output = output;
  }

  /** Returns the start of the present phase if it is named {@code rebalance}, and otherwise -1. */
  long getRebalanceNanos() {
    Phase current = phase;
    return current != null && current.isRebalance ? current.startNanos : -1;
  }

  /** Runs the fault command of the present phase, unless it has none or it has run. */
  void injectFault() {
    Phase current = phase;
    if (current != null && current.fault != null) {
      current.fault.runOnce();
    }
  }

  /** Adds the interval that has just ended to the present phase, if there is one. */
  void addSample(long nowNanos, Sample sample) {
    Phase current = phase;
    if (current != null) {
      current.timeline.add(nowNanos, sample);
      current.total = current.total.absorb(sample);
    }
  }

  /** Starts the next phase if the file has changed. Returns false if the file is empty. */
  boolean pollFile(long originNanos, long nowNanos) throws IOException {
    String description = Files.readString(file);
    if (description.isBlank()) {
      return false;
    }
    Phase current = phase;
    if (current == null || !current.description.equals(description)) {
      endPhase(originNanos, nowNanos);
      Phase next = new Phase(description, nowNanos);
      measurements.setWriteAttempts(next.fault == null ? null : next.writeAttempts);
      phase = next;
      if (next.load != null) {
        loadListener.accept(next.load);
      }
    }
    return true;
  }

  /** Prints the summary of the present phase. {@code originNanos} is a {@link System#nanoTime}. */
  void endPhase(long originNanos, long endNanos) throws IOException {
    Phase ended = phase;
    if (ended == null) {
      return;
    }
    RunResult result =
        new RunResult(
            ended.total,
            (endNanos - ended.startNanos) / 1e9,
            CpuTimes.read().getStealPercentSince(ended.startTimes),
            ended.timeline,
            new CommitHistory(),
            Map.of(),
            false);
    long longestAttemptNanos = measurements.takeLongestAttemptNanos();
    String delays =
        ended.fault == null
            ? "longest_delay_ms=" + Math.round(result.getLongestDelayMillis())
            : FailoverResult.analyze(
                    result,
                    ended.writeAttempts,
                    longestAttemptNanos,
                    originNanos,
                    ended.startNanos,
                    endNanos)
                .formatSummary();
    output.println(
        "phase="
            + ended.name
            + " "
            + result.formatFigures()
            + " "
            + delays
            + " batches="
            + ended.total.batches().getTotalCount()
            + " "
            + hostReport.formatFields(ended.total.hosts()));
    if (injectsFaults && ended.fault != null) {
      ended.fault.checkSucceeded();
    }
  }
}
