package dev.quorate.cluster.differential;

import java.io.IOException;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Workloads whose grammar has a {@code setup} and a {@code step}, each a list of statements. */
final class ScriptWorkloads {
  /** The text up to a semicolon that is not between {@code $$}. */
  private static final Pattern STATEMENT = Pattern.compile("(?:\\$\\$.*?\\$\\$|[^;$]++|\\$)++");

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

  /** Writes through functions, triggers and views, as the owner and under row-level security. */
  static void compareRoutines(DatabasePair databases, long seed) throws IOException {
    compareSteps(databases, new Grammar("routines.grammar"), 60, seed);
  }

  private static void compareSteps(
      DatabasePair databases, Grammar grammar, int stepCount, long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    String script = grammar.generate("<setup>" + ";<step>".repeat(stepCount), 0, random);
    for (String sql : STATEMENT.matcher(script).results().map(MatchResult::group).toList()) {
      if (!databases.compare(sql)) {
        return;
      }
    }
  }
}
