package dev.quorate.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The changes that PostgreSQL allows in a function, but that would outdate its caller's plan. */
class NestedSchemaChangeTest extends DatabaseTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          55006 | UPDATE parent SET id = id + run('CREATE INDEX ON child (id)')
          55006 | DELETE FROM parent WHERE id = run('ALTER TABLE grandchild ADD extra int')
          55006 | INSERT INTO child VALUES (run('TRUNCATE parent CASCADE'))
          00000 | SELECT run('CREATE INDEX ON child (id)') FROM parent
          0A000 | CREATE TABLE copied AS SELECT run('CREATE TABLE other ()')
          55006 | ALTER TABLE parent ADD extra int DEFAULT run('INSERT INTO parent VALUES (2)')
          00000 | ALTER TABLE parent ADD extra int DEFAULT run('DELETE FROM grandchild')
          """)
  void changeIsRefusedIfItsCallerWouldMissIt(String expectedSqlState, String sql) {
    session.execute(
        """
        CREATE TABLE parent (id int PRIMARY KEY);
        CREATE TABLE child (id int UNIQUE REFERENCES parent ON UPDATE CASCADE ON DELETE CASCADE);
        CREATE TABLE grandchild (id int REFERENCES child (id) ON UPDATE CASCADE ON DELETE CASCADE);
        INSERT INTO parent VALUES (1);
        INSERT INTO child VALUES (1);
        INSERT INTO grandchild VALUES (1);
        CREATE FUNCTION run(command text) RETURNS int LANGUAGE plpgsql AS 'BEGIN EXECUTE command; RETURN 1; END'
        """);

    assertThat(session.getSqlState(sql)).isEqualTo(expectedSqlState);
  }

  private static final String RUN_FUNCTION =
      "CREATE FUNCTION run(command text) RETURNS int LANGUAGE plpgsql AS 'BEGIN EXECUTE command; RETURN 1; END'";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          55006 | INSERT INTO site VALUES ('(Oslo)', run('ALTER TYPE address ADD ATTRIBUTE zip text'))
          55006 | INSERT INTO depot VALUES ('(Oslo)', run('ALTER TYPE address ADD ATTRIBUTE zip text'))
          55006 | INSERT INTO scan VALUES (run('CREATE TABLE scan_1 PARTITION OF scan FOR VALUES IN (1)'))
          55006 | INSERT INTO scan VALUES (run('ALTER TABLE scan ATTACH PARTITION spare FOR VALUES IN (1)'))
          55006 | INSERT INTO scan_default VALUES (run('CREATE TABLE scan_1 PARTITION OF scan FOR VALUES IN (1)'))
          00000 | SELECT run('CREATE TABLE scan_1 PARTITION OF scan FOR VALUES IN (1)') FROM scan
          55006 | INSERT INTO scan_0 VALUES (run('ALTER TABLE root ATTACH PARTITION scan FOR VALUES IN (9)') - 1)
          55006 | UPDATE scan SET day = run('CREATE TABLE scan_1 PARTITION OF scan FOR VALUES IN (1)')
          55006 | WITH added AS (INSERT INTO scan VALUES (run('ALTER TABLE scan ATTACH PARTITION spare FOR VALUES IN (1)'))) SELECT
          00000 | SELECT run('CREATE TABLE scan_1 PARTITION OF scan FOR VALUES IN (1)') FROM scan_default
          00000 | INSERT INTO scan_0 VALUES (run('CREATE TABLE scan_1 PARTITION OF scan FOR VALUES IN (1)') - 1)
          """)
  void indirectChangeIsRefusedIfItsCallerWouldMissIt(String expectedSqlState, String sql) {
    session.execute(
        """
        CREATE TYPE address AS (city text);
        CREATE TABLE site (location address PRIMARY KEY, revision int);
        CREATE TABLE depot (location address UNIQUE, revision int);
        CREATE TABLE scan (day int) PARTITION BY LIST (day);
        CREATE TABLE scan_0 PARTITION OF scan FOR VALUES IN (0);
        CREATE TABLE scan_default PARTITION OF scan DEFAULT;
        CREATE TABLE spare (day int);
        CREATE TABLE root (day int) PARTITION BY LIST (day);
        INSERT INTO scan VALUES (9);
        """
            + RUN_FUNCTION);

    assertThat(session.getSqlState(sql)).isEqualTo(expectedSqlState);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT add_day(day + 2) FROM event
          SELECT add_day(day + 2) FROM event FOR UPDATE
          SELECT add_day(max(day) + 1), add_day(max(day) + 2) FROM event
          DO $$ DECLARE r record; BEGIN FOR r IN TABLE event LOOP PERFORM add_day(r.day + 2); END LOOP; END $$
          """)
  void readerKeepsThePartitionsThatItBeganWith(String sql) {
    session.execute(
        """
        CREATE TABLE event (day int PRIMARY KEY) PARTITION BY LIST (day);
        CREATE TABLE event_0 PARTITION OF event FOR VALUES IN (0);
        CREATE TABLE event_default PARTITION OF event DEFAULT;
        INSERT INTO event VALUES (0), (1);
        CREATE FUNCTION add_day(day int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
          EXECUTE format('CREATE TABLE event_%s (LIKE event)', day);
          EXECUTE format('ALTER TABLE event ATTACH PARTITION event_%s FOR VALUES IN (%1$s)', day);
          INSERT INTO event VALUES (day);
        END $$
        """);
    session.execute(sql);

    assertThat(session.query("SELECT tableoid::regclass, day FROM event ORDER BY day"))
        .containsExactly("event_0|0", "event_default|1", "event_2|2", "event_3|3");
  }
}
