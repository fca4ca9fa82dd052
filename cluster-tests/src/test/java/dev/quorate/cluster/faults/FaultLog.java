package dev.quorate.cluster.faults;

import dev.quorate.cluster.faults.History.QuorumLoss;
import dev.quorate.cluster.faults.History.Round;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;

/**
 * Reads the faults that another program injected. A line is {@code START END NAME [NODE_ID...]},
 * with times in Unix milliseconds. NAME is a {@link Fault} with its faulty nodes, or {@code
 * QUORUM_LOSS} with the running nodes that could reach no quorum.
 *
 * @param epochNanos the history's time at the Unix epoch
 * @param getTermAt returns the highest term at a time of the history
 */
record FaultLog(long epochNanos, LongUnaryOperator getTermAt) {
  void addLines(List<String> lines, History history) {
    for (String line : lines) {
      try {
        addFields(List.of(line.strip().split("\\s+")), history);
      } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
        throw new IllegalStateException(
            "fault log line \"" + line + "\" is not START END NAME [NODE_ID...]", e);
      }
    }
  }

  private void addFields(List<String> fields, History history) {
    long startNanos = parseTime(fields.get(0));
    long endNanos = parseTime(fields.get(1));
    String name = fields.get(2);
    Set<Integer> nodeIds =
        fields.stream().skip(3).map(Integer::valueOf).collect(Collectors.toSet());
    // An interval that misses the recording would pass every check.
    if (history.attempts.stream()
        .noneMatch(attempt -> attempt.endNanos() > startNanos && attempt.startNanos() < endNanos)) {
      throw new IllegalStateException("no client ran during fault " + fields);
    }
    if (name.equals("QUORUM_LOSS")) {
      history.quorumLosses.add(new QuorumLoss(nodeIds, startNanos, endNanos, true));
    } else {
      long startTerm = getTermAt.applyAsLong(startNanos);
      long endTerm = getTermAt.applyAsLong(endNanos);
      history.rounds.add(
          new Round(Fault.valueOf(name), nodeIds, startNanos, endNanos, startTerm, endTerm, -1));
    }
  }

  private long parseTime(String epochMillis) {
    return epochNanos + TimeUnit.MILLISECONDS.toNanos(Long.parseLong(epochMillis));
  }
}
