package dev.quorate.cluster.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.cli.local.LocalCluster;
import dev.quorate.cluster.faults.Attempt.Append;
import dev.quorate.cluster.faults.Attempt.Kind;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Shows that each invariant's query detects the state that a defect would leave. */
class InvariantIT {
  @Test
  void detectsEachBrokenState(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster = LocalCluster.builder(directory).nodeCount(1).start();
        RecordingSession session =
            new RecordingSession(new History(), 0, 1, cluster.getJdbcUrl(1))) {
      for (Invariant invariant : Invariant.values()) {
        Attempt attempt =
            session.runTransaction(
                Kind.READ_WRITE,
                () -> {
                  session.execute(InvariantTransactions.SCHEMA);
                  session.execute(ShipmentTransactions.SCHEMA);
                  assertThat(session.queryLong(invariant.query)).as("%s", invariant).isZero();
                  session.execute(getBreakingSql(invariant));
                  assertThat(session.queryLong(invariant.query)).as("%s", invariant).isNotZero();
                  session.requestRollback();
                });
        assertThat(attempt.failure()).isNull();
      }
    }
  }

  @Test
  void eachStatementRevealsOnlyAnElementThatIsPresent(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster = LocalCluster.builder(directory).nodeCount(1).start();
        RecordingSession session =
            new RecordingSession(new History(), 0, 1, cluster.getJdbcUrl(1))) {
      Append present = new Append(1, 11);
      for (RevealingStatement statement : RevealingStatement.values()) {
        for (Append append : List.of(present, new Append(1, 1), new Append(2, 11))) {
          Attempt attempt =
              session.runTransaction(
                  Kind.READ_WRITE,
                  () -> {
                    session.execute(RecordingSession.SCHEMA);
                    session.append(present);
                    assertThat(statement.revealsAppend(session, append))
                        .as("%s of %s", statement, append)
                        .isEqualTo(append.equals(present));
                    session.requestRollback();
                  });
          assertThat(attempt.failure()).isNull();
        }
      }
    }
  }

  private static String getBreakingSql(Invariant invariant) {
    return switch (invariant) {
      case ROW_LOCKED_BALANCES -> "UPDATE wallet SET balance = 1 WHERE id = 0";
      case ADVISORY_LOCKED_BALANCES -> "UPDATE wallet SET balance = 1 WHERE id = 4";
      case BOOKING_LIMIT -> "INSERT INTO booking VALUES (1, 0, true), (2, 0, true)";
      case UNIQUE_KEY ->
          "ALTER TABLE parent DROP CONSTRAINT parent_code_key;"
              + " INSERT INTO parent VALUES (1, 0), (2, 0)";
      case FOREIGN_KEY ->
          "ALTER TABLE child DROP CONSTRAINT child_parent_id_fkey; INSERT INTO child VALUES (1, 1)";
      // SQL cannot damage an index, so a view gives each access path different rows.
      case SECONDARY_INDEX ->
          "DROP TABLE wallet; CREATE VIEW wallet AS"
              + " SELECT (random() * 9)::int AS balance FROM generate_series(1, 100)";
      case STOCK_TOTAL -> "UPDATE depot SET stock = stock + 1 WHERE id = 0";
      case STOCK_CHECK ->
          "ALTER TABLE depot DROP CONSTRAINT depot_stock_check; UPDATE depot SET stock = -1";
      case SHIPMENT_CODE ->
          "ALTER TABLE shipment DROP CONSTRAINT shipment_code_key;"
              + " INSERT INTO shipment (code) VALUES (1), (1)";
      case SHIPMENT_LABEL -> "INSERT INTO shipment (code) VALUES (1)";
      case REPLACED_TABLE -> "UPDATE replaced_version SET version = 1, row_count = 1";
    };
  }
}
