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
}
