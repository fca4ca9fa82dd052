package dev.quorate.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The effects of a routine's statements on its session, where they need real threads. */
class RoutineSessionTest extends WireSessionTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET LOCAL lock_timeout = 20; DELETE FROM item",
        "PERFORM set_config('lock_timeout', '20', true); DELETE FROM item",
        "PERFORM delete_items()"
      })
  void handlerCatchesALockTimeoutThatItsBlockHasSet(String body) throws IOException {
    client.query(
        """
        CREATE FUNCTION delete_items() RETURNS void LANGUAGE sql SET lock_timeout = 20
        AS 'DELETE FROM item';
        CREATE FUNCTION try_delete() RETURNS text LANGUAGE plpgsql AS $$
        BEGIN %s; RETURN 'done'; EXCEPTION WHEN lock_not_available THEN RETURN 'busy'; END $$
        """
            .formatted(body));
    try (WireClient holder = connect()) {
      holder.query("BEGIN; SELECT FROM item FOR UPDATE");

      // The first call may compile on a worker.
      for (int count = 0; count < 2; count++) {
        assertThat(client.query("SELECT try_delete()")).contains("D(busy)");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "LOCK item NOWAIT",
        "PERFORM set_config('lock_timeout', '20', true), pg_advisory_xact_lock(1)"
      })
  void handlerCatchesALockTimeoutThatItsStatementHasSet(String lock) throws IOException {
    client.query(
        """
        CREATE FUNCTION try_lock() RETURNS text LANGUAGE plpgsql AS $$
        BEGIN %s; RETURN 'locked'; EXCEPTION WHEN lock_not_available THEN RETURN 'busy'; END $$
        """
            .formatted(lock));
    assertThat(client.query("SELECT try_lock()")).contains("D(locked)");
    try (WireClient holder = connect()) {
      holder.query("BEGIN; SELECT pg_advisory_xact_lock(1); LOCK item");

      for (int count = 0; count < 3; count++) {
        assertThat(client.query("SELECT try_lock()")).contains("D(busy)");
      }
    }
  }

  @Test
  void deferredTriggerFollowsEarlierNotices() throws IOException {
    createDeferredTrigger();

    assertThat(
            client.query(
                "DO $$ BEGIN RAISE WARNING USING ERRCODE = '01001'; INSERT INTO item VALUES (2); END $$"))
        .containsSubsequence("N(01001", "N(01002", "C(DO)");
  }

  @Test
  void deferredTriggerHasTheNamesOfItsCommit() throws IOException {
    createDeferredTrigger();

    client.query(
        """
        BEGIN; INSERT INTO item VALUES (3); ALTER TRIGGER shows ON item RENAME TO logs;
        ALTER TABLE item RENAME TO part; ALTER TABLE part SET SCHEMA archive; COMMIT
        """);

    assertThat(client.query("SHOW test.names")).contains("D(logs archive part)");
  }

  private void createDeferredTrigger() throws IOException {
    client.query(
        """
        CREATE FUNCTION show_names() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN
          RAISE WARNING USING ERRCODE = '01002';
          PERFORM set_config('test.names', concat_ws(' ', TG_NAME, TG_TABLE_SCHEMA, TG_TABLE_NAME), false);
          RETURN NULL;
        END $$;
        CREATE CONSTRAINT TRIGGER shows AFTER INSERT ON item DEFERRABLE INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION show_names();
        CREATE SCHEMA archive
        """);
  }

  @Test
  void listenInAProcedureStartsAtItsCommit() throws IOException {
    try (WireClient sender = connect()) {
      sender.query("SELECT pg_advisory_lock(1)");
      client
          .add(
              'Q',
              """
              DO $$ BEGIN
                LISTEN jobs; COMMIT; RAISE NOTICE 'listening'; INSERT INTO item VALUES (2); COMMIT;
                PERFORM pg_advisory_xact_lock(1);
              END $$
              """)
          .flush();
      client.readUntil('N');

      sender.query("NOTIFY jobs, 'during'");
      // A read on the listener's node follows the notification.
      queryInOtherSession("TABLE item");
      sender.query("SELECT pg_advisory_unlock(1)");

      assertThat(client.readUntil('Z')).contains("A(jobs,during)");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT join_channel(%d)", "INSERT INTO item VALUES (%d)"})
  void listenInARoutineGetsTheNotificationsOfItsTransaction(String sql) throws IOException {
    client.query(
        """
        CREATE FUNCTION join_channel(id int) RETURNS void LANGUAGE plpgsql AS $$
        BEGIN EXECUTE 'LISTEN room' || id; PERFORM pg_notify('room' || id, ''); END $$;
        CREATE FUNCTION join_item() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN PERFORM join_channel(NEW.id); RETURN NULL; END $$;
        CREATE CONSTRAINT TRIGGER joins AFTER INSERT ON item DEFERRABLE INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION join_item()
        """);

    for (int id = 2; id < 50; id++) {
      assertThat(client.query(sql.formatted(id)) + client.query("TABLE item"))
          .containsOnlyOnce("A(room" + id + ",)");
    }
  }
}
