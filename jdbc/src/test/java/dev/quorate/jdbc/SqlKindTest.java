package dev.quorate.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SqlKindTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          READ    | SELECT 1
          READ    | /* load entity */ (select 'a; commit') union select 'b';
          READ    | SET LOCAL lock_timeout = 5
          READ    | SELECT pg_advisory_xact_lock(1)
          WRITE   | SELECT 1 INTO copied
          WRITE   | TABLE addition; SELECT 1
          WRITE   | SELECT transfer(?, ?)
          WRITE   | SELECT * FROM ledger . count (1)
          WRITE   | SELECT count(*) FROM "Post"(1) AS t(a)
          WRITE   | SELECT coalesce(größe(1), 0)
          READ    | SELECT count(*), a::numeric(5), pg_catalog.sqrt(2) FROM (VALUES (1)) AS t(a) WHERE a IN (1)
          PROCEDURE | {? = call transfer(?)}
          PROCEDURE | CALL transfer(1)
          PROCEDURE | DO $$BEGIN COMMIT; END$$
          CONTROL | CALL transfer(1); COMMIT
          WRITE   | WITH moved AS (DELETE FROM a RETURNING *) SELECT * FROM moved
          WRITE   | UPDATE a SET b = CASE WHEN c THEN 1 END; SELECT 1
          CONTROL | UPDATE a SET b = 1; COMMIT
          CONTROL | end
          CONTROL | GRANT SELECT ON a TO b
          CONTROL | EXPLAIN ANALYZE DELETE FROM a
          SESSION | SET search_path = other
          SESSION | SELECT set_config('search_path', 'other', false)
          READ    | SELECT set_config('app.tenant', ?, true)
          SESSION | CREATE TABLE pg_temp_1.a (b int)
          SESSION | SELECT pg_try_advisory_lock(1)
          SESSION | CREATE TEMP TABLE a (b int)
          CONTROL | /* nested /* comment */ select */ COMMIT
          READ    | /* select count(*) from Payment */ SELECT 1; -- end
          WRITE   | /** it's a note */ INSERT INTO a VALUES ('temp table', $x$; set_config($x$)
          WRITE   | INSERT INTO "a;'b" VALUES (E'\\'; COMMIT')
          SESSION | CREATE TEMP /* note */ TABLE a (b int)
          WRITE   | SELECT quorate_set_idempotency_key(?)
          WRITE   | VALUES (pg_catalog."quorate_set_idempotency_key"('k'))
          READ    | SELECT quorate_idempotency_status(?), * FROM quorate_locks
          IMMEDIATE_EFFECT | SELECT setval('s', 1)
          IMMEDIATE_EFFECT | TABLE a UNION SELECT setval('s', 1)
          IMMEDIATE_EFFECT | SELECT quorate_switchover ()
          IMMEDIATE_EFFECT | SELECT pg_create_logical_replication_slot('s', 'pgoutput')
          IMMEDIATE_EFFECT | SELECT pg_drop_replication_slot('s')
          IMMEDIATE_EFFECT | SELECT pg_replication_slot_advance('s', ?)
          IMMEDIATE_EFFECT | SELECT * FROM pg_logical_slot_get_binary_changes('s', NULL, NULL)
          IMMEDIATE_EFFECT | SELECT pg_stat_statements_reset()
          READ    | SELECT * FROM pg_logical_slot_peek_binary_changes('s', NULL, NULL)
          WRITE   | SELECT pg_logical_emit_message(true, 'outbox', ?)
          HOLDABLE_CURSOR  | DECLARE c CURSOR WITH HOLD FOR SELECT 1
          """)
  void classifiesByTheMostCautiousStatement(SqlKind expected, String sql) throws SQLException {
    assertThat(SqlKind.classify(sql)).isEqualTo(expected);
  }

  @Test
  void skipsLongCommentsWithoutRecursion() throws SQLException {
    assertThat(SqlKind.classify("-- comment\n".repeat(100_000) + "DELETE FROM a"))
        .isEqualTo(SqlKind.WRITE);
  }
}
