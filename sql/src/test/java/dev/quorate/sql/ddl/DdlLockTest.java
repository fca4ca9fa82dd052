package dev.quorate.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The table locks of schema changes, which are those of PostgreSQL 15. */
class DdlLockTest extends DatabaseTest {
  @BeforeEach
  void createObjects() {
    session.execute(
        """
        CREATE ROLE dispatcher;
        CREATE SCHEMA archive;
        CREATE SEQUENCE counter;
        CREATE TABLE shipment (id int PRIMARY KEY, note text);
        CREATE TABLE parcel (shipment_id int CONSTRAINT has_shipment REFERENCES shipment);
        ALTER TABLE shipment OWNER TO dispatcher
        """);
    other.execute("SET lock_timeout = 1");
  }

  @Test
  void schemaChangesBlockWriters() {
    for (String statement :
        List.of(
            "ALTER TABLE shipment RENAME TO previous",
            "ALTER TABLE shipment SET SCHEMA archive",
            "ALTER TABLE shipment OWNER TO quorate",
            "ALTER TABLE shipment ENABLE ROW LEVEL SECURITY",
            "ALTER TABLE shipment NO FORCE ROW LEVEL SECURITY",
            "ALTER TABLE shipment SET LOGGED",
            "ALTER TABLE shipment REPLICA IDENTITY FULL",
            "ALTER TABLE shipment ALTER note SET STORAGE PLAIN",
            "ALTER TABLE shipment DROP CONSTRAINT IF EXISTS missing",
            "ALTER TABLE parcel DROP CONSTRAINT has_shipment",
            "DROP TABLE parcel",
            "REASSIGN OWNED BY dispatcher TO quorate")) {
      assertSqlStateDuring(statement, "INSERT INTO shipment VALUES (1)", "55P03");
    }
  }

  @Test
  void sequenceChangesBlockDraws() {
    for (String action :
        List.of("RENAME TO previous", "SET SCHEMA archive", "OWNER TO dispatcher")) {
      assertSqlStateDuring(
          "ALTER SEQUENCE counter " + action, "SELECT nextval('counter')", "55P03");
    }
  }

  @Test
  void plannerOptionsConflictWithShareLocksButNotWithWriters() {
    for (String action :
        List.of("SET (fillfactor = 70)", "ALTER note SET STATISTICS 5", "SET WITHOUT CLUSTER")) {
      String statement = "ALTER TABLE shipment " + action;
      assertSqlStateDuring(statement, "INSERT INTO shipment VALUES (1)", "00000");
      assertSqlStateDuring(statement, "LOCK shipment IN SHARE MODE", "55P03");
    }
  }

  @Test
  void writerThatWaitedForARenameUsesTheReplacementTable() {
    other.execute("RESET lock_timeout");
    session.execute(
        """
        BEGIN ISOLATION LEVEL READ COMMITTED;
        ALTER TABLE shipment RENAME TO previous;
        CREATE TABLE shipment AS SELECT * FROM previous
        """);
    CompletableFuture<String> insertion = startBlocked("INSERT INTO shipment VALUES (2)");
    session.execute("DROP TABLE previous CASCADE; COMMIT");

    assertThat(insertion.join()).isEqualTo("00000");
    assertThat(session.query("SELECT id FROM shipment")).containsExactly("2");
  }

  private void assertSqlStateDuring(String schemaChange, String statement, String expected) {
    session.execute("BEGIN; " + schemaChange);
    assertThat(other.getSqlState("BEGIN; " + statement)).as(schemaChange).isEqualTo(expected);
    other.execute("ROLLBACK");
    session.execute("ROLLBACK");
  }
}
