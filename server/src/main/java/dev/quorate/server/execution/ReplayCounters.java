package dev.quorate.server.execution;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;

/**
 * How well local execution predicts, as counted on one node.
 *
 * @param repeatedSteps the steps that this coordinator repeated from their access logs
 * @param executedSteps those that it had to execute
 * @param mismatches the transactions that it aborted because a reply differed
 * @param handOvers the transactions of this node that began locally and went on forwarded
 */
public record ReplayCounters(
    Counter repeatedSteps, Counter executedSteps, Counter mismatches, Counter handOvers) {

  public static ReplayCounters register(MeterRegistry registry) {
    return new ReplayCounters(
        registry.counter("quorate.replay.steps", "method", "access_log"),
        registry.counter("quorate.replay.steps", "method", "execution"),
        registry.counter("quorate.replay.mismatches"),
        registry.counter("quorate.local.handovers"));
  }
}
