package dev.quorate.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** PostgreSQL's behavior of routines and triggers, in cases of docs/known-issues.md. */
class RoutineKnownIssuesTest extends WireSessionTest {
  @BeforeEach
  void createFunction() throws IOException {
    client.query(
        """
        CREATE FUNCTION open_items() RETURNS int LANGUAGE plpgsql AS $$
        DECLARE items CURSOR FOR TABLE item; BEGIN OPEN items; RETURN 1; END $$
        """);
  }

  @Test
  @ExpectedToFail("The session looks for a reader's cursors only on its own node")
  void readerFetchesFromACursorOnTheCoordinator() throws IOException {
    try (WireClient reader = new WireClient(cluster.getPort(TestCluster.FOLLOWER))) {
      reader.query("BEGIN ISOLATION LEVEL READ COMMITTED READ ONLY; SELECT 1");
      reader.query("SELECT open_items(), txid_current()");

      assertThat(reader.query("FETCH items")).contains("C(FETCH 1)");
    }
  }

  @Test
  @ExpectedToFail("The coordinator would check the privileges of the session's role")
  void securityDefinerOfAReaderCanLock() throws IOException {
    client.query(
        """
        CREATE FUNCTION lock_items() RETURNS void SECURITY DEFINER LANGUAGE plpgsql AS $$
        BEGIN LOCK item IN SHARE MODE; END $$;
        CREATE ROLE reader; SET ROLE reader
        """);

    assertThat(client.query("BEGIN READ ONLY; SELECT 1; SELECT lock_items()")).doesNotContain("E(");
  }

  @Test
  void securityDefinerOfAReaderCanTakeAdvisoryLocksAndAnId() throws IOException {
    client.query(
        """
        CREATE FUNCTION lock_job() RETURNS boolean SECURITY DEFINER LANGUAGE plpgsql AS $$ BEGIN
          RETURN pg_try_advisory_xact_lock(1) AND pg_try_advisory_lock(2) AND pg_advisory_unlock(2)
            AND txid_current() > 0;
        END $$;
        CREATE ROLE reader; SET ROLE reader
        """);

    assertThat(client.query("BEGIN READ ONLY; SELECT 1; SELECT lock_job()")).contains("D(t)");
    try (WireClient other = new WireClient(cluster.getPort(TestCluster.FOLLOWER))) {
      assertThat(other.query("SELECT pg_try_advisory_xact_lock(1)")).contains("D(f)");
    }
  }

  @Test
  @ExpectedToFail("A query moves to the coordinator only before its first reply")
  void streamedQueryCanWriteThroughAStableFunction() throws IOException {
    client.query(
        """
        CREATE FUNCTION add_item() RETURNS int LANGUAGE sql AS 'INSERT INTO item VALUES (2) RETURNING id';
        CREATE FUNCTION get_price(id int) RETURNS int STABLE LANGUAGE plpgsql AS $$
        BEGIN IF id = 900 THEN RETURN add_item(); END IF; RETURN 0; END $$
        """);

    assertThat(
            client.query("SELECT repeat('x', 1000), get_price(id) FROM generate_series(1, 900) id"))
        .contains("C(SELECT 900)");
  }

  @Test
  @ExpectedToFail("A block that a handler undoes keeps its locks")
  void handlerReleasesTheAdvisoryLockOfItsBlock() throws IOException {
    client.query(
        """
        BEGIN;
        DO $$ BEGIN PERFORM pg_advisory_xact_lock(1); RAISE 'undo'; EXCEPTION WHEN others THEN END $$
        """);

    assertThat(client.query("SELECT pg_try_advisory_lock(1)")).contains("D(t)");
  }

  @Test
  void deferredCheckPrecedesALaterTriggerDespiteAnotherRowsUpdate() throws IOException {
    client.query(
        """
        CREATE TABLE part (id int PRIMARY KEY, item_id int REFERENCES item DEFERRABLE INITIALLY DEFERRED);
        INSERT INTO part VALUES (1, NULL);
        CREATE FUNCTION add_item() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN INSERT INTO item VALUES (2); RETURN NULL; END $$;
        CREATE TABLE request (id int);
        CREATE CONSTRAINT TRIGGER adds AFTER INSERT ON request DEFERRABLE INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION add_item()
        """);

    assertThat(
            client.query(
                """
                INSERT INTO part VALUES (2, 2); INSERT INTO request VALUES (1);
                UPDATE part SET id = 3 WHERE id = 1
                """))
        .contains("E(23503)");
  }

  @Test
  void triggersUpdateChecksItsRowDuringSetConstraints() throws IOException {
    client.query(
        """
        CREATE TABLE part (note text, item_id int REFERENCES item DEFERRABLE INITIALLY DEFERRED);
        CREATE FUNCTION run_command() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN EXECUTE NEW.command; RETURN NULL; END $$;
        CREATE TABLE request (command text);
        CREATE CONSTRAINT TRIGGER runs AFTER INSERT ON request DEFERRABLE INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION run_command()
        """);

    assertThat(
            client.query(
                """
                INSERT INTO request VALUES ('UPDATE part SET note = NULL'), ('INSERT INTO item VALUES (2)');
                INSERT INTO part VALUES ('', 2); SET CONSTRAINTS ALL IMMEDIATE
                """))
        .contains("E(23503)");
  }

  @Test
  @ExpectedToFail("A child is tracked only if a deferrable trigger exists when it is written")
  void deferredCheckPrecedesATriggerThatIsCreatedLater() throws IOException {
    client.query(
        """
        CREATE TABLE part (id int, item_id int REFERENCES item DEFERRABLE INITIALLY DEFERRED);
        CREATE FUNCTION add_item() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN INSERT INTO item VALUES (2); RETURN NULL; END $$;
        CREATE TABLE request (id int)
        """);

    assertThat(
            client.query(
                """
                INSERT INTO part VALUES (1, NULL), (2, 2);
                CREATE CONSTRAINT TRIGGER adds AFTER INSERT ON request DEFERRABLE INITIALLY DEFERRED
                FOR EACH ROW EXECUTE FUNCTION add_item();
                INSERT INTO request VALUES (1); DELETE FROM part WHERE id = 1
                """))
        .contains("E(23503)");
  }

  @Test
  void columnCanBeRenamedWithPendingEvents() throws IOException {
    client.query(
        """
        CREATE FUNCTION ignore_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER ignores AFTER INSERT ON item DEFERRABLE INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION ignore_row()
        """);

    assertThat(client.query("INSERT INTO item VALUES (2); ALTER TABLE item RENAME id TO code"))
        .doesNotContain("E(");
  }
}
