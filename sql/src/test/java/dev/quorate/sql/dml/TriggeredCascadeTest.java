package dev.quorate.sql.dml;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import org.junit.jupiter.api.Test;

/** Triggers that write between the cascades of a foreign key without an index. */
class TriggeredCascadeTest extends DatabaseTest {
  private static final int PARENT_COUNT = 200;

  @Test
  void writesOfAnotherTableCauseNoScanOfTheChildren() {
    updateParents("INSERT INTO audit VALUES (NEW.id)");

    String scanCount =
        session
            .query("SELECT seq_scan FROM pg_stat_user_tables WHERE relname = 'child'")
            .getFirst();
    assertThat(Integer.parseInt(scanCount)).isBetween(1, PARENT_COUNT / 10);
  }

  @Test
  void cascadeFindsTheChildrenThatATriggerHasMoved() {
    updateParents("UPDATE child SET id = -id WHERE id = OLD.id + 1");

    assertThat(session.query("SELECT count(*) FROM child WHERE parent_id > 1000"))
        .containsExactly(Integer.toString(PARENT_COUNT));
  }

  private void updateParents(String triggerStatement) {
    session.execute(
        """
        CREATE TABLE audit (id int);
        CREATE TABLE parent (id int PRIMARY KEY);
        CREATE TABLE child (id int PRIMARY KEY, parent_id int REFERENCES parent ON UPDATE CASCADE DEFERRABLE INITIALLY DEFERRED);
        INSERT INTO parent SELECT generate_series(1, %d);
        INSERT INTO child SELECT id, id FROM parent;
        CREATE FUNCTION write_rows() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN %s; RETURN NULL; END';
        CREATE TRIGGER writes AFTER UPDATE ON parent FOR EACH ROW EXECUTE FUNCTION write_rows();
        BEGIN;
        UPDATE parent SET id = id + 1000;
        COMMIT
        """
            .formatted(PARENT_COUNT, triggerStatement));
  }
}
