package dev.quorate.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A serializable writer fails if, and only if, a schema change alters what it has read. */
class CatalogReadTest extends DatabaseTest {
  @BeforeEach
  void createObjects() {
    session.execute(
        """
        CREATE TYPE mood AS ENUM ('sad', 'happy');
        CREATE TABLE price (amount int); INSERT INTO price VALUES (1);
        CREATE TABLE person (mood mood); INSERT INTO person VALUES ('sad');
        CREATE TABLE invoice (id serial, amount int);
        CREATE VIEW cost AS SELECT amount FROM price;
        CREATE VIEW outer_cost AS SELECT amount FROM cost;
        CREATE VIEW constant AS SELECT 1 AS amount;
        CREATE SEQUENCE counter;
        CREATE SCHEMA blue; CREATE TABLE blue.stock (amount int);
        CREATE SCHEMA green; CREATE TABLE green.price (amount int);
        CREATE ROLE clerk;
        CREATE TABLE room (id int PRIMARY KEY); GRANT SELECT ON room TO clerk;
        SET search_path = missing, blue, public\
        """);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          SELECT * FROM cost | CREATE OR REPLACE VIEW cost AS SELECT 2 AS amount
          SELECT * FROM outer_cost | CREATE OR REPLACE VIEW cost AS SELECT 2 AS amount
          SELECT * FROM constant | DROP VIEW constant
          SELECT * FROM constant | ALTER VIEW constant RENAME TO renamed
          SELECT * FROM price | CREATE TABLE blue.price (amount int)
          SELECT * FROM price | ALTER SCHEMA green RENAME TO missing
          SELECT * FROM price | ALTER TABLE green.price SET SCHEMA blue
          SELECT * FROM blue.stock | ALTER SCHEMA blue RENAME TO old_blue
          SELECT * FROM absent | CREATE TABLE absent (amount int)
          SELECT * FROM person | ALTER TYPE mood RENAME VALUE 'sad' TO 'glum'
          SELECT enum_range(NULL::mood) | ALTER TYPE mood ADD VALUE 'calm'
          SELECT 'counter'::regclass::oid | ALTER SEQUENCE counter RENAME TO renamed
          SELECT to_regclass('absent') | CREATE TABLE absent (amount int)
          SELECT count(*) FROM pg_tables | CREATE TABLE absent (amount int)
          SELECT oid FROM pg_class WHERE relname = 'absent' | CREATE TABLE green.absent (amount int)
          SELECT oid FROM pg_class WHERE relname = 'absent' | CREATE INDEX absent ON price (amount)
          SELECT oid FROM pg_class WHERE relname = 'absent' | ALTER VIEW constant RENAME TO absent
          SELECT oid FROM pg_class WHERE relname = 'constant' | DROP VIEW constant
          SELECT oid FROM pg_class WHERE relname = 'stock' | DROP SCHEMA blue CASCADE
          SELECT oid FROM pg_class WHERE relname = 'room' OR relkind = 'v' | DROP VIEW constant
          SELECT oid FROM pg_class WHERE relname > 'room' | CREATE TABLE zone (amount int)
          SELECT relowner FROM pg_class WHERE relname = 'room_pkey' | ALTER TABLE room OWNER TO clerk
          SELECT relacl FROM pg_class WHERE relname = 'room' | ALTER ROLE clerk RENAME TO auditor
          SELECT relhastriggers FROM pg_class WHERE relname = 'room' | CREATE TABLE seat (id int REFERENCES room)
          SELECT oid FROM pg_namespace WHERE nspname = 'red' | CREATE SCHEMA red
          SELECT oid FROM pg_namespace WHERE nspname = 'green' | ALTER SCHEMA green RENAME TO red
          SELECT n FROM pg_namespace n WHERE nspname = 'green' | GRANT USAGE ON SCHEMA green TO clerk
          SELECT oid FROM pg_class WHERE relname = 'price' AND reltuples < 0 | ANALYZE
          SELECT oid FROM pg_class WHERE relname = 'price' ORDER BY reltuples | ANALYZE
          SELECT max(reltuples) FROM pg_class WHERE relname = 'price' | ANALYZE
          SELECT FROM pg_class WHERE relname = 'price' AND (SELECT reltuples < 0) | ANALYZE
          SELECT FROM generate_series(-1, 1) n JOIN pg_class ON n = reltuples AND relname = 'price' | ANALYZE
          SELECT relnamespace FROM pg_class WHERE relname = 'room_pkey' | CREATE SCHEMA red; ALTER TABLE room SET SCHEMA red
          SELECT FROM pg_class c LEFT JOIN pg_namespace n ON n.oid = relnamespace AND nspname = 'blue' WHERE relname = 'absent' | CREATE TABLE green.absent ()
          SELECT FROM pg_class c JOIN pg_namespace n ON n.oid <> relnamespace WHERE nspname = 'blue' AND relname = 'absent' | CREATE TABLE green.absent ()
          SELECT FROM pg_class c, pg_namespace n WHERE nspname = 'blue' AND relname = 'absent' | CREATE TABLE green.absent ()
          SELECT FROM pg_class a JOIN pg_class b USING (relnamespace) WHERE a.relname = 'absent' AND b.relname = 'stock' | CREATE TABLE blue.absent ()
          SELECT count(*) FROM pg_roles | CREATE ROLE auditor
          DROP TABLE IF EXISTS absent | CREATE TABLE absent (amount int)
          CREATE TEMP TABLE copy AS TABLE constant | DROP VIEW constant
          CREATE TEMP TABLE copy AS TABLE price WITH NO DATA | ALTER TABLE price ADD note text
          CREATE TEMP TABLE copy (LIKE price) | ALTER TABLE price ADD note text
          SELECT has_table_privilege('clerk', 'price', 'SELECT') | GRANT SELECT ON price TO clerk
          """)
  void changeOfWhatWasReadFailsTheCommit(String read, String change) {
    assertThat(commitAround(read, change)).isEqualTo("40001");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          SELECT * FROM cost | CREATE OR REPLACE VIEW constant AS SELECT 2 AS amount
          SELECT * FROM cost | GRANT SELECT ON cost TO clerk
          SELECT * FROM price | CREATE INDEX ON price (amount)
          SELECT * FROM price | ANALYZE price
          SELECT * FROM price | CREATE TABLE green.invoice (amount int)
          SELECT * FROM price | ALTER SCHEMA green RENAME TO old_green
          SELECT * FROM person | ALTER TYPE mood ADD VALUE 'calm' BEFORE 'happy'
          SELECT oid FROM pg_class WHERE relname = 'price' | CREATE TABLE absent (amount int)
          SELECT FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname = 'blue'::varchar AND relname = 'stock'::varchar | CREATE SCHEMA red; CREATE TABLE blue.absent (amount int)
          SELECT FROM pg_class WHERE relname = 'price' AND relkind = 'r' | GRANT SELECT ON price TO clerk; ANALYZE
          SELECT count(*) FROM pg_namespace WHERE nspname = 'green' | GRANT USAGE ON SCHEMA green TO clerk
          SELECT count(*) FROM pg_namespace WHERE nspname = 'green' | CREATE TABLE green.green (amount int)
          SELECT nextval('counter') | CREATE TABLE absent (amount int)
          """)
  void unrelatedChangeDoesNotFailTheCommit(String read, String change) {
    assertThat(commitAround(read, change)).isEqualTo("00000");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          blue | absent | CREATE TABLE green.absent () | 00000
          blue | stock | CREATE SCHEMA red; CREATE TABLE red.stock () | 00000
          green | price | DROP TABLE public.price CASCADE | 00000
          blue | stock | CREATE TABLE blue.blue () | 00000
          blue | absent | CREATE TABLE blue.absent () | 40001
          blue | absent | CREATE INDEX absent ON blue.stock (amount) | 40001
          blue | stock | DROP TABLE blue.stock | 40001
          blue | stock | ALTER TABLE blue.stock RENAME TO renamed | 40001
          blue | stock | ALTER TABLE blue.stock SET SCHEMA green | 40001
          blue | stock | ALTER SCHEMA blue RENAME TO red | 40001
          blue | stock | DROP SCHEMA blue CASCADE | 40001
          blue | room_pkey | ALTER TABLE room SET SCHEMA blue | 40001
          red | stock | ALTER SCHEMA blue RENAME TO red | 40001
          red | absent | CREATE SCHEMA red; CREATE TABLE red.absent () | 40001
          """)
  void lookupByQualifiedNameDependsOnlyOnThatRelation(
      String schemaName, String name, String change, String expected) {
    // Flyway's test for its history table.
    String read =
        """
        SELECT EXISTS (SELECT 1 FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
          WHERE n.nspname = '%s' AND c.relname = '%s' AND c.relkind = 'r')
        """
            .formatted(schemaName, name);
    assertThat(commitAround(read, change)).isEqualTo(expected);
  }

  @Test
  void readCommittedSeesAReplacedView() {
    session.execute("BEGIN ISOLATION LEVEL READ COMMITTED; SELECT * FROM cost");
    other.execute("CREATE OR REPLACE VIEW cost AS SELECT 2 AS amount");
    assertThat(session.query("SELECT * FROM cost")).containsExactly("2");
    assertThat(session.getSqlState("INSERT INTO invoice (amount) VALUES (2); COMMIT"))
        .isEqualTo("00000");
  }

  private String commitAround(String read, String change) {
    session.execute("BEGIN");
    assertThat(session.getSqlState(read))
        .isEqualTo(read.endsWith("FROM absent") ? "42P01" : "00000");
    other.execute(change);
    return session.getSqlState("INSERT INTO invoice (amount) VALUES (1); COMMIT");
  }
}
