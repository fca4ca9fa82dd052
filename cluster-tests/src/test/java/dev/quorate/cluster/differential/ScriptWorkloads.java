package dev.quorate.cluster.differential;

import java.io.IOException;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Workloads whose grammar has a {@code setup} and a {@code step}, each a list of statements. */
final class ScriptWorkloads {
  private ScriptWorkloads() {}

  /** Writes several rows under random foreign keys, whose actions depend on their order. */
  static void compareForeignKeyActions(DatabasePair databases, long seed) throws IOException {
    compareSteps(databases, new Grammar("foreign-keys.grammar"), 12, seed);
  }

  /** Runs volatile calls, grouping sets, spilled rows and implicit casts. */
  static void compareEvaluation(DatabasePair databases, long seed) throws IOException {
    compareSteps(databases, new Grammar("evaluation.grammar"), 80, seed);
  }

  /** Uses partial indexes in queries and as the arbiters of ON CONFLICT. */
  static void comparePredicates(DatabasePair databases, long seed) throws IOException {
    compareSteps(databases, new Grammar("predicates.grammar"), 10, seed);
  }

  /**
   * Prunes, routes and moves rows, in partitions that have their columns at other positions too.
   */
  static void comparePartitions(DatabasePair databases, long seed) throws IOException {
    compareSteps(databases, new Grammar("partitions.grammar"), 40, seed);
  }

  private static void compareSteps(
      DatabasePair databases, Grammar grammar, int stepCount, long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    String script = grammar.generate("<setup>" + ";<step>".repeat(stepCount), 0, random);
    for (String sql : script.split(";", -1)) {
      if (!databases.compare(sql)) {
        return;
      }
    }
  }
}
