package dev.quorate.sql.copy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import org.junit.jupiter.api.Test;

/** COPY into a table that is new in its transaction, which is otherwise a bulk load. */
class CopyWithRoutinesTest extends DatabaseTest {
  @Test
  void volatileDefaultSeesTheEarlierRows() {
    session.execute(
        """
        BEGIN;
        CREATE FUNCTION count_items() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM item); END';
        CREATE TABLE item (id int PRIMARY KEY, earlier bigint DEFAULT count_items())
        """);
    session.copyIn("COPY item (id) FROM STDIN", "1\n2\n3\n".getBytes(UTF_8));

    assertThat(session.query("SELECT earlier FROM item ORDER BY id"))
        .containsExactly("0", "1", "2");
  }

  @Test
  void triggersFireForEachRow() {
    session.execute(
        """
        BEGIN;
        CREATE TABLE item (id int PRIMARY KEY);
        CREATE TABLE audit (id int);
        CREATE FUNCTION record_odd() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN
          IF TG_WHEN = 'AFTER' THEN INSERT INTO audit VALUES (NEW.id); END IF;
          RETURN CASE WHEN NEW.id % 2 = 1 THEN NEW END;
        END $$;
        CREATE TRIGGER filter_rows BEFORE INSERT ON item FOR EACH ROW EXECUTE FUNCTION record_odd();
        CREATE TRIGGER record_rows AFTER INSERT ON item FOR EACH ROW EXECUTE FUNCTION record_odd()
        """);

    assertThat(session.copyIn("COPY item FROM STDIN", "1\n2\n3\n".getBytes(UTF_8)).tag)
        .isEqualTo("COPY 2");
    assertThat(session.query("SELECT id FROM audit ORDER BY id")).containsExactly("1", "3");
  }
}
