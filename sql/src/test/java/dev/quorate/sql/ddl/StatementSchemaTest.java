package dev.quorate.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import dev.quorate.sql.TestSession;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The schema of a statement agrees with the rows that it reads and writes. */
class StatementSchemaTest extends DatabaseTest {
  @Test
  void statementRepeatedFromASavepointChecksTheSchemaAgain() {
    String takeJob =
        "DELETE FROM job WHERE id = (SELECT id FROM job ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED)";
    String insertDuplicate = "ROLLBACK TO attempt; INSERT INTO delivery VALUES (2, 100)";
    other.execute(
        """
        CREATE TABLE job (id int PRIMARY KEY);
        CREATE TABLE delivery (id int PRIMARY KEY, parcel_id int);
        INSERT INTO job VALUES (5);
        INSERT INTO delivery VALUES (1, 100)
        """);
    session.execute("BEGIN; " + takeJob + "; SAVEPOINT attempt");
    other.execute("CREATE UNIQUE INDEX ON delivery (parcel_id); INSERT INTO job VALUES (1)");

    assertThat(session.getSqlState(insertDuplicate)).isEqualTo("40001");
    assertThat(session.getSqlState(insertDuplicate)).isEqualTo("40001");
    other.execute(takeJob);
    assertThat(session.getSqlState(insertDuplicate)).isEqualTo("23505");
  }

  @Test
  void statementThatWaitedReadsAnEnumLabelThatWasAddedMeanwhile() {
    String increment = "UPDATE shipment SET scan_count = scan_count + 1 WHERE id = 1 RETURNING *";
    session.execute(
        """
        CREATE TYPE state AS ENUM ('open');
        CREATE TABLE shipment (id int PRIMARY KEY, status state, scan_count int);
        INSERT INTO shipment VALUES (1, 'open', 0)
        """);
    session.execute("BEGIN ISOLATION LEVEL READ COMMITTED; " + increment);
    CompletableFuture<String> update =
        startBlocked("BEGIN ISOLATION LEVEL READ COMMITTED; " + increment + "; COMMIT");
    try (TestSession migrator = database.connect()) {
      migrator.execute("ALTER TYPE state ADD VALUE 'held'");
    }
    session.execute("UPDATE shipment SET status = 'held'; COMMIT");

    assertThat(update.join()).isEqualTo("00000");
    assertThat(session.query("TABLE shipment")).containsExactly("1|held|2");
  }

  @Test
  void doBlockReadsAllEntriesOfAnIndexThatWasBuiltWhileItRan() {
    session.execute(
        """
        CREATE TABLE shipment (id int PRIMARY KEY, route_id int);
        CREATE TABLE report (id int PRIMARY KEY, shipment_count bigint);
        INSERT INTO shipment SELECT id, id / 5 FROM generate_series(0, 49999) AS id;
        SELECT count(*) FROM shipment;
        SELECT pg_advisory_lock(1)
        """);
    CompletableFuture<String> block =
        startBlocked(
            """
            DO $$ BEGIN
              INSERT INTO report SELECT 1, count(*) FROM shipment WHERE route_id = 7000;
              PERFORM pg_advisory_xact_lock(1);
              INSERT INTO report SELECT 2, count(*) FROM shipment WHERE route_id = 7000;
            END $$
            """);
    session.execute("CREATE INDEX ON shipment (route_id); SELECT pg_advisory_unlock(1)");

    assertThat(block.join()).isEqualTo("00000");
    assertThat(session.query("SELECT shipment_count FROM report")).containsExactly("5", "5");
  }
}
