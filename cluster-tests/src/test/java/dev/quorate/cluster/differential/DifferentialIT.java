package dev.quorate.cluster.differential;

import static dev.quorate.cluster.NodeMetrics.readMetric;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.cli.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compares Quorate with PostgreSQL 15 on generated workloads. The system properties
 * differential.firstSeed and differential.seedCount select the seeds.
 */
final class DifferentialIT {
  private static final long FIRST_SEED = Long.getLong("differential.firstSeed", 1);
  private static final long END_SEED = FIRST_SEED + Long.getLong("differential.seedCount", 3);

  private interface Workload {
    void run(DatabasePair databases, long seed) throws IOException;
  }

  private static PostgresServer postgres;
  private static LocalCluster cluster;

  @BeforeAll
  static void startServers(@TempDir Path directory) throws Exception {
    postgres = PostgresServer.start();
    cluster = LocalCluster.builder(directory).start();
  }

  @AfterAll
  static void stopServers() throws IOException {
    try {
      postgres.close();
    } finally {
      cluster.close();
    }
  }

  @Test
  void expressionsMatchPostgres() throws Exception {
    assertNoDifferences(Workloads::compareExpressions);
  }

  @Test
  void storedValuesMatchPostgres() throws Exception {
    assertNoDifferences(Workloads::compareStoredValues);
  }

  @Test
  void queriesAndWritesMatchPostgres() throws Exception {
    assertNoDifferences(Workloads::compareStatements);
  }

  @Test
  void simpleQueryLiteralsMatchPostgres() throws Exception {
    assertNoDifferences(DefinitionWorkloads::compareLiterals, _ -> DatabasePair.SIMPLE_PROTOCOL);
  }

  @Test
  void definitionsUnderOtherSettingsMatchPostgres() throws Exception {
    assertNoDifferences(DefinitionWorkloads::compareUnderOtherSettings);
  }

  @Test
  void alteredViewsAndTheirDefinitionsMatchPostgres() throws Exception {
    assertNoDifferences(DefinitionWorkloads::compareAlteredViews);
  }

  @Test
  void sideEffectsOfRerunStatementsMatchPostgres() throws Exception {
    assertNoDifferences(Workloads::compareReruns);
  }

  @Test
  void foreignKeyActionsMatchPostgres() throws Exception {
    assertNoDifferences(ScriptWorkloads::compareForeignKeyActions);
  }

  @Test
  void evaluationMatchesPostgres() throws Exception {
    assertNoDifferences(ScriptWorkloads::compareEvaluation);
  }

  @Test
  void partialIndexPredicatesMatchPostgres() throws Exception {
    assertNoDifferences(ScriptWorkloads::comparePredicates);
  }

  @Test
  void partitionedTablesMatchPostgres() throws Exception {
    assertNoDifferences(ScriptWorkloads::comparePartitions);
  }

  @Test
  void routinesTriggersAndPoliciesMatchPostgres() throws Exception {
    assertNoDifferences(ScriptWorkloads::compareRoutines);
    assertNoDifferences((databases, seed) -> {
      databases.enableLocalExecution(4);
      ScriptWorkloads.compareRoutines(databases, seed);
    });
  }

  @Test
  void customSettingsOutliveTheirValues() throws Exception {
    for (int nodeId : cluster.getNodeIds()) {
      try (DatabasePair databases =
          new DatabasePair(postgres.getJdbcUrl(), cluster.getJdbcUrl(nodeId), nodeId)) {
        List<String> scripts =
            List.of(
                "SELECT 1",
                "BEGIN; SET LOCAL app.name = 1; COMMIT",
                "BEGIN; SET app.name = 1; ROLLBACK",
                "BEGIN; SELECT set_config('app.name', '1', true); SELECT 1 / 0; ROLLBACK",
                "BEGIN; SAVEPOINT s; SET app.name = 1; ROLLBACK TO s; COMMIT",
                "SET app.name = 1; RESET ALL",
                "SET app.name = 1; DISCARD ALL");
        for (int index = 0; index < scripts.size(); index++) {
          String script = scripts.get(index) + "; SHOW app.name";
          Stream.of(script.replace("app.name", "app.name" + index).split("; "))
              .forEach(databases::compare);
        }
        assertThat(databases.getDifferences()).isEmpty();
      }
    }
  }

