package dev.quorate.cluster.resources;

import java.io.PrintStream;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** The violations and the outcome counts of a run, which every thread adds to. */
final class Findings {
  static final String SUCCESS = "ok";

  private final PrintStream log;
  private final List<String> violations = new CopyOnWriteArrayList<>();
  private final Map<Load, Map<String, Integer>> outcomeCounts = new ConcurrentSkipListMap<>();

  Findings(PrintStream log) {
    this.log = log;
  }

  /** Prints a line with the wall clock time, by which the nodes' logs can be compared. */
  void printEvent(String event) {
    log.printf("%1$tT.%1$tL %2$s%n", LocalTime.now(ZoneOffset.UTC), event);
  }

  void addViolation(String violation) {
    violations.add(violation);
    printEvent("VIOLATION " + violation);
  }

  /** Counts a client of {@code load} that ended with {@link #SUCCESS} or an SQLSTATE. */
  void countOutcome(Load load, String outcome) {
    outcomeCounts
        .computeIfAbsent(load, _ -> new ConcurrentHashMap<>())
        .merge(outcome, 1, Integer::sum);
  }

  List<String> getViolations() {
    return violations;
  }

  Map<Load, Map<String, Integer>> getOutcomeCounts() {
    return outcomeCounts;
  }
}