  @Test
  void localExecutionMatchesPostgres() throws Exception {
    List<Workload> workloads =
        List.of(
            Workloads::compareStatements, Workloads::compareStoredValues, Workloads::compareReruns);
    for (long seed = FIRST_SEED; seed < END_SEED; seed++) {
      Workload workload = workloads.get((int) (seed % workloads.size()));
      // The quotient varies the protocol and the block length independently of the workload.
      long variant = seed / workloads.size();
      try (DatabasePair databases =
          new DatabasePair(postgres.getJdbcUrl(), selectUrl(seed), seed + variant)) {
        databases.enableLocalExecution(variant % 2 == 0 ? 4 : 9);
        workload.run(databases, seed);
        assertThat(databases.getDifferences()).as("seed %d", seed).isEmpty();
      }
    }
    assertThat(countRepeatedSteps()).isPositive();
  }

  @Test
  void readCommittedSchedulesMatchPostgres() throws Exception {
    compareSchedules("<step>");
  }

  @Test
  void readCommittedSchedulesOfJoinsMatchPostgres() throws Exception {
    compareSchedules("<join_step>");
  }

  @Test
  void interleavedPortalsMatchPostgres() throws Exception {
    for (long seed = FIRST_SEED; seed < END_SEED; seed++) {
      List<String> expected = PortalSchedule.recordTranscript(postgres.getJdbcUrl(), seed);
      List<String> actual = PortalSchedule.recordTranscript(selectUrl(seed), seed);
      for (int index = 0; index < Math.min(expected.size(), actual.size()); index++) {
        assertThat(actual.get(index))
            .as("seed %d, after %s", seed, expected.subList(Math.max(0, index - 50), index))
            .isEqualTo(expected.get(index));
      }
      assertThat(actual).as("seed %d", seed).hasSameSizeAs(expected);
    }
  }

  private static void compareSchedules(String stepTemplate) throws Exception {
    try (ConcurrentSchedule schedule =
        new ConcurrentSchedule(postgres.getJdbcUrl(), DifferentialIT::selectUrl)) {
      for (long seed = FIRST_SEED; seed < END_SEED; seed++) {
        schedule.run(stepTemplate, seed);
      }
      assertThat(schedule.getWaitCount()).isPositive();
    }
  }

  private static void assertNoDifferences(Workload workload) throws IOException, SQLException {
    assertNoDifferences(workload, seed -> seed);
  }

  private static void assertNoDifferences(Workload workload, LongUnaryOperator toProtocolSeed)
      throws IOException, SQLException {
    for (long seed = FIRST_SEED; seed < END_SEED; seed++) {
      try (DatabasePair databases =
          new DatabasePair(
              postgres.getJdbcUrl(), selectUrl(seed), toProtocolSeed.applyAsLong(seed))) {
        workload.run(databases, seed);
        assertThat(databases.getDifferences()).as("seed %d", seed).isEmpty();
        assertThat(databases.getErrorRate()).as("seed %d", seed).isLessThan(0.75);
      }
    }
  }

  /** Returns how many statements the nodes have committed from a local execution's access log. */
  private static double countRepeatedSteps() throws IOException {
    double stepCount = 0;
    for (int nodeId : cluster.getNodeIds()) {
      stepCount += readMetric(cluster, nodeId, "quorate_replay_steps_total{method=\"access_log\"}");
    }
    return stepCount;
  }

  /** Rotates through the nodes, so both local and forwarded sessions are compared. */
  private static String selectUrl(long index) {
    return cluster.getJdbcUrl(1 + (int) (index % cluster.getNodeIds().size()));
  }
}
